package dev.fenceline.protocol.effect;

import dev.fenceline.protocol.Limits;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Converts between effects and the encoding that {@link EffectCursor} reads. */
public final class PartCodec {
  private PartCodec() {}

  /** Throws {@link IllegalArgumentException} if the part exceeds its size limit. */
  public static byte[] encodePart(List<? extends Effect> effects) {
    ByteBuffer buffer = ByteBuffer.allocate(effects.size() * 64).order(ByteOrder.LITTLE_ENDIAN);
    for (Effect effect : effects) {
      if (effect instanceof Effect.AcquireLease lease) {
        buffer =
            appendEffect(
                buffer,
                EffectCursor.ACQUIRE_LEASE,
                effect,
                lease.start(),
                lease.end(),
                lease.holder());
      } else if (effect instanceof Effect.ReleaseLease lease) {
        buffer =
            appendEffect(
                buffer, EffectCursor.RELEASE_LEASE, effect, lease.start(), 0, lease.holder());
      } else if (effect instanceof Effect.PostLedgerLine line) {
        buffer =
            appendEffect(
                buffer,
                EffectCursor.POST_LEDGER_LINE,
                effect,
                line.amount(),
                line.minBalance(),
                line.memo());
      } else if (effect instanceof Effect.ExternalCommand command) {
        buffer =
            appendEffect(buffer, EffectCursor.EXTERNAL_COMMAND, effect, 0, 0, command.command());
      } else {
        buffer =
            appendEffect(
                buffer,
                EffectCursor.EXPECT_VERSION,
                effect,
                ((Effect.ExpectVersion) effect).version(),
                0,
                "");
      }
    }
    if (buffer.position() > Limits.MAX_PART_BYTES) {
      throw new IllegalArgumentException(
          "a branch's effects in one group take %d bytes; the limit is %d"
              .formatted(buffer.position(), Limits.MAX_PART_BYTES));
    }
    byte[] part = new byte[buffer.position()];
    buffer.get(0, part);
    return part;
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

  private static ByteBuffer appendEffect(
      ByteBuffer buffer, int operation, Effect effect, long first, long second, String text) {
    byte[] resourceBytes = effect.resource().getBytes(StandardCharsets.UTF_8);
    byte[] textBytes = text.getBytes(StandardCharsets.UTF_8);
    int size = EffectCursor.FIXED_BYTES + resourceBytes.length + textBytes.length;
    ByteBuffer target =
        buffer.remaining() >= size
            ? buffer
            : ByteBuffer.allocate(buffer.capacity() * 2 + size)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(buffer.flip());
    return target
        .put((byte) operation)
        .put((byte) resourceBytes.length)
        .put(resourceBytes)
        .putLong(first)
        .putLong(second)
        .putShort((short) textBytes.length)
        .put(textBytes);
  }
}
