package dev.fenceline.admin.membership;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.function.Predicate;

/** Records one step of a long command in the membership log, and holds its lock only meanwhile. */
public final class ChangePublisher {
  private ChangePublisher() {}

  /**
   * Returns the cluster's current configuration, with {@code change} appended if {@code isDue}
   * accepts it.
   *
   * @param group one whose replicas receive the change before another command can sign
   */
  public static ClusterConfig publishChange(
      ClusterDirectory directory,
      int group,
      MembershipChange.Builder change,
      Predicate<MembershipLog> isDue,
      Duration timeout)
      throws IOException {
    try (var session =
        new OperatorSession(directory, Principal.OPERATOR, timeout, /* lockTimeout= */ timeout)) {
      session.fetchChanges(/* isExclusive= */ true);
      if (isDue.test(session.getConfig().log())) {
        session.publishChange(change, null);
        // Each answer follows the change on its connection, so the locks outlast its delivery.
        session.readStatuses(group).join();
      }
      return session.getConfig();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted before the change was recorded");
    }
  }

  /** The connections of {@code node} then deliver the changes before any later request. */
  public static void adoptChanges(NettyNode node, ClusterConfig changed) {
    Membership membership = node.getEnvironment().membership();
    node.call(
        Executors.callable(() -> membership.restoreChanges(changed.log().listChangesAfter(0))));
  }
}
