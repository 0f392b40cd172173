package dev.fenceline.engine.state;

import java.util.Arrays;

/** An immutable key. It is comparable, so crafted hash collisions cannot degrade a hash map. */
public final class RowKey implements Comparable<RowKey> {
  private final byte[] bytes;
  private final int hash;

  public RowKey(byte[] bytes) {
    this.bytes = bytes;
    this.hash = Arrays.hashCode(bytes);
  }

  public byte[] getBytes() {
    return bytes;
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
    return hash;
  }
}
