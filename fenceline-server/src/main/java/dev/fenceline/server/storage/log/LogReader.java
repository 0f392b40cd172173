package dev.fenceline.server.storage.log;

import static java.nio.file.StandardOpenOption.READ;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.WriteAheadLog;
import dev.fenceline.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a log without changing it. The log may be damaged, or in use by another process. */
public final class LogReader implements AutoCloseable {
  private final Path directory;
  private final LogManifest manifest;
  private final long syncedPosition;
  private long openIndex = -1;
  private @Nullable FileChannel openChannel;

  /** Fixes the first record to read, and the last one that must be readable. */
  public LogReader(Path directory) throws IOException {
    this.directory = directory;
    manifest = LogManifest.readManifest(directory);
    syncedPosition = SyncMark.readPosition(directory, manifest.salt());
  }

  public boolean mayHaveLostRecords() {
    return manifest.mayHaveLostRecords();
  }

  /** Visits the valid records, and returns whether they include all that are known as synced. */
  public boolean visitRecords(WriteAheadLog.Visitor visitor) throws IOException {
    RecordCodec codec = new RecordCodec(manifest.salt());
    long endPosition = codec.visitRecords(this::readBytes, manifest.startPosition(), visitor);
    long durablePosition = syncedPosition;
    // The sync mark is stale after a power loss, but later headers show what was synced.
    for (RecordCodec.Header header :
        codec.findHeaders(this::readBytes, endPosition, manifest.allocatedPosition()).values()) {
      durablePosition = Math.max(durablePosition, header.durablePosition());
    }
    // A process that uses the log may have appended those records after the first pass.
    endPosition = codec.visitRecords(this::readBytes, endPosition, visitor);
    return endPosition >= durablePosition && hasSegmentsFrom(endPosition);
  }

  /**
   * Copies the valid records to a new, durable log that is marked as having lost records. Returns
   * what {@link #visitRecords} does.
   */
  public boolean copyRecords(Path targetDirectory) throws IOException {
    return copyRecords(targetDirectory, Optional::of);
  }

  private boolean copyRecords(
      Path targetDirectory, Function<ByteString, Optional<ByteString>> mapper) throws IOException {
    Segments.createLog(targetDirectory, manifest.segmentBytes(), true);
    try (Segments target = new Segments(targetDirectory)) {
      RecordCodec codec = new RecordCodec(target.getManifest().salt());
      long[] endPosition = {0};
      boolean isComplete =
          visitRecords(
              (_, payload) ->
                  mapper
                      .apply(payload)
                      .ifPresent(
                          mapped -> {
                            writeRecord(target, codec, endPosition[0], mapped);
                            endPosition[0] += RecordCodec.getRecordBytes(mapped.size());
                          }));
      target.syncRange(0, target.getManifest().allocatedPosition());
      return isComplete;
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    }
  }

  /**
   * Replaces each record of a copied log by the result of {@code mapper}, if any. It is not atomic,
   * so {@code directory} must be temporary.
   */
  public static void rewriteCopy(Path directory, Function<ByteString, Optional<ByteString>> mapper)
      throws IOException {
    Path rewritten = directory.resolveSibling(directory.getFileName() + ".rewritten");
    try (LogReader reader = new LogReader(directory)) {
      if (!reader.copyRecords(rewritten, mapper)) {
        throw new IOException("a synced record of the log " + directory + " is invalid");
      }
    }
    DurableFiles.deleteRecursively(directory);
    DurableFiles.renameFile(rewritten, directory);
  }

  @Override
  public void close() throws IOException {
    if (openChannel != null) {
      openChannel.close();
    }
  }

  private static void writeRecord(
      Segments target, RecordCodec codec, long position, ByteString payload) {
    ByteBuffer record = ByteBuffer.allocate(RecordCodec.getRecordBytes(payload.size()));
    payload.copyTo(record.position(RecordCodec.HEADER_BYTES));
    codec.encodeHeader(record, 0, position, position, payload.size());
    try {
      target.writeBytes(position, record.clear());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns whether each allocated segment from {@code position} on has its full size. */
  private boolean hasSegmentsFrom(long position) throws IOException {
    int segmentBytes = manifest.segmentBytes();
    for (long index = position / segmentBytes;
        index * segmentBytes < manifest.allocatedPosition();
        index++) {
      FileChannel channel = openSegment(index);
      if (channel == null || channel.size() < segmentBytes) {
        return false;
      }
    }
    return true;
  }

  private boolean readBytes(long position, ByteBuffer target) throws IOException {
    return Segments.readBytes(this::openSegment, manifest.segmentBytes(), position, target);
  }

  private @Nullable FileChannel openSegment(long index) throws IOException {
    if (index != openIndex) {
      close();
      openIndex = index;
      try {
        openChannel = FileChannel.open(Segments.getPath(directory, index), READ);
      } catch (NoSuchFileException exception) {
        openChannel = null;
      }
    }
    return openChannel;
  }
}
