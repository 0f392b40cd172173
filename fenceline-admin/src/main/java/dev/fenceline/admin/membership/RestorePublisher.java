package dev.fenceline.admin.membership;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.RestoreResumption;
import dev.fenceline.protocol.wire.RestoreStart;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.function.Predicate;

/** Records a restore in the membership log, which reaches every host and client. */
public final class RestorePublisher {
  private RestorePublisher() {}

  /** Returns a configuration whose log ends every history before {@code restartEpoch}. */
  public static ClusterConfig publishRestoreStart(
      ClusterDirectory directory, int group, long restartEpoch, Duration timeout)
      throws IOException {
    return publishChange(
        directory,
        group,
        MembershipChange.newBuilder()
            .setRestoreStart(
                RestoreStart.newBuilder().setGroup(group).setRestartEpoch(restartEpoch)),
        log -> log.getRestartEpoch(group) < restartEpoch,
        timeout);
  }

  /** Returns a configuration whose log has {@code start}, and every change before it. */
  public static ClusterConfig publishImportStart(
      ClusterDirectory directory, RestoreStart start, Duration timeout) throws IOException {
    return publishChange(
        directory,
        start.getGroup(),
        MembershipChange.newBuilder().setRestoreStart(start),
        log ->
            log.listChangesAfter(0).stream()
                .noneMatch(
                    change -> MembershipLog.parseChange(change).getRestoreStart().equals(start)),
        timeout);
  }

  /** Returns a configuration whose log has {@code restore} as accepted. It may be repeated. */
  public static ClusterConfig publishRestore(
      ClusterDirectory directory, int group, Restore restore, Duration timeout) throws IOException {
    return publishChange(
        directory,
        group,
        MembershipChanges.createRestoreChange(
            group, restore.getRestartEpoch(), restore.getKeptSequence()),
        log -> log.getAcceptedRestartEpoch(group) < restore.getRestartEpoch(),
        timeout);
  }

  /**
   * Appends {@code resumption} even if the log has it, so that an overlapping acceptance sees it.
   */
  public static ClusterConfig publishResumption(
      ClusterDirectory directory, RestoreResumption resumption, Duration timeout)
      throws IOException {
    return publishChange(
        directory,
        resumption.getRestore().getGroup(),
        MembershipChange.newBuilder().setRestoreResumption(resumption),
        _ -> true,
        timeout);
  }

  private static ClusterConfig publishChange(
      ClusterDirectory directory,
      int group,
      MembershipChange.Builder change,
      Predicate<MembershipLog> isMissing,
      Duration timeout)
      throws IOException {
    try (var session =
        new OperatorSession(directory, Principal.OPERATOR, timeout, /* lockTimeout= */ timeout)) {
      session.fetchChanges(/* isExclusive= */ true);
      if (isMissing.test(session.getConfig().log())) {
        session.publishChange(change, null);
        // Each answer follows the change on its connection, so the locks outlast its delivery.
        session.readStatuses(group).join();
      }
      return session.getConfig();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted before the restore was recorded");
    }
  }
}
