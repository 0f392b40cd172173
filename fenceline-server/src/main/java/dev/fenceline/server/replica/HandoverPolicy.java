package dev.fenceline.server.replica;

import dev.fenceline.consensus.Consensus;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.HostLoad;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.StatusRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands over from a leader whose hypervisor withholds CPU time, if the next leader's host is
 * better. A quorum hides a slow follower, but every commit waits for the leader. See
 * journal/leader-host.md.
 */
final class HandoverPolicy {
  private static final Logger LOGGER = LoggerFactory.getLogger(HandoverPolicy.class);
  private static final int MIN_STARVED_SAMPLES = 2;

  /** On a less busy host, stolen time builds no queue. */
  private static final int MIN_BUSY_PERCENT = 50;

  private final Environment environment;
  private final Consensus consensus;
  private final long stealLimitPercent;
  private HostLoad load = HostLoad.getDefaultInstance();
  private int starvedSampleCount;

  HandoverPolicy(Environment environment, Consensus consensus) {
    this.environment = environment;
    this.consensus = consensus;
    this.stealLimitPercent = environment.config().getSetting(Setting.HANDOVER_STEAL_PERCENT);
  }

  HostLoad getLoad() {
    return load;
  }

  void recordLoad(HostLoad sample) {
    load = sample;
    boolean isStarved =
        consensus.isLeader()
            && load.getBusyPercent() >= MIN_BUSY_PERCENT
            && load.getStealPercent() > stealLimitPercent;
    starvedSampleCount = isStarved ? starvedSampleCount + 1 : 0;
    if (starvedSampleCount >= MIN_STARVED_SAMPLES) {
      environment
          .network()
          .getConnection(getNextLeader())
          .send(Frame.newBuilder().setStatus(StatusRequest.getDefaultInstance()).build());
    }
  }

  /** A liar can claim a better host, but gains only the epoch that it would lead next anyway. */
  void onStatus(Principal sender, ReplicaStatus status) {
    HostLoad nextLoad = status.getHostLoad();
    if (starvedSampleCount >= MIN_STARVED_SAMPLES
        && consensus.isLeader()
        && sender.equals(getNextLeader())
        && status.getState() == ReplicaState.ACTIVE
        && nextLoad.getBusyPercent() > 0
        && nextLoad.getBusyPercent() <= load.getBusyPercent() / 2
        && nextLoad.getStealPercent() <= load.getStealPercent() / 2) {
      starvedSampleCount = 0;
      LOGGER.info(
          "Handing over to {}: this host has steal_percent={}", sender, load.getStealPercent());
      consensus.startHandover();
    }
  }

  private Principal getNextLeader() {
    return Principal.ofReplica(
        environment.keyring().getPrincipal().group(),
        Quorums.getLeaderIndex(consensus.getEpoch() + 1));
  }
}
