package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.Vote;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The parallel attempts that a recovery knows only by their recorded votes. A block under rules
 * version 3 does not declare the attempt, and a vote names neither its branches nor its groups. So
 * the votes may have committed a decision whose winner no source can name.
 */
final class UndeclaredAttempts {
  /** By attempt id. */
  private final Map<ByteString, ScannedDecision> decisions = new HashMap<>();

  /** The decisions on which a participant has voted too, as every format 2 commit requires. */
  private final Set<DecisionKey> votedDecisions = new LinkedHashSet<>();

  /** Takes a recorded vote of the home of {@code decision} that has no verdict. */
  void addHomeVote(ScannedDecision decision, Vote vote) {
    if (!decision.attempts.containsKey(vote.getAttemptId()) && allowsCommit(vote)) {
      decisions.put(vote.getAttemptId(), decision);
    }
  }

  void addVote(int group, Vote vote) {
    ScannedDecision decision = decisions.get(vote.getAttemptId());
    if (decision != null && group != decision.homeGroup && allowsCommit(vote)) {
      votedDecisions.add(decision.key);
    }
  }

  /** Refuses the recovery for each such decision that {@code scan} leaves without an outcome. */
  void reportUnknownOutcomes(RecoveryScan scan, RecoveryReport report) {
    for (DecisionKey key : votedDecisions) {
      ScannedDecision decision = Objects.requireNonNull(scan.decisions().get(key));
      if (!decision.mayHaveUnknownWinner
          && ProvenOutcomes.findOutcome(scan, decision) == null
          && !decision.homeState.getIsPruned()) {
        decision.mayHaveUnknownWinner = true;
        report.addIncomplete(
            RecoverySource.ofPlanner(key),
            "recorded votes from before protocol version 4 may have committed it, and they do not name the winner. Add the planner's certificate or history",
            Waiver.ofVotes(decision.homeGroup, key));
      }
    }
  }

  private static boolean allowsCommit(Vote vote) {
    return vote.getCandidatesList().stream()
        .anyMatch(
            candidate ->
                candidate.getStatus() == CandidateStatus.RESERVED
                    || candidate.getStatus() == CandidateStatus.NOT_INVOLVED);
  }
}
