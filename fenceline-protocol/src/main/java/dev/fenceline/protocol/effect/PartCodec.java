package dev.fenceline.protocol.effect;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.wire.Applied;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/** Converts between effects and the encoding that {@link EffectCursor} reads. */
public final class PartCodec {
  private PartCodec() {}

  /**
   * Uses line pairs only if the effects do not fit otherwise, so that a part has one encoding.
   *
   * @throws IllegalArgumentException if the part exceeds its size limit
   */
  public static byte[] encodePart(List<? extends Effect> effects) {
    return writeCanonicalPart(effects).createPart();
  }

  /**
   * Encodes a selection of a valid part's effects that separates none of its line pairs. The result
   * is that of {@link #encodePart} if that fits the size limit and {@code maxRecordCount}.
   * Otherwise it pairs lines of any amount, as the original part may have done.
   */
  public static byte[] encodeSubset(List<? extends Effect> effects, int maxRecordCount) {
    PartWriter writer = writeCanonicalPart(effects);
    return (isWithinLimits(writer, maxRecordCount) ? writer : writeEffects(effects, amount -> true))
        .createPart();
  }

  /** Returns whether {@link #encodePart} keeps {@code effects} within the limits of a part. */
  public static boolean fitsInPart(List<? extends Effect> effects) {
    return isWithinLimits(writeCanonicalPart(effects), Limits.MAX_EFFECTS_PER_BRANCH);
  }

  private static boolean isWithinLimits(PartWriter writer, int maxRecordCount) {
    return !writer.exceedsSizeLimit() && writer.getRecordCount() <= maxRecordCount;
  }

  private static PartWriter writeCanonicalPart(List<? extends Effect> effects) {
    if (effects.size() <= Limits.MAX_EFFECTS_PER_BRANCH) {
      PartWriter writer = writeEffects(effects, amount -> false);
      if (!writer.exceedsSizeLimit()) {
        return writer;
      }
    }
    return writeEffects(effects, amount -> amount == Long.MAX_VALUE);
  }

  private static PartWriter writeEffects(
      List<? extends Effect> effects, LongPredicate isPairedAmount) {
    PartWriter writer = new PartWriter();
    Effect pairEnd = null;
    for (Effect effect : effects) {
      if (effect.equals(pairEnd)) {
        writer.completeLinePair();
        pairEnd = null;
        continue;
      }
      byte[] resource = effect.resource().getBytes(StandardCharsets.UTF_8);
      writer.appendEffect(effect, resource, PartWriter.findZoneLength(resource));
      pairEnd =
          effect instanceof Effect.PostLedgerLine line && isPairedAmount.test(line.amount())
              ? new Effect.PostLedgerLine(line.resource(), 1, line.minBalance(), line.memo())
              : null;
    }
    return writer;
  }

  /** Throws {@link IllegalArgumentException} if {@code part} is malformed. */
  public static List<Effect> decodePart(byte[] part) {
    List<Effect> effects = new ArrayList<>();
    EffectCursor cursor = new EffectCursor(part);
    while (cursor.advance()) {
      effects.add(decodeEffect(cursor));
    }
    return effects;
  }

  /** Returns the origin of each lease effect's lease, or none for a commit of rules version 1. */
  public static List<Long> decodeLeaseOrigins(Applied applied) {
    return applied.getLeaseOriginOffsetsList().stream()
        .map(offset -> applied.getCommitTimestamp() - offset)
        .toList();
  }

  /** Returns the effect at the cursor's position. */
  public static Effect decodeEffect(EffectCursor cursor) {
    String resource = cursor.getResource();
    long first = cursor.getFirstOperand();
    return switch (cursor.getOperation()) {
      case EffectCursor.ACQUIRE_LEASE ->
          new Effect.AcquireLease(resource, first, cursor.getSecondOperand(), cursor.getText());
      case EffectCursor.RELEASE_LEASE ->
          cursor.hasExpectedEnd()
              ? new Effect.ReleaseLease(
                  resource, first, cursor.getSecondOperand(), cursor.getText())
              : new Effect.ReleaseLease(resource, first, cursor.getText());
      case EffectCursor.POST_LEDGER_LINE ->
          new Effect.PostLedgerLine(resource, first, cursor.getSecondOperand(), cursor.getText());
      case EffectCursor.EXTERNAL_COMMAND -> new Effect.ExternalCommand(resource, cursor.getText());
      case EffectCursor.BLOCK_RESOURCE ->
          new Effect.BlockResource(resource, first, cursor.getSecondOperand());
      case EffectCursor.UNBLOCK_RESOURCE ->
          new Effect.UnblockResource(resource, first, cursor.getSecondOperand());
      case EffectCursor.VOID_WINDOW ->
          new Effect.VoidWindow(resource, first, cursor.getSecondOperand());
      default -> new Effect.ExpectVersion(resource, first);
    };
  }
}
