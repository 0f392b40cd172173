package dev.fenceline.client.internal.decision;

import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.client.internal.group.GroupSession;
import dev.fenceline.client.internal.group.PendingRequest;
import dev.fenceline.client.internal.group.ReplicaHealth;
import dev.fenceline.client.internal.group.Route;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.List;

/** The launches of one flush that still lack their acknowledgements or hints. */
final class SentLaunches extends PendingRequest {
  /** In one frame. It is below the burst of the retry budget. */
  private static final int MAX_HEDGED_LAUNCHES = 4;

  private final GroupSession session;
  private final LaunchSender sender;
  private final List<PartLaunch> launches;

  SentLaunches(GroupSession session, LaunchSender sender, List<PartLaunch> launches) {
    this.sender = sender;
    this.session = session;
    this.launches = launches;
  }

  /** Repeats directly the candidates that a commit is waiting for, if the relay is late. */
  void bypassLateRelay(List<PartLaunch> candidates) {
    if (getRoute() != Route.RELAY
        || computeLatenessNanos(session.requests.getAgeNanos(this)) <= Timing.HEDGE_DELAY_NANOS) {
      return;
    }
    List<PartLaunch> awaited =
        candidates.stream()
            .filter(launch -> launch.decision.isAwaited() && !launch.isHedged)
            .limit(MAX_HEDGED_LAUNCHES)
            .toList();
    if (!awaited.isEmpty() && session.router.tryBypassRelay(awaited.size())) {
      awaited.forEach(launch -> launch.isHedged = true);
      for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
        resendLaunches(index, awaited);
      }
    }
  }

  @Override
  protected boolean isPending() {
    return !getRunningLaunches().isEmpty();
  }

  /** On either route, a launch waits at the read barrier. */
  @Override
  protected boolean isPacedByCommits() {
    return true;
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

  /**
   * Launches at the read barrier have arrived, so only a lost reply is left to repair. A replica
   * answers launches in order, so its answer to the latest frame shows which earlier ones are lost.
   */
  @Override
  protected boolean mayBeLost(int replicaIndex) {
    return isPending()
        && (countUnanswered() > 0 || hasMaxTimeout())
        && (!sender.hasLaterUnansweredFrame(this)
            || session.health.hasReachedLaunch(replicaIndex, launches.get(0).id))
        && !session.health.isBacklogged(replicaIndex, launches.get(0).id);
  }

  @Override
  protected void sendToReplica(int replicaIndex) {
    resendLaunches(replicaIndex, getRunningLaunches());
  }

  /** Asks all replicas for the hints that the assigned ones delay or dispute. */
  @Override
  protected void onTick(long ageNanos) {
    boolean areHintsLate = computeLatenessNanos(ageNanos) >= Timing.QUORUM_TIMEOUT_NANOS;
    List<PartLaunch> repeated = new ArrayList<>();
    for (PartLaunch launch : new ArrayList<>(launches)) {
      if (!equals(launch.request)) {
        continue;
      }
      long previousEpoch = launch.getEpoch();
      if (launch.tryFinishRun()) {
        launch.launcher.finishRun(launch, previousEpoch);
      } else if (launch.isAwaitingHints() && (areHintsLate || launch.getMissingHintMask() == 0)) {
        session.health.suspectReplicas(ReplicaHealth.Duty.HINTS, launch.getMissingHintMask());
        if (hasMaxTimeout() || !areHintsQueued(launch)) {
          repeated.add(launch);
        }
      }
    }
    if (!repeated.isEmpty()) {
      requestAllHints(repeated);
    }
    bypassLateRelay(getRunningLaunches());
  }

  /** Repeats {@code repeated} to the replicas that have sent no hints, on the request's route. */
  private void requestAllHints(List<PartLaunch> repeated) {
    int recipientMask = 0;
    for (PartLaunch launch : repeated) {
      launch.requireAllHints();
      recipientMask |= launch.getMissingHintMask();
    }
    for (Frame frame : LaunchFrames.packFrames(repeated, List.of(), 0)) {
      if (getRoute() != Route.RELAY
          || !session.router.relayFrame(recipientMask, frame, /* isUrgent= */ false)) {
        session.router.multicastFrame(recipientMask, frame);
      }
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

  private long computeLatenessNanos(long ageNanos) {
    return ageNanos - session.health.getRelayLatencyNanos();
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
