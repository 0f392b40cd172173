package dev.fenceline.admin.restore;

import dev.fenceline.admin.receipt.CertificateSource;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.AcceptedRestore;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.GroupPlan;
import dev.fenceline.protocol.wire.MissingPart;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RecoveryPlan;
import dev.fenceline.protocol.wire.RecoveryRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * Implements {@code group repair}. While a group runs, the operator can abort a repair and replace
 * its part, and a restore can lose that abort. So a repair needs a confirmation unless the group's
 * last restore was the first to name it.
 */
public final class LateRepairs {
  /** What the plans say about one group. */
  private static final class PlannedParts {
    final Map<DecisionKey, MissingPart> parts = new LinkedHashMap<>();

    /** By repair, the restart epoch of the first plan that names it. */
    final Map<DecisionKey, Long> firstRestartEpochs = new HashMap<>();

    /** Such a plan may have named any repair that a later one has inherited. */
    boolean hasUnreadPlan;

    void addPlan(GroupPlan plan) {
      for (MissingPart missing : Repairs.listParts(plan)) {
        parts.merge(
            missing.getDecision(),
            missing,
            (earlier, later) -> earlier.getPart().isEmpty() ? later : earlier);
        if (missing.hasRepair()) {
          firstRestartEpochs.putIfAbsent(missing.getRepair(), plan.getRestore().getRestartEpoch());
        }
      }
    }

    boolean mayHaveLostAbort(DecisionKey repair, Receipt head) {
      return hasUnreadPlan
          || firstRestartEpochs.getOrDefault(repair, 0L) != Restores.getRestartEpoch(head);
    }
  }

  private final RecoverySession session;
  private final Map<Integer, PlannedParts> partsByGroup = new TreeMap<>();

  private LateRepairs(RecoverySession session) {
    this.session = session;
  }

  /**
   * Repairs each part that a plan names as missing, and whose effects that plan or {@code files}
   * have. Returns the status of every such part.
   *
   * @param isSelected selects the groups
   * @param confirmedNames the names of repairs whose parts the operator has not replaced
   */
  public static List<PartStatus> repairParts(
      RecoveryAccess access,
      Path clusterRoot,
      CertificateSource files,
      IntPredicate isSelected,
      Set<String> confirmedNames)
      throws IOException {
    LateRepairs repairs = new LateRepairs(new RecoverySession(access));
    repairs.readPlans(clusterRoot, isSelected);
    repairs.checkConfirmedNames(confirmedNames);
    repairs.readEffects(files);
    List<PartStatus> statuses = new ArrayList<>();
    for (Map.Entry<Integer, PlannedParts> planned : repairs.partsByGroup.entrySet()) {
      statuses.addAll(repairs.repairGroup(planned.getKey(), planned.getValue(), confirmedNames));
    }
    return statuses;
  }

  /** A plan that no source has any more was not applied by the current history of its groups. */
  private void readPlans(Path clusterRoot, IntPredicate isSelected) throws IOException {
    for (RecoveryRecord recovery : session.getLog().listRecoveries()) {
      List<Integer> groups =
          recovery.getRestoresList().stream()
              .map(AcceptedRestore::getGroup)
              .filter(group -> isSelected.test(group) && !session.getLog().isExcluded(group))
              .toList();
      Optional<RecoveryPlan> plan = new PlanStore(session, clusterRoot).readPlan(recovery, groups);
      for (int group : groups) {
        PlannedParts planned = partsByGroup.computeIfAbsent(group, _ -> new PlannedParts());
        planned.hasUnreadPlan |= plan.isEmpty();
        plan.stream()
            .flatMap(read -> read.getGroupsList().stream())
            .filter(groupPlan -> groupPlan.getGroup() == group)
            .forEach(planned::addPlan);
      }
    }
  }

  private void checkConfirmedNames(Set<String> confirmedNames) throws IOException {
    Set<String> unknownNames = new TreeSet<>(confirmedNames);
    partsByGroup.values().stream()
        .flatMap(planned -> planned.firstRestartEpochs.keySet().stream())
        .forEach(repair -> unknownNames.remove(repair.getName()));
    if (!unknownNames.isEmpty()) {
      throw new IOException(
          "no recovery plan of the group has a repair with the confirmed names=" + unknownNames);
    }
  }

  private void readEffects(CertificateSource files) throws IOException {
    files.visitBranches(
        (decision, branchId, effects) ->
            partsByGroup.forEach(
                (group, planned) ->
                    planned.parts.computeIfPresent(
                        decision,
                        (_, missing) ->
                            missing.getOutcome().getBranchId().equals(branchId)
                                ? SuppliedBranch.splitEffects(
                                        session.getConfig(), decision, branchId, effects)
                                    .map(supplied -> addEffects(missing, group, supplied))
                                    .orElse(missing)
                                : missing)));
  }

  private static MissingPart addEffects(MissingPart missing, int group, SuppliedBranch supplied) {
    MissingPart.Builder complete = missing.toBuilder();
    complete.getOutcomeBuilder().setBranch(supplied.branch());
    Restores.findPart(complete.getOutcome(), group)
        .map(part -> supplied.partsByDigest().get(part.getDigest()))
        .ifPresent(complete::setPart);
    return complete.build();
  }

  private List<PartStatus> repairGroup(int group, PlannedParts planned, Set<String> confirmedNames)
      throws IOException {
    // A suspended home may yet get back the compensation of its decision.
    for (int homeGroup :
        planned.parts.values().stream()
            .filter(missing -> !missing.getPart().isEmpty())
            .map(missing -> session.getConfig().getGroup(missing.getDecision().getHome()))
            .filter(home -> !session.getLog().isExcluded(home))
            .distinct()
            .toList()) {
      readRunningHead(homeGroup);
    }
    session.access.awaitMembership(group);
    Receipt head = readRunningHead(group);
    Repairs repairs = new Repairs(session, head);
    List<PartStatus> statuses = new ArrayList<>();
    for (PartStatus status : repairs.readStatuses(listRepairCandidates(group, planned))) {
      DecisionKey repair = status.missing().getRepair();
      boolean isUnconfirmed =
          status.state() == PartStatus.State.PLANNED
              && planned.mayHaveLostAbort(repair, head)
              && !confirmedNames.contains(repair.getName());
      statuses.add(
          isUnconfirmed
              ? new PartStatus(group, status.missing(), PartStatus.State.UNCONFIRMED, "")
              : status);
    }
    return repairs.commitPlannedRepairs(statuses);
  }

  /** Lists, in commit order, the parts that {@code group} has or may have. */
  private static List<MissingPart> listRepairCandidates(int group, PlannedParts planned) {
    return planned.parts.values().stream()
        .filter(
            missing ->
                Restores.findPart(missing.getOutcome(), group).isPresent()
                    || Restores.isBranchIncomplete(missing.getDecision(), missing.getOutcome()))
        .sorted(Comparator.comparingLong(missing -> missing.getOutcome().getCommitTimestamp()))
        .toList();
  }

  private Receipt readRunningHead(int group) throws IOException {
    Receipt head = session.inspectGroup(group).receipt();
    if (head.getIsSuspended()) {
      throw new IOException(Restores.describeSuspension(group));
    }
    return head;
  }
}
