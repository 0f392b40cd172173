package dev.fenceline.protocol.effect;

import dev.fenceline.protocol.Limits;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/** Encodes one part. Its table has each distinct zone and text once, in order of first use. */
final class PartWriter {
  /** The header, the longest name, and two operands, each of which is stored as a whole word. */
  private static final int MAX_EFFECT_BYTES =
      EffectCursor.HEADER_BYTES + Limits.MAX_NAME_BYTES + 2 * Long.BYTES;

  private ByteBuffer effects;
  private ByteBuffer table = createBuffer(128);

  /** The table's entries: each is a prefix of a string, with its length in UTF-16 units. */
  private final String[] strings;

  private final int[] stringLengths;
  private final int[] stringOffsets;
  private int stringCount;
  private int expandedByteCount;

  PartWriter(int effectCount) {
    effects = createBuffer(effectCount * 28 + MAX_EFFECT_BYTES).position(Character.BYTES);
    strings = new String[2 * effectCount];
    stringLengths = new int[strings.length];
    stringOffsets = new int[strings.length];
  }

  void appendEffect(Effect effect) {
    if (effect instanceof Effect.AcquireLease lease) {
      long duration = lease.end() - lease.start();
      appendFields(
          EffectCursor.ACQUIRE_LEASE,
          effect,
          lease.start(),
          duration,
          computeWidth(duration),
          lease.holder());
    } else if (effect instanceof Effect.ReleaseLease lease) {
      appendFields(EffectCursor.RELEASE_LEASE, effect, lease.start(), 0, 0, lease.holder());
    } else if (effect instanceof Effect.PostLedgerLine line) {
      long minimum = line.minBalance();
      int width =
          minimum == Effect.PostLedgerLine.NO_MINIMUM ? 0 : Math.max(1, computeWidth(minimum));
      appendFields(
          EffectCursor.POST_LEDGER_LINE, effect, line.amount(), minimum, width, line.memo());
    } else if (effect instanceof Effect.ExternalCommand command) {
      appendFields(EffectCursor.EXTERNAL_COMMAND, effect, 0, 0, 0, command.command());
    } else {
      appendFields(
          EffectCursor.EXPECT_VERSION, effect, ((Effect.ExpectVersion) effect).version(), 0, 0, "");
    }
  }

  /** Throws {@link IllegalArgumentException} if the part exceeds its size limit. */
  byte[] finishPart() {
    int tableOffset = effects.position();
    if (expandedByteCount > Limits.MAX_PART_BYTES) {
      throw new IllegalArgumentException(
          "a branch's effects in one group take %d bytes; the limit is %d"
              .formatted(expandedByteCount, Limits.MAX_PART_BYTES));
    }
    if (stringCount == 0) {
      return new byte[0];
    }
    byte[] part = new byte[tableOffset + table.position()];
    effects.putChar(0, (char) tableOffset).get(0, part, 0, tableOffset);
    table.get(0, part, tableOffset, table.position());
    return part;
  }

  private void appendFields(
      int operation, Effect effect, long first, long second, int secondWidth, String text) {
    String resource = effect.resource();
    byte[] resourceBytes = resource.getBytes(StandardCharsets.UTF_8);
    int zoneOffset = findOrAddString(resource, resource.lastIndexOf('/'));
    int textOffset = findOrAddString(text, text.length());
    int nameOffset = table.getChar(zoneOffset) + 1;
    int firstWidth = computeWidth(first);
    expandedByteCount +=
        EffectCursor.FIXED_BYTES + resourceBytes.length + table.getChar(textOffset);
    effects = ensureRemaining(effects, MAX_EFFECT_BYTES);
    effects
        .put((byte) operation)
        .put((byte) (firstWidth | secondWidth << 4))
        .putChar((char) zoneOffset)
        .putChar((char) textOffset)
        .put((byte) (resourceBytes.length - nameOffset))
        .put(resourceBytes, nameOffset, resourceBytes.length - nameOffset);
    int operandOffset = effects.position();
    effects
        .putLong(operandOffset, first)
        .putLong(operandOffset + firstWidth, second)
        .position(operandOffset + firstWidth + secondWidth);
  }

  /** Returns the table offset of the first {@code length} characters of {@code string}. */
  private int findOrAddString(String string, int length) {
    for (int index = 0; index < stringCount; index++) {
      if (stringLengths[index] == length && string.regionMatches(0, strings[index], 0, length)) {
        return stringOffsets[index];
      }
    }
    byte[] bytes = string.substring(0, length).getBytes(StandardCharsets.UTF_8);
    int offset = table.position();
    table =
        ensureRemaining(table, Character.BYTES + bytes.length)
            .putChar((char) bytes.length)
            .put(bytes);
    strings[stringCount] = string;
    stringLengths[stringCount] = length;
    stringOffsets[stringCount++] = offset;
    return offset;
  }

  /** Returns the fewest bytes that hold {@code value} in two's complement; 0 for 0. */
  private static int computeWidth(long value) {
    return value == 0
        ? 0
        : (Long.SIZE - Long.numberOfLeadingZeros(value ^ value >> 63)) / Byte.SIZE + 1;
  }

  private static ByteBuffer ensureRemaining(ByteBuffer buffer, int byteCount) {
    return buffer.remaining() >= byteCount
        ? buffer
        : createBuffer(buffer.capacity() * 2 + byteCount).put(buffer.flip());
  }

  private static ByteBuffer createBuffer(int capacity) {
    return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }
}
