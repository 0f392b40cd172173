package dev.fenceline.server.storage.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.fenceline.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A lower bound of the durable position, which tells damage to the last synced records from a torn
 * write. It is rewritten after each sync, and synced itself only when the log is idle.
 */
final class SyncMark implements AutoCloseable {
  static final String FILE_NAME = "sync-mark";

  private static final int SIZE = 16;

  private final FileChannel channel;
  private final long salt;
  private final ByteBuffer content = ByteBuffer.allocateDirect(SIZE);

  SyncMark(Path directory, long salt) throws IOException {
    channel = FileChannel.open(directory.resolve(FILE_NAME), CREATE, WRITE);
    this.salt = salt;
  }

  /** Returns the position, or 0 if the file is missing or invalid. */
  static long readPosition(Path directory, long salt) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    ByteBuffer bytes =
        ByteBuffer.wrap(DurableFiles.isPresent(file) ? Files.readAllBytes(file) : new byte[0]);
    boolean isValid = bytes.limit() >= SIZE && bytes.getLong(8) == computeChecksum(bytes, salt);
    return isValid ? bytes.getLong(0) : 0;
  }

  void writePosition(long position) throws IOException {
    content.clear().putLong(0, position);
    DurableFiles.writeFully(channel, content.putLong(8, computeChecksum(content, salt)), 0);
  }

  void syncPosition() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static long computeChecksum(ByteBuffer content, long salt) {
    return salt ^ RecordCodec.computeChecksum(content, 0, Long.BYTES);
  }
}
