package dev.fenceline.ledger.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * The end of a journal's synced part, which tells damage from a torn tail. It is overwritten in
 * place, within one disk sector, after each sync of the journal.
 */
record SyncMarker(long segmentKey, long offset) {
  private static final int FORMAT_VERSION = 1;
  private static final int SIZE = 24;

  static Path getFile(Path directory) {
    return directory.resolve("sync-marker");
  }

  /** Returns null if the file does not exist. */
  static @Nullable SyncMarker readMarker(Path directory) throws IOException {
    Path file = getFile(directory);
    if (Files.notExists(file)) {
      return null;
    }
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    if (bytes.limit() != SIZE
        || bytes.getInt(SIZE - 4) != JournalRecord.computeChecksum(bytes.array(), SIZE - 4)) {
      throw new IOException(file + " fails its checksum");
    }
    int formatVersion = bytes.getInt();
    if (formatVersion != FORMAT_VERSION) {
      throw new IOException(file + " has the unsupported format_version=" + formatVersion);
    }
    return new SyncMarker(bytes.getLong(), bytes.getLong());
  }

  /** Creates or replaces the file atomically. */
  void createFile(Path directory) throws IOException {
    Path temporaryFile = directory.resolve("sync-marker.tmp");
    Files.write(temporaryFile, encodeMarker(), StandardOpenOption.CREATE, StandardOpenOption.DSYNC);
    Files.move(temporaryFile, getFile(directory), StandardCopyOption.ATOMIC_MOVE);
    Journal.syncDirectory(directory);
  }

  void overwriteFile(Path directory) throws IOException {
    Files.write(getFile(directory), encodeMarker(), StandardOpenOption.DSYNC);
  }

  /** Returns whether the byte at {@code byteOffset} of the segment with {@code key} was synced. */
  boolean coversOffset(long key, long byteOffset) {
    return key < segmentKey || (key == segmentKey && byteOffset < offset);
  }

  private byte[] encodeMarker() {
    ByteBuffer bytes =
        ByteBuffer.allocate(SIZE).putInt(FORMAT_VERSION).putLong(segmentKey).putLong(offset);
    return bytes.putInt(JournalRecord.computeChecksum(bytes.array(), SIZE - 4)).array();
  }
}
