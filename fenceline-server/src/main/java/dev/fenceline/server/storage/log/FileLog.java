package dev.fenceline.server.storage.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.fenceline.consensus.WriteAheadLog;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.StorageException;
import dev.fenceline.server.storage.StorageThread;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The write-ahead log on disk. Records are encoded into a buffer; once the scheduler's current work
 * is done, one write and one fdatasync cover all of them. A second thread allocates and recycles
 * segments. docs/storage.md describes the format.
 */
public final class FileLog implements WriteAheadLog, AutoCloseable {
  public static final int DEFAULT_SEGMENT_BYTES = 8 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(FileLog.class);

  /** A buffer of this size is written even though nobody waits for it. */
  private static final int WRITE_THRESHOLD_BYTES = 1 << 20;

  /** At this size {@link #append} blocks until the disk has caught up. */
  private static final int MAX_BUFFER_BYTES = 8 << 20;

  /** After a slower sync, the next one runs on the sync thread whatever its size. */
  private static final long MAX_INLINE_SYNC_NANOS = 2_000_000;

  /**
   * How a log is opened.
   *
   * @param segmentBytes the segment size of a newly created log; a power of two, at least 4,096
   * @param inlineSyncBytes while recent buffers are at most this size, they are synced on the
   *     scheduler thread
   */
  public record Options(int segmentBytes, int inlineSyncBytes) {}

  private record Waiter(long position, Runnable onDurable) {}

  private final Path directory;
  private final Options options;
  private final Executor scheduler;
  private final Segments segments;
  private final RecordCodec codec;
  private final StorageThread syncThread;
  private final StorageThread segmentThread;
  private final IdleMarkSync markSync;
  private final Deque<Waiter> waiters = new ArrayDeque<>();

  /** The first record of each segment; only these can become the start of the log. */
  private final TreeSet<Long> startCandidates = new TreeSet<>();

  private final LogStatistics statistics = new LogStatistics();
  private RecordBuffer openBuffer;
  private RecordBuffer submittedBuffer;
  private long startPosition;
  private long requestedPosition;
  private long requestedAllocatedPosition;

  /** A decaying maximum, so that a loaded event loop does not wait for its few small writes. */
  private int peakWriteBytes;

  private boolean isFlushScheduled;
  private volatile boolean isDiskFast = true;
  private volatile long durablePosition;

  private FileLog(
      Path directory,
      Options options,
      LogRecovery.RecoveredLog log,
      Executor scheduler,
      Consumer<Throwable> onFailure) {
    this.directory = directory;
    this.options = options;
    this.scheduler = scheduler;
    segments = log.segments();
    codec = new RecordCodec(segments.getManifest().salt());
    startPosition = segments.getManifest().startPosition();
    durablePosition = log.endPosition();
    openBuffer = new RecordBuffer(codec, durablePosition);
    submittedBuffer = new RecordBuffer(codec, durablePosition);
    syncThread = new StorageThread("log-sync", onFailure);
    segmentThread = new StorageThread("log-segments", onFailure);
    markSync = new IdleMarkSync(directory, segments, onFailure);
  }

  /**
   * Opens the log of {@code data}, and repairs or replaces it as needed.
   *
   * @param onFailure receives a write failure, on any thread
   */
  public static FileLog open(
      DataDirectory data, Options options, Executor scheduler, Consumer<Throwable> onFailure)
      throws IOException {
    Path directory = data.getLogPath();
    if (data.isNew() && !DurableFiles.isPresent(directory.resolve(LogManifest.FILE_NAME))) {
      Segments.createLog(directory, options.segmentBytes, false);
    }
    data.markUsed();
    LogRecovery.RecoveredLog recovered = LogRecovery.recoverLog(directory, options.segmentBytes);
    FileLog log = new FileLog(directory, options, recovered, scheduler, onFailure);
    log.allocateAhead();
    return log;
  }

  @Override
  public void replay(Visitor visitor) {
    try {
      long endPosition =
          codec.visitRecords(
              segments,
              startPosition,
              (position, record) -> {
                addStartCandidate(position);
                visitor.visitRecord(position, record);
              });
      if (endPosition < durablePosition) {
        throw new DamagedLogException("the record at position=" + endPosition + " is invalid");
      }
    } catch (IOException exception) {
      throw new StorageException("read log " + directory, exception);
    }
  }

  @Override
  public boolean mayHaveLostRecords() {
    return segments.getManifest().mayHaveLostRecords();
  }

  /** The salt itself must stay secret. */
  @Override
  public ByteString getId() {
    return Digests.computeDigest(
        Digests.Domain.BLOCK, ByteString.copyFromUtf8("log " + segments.getManifest().salt()));
  }

  @Override
  public void setMayHaveLostRecords(boolean value) {
    // The records that justify clearing the marker must be durable first.
    writeAndWait();
    try {
      segments.setMarker(value);
    } catch (IOException exception) {
      throw new StorageException("write the manifest of log " + directory, exception);
    }
  }

  @Override
  public long append(MessageLite record) {
    if (openBuffer.getByteCount() >= MAX_BUFFER_BYTES) {
      writeAndWait();
    }
    long position = openBuffer.getEndPosition();
    openBuffer.appendRecord(record, durablePosition);
    addStartCandidate(position);
    if (openBuffer.getByteCount() >= WRITE_THRESHOLD_BYTES) {
      requestFlush();
    }
    return position;
  }

  @Override
  public void sync(Runnable onDurable) {
    waiters.add(new Waiter(openBuffer.getEndPosition(), onDurable));
    requestFlush();
  }

  @Override
  public @Nullable ByteString read(long position) {
    if (position < startPosition) {
      return null;
    }
    RecordCodec.Source source =
        position >= openBuffer.getStartPosition()
            ? openBuffer
            : position >= submittedBuffer.getStartPosition() ? submittedBuffer : segments;
    try {
      ByteString payload = codec.readPayload(source, position);
      if (payload == null && statistics.countDamagedRead() == 1) {
        LOGGER.error("log {} has an invalid record at position={}", directory, position);
      }
      return payload;
    } catch (IOException exception) {
      throw new StorageException("read log " + directory, exception);
    }
  }

  @Override
  public void discardBefore(long position) {
    Long newStartPosition = startCandidates.floor(position);
    if (newStartPosition != null && newStartPosition > startPosition) {
      startPosition = newStartPosition;
      startCandidates.headSet(newStartPosition).clear();
      // Records that supersede the discarded ones may still be buffered.
      sync(() -> updateSegments(newStartPosition, 0));
    }
  }

  public LogStatistics getStatistics() {
    return statistics;
  }

  /** Returns the size of the records that a restart would read. Any thread may call it. */
  public long getRetainedBytes() {
    return durablePosition - segments.getManifest().startPosition();
  }

  /** Waits for writes in progress. Buffered records are dropped, as in a crash. */
  @Override
  public void close() throws IOException {
    syncThread.close();
    segmentThread.close();
    markSync.close();
    segments.close();
  }

  private void addStartCandidate(long position) {
    int segmentBytes = segments.getManifest().segmentBytes();
    if (startCandidates.isEmpty()
        || startCandidates.last() / segmentBytes < position / segmentBytes) {
      startCandidates.add(position);
    }
  }

  private void requestFlush() {
    requestedPosition = openBuffer.getEndPosition();
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      scheduler.execute(
          () -> {
            isFlushScheduled = false;
            flushBuffer();
          });
    }
  }

  /** Starts the next write unless one is in progress, and notifies the waiters that are done. */
  private void flushBuffer() {
    if (requestedPosition > durablePosition && durablePosition == openBuffer.getStartPosition()) {
      peakWriteBytes = Math.max(openBuffer.getByteCount(), peakWriteBytes - peakWriteBytes / 8);
      if (peakWriteBytes <= options.inlineSyncBytes && isDiskFast) {
        writeBuffer(swapBuffers());
      } else {
        submitBuffer();
      }
    }
    // A waiter that a callback adds runs in a later task.
    for (int count = waiters.size(); count > 0; count--) {
      if (waiters.getFirst().position > durablePosition) {
        return;
      }
      waiters.remove().onDurable.run();
    }
  }

  private void writeAndWait() {
    syncThread.awaitTasks();
    if (openBuffer.getByteCount() > 0) {
      submitBuffer();
      syncThread.awaitTasks();
    }
  }

  private void submitBuffer() {
    RecordBuffer buffer = swapBuffers();
    syncThread.execute(
        () -> {
          writeBuffer(buffer);
          scheduler.execute(this::flushBuffer);
        });
  }

  private RecordBuffer swapBuffers() {
    RecordBuffer buffer = openBuffer;
    openBuffer = submittedBuffer;
    openBuffer.resetBuffer(buffer.getEndPosition());
    submittedBuffer = buffer;
    allocateAhead();
    return buffer;
  }

  private void writeBuffer(RecordBuffer buffer) {
    long startNanos = System.nanoTime();
    try {
      segments.writeBytes(buffer.getStartPosition(), buffer.getPaddedContent());
      segments.syncRange(buffer.getStartPosition(), buffer.getEndPosition());
      segments.writeSyncMark(buffer.getEndPosition());
      markSync.onMarkWritten();
    } catch (IOException exception) {
      throw new StorageException("write log " + directory, exception);
    }
    long durationNanos = System.nanoTime() - startNanos;
    isDiskFast = durationNanos <= MAX_INLINE_SYNC_NANOS;
    statistics.countSync(buffer.getByteCount(), durationNanos);
    durablePosition = buffer.getEndPosition();
  }

  /** Keeps at least one whole segment allocated after the last record. */
  private void allocateAhead() {
    int segmentBytes = segments.getManifest().segmentBytes();
    long target = (Math.ceilDiv(openBuffer.getEndPosition(), segmentBytes) + 1) * segmentBytes;
    if (target > requestedAllocatedPosition) {
      requestedAllocatedPosition = target;
      updateSegments(0, target);
    }
  }

  private void updateSegments(long newStartPosition, long endPosition) {
    segmentThread.execute(
        () -> {
          try {
            segments.updateRange(newStartPosition, endPosition);
          } catch (IOException exception) {
            throw new StorageException(
                "allocate or discard segments of log " + directory, exception);
          }
        });
  }
}
