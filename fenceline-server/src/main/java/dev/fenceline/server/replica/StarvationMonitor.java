package dev.fenceline.server.replica;

import dev.fenceline.consensus.Consensus;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.HostLoad;
import java.util.concurrent.TimeUnit;

/**
 * Declines the leadership while the hypervisor withholds CPU time. A quorum hides a slow follower,
 * but every commit waits for the leader. See journal/leader-host.md.
 */
final class StarvationMonitor {
  /** On a less busy host, stolen time builds no queue. Leading about doubles a follower's load. */
  private static final int MIN_LEADER_BUSY_PERCENT = 50;

  /** Above this share without stolen time, the load itself may exhaust the host's CPU quota. */
  private static final int MAX_RUNNING_PERCENT = 60;

  /** Longer than the interval between two samples. */
  private static final long DECLINE_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final Consensus consensus;
  private final long stealLimitPercent;
  private HostLoad load = HostLoad.getDefaultInstance();
  private boolean wasStarved;

  StarvationMonitor(Environment environment, Consensus consensus) {
    this.consensus = consensus;
    this.stealLimitPercent = environment.config().getSetting(Setting.HANDOVER_STEAL_PERCENT);
  }

  HostLoad getLoad() {
    return load;
  }

  /** A leader needs two samples, so that followers on the same host have declined before it. */
  void recordLoad(HostLoad sample) {
    load = sample;
    boolean isLeader = consensus.isLeader();
    int runningPercent = load.getBusyPercent() * (100 - load.getStealPercent()) / 100;
    boolean isStarved =
        load.getBusyPercent() >= MIN_LEADER_BUSY_PERCENT / (isLeader ? 1 : 2)
            && load.getStealPercent() > stealLimitPercent
            && (!isLeader || runningPercent <= MAX_RUNNING_PERCENT);
    if (isStarved && (wasStarved || !isLeader)) {
      consensus.declineLeadership(
          DECLINE_NANOS, "the leader's host has steal_percent=" + load.getStealPercent());
    }
    wasStarved = isStarved;
  }
}
