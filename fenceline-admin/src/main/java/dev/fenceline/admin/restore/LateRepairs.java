package dev.fenceline.admin.restore;

import dev.fenceline.admin.receipt.CertificateSource;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.AcceptedRestore;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.GroupPlan;
import dev.fenceline.protocol.wire.MissingPart;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RecoveryPlan;
import dev.fenceline.protocol.wire.RecoveryRecord;
import dev.fenceline.protocol.wire.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Implements {@code group repair}. While a group runs, a planner can compensate a missing part and
 * the operator can replace it. Both abort its repair, and a restore can lose that abort. So a
 * repair commits only if the last restore of its group was the first to name it.
 */
public final class LateRepairs {
  /** What the plans say about one group. */
  private static final class PlannedParts {
    final Map<DecisionKey, MissingPart> parts = new LinkedHashMap<>();

    /** By repair, the restart epoch of the first plan that names it. */
    final Map<DecisionKey, Long> firstRestartEpochs = new HashMap<>();

    /** Such a plan may have named any repair that a later one has inherited. */
    boolean hasUnreadPlan;

    /** That of the group's last restore. */
    final long restartEpoch;

    PlannedParts(long restartEpoch) {
      this.restartEpoch = restartEpoch;
    }

    void addPlan(GroupPlan plan) {
      for (MissingPart missing : Repairs.listParts(plan)) {
        parts.merge(
            missing.getDecision(),
            missing,
            (earlier, later) ->
                earlier.getPart().isEmpty()
                    ? later
                    : earlier.toBuilder()
                        .clearMovedSelectors()
                        .addAllMovedSelectors(later.getMovedSelectorsList())
                        .build());
        if (missing.hasRepair()) {
          firstRestartEpochs.putIfAbsent(missing.getRepair(), plan.getRestore().getRestartEpoch());
        }
      }
    }

    PartStatus expireOutdatedRepair(PartStatus status) {
      return hasUnreadPlan
              || firstRestartEpochs.getOrDefault(status.missing().getRepair(), 0L) != restartEpoch
          ? status.skipRepair(PartStatus.State.OUTDATED, "")
          : status;
    }
  }

  private final RecoverySession session;
  private final Map<Integer, PlannedParts> partsByGroup = new TreeMap<>();

  private final Set<DecisionKey> savedCompensations = new HashSet<>();

  private LateRepairs(RecoverySession session) {
    this.session = session;
  }

  /**
   * Repairs each part that a plan names as missing, and whose effects that plan or {@code files}
   * have. Returns the status of every such part.
   *
   * @param isSelected selects the groups
   */
  public static List<PartStatus> repairParts(
      RecoveryAccess access, Path clusterRoot, CertificateSource files, IntPredicate isSelected)
      throws IOException {
    LateRepairs repairs = new LateRepairs(new RecoverySession(access));
    repairs.readPlans(clusterRoot, isSelected);

    repairs.readEffects(files);
    repairs.readCompensations(files);
    List<PartStatus> statuses = new ArrayList<>();
    for (Map.Entry<Integer, PlannedParts> planned : repairs.partsByGroup.entrySet()) {
      statuses.addAll(repairs.repairGroup(planned.getKey(), planned.getValue()));
    }
    return statuses;
  }

  /**
   * Returns {@code statuses} with the state {@code OUTDATED} for each repair that this class would
   * not commit.
   */
  static List<PartStatus> expireOutdatedRepairs(
      RecoverySession session, Path clusterRoot, List<PartStatus> statuses) throws IOException {
    LateRepairs repairs = new LateRepairs(session);
    repairs.readPlans(
        clusterRoot,
        statuses.stream().map(PartStatus::group).collect(Collectors.toSet())::contains);
    return statuses.stream()
        .map(
            status -> {
              PlannedParts planned = repairs.partsByGroup.get(status.group());
              return planned == null ? status : planned.expireOutdatedRepair(status);
            })
        .toList();
  }

  /** A plan that no source has any more was not applied by the current history of its groups. */
  private void readPlans(Path clusterRoot, IntPredicate isSelected) throws IOException {
    for (RecoveryRecord recovery : session.getLog().listRecoveries()) {
      List<Integer> groups =
          recovery.getRestoresList().stream()
              .map(AcceptedRestore::getGroup)
              .filter(group -> isSelected.test(group) && !session.getLog().isExcluded(group))
              .toList();
      if (groups.isEmpty()) {
        continue;
      }
      Set<Integer> storingGroups = new LinkedHashSet<>(groups);
      storingGroups.addAll(session.listGroups());
      Optional<RecoveryPlan> plan =
          new PlanStore(session, clusterRoot).readPlan(recovery, storingGroups);
      for (int group : groups) {
        PlannedParts planned =
            partsByGroup.computeIfAbsent(
                group, _ -> new PlannedParts(session.getLog().getRestartEpoch(group)));
        planned.hasUnreadPlan |= plan.isEmpty();
        plan.stream()
            .flatMap(read -> read.getGroupsList().stream())
            .filter(groupPlan -> groupPlan.getGroup() == group)
            .forEach(planned::addPlan);
      }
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

  /** The history that supplies a part may be the only source of its compensation. */
  private void readCompensations(CertificateSource files) throws IOException {
    files.visitCertificates(
        (fileName, certificate) -> {
          Verdict verdict;
          try {
            verdict = VoteCertificates.parseAnyFormat(certificate).result().getVerdict();
          } catch (IllegalArgumentException exception) {
            throw new IOException(fileName + " has a malformed certificate", exception);
          }
          if (verdict.getDecision().getIsCompensation()
              && verdict.getOutcome().getKind() == OutcomeKind.COMMITTED) {
            savedCompensations.add(verdict.getDecision());
          }
        });
  }

  private PartStatus skipCompensatedPart(PartStatus status) {
    return savedCompensations.contains(Restores.getCompensation(status.missing().getDecision()))
        ? status.skipRepair(
            PartStatus.State.COMPENSATED,
            "; only a file has it, so pass that to `fenceline group accept-restore`")
        : status;
  }

  private static MissingPart addEffects(MissingPart missing, int group, SuppliedBranch supplied) {
    MissingPart.Builder complete = missing.toBuilder();
    complete.getOutcomeBuilder().setBranch(supplied.branch());
    Restores.findPart(complete.getOutcome(), group)
        .map(part -> supplied.partsByDigest().get(part.getDigest()))
        .ifPresent(complete::setPart);
    return complete.build();
  }

  private List<PartStatus> repairGroup(int group, PlannedParts planned) throws IOException {
    ShardMap shardMap = session.readShardMap();
    // A suspended home may yet get back the compensation of its decision.
    for (int homeGroup :
        planned.parts.values().stream()
            .filter(missing -> !missing.getPart().isEmpty())
            .map(missing -> shardMap.getGroup(missing.getDecision().getHome()))
            .filter(home -> !session.getLog().isExcluded(home))
            .distinct()
            .toList()) {
      readRunningHead(homeGroup);
    }
    session.access.awaitMembership(group);
    Receipt head = readRunningHead(group);
    if (Restores.getRestartEpoch(head) != planned.restartEpoch) {
      throw new IOException(
          "group=%d has restart_epoch=%d, but the membership log has %d; run this command again with the current cluster file"
              .formatted(group, Restores.getRestartEpoch(head), planned.restartEpoch));
    }
    Repairs repairs = new Repairs(session, head);
    return repairs.commitPlannedRepairs(
        repairs.readStatuses(listRepairCandidates(group, planned)).stream()
            .map(this::skipCompensatedPart)
            .map(planned::expireOutdatedRepair)
            .toList());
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
