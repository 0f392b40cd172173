package dev.fenceline.client.internal.query;

import dev.fenceline.client.internal.call.PendingCall;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.protocol.Quorums;
import java.util.Set;
import java.util.TreeSet;

/** Waits until 5 replicas of each of some groups are active. */
final class ConnectCall extends PendingCall<Boolean> {
  private final GroupSessions sessions;
  private final Set<Integer> remainingGroups;

  ConnectCall(GroupSessions sessions, Set<Integer> groups) {
    this.sessions = sessions;
    this.remainingGroups = new TreeSet<>(groups);
  }

  @Override
  protected void onStart() {
    checkGroups();
  }

  @Override
  protected void onTick(long nowNanos) {
    checkGroups();
  }

  private void checkGroups() {
    remainingGroups.removeIf(
        group -> sessions.getSession(group).health.getActiveCount() >= Quorums.QUORUM);
    if (remainingGroups.isEmpty()) {
      complete(true);
    }
  }

  @Override
  protected String describeWait() {
    return "5 active replicas in each of the groups " + remainingGroups;
  }
}
