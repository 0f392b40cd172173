package dev.fenceline.protocol.effect;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.crypto.ByteStrings;
import dev.fenceline.protocol.crypto.Digests;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * The parts of one launch, as consecutive records that a replica stores without decoding an effect.
 *
 * <p>A record is its length (4 bytes), its effect count (4), the branch id (32), the low 2 bytes of
 * each effect's resource hash, and the part. Numbers are little-endian. The hashes are unverified:
 * they only estimate the holds on a resource, which any launch can raise, and select the
 * reservations that the launch itself waits for.
 */
public final class PartRecords {
  public static final int EFFECT_COUNT_OFFSET = 4;
  public static final int BRANCH_ID_OFFSET = 8;
  public static final int HASHES_OFFSET = BRANCH_ID_OFFSET + Digests.SIZE;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle CHARS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

  /** A valid part, and the id of its branch. */
  public interface Source {
    ByteString getBranchId();

    byte[] getPart();

    int getEffectCount();
  }

  private final byte[] bytes;

  /** The offset of each record, and then the total length. */
  private final int[] offsets = new int[Limits.MAX_BRANCHES + 1];

  private int recordCount;

  /** Throws {@link IllegalArgumentException} if a record is malformed. It does not check parts. */
  public PartRecords(ByteString encoded) {
    bytes = ByteStrings.getArray(encoded);
    for (int offset = 0; offset < bytes.length; offsets[++recordCount] = offset) {
      if (recordCount == Limits.MAX_BRANCHES) {
        throw new IllegalArgumentException("the part count exceeds " + Limits.MAX_BRANCHES);
      }
      offset += checkRecord(offset);
    }
  }

  public static ByteString encodeRecords(List<? extends Source> sources) {
    int byteCount = 0;
    for (Source source : sources) {
      byteCount += computePartOffset(source.getEffectCount()) + source.getPart().length;
    }
    ByteBuffer buffer = ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
    for (Source source : sources) {
      byte[] part = source.getPart();
      buffer.putInt(computePartOffset(source.getEffectCount()) + part.length);
      source.getBranchId().copyTo(buffer.putInt(source.getEffectCount()));
      for (EffectCursor cursor = new EffectCursor(part); cursor.advance(); ) {
        buffer.putChar((char) cursor.getResourceHash());
      }
      buffer.put(part);
    }
    return UnsafeByteOperations.unsafeWrap(buffer.array());
  }

  /** Returns the offset of the part in a record. */
  public static int computePartOffset(int effectCount) {
    return HASHES_OFFSET + Character.BYTES * effectCount;
  }

  /** The caller must not modify the result. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getRecordCount() {
    return recordCount;
  }

  public int getOffset(int index) {
    return offsets[index];
  }

  public int getLength(int index) {
    return offsets[index + 1] - offsets[index];
  }

  public int getEffectCount(int index) {
    return (int) INTS.get(bytes, offsets[index] + EFFECT_COUNT_OFFSET);
  }

  public int countEffects() {
    int effectCount = 0;
    for (int index = 0; index < recordCount; index++) {
      effectCount += getEffectCount(index);
    }
    return effectCount;
  }

  public char getResourceHash(int index, int effectIndex) {
    return (char) CHARS.get(bytes, offsets[index] + computePartOffset(effectIndex));
  }

  public byte[] copyPart(int index) {
    return Arrays.copyOfRange(
        bytes, offsets[index] + computePartOffset(getEffectCount(index)), offsets[index + 1]);
  }

  /** Returns a view that copies a part on each access. */
  public List<byte[]> listParts() {
    return new AbstractList<>() {
      @Override
      public byte[] get(int index) {
        return copyPart(Objects.checkIndex(index, recordCount));
      }

      @Override
      public int size() {
        return recordCount;
      }
    };
  }

  /** Returns the length of the record at {@code offset}. */
  private int checkRecord(int offset) {
    int remaining = bytes.length - offset;
    int length = remaining < HASHES_OFFSET ? 0 : (int) INTS.get(bytes, offset);
    if (length < HASHES_OFFSET || length > remaining) {
      throw new IllegalArgumentException("the part at index " + recordCount + " is truncated");
    }
    int effectCount = getEffectCount(recordCount);
    int partLength = length - computePartOffset(effectCount);
    if (effectCount < 1
        || effectCount > EffectCursor.MAX_EFFECT_COUNT
        || partLength < 1
        || partLength > Limits.MAX_PART_BYTES) {
      throw new IllegalArgumentException(
          "expected a part of 1 to %d effects and 1 to %d bytes at index %d"
              .formatted(EffectCursor.MAX_EFFECT_COUNT, Limits.MAX_PART_BYTES, recordCount));
    }
    return length;
  }
}
