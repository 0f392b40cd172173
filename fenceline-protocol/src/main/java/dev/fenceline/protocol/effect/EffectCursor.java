package dev.fenceline.protocol.effect;

import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.protocol.InvalidInputException;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.wire.ReasonCode;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/**
 * Reads an encoded part without allocating.
 *
 * <p>A part is the offset of its string table (2 bytes), its effects, and that table. An effect is:
 * operation (1), operand widths (1, the first in the low 4 bits), the offsets of its zone and text
 * in the table (2 each), name length (1), name, and two signed operands of 0 to 8 bytes. A string
 * is its length (2) and its bytes. Numbers are little-endian. A lease's end is relative to its
 * start, and a minimum balance of width 0 sets no minimum.
 *
 * <p>A record with the operation {@link #LINE_PAIR} decodes as two effects, and counts as one
 * against the limits. The reversal of the amount -2^63 needs two lines, and must fit wherever the
 * original did.
 *
 * <p>The cursor checks the structure and the operands; callers check the resource name.
 */
public final class EffectCursor {
  /** Operands: start, end. Text: holder. */
  public static final int ACQUIRE_LEASE = 1;

  /** Operands: start, and the end if {@link #hasExpectedEnd}. Text: holder. */
  public static final int RELEASE_LEASE = 2;

  /** Operands: amount, minimum balance. Text: memo. */
  public static final int POST_LEDGER_LINE = 3;

  /** Text: command. */
  public static final int EXTERNAL_COMMAND = 4;

  /** Operand: version. */
  public static final int EXPECT_VERSION = 5;

  /** A ledger line, and then the same line with the amount 1. */
  public static final int LINE_PAIR = 6;

  /** A {@link #RELEASE_LEASE} with an end. This and the later operations need rules version 4. */
  static final int RELEASE_WITH_END = 7;

  /** Operands: start, end. */
  public static final int BLOCK_RESOURCE = 8;

  /** Operands: start, end. */
  public static final int UNBLOCK_RESOURCE = 9;

  /** Operands: start, end. */
  public static final int VOID_WINDOW = 10;

  public static final int LAST_OPERATION = VOID_WINDOW;

  /** A part has at most one record for each effect of a branch. */
  public static final int MAX_EFFECT_COUNT = 2 * Limits.MAX_EFFECTS_PER_BRANCH;

  /** The longest zone or name that its head word, tail word and length identify. */
  public static final int MAX_INLINE_BYTES = 2 * Long.BYTES;

  static final int HEADER_BYTES = 7;

  /**
   * What an effect counts against {@link Limits#MAX_PART_BYTES}, besides its resource and text. It
   * covers the longest encoding, so any subset of a valid part's effects can be encoded.
   */
  static final int FIXED_BYTES = 28;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle CHARS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final byte[] part;
  private final int tableOffset;
  private final boolean isTableAscii;
  private final int lastOperation;
  private int index = -1;
  private int recordCount;
  private boolean isPairStart;
  private int storedOperation;
  private int endOffset;
  private int expandedByteCount;
  private int operation;
  private int zoneOffset;
  private int zoneLength;
  private int nameOffset;
  private int nameLength;
  private int textOffset;
  private int textLength;
  private long firstOperand;
  private long secondOperand;

  public EffectCursor(byte[] part) {
    this(part, LAST_OPERATION);
  }

  /** An operation above {@code lastOperation} is invalid, as under earlier rules. */
  public EffectCursor(byte[] part, int lastOperation) {
    this.part = part;
    this.lastOperation = lastOperation;
    int declaredOffset = part.length < Character.BYTES ? 0 : (char) CHARS.get(part, 0);
    boolean isValid =
        declaredOffset > Character.BYTES + HEADER_BYTES && declaredOffset < part.length;
    // The first advance reports an invalid offset, unless the part is empty.
    tableOffset = isValid ? declaredOffset : 0;
    endOffset = Math.min(part.length, Character.BYTES);
    isTableAscii = isValid && isAscii(part, tableOffset);
  }

  /**
   * Moves to the next effect, and returns false after the last.
   *
   * @throws IllegalArgumentException if the effect is malformed
   */
  public boolean advance() {
    if (isPairStart) {
      isPairStart = false;
      index++;
      firstOperand = 1;
      return true;
    }
    if (endOffset == tableOffset) {
      return false;
    }
    index++;
    require(recordCount++ < Limits.MAX_EFFECTS_PER_BRANCH, ReasonCode.EFFECT_BEYOND_COUNT_LIMIT);
    require(tableOffset - endOffset > HEADER_BYTES, ReasonCode.EFFECT_TRUNCATED);
    long header = (long) LONGS.get(part, endOffset);
    operation = (int) header & 0xff;
    storedOperation = operation;
    if (operation == LINE_PAIR && lastOperation >= LINE_PAIR) {
      operation = POST_LEDGER_LINE;
      isPairStart = true;
    }
    nameOffset = endOffset + HEADER_BYTES;
    nameLength = (int) (header >>> 48) & 0xff;
    readOperands((int) (header >>> 8) & 0xf, (int) (header >>> 12) & 0xf);
    zoneOffset = tableOffset + (char) (header >>> 16) + Character.BYTES;
    textOffset = tableOffset + (char) (header >>> 32) + Character.BYTES;
    zoneLength = readStringLength(zoneOffset);
    textLength = readStringLength(textOffset);
    expandedByteCount += FIXED_BYTES + zoneLength + 1 + nameLength + textLength;
    require(expandedByteCount <= Limits.MAX_PART_BYTES, ReasonCode.EFFECT_BEYOND_SIZE_LIMIT);
    require(zoneLength > 0 && nameLength > 0, ReasonCode.EFFECT_NAME_EMPTY);
    require(
        operation <= EXPECT_VERSION ? hasValidOperands() : readWindowOperation(),
        ReasonCode.EFFECT_OPERAND_INVALID);
    require(
        isTableAscii || UnsafeByteOperations.unsafeWrap(part, textOffset, textLength).isValidUtf8(),
        ReasonCode.EFFECT_TEXT_NOT_UTF8);
    return true;
  }

  public byte[] getPart() {
    return part;
  }

  public int getIndex() {
    return index;
  }

  /** Returns whether the current effect is the first line of a {@link #LINE_PAIR}. */
  public boolean isPairStart() {
    return isPairStart;
  }

  /** Returns whether the current effect is a release that requires its lease's end. */
  public boolean hasExpectedEnd() {
    return storedOperation == RELEASE_WITH_END;
  }

  public int getOperation() {
    return operation;
  }

  /** Returns the offset of the resource's {@code terminal/zone}. */
  public int getZoneOffset() {
    return zoneOffset;
  }

  public int getZoneLength() {
    return zoneLength;
  }

  /** Returns the offset of the resource's last segment. */
  public int getNameOffset() {
    return nameOffset;
  }

  public int getNameLength() {
    return nameLength;
  }

  public long getFirstOperand() {
    return firstOperand;
  }

  public long getSecondOperand() {
    return secondOperand;
  }

  public int getTextOffset() {
    return textOffset;
  }

  public int getTextLength() {
    return textLength;
  }

  public String getResource() {
    byte[] resource = new byte[zoneLength + 1 + nameLength];
    System.arraycopy(part, zoneOffset, resource, 0, zoneLength);
    resource[zoneLength] = '/';
    System.arraycopy(part, nameOffset, resource, zoneLength + 1, nameLength);
    return new String(resource, StandardCharsets.UTF_8);
  }

  public String getText() {
    return new String(part, textOffset, textLength, StandardCharsets.UTF_8);
  }

  /** Returns a non-cryptographic hash of the resource name. */
  public long getResourceHash() {
    long hash = hashString(zoneOffset, zoneLength) * HASH_MULTIPLIER;
    hash = (Long.rotateLeft(hash, 29) ^ hashString(nameOffset, nameLength)) * HASH_MULTIPLIER;
    hash = (hash ^ hash >>> 32) * HASH_MULTIPLIER;
    return hash ^ hash >>> 32;
  }

  /** Returns up to 8 leading bytes of a zone or name of {@code part}, which is not empty. */
  public static long readHeadWord(byte[] part, int offset, int length) {
    return readTailWord(part, offset, Math.min(length, Long.BYTES));
  }

  /** Returns up to 8 trailing bytes of a zone or name. At least an effect header precedes it. */
  public static long readTailWord(byte[] part, int offset, int length) {
    long word = (long) LONGS.get(part, offset + length - Long.BYTES);
    return word >>> (Math.max(Long.BYTES - length, 0) * Byte.SIZE);
  }

  private long hashString(int offset, int length) {
    long hash = (readHeadWord(part, offset, length) + length) * HASH_MULTIPLIER;
    for (int position = Long.BYTES; position < length - Long.BYTES; position += Long.BYTES) {
      hash = (hash ^ hash >>> 32 ^ (long) LONGS.get(part, offset + position)) * HASH_MULTIPLIER;
    }
    return hash ^ hash >>> 32 ^ readTailWord(part, offset, length);
  }

  /** Selects with masks, since a processor cannot predict the operations of a part. */
  private void readOperands(int firstWidth, int secondWidth) {
    int secondOffset = nameOffset + nameLength + firstWidth;
    endOffset = secondOffset + secondWidth;
    require(endOffset <= tableOffset, ReasonCode.EFFECT_TRUNCATED);
    require(
        firstWidth <= Long.BYTES && secondWidth <= Long.BYTES, ReasonCode.EFFECT_OPERAND_TOO_WIDE);
    firstOperand = readOperand(secondOffset, firstWidth);
    long acquireMask = ((operation ^ ACQUIRE_LEASE) - 1L) >> 63;
    long noMinimumMask = (((operation ^ POST_LEDGER_LINE) | secondWidth) - 1L) >> 63;
    secondOperand =
        readOperand(endOffset, secondWidth)
            + (firstOperand & acquireMask)
            + (Effect.PostLedgerLine.NO_MINIMUM & noMinimumMask);
  }

  private long readOperand(int operandEndOffset, int width) {
    long word = (long) LONGS.get(part, operandEndOffset - Long.BYTES);
    return (word >> (Long.SIZE - width * Byte.SIZE)) & (-width >> 31);
  }

  private int readStringLength(int offset) {
    require(offset <= part.length, ReasonCode.EFFECT_STRING_OUT_OF_BOUNDS);
    int length = (char) CHARS.get(part, offset - Character.BYTES);
    require(offset + length <= part.length, ReasonCode.EFFECT_STRING_OUT_OF_BOUNDS);
    return length;
  }

  /** Completes the decoding of an operation of rules version 4, and returns whether it is valid. */
  private boolean readWindowOperation() {
    if (operation > lastOperation) {
      return false;
    }
    secondOperand += firstOperand;
    operation = hasExpectedEnd() ? RELEASE_LEASE : operation;
    return firstOperand < secondOperand
        && (hasExpectedEnd() ? hasValidOperands() : textLength == 0);
  }

  private boolean hasValidOperands() {
    boolean isHolder = textLength > 0 && textLength <= Limits.MAX_NAME_BYTES;
    return switch (operation) {
      case ACQUIRE_LEASE -> isHolder && firstOperand < secondOperand;
      case RELEASE_LEASE -> isHolder;
      case POST_LEDGER_LINE -> textLength <= Limits.MAX_TEXT_BYTES;
      case EXTERNAL_COMMAND -> textLength > 0 && textLength <= Limits.MAX_TEXT_BYTES;
      case EXPECT_VERSION -> textLength == 0 && firstOperand >= 0;
      default -> false;
    };
  }

  /** Requires {@code fromOffset < part.length} and at least 8 bytes in {@code part}. */
  private static boolean isAscii(byte[] part, int fromOffset) {
    long combined = readTailWord(part, fromOffset, part.length - fromOffset);
    for (int offset = fromOffset; offset + Long.BYTES < part.length; offset += Long.BYTES) {
      combined |= (long) LONGS.get(part, offset);
    }
    return (combined & 0x8080808080808080L) == 0;
  }

  private void require(boolean condition, ReasonCode problem) {
    if (!condition) {
      throw new InvalidInputException(ReasonCode.EFFECT_INVALID, index, problem);
    }
  }
}
