package dev.fenceline.client.internal.call;

import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import java.util.concurrent.TimeUnit;

/** Every time constant of the client, each with its rule. See journal/client-layout.md. */
public final class Timing {
  /** Timeouts are checked, and admission is renewed, at this interval. */
  public static final long TICK_NANOS = toNanos(20);

  /** A client whose ticks are later than this on average is saturated. */
  public static final long SATURATED_LAG_NANOS = 2_500_000;

  /** The calls that wait for the client's thread are compared in periods of this length. */
  public static final long BACKLOG_PERIOD_NANOS = toNanos(250);

  /** They are limited once they take this long to run, and until none is refused for this long. */
  public static final long MAX_BACKLOG_NANOS = toNanos(1000);

  /** While they are limited, they take this long to run. */
  public static final long TARGET_BACKLOG_NANOS = toNanos(50);

  /** No limit starts in a client's first seconds, or for as long after a pause as it lasted. */
  public static final long BACKLOG_GRACE_NANOS = toNanos(3000);

  /** A client whose requests are on average closer than this is busy. */
  public static final long BUSY_REQUEST_INTERVAL_NANOS = 1_600_000;

  /** It is busy once it is this far ahead of that rate. */
  public static final long BUSY_BURST_NANOS = toNanos(64);

  /** The first pause between attempts. */
  public static final long MIN_BACKOFF_NANOS = 2_500_000;

  /**
   * Reads of a group whose commits take this much longer than their round trips wait for other
   * packets.
   */
  public static final long SLOW_COMMIT_NANOS = toNanos(24);

  /**
   * The interval between a group's launch frames grows by this time for each live decision. That
   * count is the rate times the think time, so only a busy client with long think times waits.
   */
  public static final long LAUNCH_LINGER_NANOS_PER_DECISION = 100_000;

  /** A client that keeps starting {@code relay_threshold_decisions} in this time uses the relay. */
  public static final int RELAY_THRESHOLD_SECONDS = 5;

  /** A withdrawal waits this long, so that a slow follower still holds the winner's part. */
  public static final long WITHDRAWAL_DELAY_NANOS = toNanos(100);

  /** A group announces its next epoch within this time after its leader disconnects. */
  public static final long LEADER_CHANGE_NANOS = toNanos(80);

  /** A healthy group answers within this time. It is a batch's least timeout. */
  public static final long MIN_TIMEOUT_NANOS = toNanos(150);

  /** The first timeout of a request that needs 5 answers, and so also waits for followers. */
  public static final long QUORUM_TIMEOUT_NANOS = toNanos(300);

  /** A timeout doubles with each retransmission, up to this time. */
  public static final long MAX_TIMEOUT_NANOS = toNanos(2000);

  /** A replica that has answered no read for this time has none of the client's reads queued. */
  public static final long READ_BACKLOG_NANOS = toNanos(1000);

  /** A call waits this much longer than expected for a cheap route before it takes a costly one. */
  public static final long HEDGE_DELAY_NANOS = toNanos(50);

  /** A replica that has failed at a duty is not relied on for it during this time. */
  public static final long SUSPICION_NANOS = toNanos(5000);

  /** While a leader is slow, one batch in this time also goes to the followers, which time it. */
  public static final long PROBE_INTERVAL_NANOS = toNanos(250);

  /** The interval grows as the client's share of the group falls, up to this time. */
  public static final long MAX_PROBE_INTERVAL_NANOS = toNanos(1500);

  /** Every batch goes to all replicas for this time, if the leader is fast only for probes. */
  public static final long BROADCAST_NANOS = toNanos(60_000);

  /** A group is late at this delay, and is then given only the work that it answers in it. */
  public static final long TARGET_DELAY_NANOS = toNanos(300);

  /** A group that is slower than this may vote before the other groups of an attempt. */
  public static final long LATE_VOTE_NANOS = toNanos(100);

  /** The limits on a request's age allow for this round trip within a group. */
  public static final long LOCAL_ROUND_TRIP_NANOS = toNanos(15);

  /** They grow with a longer round trip, up to this one. */
  public static final long MAX_ROUND_TRIP_NANOS = toNanos(120);

  /** The limits allow for log syncs up to this duration. */
  public static final long MAX_SYNC_NANOS = toNanos(500);

  /** A request of this age is about to expire. A client's backlog may take this long to drain. */
  public static final long STALL_NANOS = toNanos(1500);

  /** A request of this age shows an outage, since a leader change takes less. */
  public static final long OUTAGE_NANOS = toNanos(1800);

  /** Refusals start once an excessive backlog has grown for this time. */
  public static final long BACKLOG_GROWTH_NANOS = toNanos(500);

  /** They end this long after the last sign of congestion, since commits follow a think time. */
  public static final long CONGESTION_NANOS = toNanos(2000);

  /** After a backlog has been low for this time, only the admitted rate causes the refusals. */
  public static final long MAX_LOW_BACKLOG_NANOS = toNanos(6000);

  /** The longest pause between attempts. It is well below {@code claim_lifetime_ms}. */
  public static final long MAX_BACKOFF_NANOS = toNanos(50);

  /** An attempt takes 2 blocks of 2 syncs each, and a sync may wait for another. */
  public static final int SYNCS_PER_ATTEMPT = 8;

  /** The calls of a client that a reservation in doubt blocks share one retry in this time. */
  public static final long IN_DOUBT_RETRY_INTERVAL_NANOS = toNanos(10);

  /** None of them pauses longer than this. */
  public static final long MAX_IN_DOUBT_BACKOFF_NANOS = toNanos(4000);

  /** The least {@code timestamp_window_ms} of a cross-group attempt. */
  public static final long MIN_TIMESTAMP_WINDOW_MS = 250;

  /** One relayed reply lowers a replica's clock offset by at most this time. */
  public static final long MAX_CLOCK_DRIFT_MS = 2;

  /** Between attempts to save evidence of a fork. */
  public static final long EVIDENCE_RETRY_NANOS = 10_000_000_000L;

  /** The longest that a rejection waits for the reads of its conflicting leases. */
  public static final long CONFLICT_READ_TIMEOUT_NANOS = toNanos(1000);

  private Timing() {}

  /**
   * The lifetime doubles with each expired attempt, so that a slow group delays a decision but does
   * not starve it. It stays below the cap by {@code clock_tolerance_ms}, by which the reported
   * clocks may be ahead of the leader's.
   */
  public static long computeLifetimeMs(
      ClusterConfig config, long minimumMs, int expiredAttemptCount) {
    long capMs = config.getSetting(Setting.MAX_ATTEMPT_LIFETIME_MS);
    long safeMs = Math.max(capMs - config.getSetting(Setting.CLOCK_TOLERANCE_MS), capMs / 4);
    return Math.min(
        Math.max(config.getSetting(Setting.ATTEMPT_LIFETIME_MS), minimumMs)
            << Math.min(expiredAttemptCount, 16),
        safeMs);
  }

  /**
   * Returns how long a commit waits for a participant before it reads any earlier outcome. The rest
   * of {@code timeoutNanos} remains for that read and its certificate.
   */
  public static long computeOutcomeProbeDelayNanos(long timeoutNanos) {
    return Math.min(STALL_NANOS, timeoutNanos / 4);
  }

  public static long toNanos(long millis) {
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
