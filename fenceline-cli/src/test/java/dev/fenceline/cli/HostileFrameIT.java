package dev.fenceline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.EpochReport;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReplicaSignature;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.ResourceQuery;
import dev.fenceline.testkit.fuzz.FuzzingEndpoint;
import dev.fenceline.transport.NettyNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Faulty members send extreme frames to real replicas, a ledger and a client. Each process has 160
 * MiB of heap, and exits if that is exhausted. {@code -Dfuzz.frames=N} and {@code
 * -Dfuzz.first=SEED} select another run.
 */
final class HostileFrameIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String ZONE = "T01/z-0";
  private static final String BERTH = ZONE + "/berth";
  private static final Principal FAULTY_COORDINATOR = Principal.ofCoordinator(1);
  private static final Principal FAULTY_REPLICA = Principal.ofReplica(0, 6);
  private static final List<Principal> REPLICAS =
      IntStream.range(0, FAULTY_REPLICA.index())
          .mapToObj(index -> Principal.ofReplica(0, index))
          .toList();
  private static final List<Principal> SERVERS =
      Stream.concat(REPLICAS.stream(), Stream.of(Principal.ofConsumer(0))).toList();

  @TempDir static Path root;
  private static LocalCluster cluster;
  private static ClusterDirectory directory;
  private static FencelineClient client;
  private static long commitCount;

  /** Counts the refused batches and the closed connections. */
  private static final class RefusalCounter implements Endpoint {
    int count;

    @Override
    public void onConnected(Connection connection) {}

    @Override
    public void onFrame(Connection connection, Frame frame) {
      count += frame.getSubmitReply().getRefusal().getCode() == ErrorCode.INVALID_ARGUMENT ? 1 : 0;
    }

    @Override
    public void onDisconnected(Connection connection) {
      count++;
    }
  }

  private record FaultyMember(NettyNode node, FuzzingEndpoint fuzzer, RefusalCounter refusals)
      implements AutoCloseable {
    static FaultyMember startMember(Principal principal, List<Principal> targets) {
      var node = new NettyNode(directory, principal);
      var random = new SplittableRandom(Long.getLong("fuzz.first", 1));
      var refusals = new RefusalCounter();
      return new FaultyMember(
          node,
          node.start(
              real ->
                  new FuzzingEndpoint(
                      new Environment(real.config(), real.keyring(), node, node, random),
                      0,
                      targets,
                      refusals)),
          refusals);
    }

    /** Waits until each replica has refused the frame. */
    void sendToReplicas(Frame frame) {
      for (Principal replica : REPLICAS) {
        Connection connection = node.call(() -> node.getConnection(replica));
        waitUntil(() -> node.call(connection::isWritable));
        int previousCount = node.call(() -> refusals.count);
        assertThat(node.call(() -> connection.send(frame))).isTrue();
        waitUntil(() -> node.call(() -> refusals.count > previousCount));
      }
    }

    /** Returns the number of frames within the limits that it has sent so far. */
    int sendGeneratedFrames(int frameCount) {
      for (int index = 0; index < frameCount; index++) {
        node.execute(fuzzer::sendFrame);
      }
      return node.call(fuzzer::getSentFrameCount);
    }

    @Override
    public void close() {
      node.close();
    }
  }

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = LocalCluster.initialize(root, 1, 1, 2, Map.of());
    directory = cluster.getDirectory();
    List.of("-Xms160m", "-Xmx160m", "-Xmn32m").forEach(cluster::addJvmOption);
    cluster.start(SERVERS);
    client = FencelineClient.open(root, 0);
    commitLease();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    client.close();
  }

  @AfterEach
  void checkEveryProcess() throws Exception {
    assertThat(SERVERS).allMatch(server -> cluster.getProcess(server).isPresent(), "running");
    commitLease();
    try (var ledger = new LedgerClient(directory, Principal.OPERATOR, TIMEOUT)) {
      waitUntil(
          () ->
              ledger
                      .readResource(ResourceQuery.newBuilder().setResource(BERTH).build())
                      .get()
                      .getVersion()
                  == commitCount);
    }
    for (Principal server : SERVERS) {
      assertThat(Files.readAllLines(directory.getLogFile(server)))
          .as("the log of %s", server)
          .hasSizeLessThan(200)
          .noneMatch(line -> line.matches(".*(ERROR|OutOfMemoryError|its frame caused).*"));
    }
  }

  @Test
  void survivesSignedRequestsWithManyEmptySignatures() {
    Request.Builder request = Request.newBuilder();
    request
        .getFinalizeBuilder()
        .getVerdictBuilder()
        .getProofBuilder()
        .addAllSignatures(Collections.nCopies(260_000, ReplicaSignature.getDefaultInstance()));
    try (var member = FaultyMember.startMember(FAULTY_COORDINATOR, REPLICAS)) {
      for (int nonce = 0; nonce < 25; nonce++) {
        Frame.Builder frame = Frame.newBuilder();
        frame
            .getSubmitBuilder()
            .setBatch(
                Batches.signBatch(
                        member.node.getEnvironment().keyring(), 0, List.of(request.build()), nonce)
                    .batch());
        member.sendToReplicas(frame.build());
      }
    }
  }

  @Test
  void survivesAFrameOfEmptyReports() {
    Frame.Builder frame = Frame.newBuilder();
    frame
        .getConsensusBuilder()
        .getProposalBuilder()
        .addAllReports(Collections.nCopies(4_000_000, EpochReport.getDefaultInstance()));
    try (var member = FaultyMember.startMember(FAULTY_REPLICA, REPLICAS)) {
      member.sendToReplicas(frame.build());
    }
  }

  @Test
  void survivesEvidenceWithAnOversizedReceipt() {
    Receipt.Builder receipt =
        Receipt.newBuilder()
            .setClusterId(directory.getConfig().clusterId())
            .setBlockHash(ByteString.copyFrom(new byte[1_100_000]));
    CommitProof.Builder proof =
        CommitProof.newBuilder().addReceipts(receipt.build().toByteString());
    for (int index = 0; index < Quorums.QUORUM; index++) {
      proof
          .addSignaturesBuilder()
          .setReplicaIndex(index)
          .setSignature(ByteString.copyFrom(new byte[64]));
    }
    Frame.Builder frame = Frame.newBuilder();
    frame.getEvidenceBuilder().getReceiptsBuilder().setFirst(proof);
    try (var member = FaultyMember.startMember(FAULTY_COORDINATOR, REPLICAS)) {
      member.sendToReplicas(frame.build());
    }
  }

  @Test
  void commitsWhileTwoMembersSendGeneratedFrames() throws Exception {
    Frame.Builder sample = Frame.newBuilder();
    sample.getLedgerBuilder().getResourceBuilder().setResource(BERTH).setLeaseLimit(1000);
    try (var coordinator = FaultyMember.startMember(FAULTY_COORDINATOR, REPLICAS);
        var ledgerUser = FaultyMember.startMember(Principal.OPERATOR, List.of(SERVERS.getLast()));
        var replica = FaultyMember.startMember(FAULTY_REPLICA, REPLICAS)) {
      replica.node.listen();
      ledgerUser.node.execute(() -> ledgerUser.fuzzer.observeFrame(sample.build()));
      for (int sentCount = 0; sentCount < Integer.getInteger("fuzz.frames", 2000); ) {
        ledgerUser.sendGeneratedFrames(200);
        sentCount =
            Math.min(coordinator.sendGeneratedFrames(100), replica.sendGeneratedFrames(100));
        commitLease();
        assertThat(client.readResource(BERTH).get().version()).isEqualTo(commitCount);
      }
    }
  }

  private static void commitLease() throws Exception {
    Branch branch =
        Branch.of(new Effect.AcquireLease(BERTH, commitCount, commitCount + 1, "honest"));
    assertThat(
            client
                .commit(
                    client.createDecisionId(ZONE, "lease-" + commitCount), List.of(branch), TIMEOUT)
                .get())
        .isInstanceOf(Outcome.Committed.class);
    commitCount++;
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().pollInterval(Duration.ofMillis(2)).atMost(TIMEOUT).until(condition);
  }
}
