package dev.fenceline.protocol.effect;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.wire.Applied;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Converts between effects and the encoding that {@link EffectCursor} reads. */
public final class PartCodec {
  private PartCodec() {}

  /**
   * Uses line pairs only if the effects do not fit otherwise, so that a part has one encoding.
   *
   * @throws IllegalArgumentException if the part exceeds its size limit
   */
  public static byte[] encodePart(List<? extends Effect> effects) {
    PartWriter writer = writeEffects(effects, effects.size() > Limits.MAX_EFFECTS_PER_BRANCH);
    return (writer.exceedsSizeLimit() ? writeEffects(effects, true) : writer).createPart();
  }

  private static PartWriter writeEffects(List<? extends Effect> effects, boolean usesLinePairs) {
    PartWriter writer = new PartWriter();
    Effect pairEnd = null;
    for (Effect effect : effects) {
      if (effect.equals(pairEnd)) {
        writer.completeLinePair();
      } else {
        byte[] resource = effect.resource().getBytes(StandardCharsets.UTF_8);
        writer.appendEffect(effect, resource, PartWriter.findZoneLength(resource));
      }
      pairEnd =
          usesLinePairs
                  && effect instanceof Effect.PostLedgerLine line
                  && line.amount() == Long.MAX_VALUE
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
      case EffectCursor.RELEASE_LEASE -> new Effect.ReleaseLease(resource, first, cursor.getText());
      case EffectCursor.POST_LEDGER_LINE ->
          new Effect.PostLedgerLine(resource, first, cursor.getSecondOperand(), cursor.getText());
      case EffectCursor.EXTERNAL_COMMAND -> new Effect.ExternalCommand(resource, cursor.getText());
      default -> new Effect.ExpectVersion(resource, first);
    };
  }
}
