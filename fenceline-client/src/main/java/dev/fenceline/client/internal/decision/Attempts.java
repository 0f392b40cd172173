package dev.fenceline.client.internal.decision;

import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Certificate;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Plans a client's attempts, from what it has learned of its earlier ones. */
final class Attempts {
  final AttemptLimiter limiter;

  private final Environment environment;
  private final GroupSessions sessions;
  private final ClientOptions.FallbackPolicy fallbackPolicy;
  private final RecentLeases recentLeases;
  private final TimestampWindow[] windowsByHomeGroup;

  Attempts(
      Environment environment,
      GroupSessions sessions,
      ClientOptions.FallbackPolicy fallbackPolicy) {
    this.environment = environment;
    this.sessions = sessions;
    this.limiter = new AttemptLimiter(environment.scheduler());
    this.fallbackPolicy = fallbackPolicy;
    this.recentLeases =
        new RecentLeases(
            Timing.toNanos(environment.config().getSetting(Setting.PROVISIONAL_TTL_MS)),
            environment.scheduler().getMonotonicNanos());
    this.windowsByHomeGroup = new TimestampWindow[environment.config().groupCount()];
    Arrays.setAll(windowsByHomeGroup, group -> new TimestampWindow());
  }

  long getNowNanos() {
    return environment.scheduler().getMonotonicNanos();
  }

  long createCallId() {
    return sessions.createMessageId();
  }

  CandidateSelector createSelector(int homeGroup, boolean isContended, boolean isFirstAttempt) {
    return new CandidateSelector(
        fallbackPolicy, recentLeases, homeGroup, isContended, isFirstAttempt);
  }

  AttemptRun createAttempt(
      LiveDecision decision,
      CandidateSelector selection,
      long callId,
      boolean isLast,
      boolean isHomeOptional,
      @Nullable Certificate ageProof) {
    return new AttemptRun(
        environment,
        sessions,
        windowsByHomeGroup[decision.homeGroup],
        decision,
        selection,
        callId,
        isLast,
        isHomeOptional,
        ageProof);
  }

  /** Runs {@code retry} after a random delay between half of {@code backoffNanos} and all of it. */
  Scheduler.Timer scheduleRetry(long backoffNanos, Runnable retry) {
    long delayNanos = backoffNanos / 2 + environment.random().nextLong(backoffNanos / 2);
    return environment.scheduler().schedule(delayNanos, retry);
  }

  /** With one group, a stale hint costs no round unless the fallback fails too. */
  void recordWinner(EncodedBranch winner) {
    if (windowsByHomeGroup.length > 1) {
      long nowNanos = environment.scheduler().getMonotonicNanos();
      winner.parts.forEach(part -> recentLeases.recordCommit(part.bytes, nowNanos));
    }
  }
}
