package dev.fenceline.admin.restore;

import dev.fenceline.admin.restore.RecoverySession.Inspection;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.wire.CommandReconciliation;
import dev.fenceline.protocol.wire.MembershipChange;
import java.io.IOException;

/** Signs the operator's confirmation that executors may run commands again after a restore. */
final class CommandReconciliations {
  private CommandReconciliations() {}

  /** Confirms the last restore of {@code head}, unless the log has that or can hold no executor. */
  static void signReconciliation(RecoverySession session, Inspection head) throws IOException {
    MembershipLog log = session.getLog();
    long restartEpoch = head.getRestore().getRestartEpoch();
    if (log.getProtocolVersion().replicatesConsumerRoles()
        && log.getReconciledRestartEpoch(head.getGroup()) < restartEpoch) {
      session.publishChange(
          MembershipChange.newBuilder()
              .setCommandReconciliation(
                  CommandReconciliation.newBuilder()
                      .setGroup(head.getGroup())
                      .setRestartEpoch(restartEpoch)));
    }
  }
}
