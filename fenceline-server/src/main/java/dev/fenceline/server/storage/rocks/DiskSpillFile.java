package dev.fenceline.server.storage.rocks;

import dev.fenceline.engine.state.SpillFile;
import dev.fenceline.protocol.crypto.Checksums;
import dev.fenceline.server.storage.StorageException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file without a name. Its space returns when it is closed, when it is garbage collected after a
 * rollback, or when the process ends.
 */
final class DiskSpillFile implements SpillFile {
  private final Path path;
  private final RandomAccessFile file;

  DiskSpillFile(Path directory) {
    path = directory.resolve("spill");
    try {
      file = new RandomAccessFile(path.toFile(), "rw");
      Files.delete(path);
    } catch (IOException exception) {
      throw new StorageException("create " + path, exception);
    }
  }

  @Override
  public synchronized void writeRow(long position, byte[] row) {
    try {
      file.seek(position);
      file.write(
          ByteBuffer.allocate(Integer.BYTES + row.length)
              .putInt(Checksums.computeCrc32c(row, row.length))
              .put(row)
              .array());
    } catch (IOException exception) {
      throw new StorageException("write " + path, exception);
    }
  }

  @Override
  public synchronized byte[] readRow(long position, int length) {
    byte[] row = new byte[length];
    try {
      file.seek(position);
      int checksum = file.readInt();
      file.readFully(row);
      if (checksum != Checksums.computeCrc32c(row, row.length)) {
        throw new IOException("the row at position=" + position + " fails its checksum");
      }
    } catch (IOException exception) {
      throw new StorageException("read " + path, exception);
    }
    return row;
  }

  @Override
  public synchronized void close() {
    try {
      file.close();
    } catch (IOException exception) {
      throw new StorageException("close " + path, exception);
    }
  }
}
