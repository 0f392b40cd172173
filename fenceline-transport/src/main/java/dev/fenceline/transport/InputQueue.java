package dev.fenceline.transport;

import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.FramePreparer;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delivers one session's frames in order, after a worker thread has parsed and prepared the large
 * ones. The event loop never waits for the worker: it handles an overdue frame by itself.
 */
final class InputQueue {
  /** A smaller frame costs less than two thread wake-ups, so a sparse load stays on one thread. */
  static final int MIN_PREPARED_BYTES = 4 << 10;

  /**
   * The minimum on a busy session, whose loop has no time to spare. It excludes votes and reads.
   */
  private static final int MIN_BUSY_PREPARED_BYTES = 384;

  /** A session is busy if it delivered more than 1 MB/s in the last interval. */
  private static final long BUSY_BYTES_PER_MILLISECOND = 1000;

  private static final long RATE_INTERVAL_NANOS = 200_000_000;

  static final int MAX_QUEUED_BYTES = 1 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 128;
  private static final long WORKER_TIMEOUT_NANOS = 10_000_000;

  /** The thread that all sessions of a node share, and its job. */
  record Worker(Executor executor, FramePreparer preparer) {}

  private static final class Entry {
    final long deadlineNanos = System.nanoTime() + WORKER_TIMEOUT_NANOS;

    /** Null once the entry has left the queue, so that the worker's backlog retains no content. */
    volatile byte @Nullable [] content;

    volatile @Nullable Consumer<Connection> action;
    boolean isSubmitted;
  }

  private final AbstractConnection connection;
  private final Session session;
  private final NodeLoop loop;
  private final Worker worker;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long byteCount;
  private boolean isTimerSet;
  private boolean isBusy;
  private long intervalStartNanos = System.nanoTime();
  private long intervalByteCount;

  InputQueue(AbstractConnection connection, Session session, Worker worker) {
    this.connection = connection;
    this.session = session;
    this.loop = connection.context.loop;
    this.worker = worker;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Queues a serialized frame, or returns false if the caller must deliver it. */
  boolean offerContent(byte[] content) {
    updateRate(content.length);
    boolean isSubmitted =
        content.length >= (isBusy ? MIN_BUSY_PREPARED_BYTES : MIN_PREPARED_BYTES)
            && worker.preparer.isPrepared(FrameCodec.peekKind(content));
    if (entries.isEmpty() && !isSubmitted) {
      return false;
    }

    Entry entry = new Entry();
    entry.content = content;
    entry.isSubmitted = isSubmitted;
    entries.add(entry);
    byteCount += ENTRY_OVERHEAD_BYTES + content.length;
    if (isSubmitted) {
      worker.executor.execute(() -> prepareEntry(entry));
    }
    deliverReadyEntries();
    return true;
  }

  /** Delivers the frames without waiting for the worker, because the peer has closed the socket. */
  void deliverAllEntries() {
    while (!entries.isEmpty() && session.tryContinueInput()) {
      deliverFirstEntry();
    }
  }

  private void updateRate(int frameBytes) {
    long nowNanos = System.nanoTime();
    if (nowNanos - intervalStartNanos > RATE_INTERVAL_NANOS) {
      isBusy =
          intervalByteCount
              > (nowNanos - intervalStartNanos) / 1_000_000 * BUSY_BYTES_PER_MILLISECOND;
      intervalStartNanos = nowNanos;
      intervalByteCount = 0;
    }
    intervalByteCount += frameBytes;
  }

  /** Runs on the worker. */
  private void prepareEntry(Entry entry) {
    byte[] content = entry.content;
    if (content == null) {
      return;
    }
    try {
      entry.action = worker.preparer.prepareFrame(connection.peer, session.parseFrame(content));
    } catch (CorruptedFrameException exception) {
      entry.action = unused -> session.closeWithFailure(exception);
    } catch (RuntimeException exception) {
      // The event loop decides whether it is the peer's fault.
      entry.action =
          unused -> {
            throw exception;
          };
    } catch (Throwable failure) {
      loop.reportFailure(failure);
    }
    loop.execute(this::deliverReadyEntries);
  }

  void deliverReadyEntries() {
    while (!entries.isEmpty() && isReady(entries.element())) {
      if (!session.tryContinueInput()) {
        session.updateCharge();
        return;
      }
      deliverFirstEntry();
    }
    session.updateCharge();
    if (!entries.isEmpty() && !isTimerSet) {
      isTimerSet = true;
      loop.schedule(
          entries.element().deadlineNanos - System.nanoTime(),
          () -> {
            isTimerSet = false;
            deliverReadyEntries();
          });
    }
  }

  private boolean isReady(Entry entry) {
    return entry.action != null
        || !entry.isSubmitted
        || (byteCount > MAX_QUEUED_BYTES && entries.size() > 1)
        || System.nanoTime() - entry.deadlineNanos >= 0;
  }

  private void deliverFirstEntry() {
    Entry entry = entries.remove();
    byte[] content = Objects.requireNonNull(entry.content);
    entry.content = null;
    byteCount -= ENTRY_OVERHEAD_BYTES + content.length;
    if (!session.isOpen()) {
      return;
    }
    long startNanos = System.nanoTime();
    Consumer<Connection> action = entry.action;
    try {
      if (action == null) {
        connection.onFrame(session, session.parseFrame(content));
      } else {
        connection.runFrameAction(session, action);
      }
    } catch (CorruptedFrameException exception) {
      session.closeWithFailure(exception);
    }
    session.onFrameDelivered(startNanos);
  }
}
