package dev.fenceline.protocol.config;

import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Verdict;
import java.util.concurrent.TimeUnit;

/** Computes how long the groups keep a decision. Dates and times are Unix seconds. */
public record RetentionPolicy(long retentionSeconds, long granularitySeconds) {
  /** Leases extend the retention of a commit to at most this long after its date. */
  public static final long MAX_EXTENDED_SECONDS = TimeUnit.DAYS.toSeconds(400);

  /** Stands for a lease end that no group has reported, and gives the longest retention. */
  public static final long UNKNOWN_LEASE_END = Long.MAX_VALUE;

  public static RetentionPolicy fromConfig(ClusterConfig config) {
    return new RetentionPolicy(
        config.getSetting(Setting.RETENTION_SECONDS),
        config.getSetting(Setting.DATE_GRANULARITY_SECONDS));
  }

  /** Returns the date that contains {@code time}. */
  public long computeDate(long time) {
    return time - time % granularitySeconds;
  }

  /** Returns the date with which a decision leaves the retention. */
  public long computeRetentionDate(long date, long lastLeaseEnd) {
    return lastLeaseEnd <= date
        ? date
        : Math.max(date, computeDate(capLeaseEnd(date, lastLeaseEnd)));
  }

  /** Returns a time until which the groups keep the outcome of {@code verdict}, and its effects. */
  public long computeRetainedUntil(Verdict verdict) {
    long date = verdict.getDecision().getDate();
    DecisionOutcome outcome = verdict.getOutcome();
    // A repeated compensation reads its original, whose commit time the verdict does not have.
    long commitTimestamp =
        verdict.getDecision().getIsCompensation() ? 0 : outcome.getCommitTimestamp();
    return retentionSeconds
        + (outcome.getKind() == OutcomeKind.COMMITTED
            ? computeRetentionStart(date, verdict.getLastLeaseEnd(), commitTimestamp)
            : date + granularitySeconds);
  }

  /** Returns the time from which the retention of a commit and its effects counts. */
  public long computeRetentionStart(long date, long lastLeaseEnd, long commitTimestamp) {
    long commitTime =
        Math.min(TimeUnit.MICROSECONDS.toSeconds(commitTimestamp), date + granularitySeconds);
    return Math.max(Math.max(date, commitTime), capLeaseEnd(date, lastLeaseEnd));
  }

  private long capLeaseEnd(long date, long lastLeaseEnd) {
    return Math.min(lastLeaseEnd, date + MAX_EXTENDED_SECONDS - retentionSeconds);
  }
}
