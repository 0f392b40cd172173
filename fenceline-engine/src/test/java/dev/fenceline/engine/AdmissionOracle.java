package dev.fenceline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.FailureReason;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.Vote;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks one group's votes by enumerating the outcomes and orders of its reservations. */
final class AdmissionOracle {
  private static final int MAX_DEPTH = 3;

  private static final Set<FailureReason> LEDGER_REASONS =
      Set.of(FailureReason.BELOW_MINIMUM_BALANCE, FailureReason.BALANCE_OVERFLOW);

  private record Held(DecisionKey decision, ByteString attemptId, List<Effect> effects) {}

  private final TestCluster cluster;
  private final int group;
  private final SerialModel committed = new SerialModel();
  private final Set<DecisionKey> decided = new HashSet<>();
  private final Set<DecisionKey> blockedDecisions = new HashSet<>();
  private final List<Held> reserved = new ArrayList<>();

  AdmissionOracle(TestCluster cluster, int group) {
    this.cluster = cluster;
    this.group = group;
  }

  void observeVote(RandomWorkload.Run run, Vote vote) {
    List<Held> others = listOthers(reserved, vote.getDecision());
    for (int index = 0; index < vote.getCandidatesCount(); index++) {
      List<Effect> effects = cluster.selectEffects(run.branches().get(index), group);
      CandidateStatus status = vote.getCandidates(index).getStatus();
      // After a block, a ledger line may also fail from a balance that was visible since then.
      boolean mayUseEarlierBalance =
          blockedDecisions.contains(vote.getDecision())
              && LEDGER_REASONS.contains(vote.getCandidates(index).getFailure().getReason());
      if (status == CandidateStatus.RESERVED
          || (status == CandidateStatus.INFEASIBLE && !mayUseEarlierBalance)) {
        checkOutcomes(committed, others, effects, status == CandidateStatus.RESERVED, MAX_DEPTH);
      }
      if (status == CandidateStatus.RESERVED) {
        reserved.add(new Held(vote.getDecision(), vote.getAttemptId(), effects));
      }
    }
    if (vote.getCandidatesList().stream()
            .anyMatch(candidate -> candidate.getStatus() == CandidateStatus.BLOCKED)
        || run.hasAgeProof()) {
      blockedDecisions.add(vote.getDecision());
    }
  }

  void observeVerdict(Verdict verdict, Map<ByteString, RandomWorkload.Run> runsById) {
    reserved.removeIf(
        held ->
            verdict.hasOutcome()
                ? held.decision().equals(verdict.getDecision())
                : held.attemptId().equals(verdict.getAttemptId()));
    DecisionOutcome outcome = verdict.getOutcome();
    if (outcome.getKind() == OutcomeKind.COMMITTED && decided.add(verdict.getDecision())) {
      List<Effect> winner =
          runsById.get(outcome.getAttemptId()).branches().get(outcome.getCandidateIndex());
      assertThat(committed.applyBranch(cluster.selectEffects(winner, group))).isTrue();
    }
  }

  private static void checkOutcomes(
      SerialModel state,
      List<Held> undecided,
      List<Effect> effects,
      boolean isFeasible,
      int depth) {
    assertThat(state.copyModel().applyBranch(effects)).as("%s", effects).isEqualTo(isFeasible);
    for (Held held : depth == 0 ? List.<Held>of() : undecided) {
      SerialModel next = state.copyModel();
      assertThat(next.applyBranch(held.effects())).as("reserved %s", held).isTrue();
      checkOutcomes(next, listOthers(undecided, held.decision()), effects, isFeasible, depth - 1);
    }
  }

  private static List<Held> listOthers(List<Held> holds, DecisionKey decision) {
    return holds.stream().filter(held -> !held.decision().equals(decision)).toList();
  }
}
