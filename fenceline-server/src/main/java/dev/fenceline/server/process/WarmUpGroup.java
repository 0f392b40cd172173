package dev.fenceline.server.process;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Submit;
import dev.fenceline.server.replica.Replica;
import dev.fenceline.server.replica.ReplicaObserver;
import dev.fenceline.server.storage.MemoryStateStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Runs handovers in a throwaway group in memory, so that the JVM has loaded and linked the code of
 * both roles and of a leader change before the real one. It has no key, socket or file. See
 * journal/start-up.md.
 */
final class WarmUpGroup {
  private static final int HANDOVER_COUNT = 2;
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(120);
  private static final Principal COORDINATOR = Principal.ofCoordinator(0);
  private static final ByteString ZEROS = ByteString.copyFrom(new byte[Digests.SIZE]);

  private final WarmUpNetwork network = new WarmUpNetwork();
  private final List<Replica> replicas = new ArrayList<>();

  private WarmUpGroup() {
    ClusterConfig config = createConfig();
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      Principal principal = Principal.ofReplica(0, index);
      Environment environment = network.createEnvironment(config, principal);
      Replica replica =
          new Replica(
              environment,
              network.createLog(),
              new MemoryStateStore(environment.scheduler()),
              new ReplicaObserver() {});
      network.addEndpoint(principal, replica);
      replicas.add(replica);
    }
  }

  /** Returns the last replica's status after the handovers. */
  static ReplicaStatus runHandovers() {
    WarmUpGroup group = new WarmUpGroup();
    group.replicas.forEach(Replica::start);
    group.network.runFor(STEP_NANOS);
    for (int epoch = 0; epoch < HANDOVER_COUNT; epoch++) {
      group.replicas.get(epoch).startHandover();
      group.submitStaleCommit(epoch);
      group.network.runFor(STEP_NANOS);
    }
    return group.replicas.getLast().getStatus(false);
  }

  /**
   * Submits to all replicas an attempt that the fence refuses, like one in flight at a handover.
   */
  private void submitStaleCommit(int epoch) {
    long nowMs = network.getWallClockMillis();
    Attempt.Builder attempt =
        Attempt.newBuilder()
            .setDecision(DecisionKey.newBuilder().setHome("terminal/zone").setName("warm-up"));
    attempt.addCandidatesBuilder().addPartsBuilder().setDigest(ZEROS);
    attempt.addFencesBuilder().setEpoch(epoch + HANDOVER_COUNT).setExpiryMs(nowMs + 1000);
    Request.Builder request = Request.newBuilder();
    request.getCommitBuilder().setAttempt(attempt.build().toByteString());
    Batches.Signed signed =
        Batches.signBatch(new WarmUpNetwork.NullKeyring(COORDINATOR), 0, List.of(request.build()));
    Frame frame =
        Frame.newBuilder().setSubmit(Submit.newBuilder().setBatch(signed.batch())).build();
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      network.getConnection(COORDINATOR, Principal.ofReplica(0, index)).send(frame);
    }
  }

  private static ClusterConfig createConfig() {
    var member = new ClusterConfig.Member(ZEROS, "", 0, 0, Set.of("terminal"), List.of());
    Map<Principal, ClusterConfig.Member> members = new HashMap<>(Map.of(COORDINATOR, member));
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      members.put(Principal.ofReplica(0, index), member);
    }
    return new ClusterConfig(
        ZEROS.substring(16),
        "",
        1,
        members,
        Map.of("terminal", new ClusterConfig.Terminal(List.of(0), Map.of())),
        Map.of(Setting.PROVISIONAL_TOTAL_BYTES, 64L << 10, Setting.ENGINE_CACHE_BYTES, 0L));
  }
}
