package dev.fenceline.server.storage.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.fenceline.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The log's bytes, stored in files of equal size. A segment is zero-filled or recycled before its
 * first write, so that a sync changes no file system metadata. Reads and writes take no lock.
 */
final class Segments implements RecordCodec.Source, AutoCloseable {
  private static final String SUFFIX = ".segment";
  private static final int MAX_SPARE_COUNT = 16;
  private static final int ZERO_FILL_BYTES = 64 << 10;

  /** Returns a segment's file, or null if it does not exist. */
  interface ChannelSource {
    @Nullable FileChannel findChannel(long index) throws IOException;
  }

  private final Path directory;
  private final int segmentBytes;
  private final SyncMark syncMark;
  private final Map<Long, FileChannel> channels = new ConcurrentHashMap<>();
  private final Deque<Long> spareIndexes = new ArrayDeque<>();
  private volatile LogManifest manifest;

  /** Opens the segments that exist, and deletes those that the manifest does not cover. */
  Segments(Path directory) throws IOException {
    this.directory = directory;
    manifest = LogManifest.readManifest(directory);
    segmentBytes = manifest.segmentBytes();
    syncMark = new SyncMark(directory, manifest.salt());
    try {
      openListedSegments();
    } catch (IOException | RuntimeException exception) {
      close();
      throw exception;
    }
  }

  private void openListedSegments() throws IOException {
    // A process may have stopped between the manifest's rename and its directory sync.
    DurableFiles.syncFile(directory);
    Set<Path> unlistedFiles = new HashSet<>(DurableFiles.listFiles(directory));
    for (long index = getIndex(manifest.startPosition()); index < getEndIndex(); index++) {
      if (unlistedFiles.remove(getPath(index))) {
        channels.put(index, FileChannel.open(getPath(index), READ, WRITE));
      }
    }
    for (Path file : unlistedFiles) {
      if (file.toString().endsWith(SUFFIX)) {
        Files.delete(file);
      }
    }
  }

  /** Creates a log without records in place of whatever is at {@code directory}. */
  static void createLog(Path directory, int segmentBytes, boolean mayHaveLostRecords)
      throws IOException {
    DurableFiles.deleteRecursively(directory);
    DurableFiles.createDirectories(directory);
    new LogManifest(new SecureRandom().nextLong(), segmentBytes, 0, 0, mayHaveLostRecords)
        .writeManifest(directory);
  }

  LogManifest getManifest() {
    return manifest;
  }

  long readSyncMark() throws IOException {
    return SyncMark.readPosition(directory, manifest.salt());
  }

  void writeSyncMark(long position) throws IOException {
    syncMark.writePosition(position);
  }

  void persistSyncMark() throws IOException {
    syncMark.syncPosition();
  }

  /** Throws unless every segment of the manifest exists and has its full size. */
  void checkSegments() throws IOException {
    for (long index = getIndex(manifest.startPosition()); index < getEndIndex(); index++) {
      FileChannel channel = channels.get(index);
      if (channel == null || channel.size() < segmentBytes) {
        throw new DamagedLogException(getPath(index).getFileName() + " is missing or truncated");
      }
    }
  }

  @Override
  public boolean readBytes(long position, ByteBuffer target) throws IOException {
    return readBytes(channels::get, segmentBytes, position, target);
  }

  /** Fills {@code target}, and returns false if a segment is missing or truncated. */
  static boolean readBytes(ChannelSource source, int segmentBytes, long position, ByteBuffer target)
      throws IOException {
    for (long next = position; target.hasRemaining(); ) {
      FileChannel channel = source.findChannel(next / segmentBytes);
      if (channel == null) {
        return false;
      }
      int count;
      try {
        count = channel.read(sliceToSegment(target, next, segmentBytes), next % segmentBytes);
      } catch (IOException exception) {
        throw new IOException(
            "cannot read log segment %s at offset=%d: %s"
                .formatted(getFileName(next / segmentBytes), next % segmentBytes, exception),
            exception);
      }
      if (count < 0) {
        return false;
      }
      target.position(target.position() + count);
      next += count;
    }
    return true;
  }

  /** Writes without a sync. It allocates segments if {@link #updateRange} is behind. */
  void writeBytes(long position, ByteBuffer source) throws IOException {
    if (position + source.remaining() > manifest.allocatedPosition()) {
      updateRange(0, position + source.remaining());
    }
    for (long next = position; source.hasRemaining(); ) {
      int count =
          getChannel(getIndex(next))
              .write(sliceToSegment(source, next, segmentBytes), next % segmentBytes);
      source.position(source.position() + count);
      next += count;
    }
  }

  /** Syncs the segments that overlap {@code [fromPosition, toPosition)}. */
  void syncRange(long fromPosition, long toPosition) throws IOException {
    for (long index = getIndex(fromPosition); index * segmentBytes < toPosition; index++) {
      getChannel(index).force(false);
    }
  }

  /** Discards the records before {@code startPosition} and allocates up to {@code endPosition}. */
  synchronized void updateRange(long startPosition, long endPosition) throws IOException {
    LogManifest previous = manifest;
    long endIndex = getEndIndex();
    for (; endIndex * segmentBytes < endPosition; endIndex++) {
      // An earlier call may have prepared the segment and then failed.
      if (!channels.containsKey(endIndex)) {
        prepareSegment(endIndex);
      }
    }
    if (endIndex > getEndIndex()) {
      DurableFiles.syncFile(directory);
    }
    replaceManifest(
        previous.withRange(
            Math.max(startPosition, previous.startPosition()), endIndex * segmentBytes));
    long startIndex = getIndex(manifest.startPosition());
    for (long index = getIndex(previous.startPosition()); index < startIndex; index++) {
      releaseSegment(index);
    }
  }

  synchronized void setMarker(boolean mayHaveLostRecords) throws IOException {
    replaceManifest(manifest.withMarker(mayHaveLostRecords));
  }

  @Override
  public void close() throws IOException {
    syncMark.close();
    for (FileChannel channel : channels.values()) {
      channel.close();
    }
  }

  private void replaceManifest(LogManifest replacement) throws IOException {
    if (!replacement.equals(manifest)) {
      replacement.writeManifest(directory);
      manifest = replacement;
    }
  }

  private void prepareSegment(long index) throws IOException {
    Long spareIndex = spareIndexes.poll();
    if (spareIndex != null) {
      Files.move(getPath(spareIndex), getPath(index), StandardCopyOption.ATOMIC_MOVE);
    } else {
      try (FileChannel channel = FileChannel.open(getPath(index), CREATE, WRITE)) {
        ByteBuffer zeros = ByteBuffer.allocate(Math.min(ZERO_FILL_BYTES, segmentBytes));
        for (int offset = 0; offset < segmentBytes; offset += zeros.capacity()) {
          DurableFiles.writeFully(channel, zeros.clear(), offset);
        }
        channel.force(true);
      }
    }
    channels.put(index, FileChannel.open(getPath(index), READ, WRITE));
  }

  private void releaseSegment(long index) throws IOException {
    getChannel(index).close();
    channels.remove(index);
    if (spareIndexes.size() < MAX_SPARE_COUNT) {
      spareIndexes.add(index);
    } else {
      Files.delete(getPath(index));
    }
  }

  private static ByteBuffer sliceToSegment(ByteBuffer buffer, long position, int segmentBytes) {
    int length = Math.min(buffer.remaining(), segmentBytes - (int) (position % segmentBytes));
    return buffer.slice(buffer.position(), length);
  }

  private FileChannel getChannel(long index) {
    return Objects.requireNonNull(channels.get(index));
  }

  private long getIndex(long position) {
    return position / segmentBytes;
  }

  private long getEndIndex() {
    return getIndex(manifest.allocatedPosition());
  }

  private Path getPath(long index) {
    return getPath(directory, index);
  }

  static Path getPath(Path directory, long index) {
    return directory.resolve(getFileName(index));
  }

  private static String getFileName(long index) {
    return HexFormat.of().toHexDigits(index) + SUFFIX;
  }
}
