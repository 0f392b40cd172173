package dev.fenceline.ledger.storage;

import dev.fenceline.protocol.crypto.Checksums;
import dev.fenceline.protocol.wire.LedgerEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/**
 * The fixed prefix of one entry in a segment. The entry's summary follows it, then its results, so
 * that a reader can skip either. Each of the three has its own checksum.
 */
record JournalRecord(
    long offset,
    int formatVersion,
    long sequence,
    long deliveredAtMicros,
    int summaryLength,
    int summaryChecksum,
    int resultsLength,
    int resultsChecksum) {
  /** Version 1 has results in place of blocks, and no {@link SyncMarker}. */
  static final int FORMAT_VERSION = 2;

  private static final int PREFIX_BYTES = 40;

  /** A record that is incomplete or fails its checksum. */
  static final class DamageException extends IOException {
    private static final long serialVersionUID = 1;

    /** Whether the file ends within the record. */
    final boolean isIncomplete;

    DamageException(long offset, boolean isIncomplete) {
      super(
          "the record at offset="
              + offset
              + (isIncomplete ? " is incomplete" : " fails its checksum"));
      this.isIncomplete = isIncomplete;
    }
  }

  static ByteBuffer[] encodeEntry(LedgerEntry entry) {
    byte[] summary = entry.toBuilder().clearResults().clearBlocks().build().toByteArray();
    byte[] results =
        LedgerEntry.newBuilder()
            .addAllResults(entry.getResultsList())
            .addAllBlocks(entry.getBlocksList())
            .build()
            .toByteArray();
    ByteBuffer prefix =
        ByteBuffer.allocate(PREFIX_BYTES)
            .putInt(FORMAT_VERSION)
            .putLong(entry.getSequence())
            .putLong(entry.getDeliveredAtUs())
            .putInt(summary.length)
            .putInt(Checksums.computeCrc32c(summary, summary.length))
            .putInt(results.length)
            .putInt(Checksums.computeCrc32c(results, results.length));
    prefix.putInt(Checksums.computeCrc32c(prefix.array(), prefix.position()));
    return new ByteBuffer[] {prefix.flip(), ByteBuffer.wrap(summary), ByteBuffer.wrap(results)};
  }

  static JournalRecord readPrefix(FileChannel channel, long offset) throws IOException {
    ByteBuffer prefix = ByteBuffer.wrap(readBytes(channel, offset, PREFIX_BYTES));
    if (prefix.getInt(PREFIX_BYTES - 4)
        != Checksums.computeCrc32c(prefix.array(), PREFIX_BYTES - 4)) {
      throw new DamageException(offset, false);
    }
    int formatVersion = prefix.getInt();
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new IOException("unsupported journal format_version=" + formatVersion);
    }
    return new JournalRecord(
        offset,
        formatVersion,
        prefix.getLong(),
        prefix.getLong(),
        prefix.getInt(),
        prefix.getInt(),
        prefix.getInt(),
        prefix.getInt());
  }

  long getEndOffset() {
    return offset + PREFIX_BYTES + summaryLength + resultsLength;
  }

  LedgerEntry readEntry(FileChannel channel, boolean includeResults) throws IOException {
    long summaryOffset = offset + PREFIX_BYTES;
    LedgerEntry.Builder entry =
        LedgerEntry.newBuilder()
            .mergeFrom(readSection(channel, summaryOffset, summaryLength, summaryChecksum));
    if (includeResults) {
      entry.mergeFrom(
          readSection(channel, summaryOffset + summaryLength, resultsLength, resultsChecksum));
    }
    return entry.build();
  }

  private byte[] readSection(FileChannel channel, long position, int length, int checksum)
      throws IOException {
    byte[] bytes = readBytes(channel, position, length);
    if (Checksums.computeCrc32c(bytes, length) != checksum) {
      throw new DamageException(offset, false);
    }
    return bytes;
  }

  private static byte[] readBytes(FileChannel channel, long position, int length)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, position + buffer.position()) < 0) {
        throw new DamageException(position, true);
      }
    }
    return buffer.array();
  }
}
