package dev.fenceline.testkit.simulation;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Charges the running replicas CPU time for packets, frames, bytes and signature checks. The costs
 * are rough estimates for a whole core, from profiles of replicas with many coordinators.
 */
final class CpuModel {
  private static final long RECEIVE_NANOS = 40_000;
  private static final long SEND_NANOS = 30_000;
  private static final long VERIFY_NANOS = 40_000;
  private static final long SMALL_FRAME_NANOS = 2_000;
  private static final long EXECUTION_NANOS_PER_BYTE = 60;

  /** Frames to one peer within this CPU time share a packet. */
  private static final long PACKET_INTERVAL_NANOS = 500_000;

  private final SimulatedCluster cluster;
  private final int replicasPerCore;
  private final Map<Principal, Long> lastReceiveNanos = new HashMap<>();
  private final Map<List<Principal>, Long> lastPacketNanos = new HashMap<>();

  private CpuModel(SimulatedCluster cluster, int replicasPerCore) {
    this.cluster = cluster;
    this.replicasPerCore = replicasPerCore;
  }

  /** Gives each replica the same share of a core, whether or not the others use theirs. */
  static void limitReplicas(SimulatedCluster cluster, int replicasPerCore) {
    var model = new CpuModel(cluster, replicasPerCore);
    for (int group = 0; group < cluster.getPlan().groupCount(); group++) {
      for (ReplicaNode node : cluster.listReplicas(group)) {
        node.getProcess()
            .setInboundRewriter(frame -> model.chargeReceive(node.getPrincipal(), frame));
      }
    }
    cluster.getNetwork().addFilter(model::chargeSend);
    cluster
        .getSignatures()
        .setVerificationListener((verifier, _) -> model.chargeTime(verifier, VERIFY_NANOS));
  }

  private Frame chargeReceive(Principal receiver, Frame frame) {
    Long nowNanos = cluster.getQueue().getNowNanos();
    if (!nowNanos.equals(lastReceiveNanos.put(receiver, nowNanos)) && !frame.hasRelayReply()) {
      chargeTime(receiver, RECEIVE_NANOS);
    }
    long byteCount = frame.getSerializedSize();
    chargeTime(
        receiver,
        switch (frame.getKindCase()) {
          case CONSENSUS -> 8_000 + EXECUTION_NANOS_PER_BYTE * byteCount;
          case SUBMIT -> 15_000 + 15 * byteCount;
          case LAUNCH, RELAY_REQUEST -> 8_000 + 12 * byteCount;
          case RELAY_REPLY -> SMALL_FRAME_NANOS + 5 * byteCount;
          default -> 8_000 + 5 * byteCount;
        });
    return frame;
  }

  private boolean chargeSend(Principal sender, Principal receiver, Frame frame) {
    long nowNanos = cluster.getQueue().getNowNanos();
    List<Principal> link = List.of(sender, receiver);
    Long packetNanos = lastPacketNanos.get(link);
    if (frame.hasRelayRequest()
        || frame.hasRelayReply()
        || (packetNanos != null
            && nowNanos - packetNanos <= PACKET_INTERVAL_NANOS * replicasPerCore)) {
      chargeTime(sender, SMALL_FRAME_NANOS);
    } else {
      lastPacketNanos.put(link, nowNanos);
      chargeTime(sender, SEND_NANOS);
    }
    if (frame.getConsensus().hasProposal()) {
      // The leader executes its block once, and sends it to each follower.
      chargeTime(
          sender, EXECUTION_NANOS_PER_BYTE * frame.getSerializedSize() / (Quorums.GROUP_SIZE - 1));
    }
    return true;
  }

  private void chargeTime(Principal principal, long coreNanos) {
    SimulatedProcess process = cluster.getNetwork().getHost(principal).getProcess();
    if (principal.role() == Principal.Role.REPLICA && process != null) {
      process.chargeCpuTime(coreNanos * replicasPerCore);
    }
  }
}
