package dev.fenceline.transport;

import java.util.ArrayDeque;

/**
 * The event loop's time that one principal's frames may use before the other sockets are polled. A
 * byte limit alone would not do: a request of 6 bytes can cost as much as a frame of 64 KiB.
 */
final class TimeSlice {
  static final long LENGTH_NANOS = 4_000_000;

  private final NodeLoop loop;
  private final ArrayDeque<Session> pausedSessions = new ArrayDeque<>();
  private long usedNanos;

  TimeSlice(NodeLoop loop) {
    this.loop = loop;
  }

  boolean isExhausted() {
    return usedNanos >= LENGTH_NANOS;
  }

  /** Charges the time since {@code startNanos}. */
  void chargeTime(long startNanos) {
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

  private void renewSlice() {
    usedNanos = 0;
    while (!pausedSessions.isEmpty() && !isExhausted()) {
      pausedSessions.remove().resumeInput();
    }
  }
}
