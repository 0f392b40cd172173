package dev.fenceline.cli.membership;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.wire.Restore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Records an accepted restore in the membership log, which reaches every host and client. */
public final class RestorePublisher {
  private RestorePublisher() {}

  /** Returns a configuration whose log has {@code restore}. It may be repeated. */
  public static ClusterConfig publishRestore(
      ClusterDirectory directory, int group, Restore restore, Duration timeout) throws IOException {
    try (var session =
        new OperatorSession(directory, Principal.OPERATOR, timeout, /* lockTimeout= */ timeout)) {
      session.fetchChanges(/* isExclusive= */ true);
      if (session.getConfig().log().getRestartEpoch(group) < restore.getRestartEpoch()) {
        session.publishChange(
            MembershipChanges.createRestoreChange(
                group, restore.getRestartEpoch(), restore.getKeptSequence()),
            null);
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
