package dev.fenceline.protocol.effect;

import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.protocol.Limits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/**
 * Reads an encoded part without allocating.
 *
 * <p>A part is a concatenation of effects. Each is, in little-endian order: operation (1 byte),
 * resource length (1), resource, first operand (8), second operand (8), text length (2), text.
 * Unused operands are 0. The cursor checks the structure and the operands; callers check the
 * resource name.
 */
public final class EffectCursor {
  /** Operands: start, end. Text: holder. */
  public static final int ACQUIRE_LEASE = 1;

  /** Operand: start. Text: holder. */
  public static final int RELEASE_LEASE = 2;

  /** Operands: amount, minimum balance. Text: memo. */
  public static final int POST_LEDGER_LINE = 3;

  /** Text: command. */
  public static final int EXTERNAL_COMMAND = 4;

  /** Operand: version. */
  public static final int EXPECT_VERSION = 5;

  static final int FIXED_BYTES = 20;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] part;
  private int index = -1;
  private int offset;
  private int operandOffset;
  private int endOffset;

  public EffectCursor(byte[] part) {
    this.part = part;
  }

  /**
   * Moves to the next effect, and returns false after the last.
   *
   * @throws IllegalArgumentException if the effect is malformed
   */
  public boolean advance() {
    offset = endOffset;
    if (offset == part.length) {
      return false;
    }
    index++;
    require(index < Limits.MAX_EFFECTS_PER_BRANCH, "exceeds the limit on effects");
    require(part.length - offset >= FIXED_BYTES, "is truncated");
    operandOffset = getResourceOffset() + getResourceLength();
    require(getTextOffset() <= part.length, "is truncated");
    int textLength = (part[operandOffset + 16] & 0xff) | (part[operandOffset + 17] & 0xff) << 8;
    endOffset = getTextOffset() + textLength;
    require(endOffset <= part.length, "is truncated");
    boolean isHolder = textLength > 0 && textLength <= Limits.MAX_NAME_BYTES;
    require(
        switch (getOperation()) {
          case ACQUIRE_LEASE -> isHolder && getFirstOperand() < getSecondOperand();
          case RELEASE_LEASE -> isHolder;
          case POST_LEDGER_LINE -> textLength <= Limits.MAX_TEXT_BYTES;
          case EXTERNAL_COMMAND -> textLength > 0 && textLength <= Limits.MAX_TEXT_BYTES;
          case EXPECT_VERSION -> textLength == 0 && getFirstOperand() >= 0;
          default -> false;
        },
        "has an invalid operation, operand or text length");
    require(isTextWellFormed(), "has text that is not UTF-8");
    return true;
  }

  public byte[] getPart() {
    return part;
  }

  public int getIndex() {
    return index;
  }

  public int getOffset() {
    return offset;
  }

  public int getEndOffset() {
    return endOffset;
  }

  public int getOperation() {
    return part[offset];
  }

  public int getResourceOffset() {
    return offset + 2;
  }

  public int getResourceLength() {
    return part[offset + 1] & 0xff;
  }

  public long getFirstOperand() {
    return (long) LONGS.get(part, operandOffset);
  }

  public long getSecondOperand() {
    return (long) LONGS.get(part, operandOffset + 8);
  }

  public int getTextOffset() {
    return operandOffset + 18;
  }

  public int getTextLength() {
    return endOffset - getTextOffset();
  }

  public String getResource() {
    return new String(part, getResourceOffset(), getResourceLength(), StandardCharsets.UTF_8);
  }

  public String getText() {
    return new String(part, getTextOffset(), getTextLength(), StandardCharsets.UTF_8);
  }

  /** Returns a non-cryptographic hash of the resource name. */
  public long getResourceHash() {
    int length = getResourceLength();
    long hash = length;
    for (int position = 0; position < length; position += 8) {
      // The operands follow the name, so an 8-byte read stays within the part.
      long word = (long) LONGS.get(part, getResourceOffset() + position);
      if (length - position < 8) {
        word &= (1L << ((length - position) * 8)) - 1;
      }
      hash = (hash ^ word) * 0x9e3779b97f4a7c15L;
      hash ^= hash >>> 32;
    }
    return hash;
  }

  private boolean isTextWellFormed() {
    int combined = 0;
    for (int position = getTextOffset(); position < endOffset; position++) {
      combined |= part[position];
    }
    return combined >= 0
        || UnsafeByteOperations.unsafeWrap(part, getTextOffset(), getTextLength()).isValidUtf8();
  }

  private void require(boolean condition, String problem) {
    if (!condition) {
      throw new IllegalArgumentException("effect at index " + index + " " + problem);
    }
  }
}
