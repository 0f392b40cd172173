package dev.fenceline.testkit.simulation;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Charges the replicas of group 0 the CPU time of one-core hosts. Replica 0 has its own host, and
 * the others share theirs. The costs are estimates, scaled so that 60 local decisions and 111
 * remote debits a second keep replica 0 about 89% busy, as measured. There are no TLS handshakes,
 * no compiler and no fairness between sockets.
 */
final class HotGroupCpuModel {
  private static final long PACKET_NANOS = 180_000;
  private static final long VERIFY_NANOS = 108_000;
  private static final long VOTE_NANOS = 450_000;
  private static final long FRAME_NANOS = 18_000;
  private static final long NANOS_PER_BYTE = 72;

  /** Frames to one peer within this time share a packet. */
  private static final long PACKET_INTERVAL_NANOS = 500_000;

  private static final int SHARED_HOST_PERCENT = 250;

  private final SimulatedCluster cluster;
  private final Map<List<Principal>, Long> lastPacketNanos = new HashMap<>();
  private final int costFactor;

  HotGroupCpuModel(SimulatedCluster cluster) {
    this(cluster, 1);
  }

  /** {@code costFactor} slows all hosts, so that a lower load saturates them. */
  HotGroupCpuModel(SimulatedCluster cluster, int costFactor) {
    this.costFactor = costFactor;
    this.cluster = cluster;
    cluster.getNetwork().addFilter(this::chargeSend);
    for (ReplicaNode node : cluster.listReplicas(0)) {
      node.getProcess().setInboundRewriter(frame -> chargeReceive(node.getPrincipal(), frame));
    }
    cluster
        .getSignatures()
        .setVerificationListener((verifier, _) -> chargeTime(verifier, VERIFY_NANOS));
  }

  private Frame chargeReceive(Principal receiver, Frame frame) {
    chargeTime(receiver, FRAME_NANOS + NANOS_PER_BYTE * frame.getSerializedSize());
    return frame;
  }

  private boolean chargeSend(Principal sender, Principal receiver, Frame frame) {
    if (!sender.isReplicaOf(0) && !receiver.isReplicaOf(0)) {
      return true;
    }
    long nowNanos = cluster.getQueue().getNowNanos();
    List<Principal> link = List.of(sender, receiver);
    Long packetNanos = lastPacketNanos.get(link);
    if (packetNanos == null || nowNanos - packetNanos > PACKET_INTERVAL_NANOS) {
      lastPacketNanos.put(link, nowNanos);
      // A link between groups is too idle for a data packet to carry the TCP acknowledgement.
      Principal peer = sender.isReplicaOf(0) ? receiver : sender;
      boolean isOtherGroup = peer.role() == Principal.Role.REPLICA && !peer.isReplicaOf(0);
      long costNanos = isOtherGroup ? 2 * PACKET_NANOS : PACKET_NANOS;
      chargeTime(sender, costNanos);
      chargeTime(receiver, costNanos);
    }
    if (frame.getConsensus().hasProposal()) {
      chargeTime(receiver, VOTE_NANOS);
      chargeTime(
          sender,
          (VOTE_NANOS + NANOS_PER_BYTE * frame.getSerializedSize()) / (Quorums.GROUP_SIZE - 1));
    }
    return true;
  }

  private void chargeTime(Principal principal, long coreNanos) {
    SimulatedProcess process = cluster.getNetwork().getHost(principal).getProcess();
    if (principal.isReplicaOf(0) && process != null) {
      long hostNanos = principal.index() == 0 ? coreNanos : coreNanos * SHARED_HOST_PERCENT / 100;
      process.chargeCpuTime(costFactor * hostNanos);
    }
  }
}
