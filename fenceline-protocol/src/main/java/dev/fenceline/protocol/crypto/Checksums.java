package dev.fenceline.protocol.crypto;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** CRC-32C checksums, which detect accidental damage. */
public final class Checksums {
  private Checksums() {}

  /** Consumes the remaining bytes of {@code buffer}. */
  public static int computeCrc32c(ByteBuffer buffer) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer);
    return (int) checksum.getValue();
  }

  /** Covers the first {@code length} bytes. */
  public static int computeCrc32c(byte[] bytes, int length) {
    return computeCrc32c(ByteBuffer.wrap(bytes, 0, length));
  }
}
