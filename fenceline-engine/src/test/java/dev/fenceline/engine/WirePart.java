package dev.fenceline.engine;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.effect.EffectCursor;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;

/** Writes a part byte by byte, including the forms that the client's encoder never produces. */
final class WirePart {
  static final int LINE_PAIR = 6;

  private static final long[] OPERANDS = {
    0, 1, 1, 5, -1, -5, 128, Long.MAX_VALUE, Long.MIN_VALUE, Long.MIN_VALUE + 1
  };
  private static final int[] RECORD_COUNTS = {1, 2, 8, 40, 129, Limits.MAX_EFFECTS_PER_BRANCH};
  private static final int[] TEXT_LENGTHS = {1, 7, 200, 1000, Limits.MAX_TEXT_BYTES};

  /** An operand of {@code width} bytes. */
  record Operand(long value, int width) {
    static final Operand ABSENT = new Operand(0, 0);
  }

  private final ByteArrayOutputStream records = new ByteArrayOutputStream();
  private final ByteArrayOutputStream table = new ByteArrayOutputStream();

  /** Adds an entry to the string table, even a repeated one, and returns its offset. */
  int addString(String text) {
    int offset = table.size();
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    writeNumber(table, bytes.length, Character.BYTES);
    table.writeBytes(bytes);
    return offset;
  }

  void addRecord(
      int operation, int zoneOffset, String name, int textOffset, Operand first, Operand second) {
    byte[] nameBytes = name.getBytes(StandardCharsets.UTF_8);
    records.write(operation);
    records.write(first.width | second.width << 4);
    writeNumber(records, zoneOffset, Character.BYTES);
    writeNumber(records, textOffset, Character.BYTES);
    records.write(nameBytes.length);
    records.writeBytes(nameBytes);
    writeNumber(records, first.value, first.width);
    writeNumber(records, second.value, second.width);
  }

  byte[] toByteArray() {
    ByteArrayOutputStream part = new ByteArrayOutputStream();
    writeNumber(part, Character.BYTES + records.size(), Character.BYTES);
    part.writeBytes(records.toByteArray());
    part.writeBytes(table.toByteArray());
    return part.toByteArray();
  }

  /**
   * Returns a part in {@code zone} with padded and unused operands, unused and repeated strings,
   * and sizes up to the limits. One in four has a random byte replaced.
   */
  static byte[] generatePart(SplittableRandom random, String zone, String namePrefix) {
    WirePart part = new WirePart();
    part.addString(random.nextBoolean() ? "" : "unused \u00e9");
    int[] zoneOffsets = {part.addString(zone), part.addString(zone)};
    int emptyOffset = part.addString("");
    int holderOffset = part.addString(random.nextBoolean() ? "h" : "\u0000\u4e16".repeat(8));
    int textOffset =
        part.addString("\u0001".repeat(TEXT_LENGTHS[random.nextInt(TEXT_LENGTHS.length)]));
    int recordCount = RECORD_COUNTS[random.nextInt(RECORD_COUNTS.length)];
    int resourceCount = random.nextBoolean() ? 1 : recordCount;
    int operationMask =
        1 << random.nextInt(1, LINE_PAIR + 1) | (random.nextBoolean() ? 0 : random.nextInt());
    long amount = OPERANDS[random.nextInt(OPERANDS.length)];
    long firstStart = random.nextBoolean() ? 0 : OPERANDS[random.nextInt(OPERANDS.length)] - 150;
    for (int index = 0; index < recordCount; index++) {
      int operation = random.nextInt(1, LINE_PAIR + 1);
      while ((operationMask & 1 << operation) == 0) {
        operation = operation % LINE_PAIR + 1;
      }
      int zoneOffset = zoneOffsets[random.nextInt(zoneOffsets.length)];
      String name = namePrefix + index % resourceCount;
      Operand start =
          new Operand(
              firstStart + index * 100L,
              firstStart == 0 ? random.nextInt(2, Long.BYTES + 1) : Long.BYTES);
      Operand unused = new Operand(random.nextLong(), random.nextInt(Long.BYTES + 1));
      switch (operation) {
        case EffectCursor.ACQUIRE_LEASE, EffectCursor.RELEASE_LEASE -> {
          Operand length = new Operand(random.nextInt(1, 101), random.nextInt(1, Long.BYTES + 1));
          part.addRecord(EffectCursor.ACQUIRE_LEASE, zoneOffset, name, holderOffset, start, length);
          if (operation == EffectCursor.RELEASE_LEASE && ++index < recordCount) {
            part.addRecord(operation, zoneOffset, name, holderOffset, start, unused);
          }
        }
        case EffectCursor.EXTERNAL_COMMAND ->
            part.addRecord(operation, zoneOffset, name, textOffset, unused, unused);
        case EffectCursor.EXPECT_VERSION ->
            part.addRecord(
                operation, zoneOffset, name, emptyOffset, new Operand(0, unused.width), unused);
        default ->
            part.addRecord(
                operation,
                zoneOffset,
                name,
                textOffset,
                new Operand(amount, Long.BYTES),
                random.nextBoolean() ? Operand.ABSENT : new Operand(Long.MIN_VALUE, Long.BYTES));
      }
    }
    byte[] bytes = part.toByteArray();
    if (random.nextInt(4) == 0) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
    }
    return bytes;
  }

  private static void writeNumber(ByteArrayOutputStream output, long value, int width) {
    for (int index = 0; index < width; index++) {
      output.write((int) (value >>> (index * Byte.SIZE)));
    }
  }
}
