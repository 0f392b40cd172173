package dev.fenceline.server.replica;

import dev.fenceline.engine.StateMachine;
import dev.fenceline.engine.retention.Retention;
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

  private final int replicaIndex;
  private final SubmitService submitService;

  /** Catches up with the wall clock, as after an outage. */
  private long steadyTimeMs;

  /** Does not catch up, since the wall clock may be ahead. */
  private long measuredTimeMs;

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
    updatedAtNanos += TimeUnit.MILLISECONDS.toNanos(elapsedMs);
    long advancedMs = steadyTimeMs + elapsedMs + elapsedMs / Retention.TIME_CATCH_UP_DIVISOR;
    steadyTimeMs = Math.min(wallClockMs, Math.max(advancedMs, engine.getConfirmedTimeMs()));
    measuredTimeMs =
        Math.min(steadyTimeMs, Math.max(measuredTimeMs + elapsedMs, engine.getRetentionTimeMs()));
    long reportMs = engine.findDueTimeReportMs(replicaIndex, steadyTimeMs);
    if (reportMs != 0) {
      AdvanceClockRequest.Builder report =
          AdvanceClockRequest.newBuilder()
              .setReportedTimeMs(reportMs)
              .setUnmeasuredDurationMs(Math.max(0, reportMs - measuredTimeMs));
      submitService.submitOwnRequests(
          List.of(Request.newBuilder().setAdvanceClock(report).build()));
    }
  }
}
