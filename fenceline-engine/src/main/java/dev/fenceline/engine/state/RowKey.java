package dev.fenceline.engine.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** An immutable key. It is comparable, so crafted hash collisions cannot degrade a hash map. */
public final class RowKey implements Comparable<RowKey> {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final byte[] bytes;
  private final long hash;

  public RowKey(byte[] bytes) {
    this.bytes = bytes;
    this.hash = computeHash(0);
  }

  public byte[] getBytes() {
    return bytes;
  }

  public long getHash() {
    return hash;
  }

  /** Returns a hash whose collisions depend on {@code seed}. */
  long computeHash(long seed) {
    long multiplier = (MULTIPLIER ^ seed) | 1;
    long state = seed + bytes.length;
    int offset = 0;
    for (; offset + Long.BYTES <= bytes.length; offset += Long.BYTES) {
      state = mixWord(state ^ (long) LONGS.get(bytes, offset), multiplier);
    }
    long tail = 0;
    for (; offset < bytes.length; offset++) {
      tail = tail << Byte.SIZE | (bytes[offset] & 0xff);
    }
    return mixWord(mixWord(state ^ tail, multiplier), MULTIPLIER);
  }

  @Override
  public int compareTo(RowKey other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof RowKey key && hash == key.hash && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return (int) hash;
  }

  private static long mixWord(long word, long multiplier) {
    return word * multiplier ^ Math.unsignedMultiplyHigh(word, multiplier);
  }
}
