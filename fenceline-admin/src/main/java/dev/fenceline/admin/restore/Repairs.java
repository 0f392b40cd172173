package dev.fenceline.admin.restore;

import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.restore.RepairIds;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.DecisionState;
import dev.fenceline.protocol.wire.GroupPlan;
import dev.fenceline.protocol.wire.MissingPart;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RestoreRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Commits the repairs of one group's missing parts, in the order of the original commits. */
final class Repairs {
  /** So many fit in one batch, and in the operator's share of one block's budget. */
  private static final int REPAIRS_PER_ROUND = 64;

  private final RecoverySession session;
  private final Receipt head;

  Repairs(RecoverySession session, Receipt head) {
    this.session = session;
    this.head = head;
  }

  /**
   * Lists the parts that {@code plan} marks, and those that it marks if it cannot complete them.
   */
  static List<MissingPart> listParts(GroupPlan plan) {
    List<MissingPart> parts = new ArrayList<>(plan.getMissingPartsList());
    Set<DecisionKey> decisions =
        parts.stream().map(MissingPart::getDecision).collect(Collectors.toSet());
    for (Applied partial : plan.getPartialPartsList()) {
      if (!decisions.contains(partial.getDecision())) {
        MissingPart.Builder missing = MissingPart.newBuilder().setDecision(partial.getDecision());
        missing
            .getOutcomeBuilder()
            .setKind(OutcomeKind.COMMITTED)
            .setBranchId(partial.getBranchId())
            .setCommitTimestamp(partial.getCommitTimestamp())
            .getBranchBuilder()
            .addParts(Restores.describePart(plan.getGroup(), partial.getPart()));
        parts.add(missing.build());
      }
    }
    return parts;
  }

  /** Returns the status of each of {@code parts} that is marked as missing. */
  List<PartStatus> readStatuses(List<MissingPart> parts) throws IOException {
    List<DecisionState> states =
        session.readDecisionStates(
            head.getGroup(), parts.stream().map(MissingPart::getDecision).toList());
    Set<DecisionKey> compensated =
        findCompensated(
            IntStream.range(0, parts.size())
                .filter(
                    index ->
                        states.get(index).getIsPartMissing()
                            && !states.get(index).getHasPart()
                            && !parts.get(index).getDecision().getIsCompensation()
                            && states.get(index).getRepairOutcome() != OutcomeKind.COMMITTED)
                .mapToObj(index -> parts.get(index).getDecision()));
    List<PartStatus> statuses = new ArrayList<>();
    for (int index = 0; index < parts.size(); index++) {
      DecisionState state = states.get(index);
      MissingPart.Builder builder = parts.get(index).toBuilder();
      MissingPart missing =
          (state.hasRepair() ? builder.setRepair(state.getRepair()) : builder.clearRepair())
              .build();
      // The status of the original covers a lost repair.
      if (state.getIsPartMissing()
          && !(RepairIds.isRepair(missing.getDecision()) && state.hasRepair())) {
        statuses.add(
            new PartStatus(
                head.getGroup(),
                missing,
                getState(
                    missing, state.getRepairOutcome(), compensated.contains(missing.getDecision())),
                ""));
      }
    }
    return statuses;
  }

  /** Commits those of {@code parts} that have effects, and returns the resulting statuses. */
  List<PartStatus> commitRepairs(List<MissingPart> parts) throws IOException {
    return commitPlannedRepairs(readStatuses(parts));
  }

  /** Commits the repairs in the state {@code PLANNED}, and returns the resulting statuses. */
  List<PartStatus> commitPlannedRepairs(List<PartStatus> initialStatuses) throws IOException {
    List<PartStatus> statuses = new ArrayList<>(initialStatuses);
    for (int start = 0; start < statuses.size(); start += REPAIRS_PER_ROUND) {
      commitRound(statuses.subList(start, Math.min(statuses.size(), start + REPAIRS_PER_ROUND)));
    }
    return statuses;
  }

  /** Sends the planned ones of {@code statuses} together, and replaces each with its result. */
  private void commitRound(List<PartStatus> statuses) throws IOException {
    Map<Integer, CompletableFuture<Certificate>> replies = new TreeMap<>();
    for (int index = 0; index < statuses.size(); index++) {
      if (statuses.get(index).state() == PartStatus.State.PLANNED) {
        replies.put(index, submitRepair(statuses.get(index).missing()));
      }
    }
    for (Map.Entry<Integer, CompletableFuture<Certificate>> reply : replies.entrySet()) {
      MissingPart missing = statuses.get(reply.getKey()).missing();
      // A repair can overtake one that it depends on, so a refusal counts only the second time.
      boolean hasFailed =
          session.access.awaitResult(reply.getValue().handle((_, failure) -> failure != null));
      statuses.set(
          reply.getKey(),
          awaitRepair(missing, hasFailed ? submitRepair(missing) : reply.getValue()));
    }
  }

  private CompletableFuture<Certificate> submitRepair(MissingPart missing) {
    return session.submitStep(head, RestoreRequest.newBuilder().setCommitRepair(missing));
  }

  private PartStatus awaitRepair(MissingPart missing, CompletableFuture<Certificate> reply)
      throws IOException {
    try {
      DecisionOutcome repair =
          VoteCertificates.parseAnyFormat(session.access.awaitResult(reply))
              .result()
              .getVerdict()
              .getOutcome();
      boolean isRepaired = repair.getAttemptId().equals(missing.getOutcome().getBranchId());
      return new PartStatus(
          head.getGroup(),
          missing,
          isRepaired ? PartStatus.State.REPAIRED : PartStatus.State.ABORTED,
          "");
    } catch (IOException exception) {
      return new PartStatus(
          head.getGroup(),
          missing,
          PartStatus.State.INFEASIBLE,
          RecoverySession.requireRefusal(exception, FencelineException.Code.INVALID_ARGUMENT));
    }
  }

  private static PartStatus.State getState(
      MissingPart missing, OutcomeKind outcome, boolean isCompensated) {

    if (outcome == OutcomeKind.COMMITTED) {
      return PartStatus.State.REPAIRED;
    }
    if (isCompensated) {
      return PartStatus.State.COMPENSATED;
    }

    return outcome == OutcomeKind.ABORTED
        ? PartStatus.State.ABORTED
        : PartStatus.predictState(missing);
  }

  /**
   * Returns each compensated one of {@code decisions}, and its compensation. That aborts the
   * repairs first, but a later restore can lose that abort.
   */
  private Set<DecisionKey> findCompensated(Stream<DecisionKey> decisions) throws IOException {
    ShardMap shardMap = session.readShardMap();
    Set<DecisionKey> compensated = new HashSet<>();
    Map<Integer, List<DecisionKey>> decisionsByHome =
        decisions.collect(
            Collectors.groupingBy(
                decision -> shardMap.getGroup(decision.getHome()),
                TreeMap::new,
                Collectors.toList()));
    decisionsByHome.keySet().removeIf(session.getLog()::isExcluded);
    for (Map.Entry<Integer, List<DecisionKey>> home : decisionsByHome.entrySet()) {
      Iterator<DecisionState> states =
          session
              .readDecisionStates(
                  home.getKey(), home.getValue().stream().map(Restores::getCompensation).toList())
              .iterator();
      for (DecisionKey decision : home.getValue()) {
        if (states.next().getOutcome().getKind() == OutcomeKind.COMMITTED) {
          compensated.add(decision);
          compensated.add(Restores.getCompensation(decision));
        }
      }
    }
    return compensated;
  }
}
