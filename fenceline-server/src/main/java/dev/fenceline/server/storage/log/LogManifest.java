package dev.fenceline.server.storage.log;

import dev.fenceline.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * The root of a log, replaced atomically.
 *
 * @param salt a random value in every record's checksum, so that a payload cannot imitate a record
 * @param startPosition the position of the first retained record
 * @param allocatedPosition the end of the last segment that must exist
 */
record LogManifest(
    long salt,
    int segmentBytes,
    long startPosition,
    long allocatedPosition,
    boolean mayHaveLostRecords) {
  static final String FILE_NAME = "manifest";

  private static final int MAGIC = 0x464c4f47; // "FLOG"
  private static final int FORMAT_VERSION = 1;
  private static final int SIZE = 41;

  static LogManifest readManifest(Path directory) throws IOException {
    ByteBuffer content;
    try {
      content = ByteBuffer.wrap(Files.readAllBytes(directory.resolve(FILE_NAME)));
    } catch (NoSuchFileException exception) {
      throw new DamagedLogException("the manifest is missing");
    }
    int checksumOffset = content.limit() - Integer.BYTES;
    if (checksumOffset < 8
        || content.getInt(checksumOffset) != RecordCodec.computeChecksum(content, 0, checksumOffset)
        || content.getInt() != MAGIC) {
      throw new DamagedLogException("the manifest has an invalid checksum");
    }
    int version = content.getInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "log %s has format_version=%d; expected %d"
              .formatted(directory, version, FORMAT_VERSION));
    }
    return new LogManifest(
        content.getLong(),
        content.getInt(),
        content.getLong(),
        content.getLong(),
        content.get() != 0);
  }

  void writeManifest(Path directory) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(SIZE).putInt(MAGIC).putInt(FORMAT_VERSION);
    content.putLong(salt).putInt(segmentBytes).putLong(startPosition).putLong(allocatedPosition);
    content.put((byte) (mayHaveLostRecords ? 1 : 0));
    content.putInt(RecordCodec.computeChecksum(content, 0, content.position()));
    DurableFiles.replaceFile(directory.resolve(FILE_NAME), content.array());
  }

  LogManifest withRange(long newStartPosition, long newAllocatedPosition) {
    return new LogManifest(
        salt, segmentBytes, newStartPosition, newAllocatedPosition, mayHaveLostRecords);
  }

  LogManifest withMarker(boolean value) {
    return new LogManifest(salt, segmentBytes, startPosition, allocatedPosition, value);
  }
}
