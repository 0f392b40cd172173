package dev.fenceline.ledger.storage;

import dev.fenceline.protocol.crypto.Checksums;
import dev.fenceline.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of a journal's synced part. Its end tells damage from a torn tail, and its start tells
 * a lost segment from a pruned one. It is overwritten in place, within one disk sector, after each
 * sync of the journal and before each deletion of a segment.
 *
 * @param firstKey the oldest segment that must exist. Format 1 requires none.
 * @param isPrefixLost whether the entries before it are missing for a reason other than retention
 */
record SyncMarker(long segmentKey, long offset, long firstKey, boolean isPrefixLost) {
  private static final int FORMAT_VERSION = 2;
  private static final int FORMAT_VERSION_WITHOUT_START = 1;
  private static final int SIZE = 33;
  private static final int SIZE_WITHOUT_START = 24;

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
    int size = bytes.limit();
    if ((size != SIZE && size != SIZE_WITHOUT_START)
        || bytes.getInt(size - 4) != Checksums.computeCrc32c(bytes.array(), size - 4)) {
      throw new IOException(file + " fails its checksum");
    }
    int formatVersion = bytes.getInt();
    if (formatVersion != (size == SIZE ? FORMAT_VERSION : FORMAT_VERSION_WITHOUT_START)) {
      throw new IOException(file + " has the unsupported format_version=" + formatVersion);
    }
    return size == SIZE
        ? new SyncMarker(bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.get() != 0)
        : new SyncMarker(bytes.getLong(), bytes.getLong(), Long.MAX_VALUE, false);
  }

  /** Creates or replaces the file atomically. */
  void createFile(Path directory) throws IOException {
    DurableFiles.replaceFile(getFile(directory), encodeMarker());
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
        ByteBuffer.allocate(SIZE)
            .putInt(FORMAT_VERSION)
            .putLong(segmentKey)
            .putLong(offset)
            .putLong(firstKey)
            .put((byte) (isPrefixLost ? 1 : 0));
    return bytes.putInt(Checksums.computeCrc32c(bytes.array(), SIZE - 4)).array();
  }
}
