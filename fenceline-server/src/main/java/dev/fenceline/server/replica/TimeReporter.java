package dev.fenceline.server.replica;

import dev.fenceline.engine.StateMachine;
import dev.fenceline.protocol.wire.AdvanceClockRequest;
import dev.fenceline.protocol.wire.Request;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Reports the time that this replica has reached on its monotonic clock, by which the group's
 * retention advances. It starts at the group's confirmed time, since the wall clock may be wrong at
 * a start too.
 */
final class TimeReporter {
  private static final long INTERVAL_NANOS = 1_000_000_000;

  /** A time that is behind the wall clock, as after an outage, gains 1 ms in this many. */
  private static final int CATCH_UP_DIVISOR = 8;

  private final int replicaIndex;
  private final SubmitService submitService;
  private long steadyTimeMs;
  private long updatedAtNanos;

  TimeReporter(int replicaIndex, SubmitService submitService, long nowNanos) {
    this.replicaIndex = replicaIndex;
    this.submitService = submitService;
    this.updatedAtNanos = nowNanos;
  }

  void reportTimeIfDue(StateMachine engine, long nowNanos, long wallClockMs) {
    if (nowNanos - updatedAtNanos < INTERVAL_NANOS) {
      return;
    }
    long elapsedMs = TimeUnit.NANOSECONDS.toMillis(nowNanos - updatedAtNanos);
    updatedAtNanos = nowNanos;
    long advancedMs = steadyTimeMs + elapsedMs + elapsedMs / CATCH_UP_DIVISOR;
    steadyTimeMs = Math.min(wallClockMs, Math.max(advancedMs, engine.getConfirmedTimeMs()));
    long reportMs = engine.findDueTimeReportMs(replicaIndex, steadyTimeMs);
    if (reportMs != 0) {
      submitService.submitOwnRequests(
          List.of(
              Request.newBuilder()
                  .setAdvanceClock(AdvanceClockRequest.newBuilder().setReportedTimeMs(reportMs))
                  .build()));
    }
  }
}
