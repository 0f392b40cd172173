package dev.fenceline.protocol.effect;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Converts between effects and the encoding that {@link EffectCursor} reads. */
public final class PartCodec {
  private PartCodec() {}

  /** Throws {@link IllegalArgumentException} if the part exceeds its size limit. */
  public static byte[] encodePart(List<? extends Effect> effects) {
    PartWriter writer = new PartWriter();
    for (Effect effect : effects) {
      byte[] resource = effect.resource().getBytes(StandardCharsets.UTF_8);
      writer.appendEffect(effect, resource, PartWriter.findZoneLength(resource));
    }
    return writer.createPart();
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
