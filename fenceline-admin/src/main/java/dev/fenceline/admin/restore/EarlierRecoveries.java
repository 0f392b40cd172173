package dev.fenceline.admin.restore;

import dev.fenceline.admin.restore.RecoverySession.Inspection;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.AcceptedRestore;
import dev.fenceline.protocol.wire.GroupPlan;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RecoveryPlan;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.ResultOrigin;
import dev.fenceline.protocol.wire.SignedChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The recoveries after which a group may have resumed. What they have dropped stays dropped. */
final class EarlierRecoveries {
  /** The plans that could be read, oldest first. */
  final List<RecoveryPlan> plans = new ArrayList<>();

  /** By group and restart epoch. An entry without a plan has only its restore. */
  private final Map<Integer, Map<Long, GroupPlan>> resumptions = new HashMap<>();

  /** By group, the highest restart epoch of a resumption whose plan is unknown. */
  private final Map<Integer, Long> unplannedEpochs = new HashMap<>();

  /** Takes a plan, before any call of {@link #addResumption}. */
  void addPlan(RecoveryPlan plan) {
    plans.add(plan);
    plan.getGroupsList().stream()
        .filter(GroupPlan::hasRestore)
        .forEach(
            group ->
                getResumptions(group.getGroup())
                    .putIfAbsent(group.getRestore().getRestartEpoch(), group));
  }

  /**
   * Takes the resumptions in {@code log}. {@code heads} shows which groups have not resumed yet.
   */
  void addLog(MembershipLog log, Map<Integer, Inspection> heads) {
    log.listRecoveries()
        .forEach(recovery -> recovery.getRestoresList().forEach(this::addResumption));
    for (SignedChange signed : log.listChangesAfter(0)) {
      MembershipChange change = MembershipLog.parseChange(signed);
      AcceptedRestore resumed = change.getRestoreResumption().getRestore();
      Inspection head = heads.get(resumed.getGroup());
      if (change.getRestoreStart().getStartsImport()) {
        // Release 0.2.0 told the operator to commit the missing effects under new decisions.
        unplannedEpochs.merge(
            change.getRestoreStart().getGroup(),
            change.getRestoreStart().getRestartEpoch(),
            Math::max);
      } else if (change.hasRestoreResumption()
          && head != null
          && head.getRestore().getRestartEpoch() != resumed.getRestartEpoch()) {
        addResumption(resumed);
      }
    }
    heads.values().forEach(head -> addReceipt(head.receipt()));
  }

  /** Takes the resumptions that precede {@code receipt} in its history. */
  void addReceipt(Receipt receipt) {
    receipt.getRestoresList().stream()
        .limit(receipt.getRestoresCount() - (receipt.getIsSuspended() ? 1 : 0))
        .forEach(restore -> addResumption(receipt.getGroup(), restore));
  }

  private void addResumption(AcceptedRestore accepted) {
    addResumption(
        accepted.getGroup(),
        Restore.newBuilder()
            .setRestartEpoch(accepted.getRestartEpoch())
            .setKeptSequence(accepted.getKeptSequence())
            .build());
  }

  void addResumption(int group, Restore restore) {
    if (getResumptions(group)
            .putIfAbsent(
                restore.getRestartEpoch(), GroupPlan.newBuilder().setRestore(restore).build())
        == null) {
      unplannedEpochs.merge(group, restore.getRestartEpoch(), Math::max);
    }
  }

  /**
   * Returns whether nothing shows which parts an acceptance after {@code restartEpoch} has given
   * up.
   */
  boolean hasUnknownAcceptance(int group, long restartEpoch) {
    return unplannedEpochs.getOrDefault(group, 0L) > restartEpoch;
  }

  /** Returns whether the group of {@code receipt} may have resumed without that block. */
  boolean mayBeDropped(Receipt receipt) {
    ResultOrigin block = LedgerHistory.describeBlock(receipt);
    return getResumptions(receipt.getGroup()).values().stream()
        .anyMatch(plan -> dropsBlock(plan, block));
  }

  /**
   * Returns whether a known plan after the history with {@code recordRestartEpoch}, which has
   * {@code block}, has neither kept nor reinstated it.
   */
  boolean isDropped(int group, long recordRestartEpoch, ResultOrigin block) {
    return plans.stream()
        .flatMap(plan -> plan.getGroupsList().stream())
        .anyMatch(
            plan ->
                plan.getGroup() == group
                    && plan.getRestore().getRestartEpoch() > recordRestartEpoch
                    && dropsBlock(plan, block));
  }

  private static boolean dropsBlock(GroupPlan plan, ResultOrigin block) {
    // A block from before the backup's own history was reinstated or dropped by an earlier plan.
    return Restores.isLost(plan.getRestore(), block.getEpoch(), block.getSequence())
        && block.getRestartEpoch() >= plan.getKeptRestartEpoch()
        && plan.getReinstatedHeadsList().stream()
            .noneMatch(
                head ->
                    head.getRestartEpoch() == block.getRestartEpoch()
                        && head.getSequence() >= block.getSequence());
  }

  private Map<Long, GroupPlan> getResumptions(int group) {
    return resumptions.computeIfAbsent(group, _ -> new HashMap<>());
  }
}
