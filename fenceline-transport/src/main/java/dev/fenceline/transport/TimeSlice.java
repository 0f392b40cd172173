package dev.fenceline.transport;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The event loop's time that one principal's frames may use before the other sockets are polled. A
 * byte limit alone would not do: a request of 6 bytes can cost as much as a frame of 64 KiB.
 *
 * <p>A replica's clients also share one slice. Otherwise each vote and heartbeat of a saturated
 * replica would wait for the slices of all of them.
 */
final class TimeSlice {
  static final long LENGTH_NANOS = 4_000_000;
  static final long SHARED_LENGTH_NANOS = 4 * LENGTH_NANOS;

  private final NodeLoop loop;
  private final ArrayDeque<Session> pausedSessions = new ArrayDeque<>();
  private final long lengthNanos;
  private final @Nullable TimeSlice sharedSlice;
  private long usedNanos;

  /** Creates one principal's slice, whose time also counts against {@code sharedSlice}. */
  TimeSlice(NodeLoop loop, @Nullable TimeSlice sharedSlice) {
    this(loop, LENGTH_NANOS, sharedSlice);
  }

  private TimeSlice(NodeLoop loop, long lengthNanos, @Nullable TimeSlice sharedSlice) {
    this.loop = loop;
    this.lengthNanos = lengthNanos;
    this.sharedSlice = sharedSlice;
  }

  static TimeSlice createSharedSlice(NodeLoop loop) {
    return new TimeSlice(loop, SHARED_LENGTH_NANOS, null);
  }

  /** Returns this slice or the shared one if it is exhausted, and otherwise null. */
  @Nullable TimeSlice findExhaustedSlice() {
    if (isExhausted()) {
      return this;
    }
    return sharedSlice == null ? null : sharedSlice.findExhaustedSlice();
  }

  /** Charges the time since {@code startNanos}. */
  void chargeTime(long startNanos) {
    if (sharedSlice != null) {
      sharedSlice.chargeTime(startNanos);
    }
    if (!isExhausted()) {
      usedNanos += System.nanoTime() - startNanos;
      if (isExhausted()) {
        loop.schedule(0, this::renewSlice);
      }
    }
  }

  /** Resumes {@code session} in a later slice, after the sessions that were paused before it. */
  void addPausedSession(Session session) {
    pausedSessions.add(session);
  }

  private boolean isExhausted() {
    return usedNanos >= lengthNanos;
  }

  private void renewSlice() {
    usedNanos = 0;
    while (!pausedSessions.isEmpty() && !isExhausted()) {
      pausedSessions.remove().resumeInput();
    }
  }
}
