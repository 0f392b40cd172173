package dev.fenceline.client.internal.decision;

import dev.fenceline.protocol.Quorums;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Tracks one group's unanswered launches, and repeats those that a replica or the relay delays. */
final class LaunchRetransmitter {
  /** The relay's hops take at most about this time. */
  private static final long RELAY_DELAY_NANOS = ClientContext.toNanos(50);

  private final ClientContext context;
  private final GroupLink link;
  private final HintAssigner hintAssigner;
  private final LaunchSender sender;
  private final Set<PartLaunch> unanswered = new LinkedHashSet<>();
  private final long[] lastAnsweredIds = new long[Quorums.GROUP_SIZE];
  private final long[] lastAnswerNanos = new long[Quorums.GROUP_SIZE];

  LaunchRetransmitter(
      ClientContext context, GroupLink link, HintAssigner hintAssigner, LaunchSender sender) {
    this.context = context;
    this.link = link;
    this.hintAssigner = hintAssigner;
    this.sender = sender;
  }

  void addLaunch(PartLaunch launch) {
    unanswered.add(launch);
  }

  void removeLaunch(PartLaunch launch) {
    unanswered.remove(launch);
  }

  void recordAnswer(int replicaIndex, PartLaunch launch, long nowNanos) {
    if (launch.id > lastAnsweredIds[replicaIndex]) {
      lastAnsweredIds[replicaIndex] = launch.id;
      lastAnswerNanos[replicaIndex] = nowNanos;
    }
  }

  /** Repeats directly a sent launch that a choice is waiting for, if the relay is late. */
  void expediteLaunch(PartLaunch launch) {
    if (launch.isRelayed
        && context.getNowNanos() - launch.sentAtNanos > computeAwaitedTimeoutNanos()) {
      bypassRelay(List.of(launch));
    }
  }

  /** Resends the launches that a replica has not acknowledged in {@code minimumEpoch} or later. */
  void resendLaunches(int replicaIndex, long minimumEpoch) {
    sender.resendLaunches(replicaIndex, minimumEpoch, unanswered);
  }

  /** Repeats directly the launches that the relay has not completed. */
  void bypassRelay() {
    bypassRelay(unanswered.stream().filter(launch -> launch.isRelayed).toList());
  }

  void onTick(long nowNanos) {
    checkAssignedHints(nowNanos);
    checkRelayedLaunches(nowNanos);
    retransmitLaunches(nowNanos);
  }

  /** Asks all replicas for the hints that the assigned ones delay or dispute. */
  private void checkAssignedHints(long nowNanos) {
    List<PartLaunch> repeated = new ArrayList<>();
    for (PartLaunch launch : unanswered.stream().filter(PartLaunch::isAwaitingHints).toList()) {
      long previousEpoch = launch.getEpoch();
      int missingMask = launch.getMissingHintMask();
      if (launch.state != PartLaunch.State.SENT) {
        continue;
      }
      if (launch.tryFinishRun()) {
        link.launcher.finishRun(launch, previousEpoch);
      } else if (missingMask == 0) {
        hintAssigner.recordMismatch();
        launch.requireAllHints();
        repeated.add(launch);
      } else if (nowNanos - launch.sentAtNanos > HintAssigner.TIMEOUT_NANOS) {
        hintAssigner.excludeReplicas(missingMask);
        launch.requireAllHints();
        repeated.add(launch);
      }
    }
    bypassRelay(repeated);
  }

  /**
   * Returns the age at which a relayed launch that a choice is waiting for is repeated directly.
   * The read barrier takes about two rounds, and a repeated launch would wait for it again.
   */
  private long computeAwaitedTimeoutNanos() {
    return RELAY_DELAY_NANOS
        + 2 * link.submitter.pacer.getLatencyNanos()
        + link.relay.computeLagMarginNanos();
  }

  private void checkRelayedLaunches(long nowNanos) {
    long awaitedTimeoutNanos = computeAwaitedTimeoutNanos();
    long timeoutNanos = link.relay.computeTimeoutNanos();
    List<PartLaunch> awaited = new ArrayList<>();
    for (PartLaunch launch : unanswered) {
      long ageNanos = launch.isRelayed ? nowNanos - launch.sentAtNanos : 0;
      if (ageNanos > timeoutNanos && !launch.isAnswered()) {
        link.relay.suspend();
        return;
      }
      if (ageNanos > awaitedTimeoutNanos && launch.decision.isAwaited()) {
        awaited.add(launch);
      }
    }
    bypassRelay(awaited);
  }

  private void bypassRelay(List<PartLaunch> launches) {
    launches.forEach(launch -> launch.isRelayed = false);
    for (int index = 0; index < Quorums.GROUP_SIZE && !launches.isEmpty(); index++) {
      sender.resendLaunches(index, link.getEpoch(), launches);
    }
  }

  private void retransmitLaunches(long nowNanos) {
    List<PartLaunch> overdue = new ArrayList<>();
    for (PartLaunch launch : unanswered) {
      if (!launch.isAnswered()) {
        link.backlog.addRequests(1, nowNanos - launch.sentAtNanos);
      }
      if (launch.pollRetry(nowNanos)) {
        overdue.add(launch);
      }
    }
    for (int index = 0; index < Quorums.GROUP_SIZE && !overdue.isEmpty(); index++) {
      // A replica that is still working through earlier launches has lost nothing.
      boolean isWorking =
          lastAnsweredIds[index] != 0
              && nowNanos - lastAnswerNanos[index] < PartLaunch.MIN_RETRY_NANOS;
      long lastLostId = isWorking ? lastAnsweredIds[index] : Long.MAX_VALUE;
      if (link.isWritable(index)) {
        sender.resendLaunches(
            index,
            link.getEpoch(),
            overdue.stream().filter(launch -> launch.id <= lastLostId).toList());
      }
    }
  }
}
