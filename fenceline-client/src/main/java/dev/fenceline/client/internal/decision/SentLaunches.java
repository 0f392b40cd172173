package dev.fenceline.client.internal.decision;

import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.client.internal.group.GroupSession;
import dev.fenceline.client.internal.group.PendingRequest;
import dev.fenceline.client.internal.group.ReplicaHealth;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.List;

/** The launches of one flush that still lack their acknowledgements or hints. */
final class SentLaunches extends PendingRequest {
  private final GroupSession session;
  private final List<PartLaunch> launches;

  SentLaunches(GroupSession session, List<PartLaunch> launches) {
    this.session = session;
    this.launches = launches;
  }

  /** Repeats the launches directly if the relay is late, since a commit is waiting for one. */
  void bypassLateRelay(long nowNanos) {
    if (computeLatenessNanos(nowNanos) > Timing.HEDGE_DELAY_NANOS) {
      switchToDirectRoute();
    }
  }

  @Override
  protected boolean isPending() {
    return !getRunningLaunches().isEmpty();
  }

  /** A launch that waits only at the read barrier is no sign of this group's load. */
  @Override
  protected int countUnanswered() {
    int count = 0;
    for (PartLaunch launch : getRunningLaunches()) {
      count += launch.isAnswered() ? 0 : 1;
    }
    return count;
  }

  /** Launches at the read barrier have arrived, so only a lost reply is left to repair. */
  @Override
  protected boolean mayBeLost(int replicaIndex) {
    return isPending()
        && (countUnanswered() > 0 || hasMaxTimeout())
        && !session.health.isBacklogged(replicaIndex, launches.get(0).id);
  }

  @Override
  protected void sendToReplica(int replicaIndex) {
    resendLaunches(replicaIndex, getRunningLaunches());
  }

  /** Asks all replicas for the hints that the assigned ones delay or dispute. */
  @Override
  protected void onTick(long nowNanos) {
    boolean areHintsLate = computeLatenessNanos(nowNanos) >= Timing.QUORUM_TIMEOUT_NANOS;
    List<PartLaunch> repeated = new ArrayList<>();
    for (PartLaunch launch : new ArrayList<>(launches)) {
      if (!equals(launch.request)) {
        continue;
      }
      long previousEpoch = launch.getEpoch();
      if (launch.tryFinishRun()) {
        launch.launcher.finishRun(launch, previousEpoch, nowNanos);
      } else if (launch.isAwaitingHints() && (areHintsLate || launch.getMissingHintMask() == 0)) {
        session.health.suspectReplicas(ReplicaHealth.Duty.HINTS, launch.getMissingHintMask());
        if (hasMaxTimeout() || !areHintsQueued(launch)) {
          launch.requireAllHints();
          repeated.add(launch);
        }
      } else if (launch.decision.isAwaited()) {
        bypassLateRelay(nowNanos);
      }
    }
    for (int index = 0; index < Quorums.GROUP_SIZE && !repeated.isEmpty(); index++) {
      resendLaunches(index, repeated);
    }
  }

  /** Returns whether a replica that owes hints is still working through earlier launches. */
  private boolean areHintsQueued(PartLaunch launch) {
    int mask = launch.getMissingHintMask();
    int index = Integer.numberOfTrailingZeros(mask);
    ReplicaHealth health = session.health;
    return mask != 0
        && health.isLoaded()
        && health.isConnected(index)
        && health.isBacklogged(index, launch.id);
  }

  /** The read barrier takes about two rounds, and a repeated launch would wait for it again. */
  private long computeLatenessNanos(long nowNanos) {
    long expectedNanos =
        2 * session.health.getLatencyNanos() + session.health.computeLagMarginNanos();
    return nowNanos - getSentAtNanos() - expectedNanos;
  }

  private List<PartLaunch> getRunningLaunches() {
    launches.removeIf(launch -> !equals(launch.request));
    return launches;
  }

  private void resendLaunches(int replicaIndex, List<PartLaunch> candidates) {
    if (!session.health.isConnected(replicaIndex)) {
      return;
    }
    long epoch = Math.max(session.view.getEpoch(), session.view.getReportedEpoch(replicaIndex));
    List<PartLaunch> missing =
        candidates.stream()
            .filter(launch -> !launch.isAcknowledgedBy(replicaIndex, epoch))
            .toList();
    for (Frame frame : LaunchFrames.packFrames(missing, List.of(), 0)) {
      session.router.sendFrame(replicaIndex, frame);
    }
  }
}
