package dev.fenceline.engine.group;

import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.AcceptedRestore;
import dev.fenceline.protocol.wire.CommandReconciliation;
import dev.fenceline.protocol.wire.FailoverRow;
import dev.fenceline.protocol.wire.ZoneSeal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;

/**
 * Holds a group's executors after a restore, until the operator has reconciled the equipment. A
 * lost command may have run, its retry is a new command, and no record of starts is sure to
 * survive.
 */
final class RestoreHolds {
  private final GroupState group;
  private final List<CommandReconciliation> unreconciledRestores;
  private long reconciledTimestamp;

  RestoreHolds(GroupState group, FailoverRow stored) {
    this.group = group;
    unreconciledRestores = new ArrayList<>(stored.getUnreconciledRestoresList());
    reconciledTimestamp = stored.getReconciledTimestamp();
  }

  void captureState(FailoverRow.Builder row) {
    row.addAllUnreconciledRestores(unreconciledRestores)
        .setReconciledTimestamp(reconciledTimestamp);
  }

  /** Returns a group whose restore holds the executors. */
  OptionalInt findUnreconciledGroup() {
    return unreconciledRestores.stream().mapToInt(CommandReconciliation::getGroup).findFirst();
  }

  /** A command that committed during a hold may be a retry, so none up to this timestamp starts. */
  long getReconciledTimestamp() {
    return reconciledTimestamp;
  }

  /** Returns whether {@code restore} starts a hold. */
  boolean addRestore(AcceptedRestore restore) {
    MembershipLog log = group.authorizer.getAppliedLog();
    CommandReconciliation awaited =
        CommandReconciliation.newBuilder()
            .setGroup(restore.getGroup())
            .setRestartEpoch(restore.getRestartEpoch())
            .build();
    return mayReceiveRetries(log, restore)
        && log.getReconciledRestartEpoch(restore.getGroup()) < restore.getRestartEpoch()
        && !unreconciledRestores.contains(awaited)
        && unreconciledRestores.add(awaited);
  }

  void addReconciliation(CommandReconciliation reconciliation) {
    if (unreconciledRestores.removeIf(
        restore ->
            restore.getGroup() == reconciliation.getGroup()
                && restore.getRestartEpoch() <= reconciliation.getRestartEpoch())) {
      reconciledTimestamp = group.clock.getTimestamp();
    }
  }

  /** A retry runs where its resource is now, and that may have moved since the restore point. */
  private boolean mayReceiveRetries(MembershipLog log, AcceptedRestore restore) {
    Set<Integer> targets = new HashSet<>();
    for (ZoneMove move : log.listZoneMoves()) {
      ZoneSeal seal = log.findZoneSeal(move.id());
      boolean leavesLostBlocks =
          move.source() == restore.getGroup()
              && (seal == null || seal.getSequence() > restore.getKeptSequence());
      if (move.state() != ZoneMove.State.CANCELLED
          && (leavesLostBlocks || targets.contains(move.source()))) {
        targets.add(move.target());
      }
    }
    return restore.getGroup() == group.group || targets.contains(group.group);
  }
}
