package dev.fenceline.testkit.simulation.invariant;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.RetentionPolicy;
import dev.fenceline.protocol.wire.CandidateVote;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.Vote;
import dev.fenceline.testkit.simulation.invariant.CommittedState.Decided;
import dev.fenceline.testkit.simulation.invariant.Violations.Invariant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a verdict's {@code last_lease_end} is that of the winner's effects. Only a run that
 * starts before protocol version 5 has exceptions.
 */
final class LeaseEndMonitor {
  private final Violations violations;
  private final RetentionPolicy policy;
  private final ProtocolVersion initialVersion;

  /** The groups that have reported a lease end, which version 3 does not. */
  private final Set<Integer> switchedGroups = new HashSet<>();

  private final Set<ByteString> version3AttemptIds = new HashSet<>();

  /** By group: the highest time, in seconds, at which it claims to have counted votes. */
  private final Map<Integer, Long> countingTimes = new HashMap<>();

  private final Set<DecisionKey> lateDecisions = new HashSet<>();

  LeaseEndMonitor(ClusterConfig config, Violations violations) {
    this.violations = violations;
    policy = RetentionPolicy.fromConfig(config);
    initialVersion = config.getProtocolVersion();
  }

  /** Receives the first vote of {@code group} on an attempt. */
  void observeVote(int group, Vote vote) {
    observeAttempt(
        group,
        vote.getAttemptId(),
        vote.getCandidatesList().stream().anyMatch(CandidateVote::hasLastLeaseEnd));
    long countingTime = countingTimes.getOrDefault(group, 0L);
    violations.check(
        TimeUnit.MICROSECONDS.toSeconds(vote.getProposedTimestamp()) >= countingTime,
        Invariant.RETENTION,
        "group=%d proposed timestamp=%d after a late verdict with last_lease_end=%d",
        group,
        vote.getProposedTimestamp(),
        countingTime);
  }

  /** {@code original} is the verdict's decision, or the one that it compensates. */
  void observeVerdict(int group, Verdict verdict, @Nullable Decided original) {
    if (original == null || !verdict.hasOutcome()) {
      return;
    }
    observeAttempt(group, verdict.getOutcome().getAttemptId(), verdict.hasLastLeaseEnd());
    long reported = verdict.getLastLeaseEnd();
    long expected = CommittedState.findLastLeaseEnd(original);
    if (!verdict.hasLastLeaseEnd() || reported == expected) {
      return;
    }
    if (reported == 0 || reported == RetentionPolicy.UNKNOWN_LEASE_END) {
      checkException(
          version3AttemptIds.contains(original.outcome().getAttemptId()), verdict, original);
      return;
    }
    // Before version 5, a home that counts the votes on a later date reports the time of that.
    checkException(
        initialVersion.compareTo(ProtocolVersion.V5) < 0
            && original.outcome().getIsVoted()
            && reported > expected
            && policy.computeDate(reported) > original.decision().getDate(),
        verdict,
        original);
    if (lateDecisions.add(original.decision())) {
      countingTimes.merge(group, reported, Math::max);
    }
  }

  private void observeAttempt(int group, ByteString attemptId, boolean hasLeaseEnd) {
    if (hasLeaseEnd) {
      switchedGroups.add(group);
    } else if (initialVersion == ProtocolVersion.V3 && !switchedGroups.contains(group)) {
      version3AttemptIds.add(attemptId);
    }
  }

  private void checkException(boolean isAllowed, Verdict verdict, Decided original) {
    violations.check(
        isAllowed,
        Invariant.RETENTION,
        "%s has last_lease_end=%d for %s",
        verdict.getDecision(),
        verdict.getLastLeaseEnd(),
        original.effects());
  }
}
