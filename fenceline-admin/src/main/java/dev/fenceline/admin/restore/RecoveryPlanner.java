package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.restore.MovedParts;
import dev.fenceline.protocol.restore.RepairIds;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.AttemptSettlement;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.DecisionState;
import dev.fenceline.protocol.wire.GroupPlan;
import dev.fenceline.protocol.wire.MissingPart;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.RecoveryPlan;
import dev.fenceline.protocol.wire.WinnerPart;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the plan of a recovery. The plan is a pure function of the scan. */
final class RecoveryPlanner {
  /** {@code timestamp} is a lower bound of its commit timestamp. */
  private record LostRepair(long timestamp, Collection<WinnerPart> moveNames) {}

  private final RecoveryScan scan;
  private final RecoveryPlan.Builder plan = RecoveryPlan.newBuilder();
  private final Map<Integer, GroupPlan.Builder> groups = new TreeMap<>();

  private RecoveryPlanner(RecoveryScan scan) {
    this.scan = scan;
  }

  static RecoveryPlan derivePlan(RecoveryScan scan) {
    RecoveryPlanner planner = new RecoveryPlanner(scan);
    scan.suspendedGroups().forEach(planner::addSuspendedGroup);
    scan.decisions().values().forEach(planner::addDecision);
    for (GroupPlan.Builder group : planner.groups.values()) {
      List<MissingPart> parts =
          group.getMissingPartsList().stream()
              .sorted(Comparator.comparingLong(part -> part.getOutcome().getCommitTimestamp()))
              .toList();
      planner.plan.addGroups(group.clearMissingParts().addAllMissingParts(parts));
    }
    return planner.plan.build();
  }

  private void addSuspendedGroup(int group, RecoveryScan.SuspendedGroup suspended) {
    getGroup(group)
        .setRestore(
            Restores.getLastRestore(suspended.head()).toBuilder()
                .clearOperatorSignature()
                .clearKeptEpoch())
        .setKeptRestartEpoch(Restores.getKeptRestartEpoch(suspended.head()))
        .addAllReinstatedHeads(suspended.reinstatedHeads())
        .addAllPartialParts(suspended.partialParts());
  }

  private void addDecision(ScannedDecision decision) {
    DecisionOutcome outcome = ProvenOutcomes.findOutcome(scan, decision);
    decision.attempts.values().forEach(open -> settleAttempt(decision, open, outcome));
    Stream.concat(decision.savedOutcomes.stream(), decision.droppedOutcomes.stream())
        .filter(
            saved ->
                outcome == null
                    ? !decision.homeState.getIsPruned()
                    : !isSameOutcome(saved, outcome))
        .distinct()
        .forEach(
            saved -> plan.addDroppedOutcomesBuilder().setDecision(decision.key).setOutcome(saved));
    if (outcome == null) {
      if (decision.mayHaveUnknownWinner
          && !decision.homeState.getIsPruned()
          && scan.suspendedGroups().containsKey(decision.homeGroup)) {
        getGroup(decision.homeGroup).addLostOutcomes(decision.key);
      }
      return;
    }
    // A compensation proves that its original has committed, but does not name the winner.
    if (decision.key.getIsCompensation()
        && outcome.getKind() == OutcomeKind.COMMITTED
        && scan.suspendedGroups().containsKey(decision.homeGroup)
        && !decision.counterpartState.getIsPruned()
        && findCounterpartKind(decision) == OutcomeKind.OUTCOME_KIND_UNSPECIFIED) {
      getGroup(decision.homeGroup).addLostOutcomes(decision.getCounterpart());
    }
    if (decision.hasLostVote) {
      plan.addVotedOutcomesBuilder().setDecision(decision.key).setOutcome(outcome);
    }
    Set<Integer> pinningGroups = new TreeSet<>();
    if (!decision.homeState.hasOutcome()
        && (scan.suspendedGroups().containsKey(decision.homeGroup)
            || ProvenOutcomes.findBoundCommit(decision, outcome) != null)) {
      pinningGroups.add(decision.homeGroup);
    }
    for (ScannedDecision.OpenAttempt open : decision.attempts.values()) {
      // An attempt is settled by the home that it names, also if its zone has moved since.
      int group = open.attempt.homeGroup();
      // The running target of an open move can already be a bound home.
      if (group != decision.homeGroup
          && (scan.suspendedGroups().containsKey(group)
              || (open.bindsHome() && ProvenOutcomes.findBoundCommit(decision, outcome) != null))) {
        pinningGroups.add(group);
      }
    }
    for (int group : pinningGroups) {
      getGroup(group)
          .addOutcomesBuilder()
          .setDecision(decision.key)
          .setOutcome(outcome)
          .setIsLate(decision.isLate)
          .setGuaranteedLeaseEnd(decision.getGuaranteedLeaseEnd());
    }
    decision.partStates.forEach(
        (group, state) -> {
          boolean isListed =
              state.getIsPartMissing()
                  ? scan.suspendedGroups().containsKey(group)
                  : !state.getHasPart() && !state.getIsPruned();
          if (isListed) {
            getGroup(group).addMissingParts(describeMissingPart(decision, outcome, group, state));
          }
        });
  }

  /**
   * A running group settles its own reservations, by the verdicts that the plan gives the homes.
   */
  private void settleAttempt(
      ScannedDecision decision,
      ScannedDecision.OpenAttempt open,
      @Nullable DecisionOutcome outcome) {
    if (outcome == null && !ProvenOutcomes.isAborted(scan, decision, open)) {
      return;
    }
    for (int group : open.reservingGroups) {
      if (scan.suspendedGroups().containsKey(group)) {
        AttemptSettlement.Builder settlement =
            getGroup(group)
                .addSettlementsBuilder()
                .setDecision(decision.key)
                .setAttemptId(open.attempt.id());
        if (outcome != null
            && (group == open.attempt.homeGroup()
                || outcome.getAttemptId().equals(open.attempt.id())
                || Restores.findReconstructedWinner(outcome, open.attempt) >= 0)) {
          settlement.setOutcome(outcome);
        }
      }
    }
  }

  private MissingPart.Builder describeMissingPart(
      ScannedDecision decision, DecisionOutcome outcome, int group, DecisionState state) {
    MissingPart.Builder missing =
        MissingPart.newBuilder()
            .setDecision(decision.key)
            .setOutcome(decision.completeBranch(outcome));
    RecoveryScan.SuspendedGroup suspended = scan.suspendedGroups().get(group);
    ScannedDecision.PlannedPart planned = decision.plannedParts.get(group);
    if (suspended == null) {
      return missing;
    }
    MembershipLog log = scan.config().log();
    ByteString part =
        Restores.findPart(missing.getOutcome(), group)
            .map(reference -> decision.suppliedParts.get(reference.getDigest()))
            .orElse(ByteString.EMPTY);
    if (planned != null && isSameOutcome(planned.missing().getOutcome(), outcome)) {
      // The earlier plan applies again as it was, unless the chain already has all that it did.
      Set<String> selectors = new TreeSet<>(planned.missing().getMovedSelectorsList());
      if (state.getRepairOutcome() != OutcomeKind.COMMITTED) {
        ByteString knownPart = part.isEmpty() ? planned.missing().getPart() : part;
        findLostRepair(planned.missing(), group)
            .ifPresent(
                repair -> {
                  // One record cannot have the moved effects of both the original and its repair.
                  if (selectors.isEmpty()) {
                    listMoveNames(repair.moveNames(), group, repair.timestamp())
                        .flatMap(MovedParts::mergeEffects)
                        .ifPresent(missing::setMovedEffects);
                  }
                  selectors.addAll(
                      MovedZones.listSelectors(log, group, repair.timestamp(), knownPart));
                });
      }
      missing.addAllMovedSelectors(selectors);
      if (planned.missing().hasMovedEffects()
          && selectors.size() == planned.missing().getMovedSelectorsCount()) {
        missing.setMovedEffects(planned.missing().getMovedEffects());
      }
      if (planned.missing().hasRepair()) {
        missing.setRepair(planned.missing().getRepair());
      }
      if (planned.restartEpoch() > suspended.resumedRestartEpoch()
          && !planned.missing().getIsInfeasible()) {
        missing.setPart(planned.missing().getPart());
      }
    } else if (decision.isLate) {
      missing.addAllMovedSelectors(
          MovedZones.listLateSelectors(
              log,
              Stream.concat(log.listRecoveries().stream(), Stream.of(scan.recovery())).toList(),
              group,
              outcome.getCommitTimestamp()));
    } else if (!state.getIsPartMissing()) {
      addMovedEffects(missing, decision, group, part);
      if (suspended.allowsRepairs()
          && outcome.getCommitTimestamp() > suspended.keptTimestamp()
          && !decision.key.getIsCompensation()) {
        RepairIds.createRepairId(scan.config(), decision.key, group).ifPresent(missing::setRepair);
        missing.setPart(part);
      }
    }
    // The repair of a lost repair commits through the entry of the original.
    return isCompensated(decision) || RepairIds.isRepair(decision.key)
        ? missing.clearPart()
        : missing;
  }

  private void addMovedEffects(
      MissingPart.Builder missing, ScannedDecision decision, int group, ByteString part) {
    long timestamp = missing.getOutcome().getCommitTimestamp();
    Optional<List<WinnerPart>> names = listMoveNames(decision.moveNames, group, timestamp);
    if (names.isPresent()
        && !scan.hasPrunedGroup()
        && names.get().stream().noneMatch(MovedParts::mayHaveMovedWrite)) {
      return;
    }
    names.flatMap(MovedParts::mergeEffects).ifPresent(missing::setMovedEffects);
    missing.addAllMovedSelectors(
        MovedZones.listSelectors(scan.config().log(), group, timestamp, part));
  }

  /**
   * Returns the {@code names} that show what moves have copied of the part that {@code group}
   * committed at {@code timestamp}, or nothing if a later move has not named its commits.
   */
  private Optional<List<WinnerPart>> listMoveNames(
      Collection<WinnerPart> names, int group, long timestamp) {
    return MovedZones.hasUnnamedMove(scan.config().log(), scan.recovery(), group, timestamp)
        ? Optional.empty()
        : Optional.of(
            names.stream()
                .filter(name -> name.getPart().getGroup() == group)
                .filter(name -> name.getCommitTimestamp() == timestamp)
                .toList());
  }

  /**
   * Returns the lost repair that has applied the part of {@code planned}, or nothing if no source
   * shows one.
   */
  private Optional<LostRepair> findLostRepair(MissingPart planned, int group) {
    ScannedDecision repair = scan.decisions().get(planned.getRepair());
    DecisionOutcome outcome = repair == null ? null : ProvenOutcomes.findOutcome(scan, repair);
    if (repair == null || outcome == null) {
      // An acceptance commits each feasible repair whose effects it has, before the group resumes.
      return planned.getPart().isEmpty() || planned.getIsInfeasible()
          ? Optional.empty()
          : Optional.of(new LostRepair(planned.getOutcome().getCommitTimestamp(), List.of()));
    }
    ScannedDecision.PlannedPart lostEarlier = repair.plannedParts.get(group);
    if (lostEarlier != null && lostEarlier.missing().getMovedSelectorsCount() == 0) {
      return findLostRepair(
          lostEarlier.missing().toBuilder().setPart(planned.getPart()).build(), group);
    }
    if (outcome.getKind() != OutcomeKind.COMMITTED) {
      return Optional.empty();
    }
    long timestamp = outcome.getCommitTimestamp();
    // If it was lost before, a further move may have copied the repair of its rest instead.
    boolean areNamesComplete =
        lostEarlier == null
            || lostEarlier
                .missing()
                .getMovedSelectorsList()
                .containsAll(
                    MovedZones.listSelectors(
                        scan.config().log(), group, timestamp, planned.getPart()));
    return Optional.of(new LostRepair(timestamp, areNamesComplete ? repair.moveNames : List.of()));
  }

  private boolean isCompensated(ScannedDecision decision) {
    return decision.key.getIsCompensation()
        || findCounterpartKind(decision) == OutcomeKind.COMMITTED;
  }

  private OutcomeKind findCounterpartKind(ScannedDecision decision) {
    ScannedDecision counterpart = scan.decisions().get(decision.getCounterpart());
    DecisionOutcome outcome =
        counterpart == null
            ? decision.counterpartState.getOutcome()
            : ProvenOutcomes.findOutcome(scan, counterpart);
    return outcome == null ? OutcomeKind.OUTCOME_KIND_UNSPECIFIED : outcome.getKind();
  }

  /** A reconstructed outcome lacks the other fields. */
  static boolean isSameOutcome(DecisionOutcome first, DecisionOutcome second) {
    return first.getKind() == second.getKind()
        && first.getBranchId().equals(second.getBranchId())
        && first.getCommitTimestamp() == second.getCommitTimestamp();
  }

  private GroupPlan.Builder getGroup(int group) {
    return groups.computeIfAbsent(group, _ -> GroupPlan.newBuilder().setGroup(group));
  }
}
