package dev.fenceline.admin.restore;

import dev.fenceline.admin.restore.RecoverySession.Inspection;
import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.AttemptSettlement;
import dev.fenceline.protocol.wire.DecisionState;
import dev.fenceline.protocol.wire.GroupPlan;
import dev.fenceline.protocol.wire.ImportedOutcome;
import dev.fenceline.protocol.wire.MissingPart;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RecoveryPlan;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.Verdict;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Applies a plan that the membership log records. Every step is safe to repeat. */
final class PlanExecution {
  private record OrderedStep(long commitTimestamp, RestoreRequest.Builder step) {}

  private final RecoverySession session;
  private final RecoveryPlan plan;
  private final Map<Integer, Inspection> heads;

  PlanExecution(RecoverySession session, RecoveryPlan plan, Map<Integer, Inspection> heads) {
    this.session = session;
    this.plan = plan;
    this.heads = heads;
  }

  /** Imports the outcomes, marks the missing parts and ends the reservations. */
  void applyOutcomes() throws IOException {
    List<GroupPlan> groups = listUnfinishedGroups();
    for (int group : heads.keySet()) {
      session.access.awaitMembership(group);
    }
    for (GroupPlan group : groups) {
      session.runSteps(
          getHead(group),
          group.getOutcomesList().stream().map(outcome -> createPin(group, outcome)).toList());
      session.runSteps(
          getHead(group),
          group.getLostOutcomesList().stream()
              .map(decision -> RestoreRequest.newBuilder().setMarkLostOutcome(decision))
              .toList());
    }
    for (GroupPlan group : groups) {
      // A mark keeps a reservation from committing its part.
      session.runSteps(
          getHead(group),
          group.getMissingPartsList().stream()
              .map(
                  missing ->
                      RestoreRequest.newBuilder()
                          .setRecordMissingPart(missing.toBuilder().clearPart()))
              .toList());
      settleCommits(group);
    }
  }

  /** Returns what has become of each missing part. */
  List<PartStatus> commitRepairs() throws IOException {
    List<PartStatus> statuses = new ArrayList<>();
    for (GroupPlan group : plan.getGroupsList()) {
      var repairs = new Repairs(session, getHead(group));
      List<MissingPart> parts = Repairs.listParts(group);
      // Once a group has resumed, the operator may have replaced a part that was infeasible.
      statuses.addAll(
          getHead(group).getIsSuspended()
              ? repairs.commitRepairs(parts)
              : repairs.readStatuses(parts));
    }
    return statuses;
  }

  void resumeGroups() throws IOException {
    for (GroupPlan group : listUnfinishedGroups()) {
      if (group.hasRestore()) {
        // No key or grant that was revoked meanwhile may return.
        session.access.awaitMembership(group.getGroup());
        // Each step has advanced the group's clock past its own commit.
        session.runStep(getHead(group), RestoreRequest.newBuilder().setResumeAfterTimestamp(0));
      }
    }
  }

  private List<GroupPlan> listUnfinishedGroups() {
    return plan.getGroupsList().stream()
        .filter(group -> !group.hasRestore() || getHead(group).getIsSuspended())
        .toList();
  }

  private static RestoreRequest.Builder createPin(GroupPlan group, ImportedOutcome pinned) {
    RestoreRequest.Builder step = RestoreRequest.newBuilder();
    if (pinned.hasGuaranteedLeaseEnd()) {
      step.setGuaranteedLeaseEnd(pinned.getGuaranteedLeaseEnd());
    }
    return group.hasRestore()
        ? step.setImportOutcome(pinned)
        : step.setCompleteAttempt(
            Restores.describeCommit(
                Verdict.newBuilder()
                    .setDecision(pinned.getDecision())
                    .setOutcome(pinned.getOutcome())
                    .build()));
  }

  /**
   * Ends the losing reservations, and then commits the others and the partial parts in commit
   * order.
   */
  private void settleCommits(GroupPlan group) throws IOException {
    List<RestoreRequest.Builder> releases = new ArrayList<>();
    List<OrderedStep> commits = new ArrayList<>();
    for (AttemptSettlement settlement : group.getSettlementsList()) {
      RestoreRequest.Builder step = RestoreRequest.newBuilder().setSettleAttempt(settlement);
      if (settlement.getOutcome().getKind() == OutcomeKind.COMMITTED) {
        commits.add(new OrderedStep(settlement.getOutcome().getCommitTimestamp(), step));
      } else {
        releases.add(step);
      }
    }
    Iterator<DecisionState> states =
        session
            .readStates(
                group.getGroup(),
                group.getPartialPartsList().stream()
                    .map(part -> Restores.describePart(group.getGroup(), part))
                    .toList())
            .iterator();
    for (Applied part : group.getPartialPartsList()) {
      if (!states.next().getIsPartMissing()) {
        commits.add(
            new OrderedStep(
                part.getCommitTimestamp(), RestoreRequest.newBuilder().setCompleteCommit(part)));
      }
    }
    commits.sort(Comparator.comparingLong(OrderedStep::commitTimestamp));
    session.runSteps(getHead(group), releases);
    for (OrderedStep commit : commits) {
      runCommit(getHead(group), commit.step());
    }
  }

  private void runCommit(Receipt head, RestoreRequest.Builder step) throws IOException {
    try {
      session.runStep(head, step);
    } catch (IOException exception) {
      if (!step.hasCompleteCommit()) {
        throw exception;
      }
      // The rest of the part depends on a commit whose effects are missing.
      RecoverySession.requireRefusal(exception, FencelineException.Code.INVALID_ARGUMENT);
      session.runStep(
          head,
          RestoreRequest.newBuilder().setMarkMissingPart(step.getCompleteCommit().getDecision()));
    }
  }

  private Receipt getHead(GroupPlan group) {
    return Objects.requireNonNull(heads.get(group.getGroup())).receipt();
  }
}
