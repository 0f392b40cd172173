package dev.fenceline.client.internal.decision;

import dev.fenceline.protocol.Quorums;
import java.util.Set;
import java.util.TreeSet;

/** Waits until 5 replicas of each of some groups are active. */
final class ConnectCall extends PendingCall<Boolean> {
  private final Set<Integer> remainingGroups;

  ConnectCall(ClientContext context, Set<Integer> groups) {
    super(context, context.options.timeout());
    this.remainingGroups = new TreeSet<>(groups);
  }

  @Override
  void onStart() {
    onTick(context.getNowNanos());
  }

  @Override
  void onTick(long nowNanos) {
    remainingGroups.removeIf(group -> context.getLink(group).getActiveCount() >= Quorums.QUORUM);
    if (remainingGroups.isEmpty()) {
      complete(true);
    }
  }

  @Override
  String describeWait() {
    return "5 active replicas in each of the groups " + remainingGroups;
  }
}
