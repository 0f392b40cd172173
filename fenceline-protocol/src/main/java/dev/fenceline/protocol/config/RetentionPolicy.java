package dev.fenceline.protocol.config;

import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Verdict;
import java.util.concurrent.TimeUnit;

/** Computes how long the groups keep a decision. Dates and times are Unix seconds. */
public record RetentionPolicy(long retentionSeconds, long granularitySeconds) {
  public static RetentionPolicy fromConfig(ClusterConfig config) {
    return new RetentionPolicy(
        config.getSetting(Setting.RETENTION_SECONDS),
        config.getSetting(Setting.DATE_GRANULARITY_SECONDS));
  }

  /** Returns a time until which the groups keep the outcome of {@code verdict}, and its effects. */
  public long computeRetainedUntil(Verdict verdict) {
    long date = verdict.getDecision().getDate();
    DecisionOutcome outcome = verdict.getOutcome();
    return retentionSeconds
        + (outcome.getKind() == OutcomeKind.COMMITTED
            ? computeRetentionStart(date, outcome.getCommitTimestamp())
            : date + granularitySeconds);
  }

  /** The outcome is pruned by its date, and the effects by the time of their block. */
  private long computeRetentionStart(long date, long commitTimestamp) {
    long commitTime = TimeUnit.MICROSECONDS.toSeconds(commitTimestamp);
    return Math.max(date, Math.min(commitTime, date + granularitySeconds));
  }
}
