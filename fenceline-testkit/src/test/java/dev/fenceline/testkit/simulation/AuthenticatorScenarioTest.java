package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.client.Branch;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockPayload;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RequestBatch;
import dev.fenceline.protocol.wire.SignedBatch;
import dev.fenceline.protocol.wire.StreamRequest;
import dev.fenceline.testkit.byzantine.Behavior;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import dev.fenceline.testkit.byzantine.FaultyCoordinator;
import dev.fenceline.testkit.simulation.world.SignatureRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** MACs in place of signatures. Replica 0 leads each group, and group 0 is the home. */
final class AuthenticatorScenarioTest {
  private static final Duration TICK = Duration.ofMillis(50);

  private record Verification(Principal verifier, SignatureRegistry.Statement statement) {}

  private final List<Verification> verifications = new ArrayList<>();
  private Scenario scenario;
  private SimulatedCluster cluster;
  private int decisionCount;

  @Test
  void verifiesOtherGroupsProofsAtEveryReplica() {
    startCluster(ClusterPlan.createDefault(2));
    commitLeases(5);
    assertThat(listForeignProofVerifiers()).contains(0, 1, 2, 3, 4, 5, 6);
  }

  @Test
  void commitsNoProofOfAnotherGroupWithAnInvalidSignature() {
    // With invalid signatures of its own, group 1's leader could be deposed before it proposes one.
    scenario =
        new Scenario(
            withLyingLeaders(Behavior.INVALID_SIGNATURES)
                .withLiar(
                    Principal.ofReplica(1, 0),
                    FaultyBehavior.of(Behavior.ACCEPT_INVALID_SIGNATURES)));
    cluster = scenario.cluster;
    cluster.runFor(Duration.ofSeconds(1));
    Map<List<Long>, List<CertifiedResults>> proposed = recordProposedResults(1);
    Set<List<Long>> prepared = new HashSet<>();
    cluster
        .getNetwork()
        .addFilter(
            (sender, _, frame) -> {
              ConsensusMessage message = frame.getConsensus();
              if (sender.isReplicaOf(1) && sender.index() != 0) {
                message
                    .getPrepareVotesList()
                    .forEach(vote -> prepared.add(List.of(message.getEpoch(), vote.getSequence())));
              }
              return true;
            });

    commitLeases(20);

    var verifier =
        new CertificateVerifier(cluster.getConfig(), cluster.createKeyring(Principal.OPERATOR));
    proposed
        .values()
        .removeIf(
            block ->
                block.stream()
                    .allMatch(
                        results ->
                            catchThrowable(() -> verifier.verifyProof(results.getProof()))
                                == null));
    assertThat(proposed).isNotEmpty();
    assertThat(prepared).isNotEmpty().doesNotContainAnyElementsOf(proposed.keySet());
  }

  @Test
  void provesAForkWithTheProofThatANeighborHasAccepted() throws Exception {
    startCluster(ClusterPlan.createDefault(2));
    cluster.getMonitor().getViolations().disableSafetyChecks();
    Map<List<Long>, List<CertifiedResults>> proposed = recordProposedResults(1);
    commitLeases(1);
    CertifiedResults accepted =
        proposed.values().stream().flatMap(List::stream).findFirst().orElseThrow();
    ByteString twinReceipt =
        Receipt.parseFrom(accepted.getProof().getReceipts(0)).toBuilder()
            .setBlockHash(ByteString.copyFrom(new byte[32]))
            .build()
            .toByteString();
    CertifiedResults.Builder twin = accepted.toBuilder().clearProof();
    twin.getProofBuilder().addReceipts(twinReceipt);
    for (int index = 0; index < Quorums.QUORUM; index++) {
      Keyring keyring = cluster.createKeyring(Principal.ofReplica(0, index));
      twin.getProofBuilder()
          .addSignaturesBuilder()
          .setReplicaIndex(index)
          .setSignature(keyring.sign(Keyring.Domain.COMMIT, twinReceipt));
    }
    ReplicaNode follower = cluster.getReplica(1, 3);
    // A faulty leader would ignore the other side.
    scenario.dropFrames(
        (sender, _, frame) -> sender.equals(follower.getPrincipal()) && frame.hasSubmit());

    scenario.sendFrame(
        cluster.getReplica(0, 3),
        List.of(follower),
        Frame.newBuilder().setCertifiedResults(twin).build());

    cluster.runFor(TICK);
    assertThat(cluster.getAlarms()).containsKey(follower.getPrincipal());
  }

  @Test
  void verifiesBatchesOnlyAtLeaders() {
    startCluster(ClusterPlan.createDefault(2));
    commitLeases(5);
    assertThat(listBatchVerifiers()).containsOnly(0);
  }

  @Test
  void usesMacsAgainAfterRestartsAndALeaderChange() {
    startCluster(ClusterPlan.createDefault(2));
    for (ReplicaNode node : List.of(cluster.getReplica(0, 2), cluster.getReplica(1, 3))) {
      node.kill();
      node.start();
    }
    cluster.runFor(Duration.ofSeconds(1));
    scenario.changeLeader(0);
    scenario.changeLeader(1);
    commitLeases(1);
    verifications.clear();
    commitLeases(5);
    assertThat(listBatchVerifiers()).containsOnly(1);
    // A follower verifies every proof until the subscription of group 1's new leader has ended.
    cluster.runFor(Duration.ofMillis(cluster.getConfig().getSetting(Setting.ATTEMPT_LIFETIME_MS)));
    verifications.clear();
    assertOwnProofsUseMacs(Principal.ofReplica(0, 2));
  }

  @Test
  void ordersNoSecondCopyOfVerdictsThatAFollowerSends() {
    startCluster(ClusterPlan.createDefault(2));
    Runnable stopDropping =
        scenario.dropFrames(
            (sender, _, frame) ->
                sender.index() == 0 && frame.getCertifiedResults().getVerdictsCount() > 0);
    for (int count = 0; count < 5; count++) {
      commitLeases(1);
    }
    stopDropping.run();
    // For 10 s, the followers of group 1 receive the verdicts too, to report on the leader.
    cluster.runFor(Duration.ofSeconds(15));
    Map<List<Long>, List<CertifiedResults>> proposed = recordProposedResults(1);
    Set<Integer> senderIndexes = new HashSet<>();
    cluster
        .getNetwork()
        .addFilter(
            (sender, _, frame) -> {
              if (frame.hasCertifiedResults()) {
                senderIndexes.add(sender.index());
              }
              return true;
            });

    commitLeases(5);
    assertThat(senderIndexes).hasSizeGreaterThan(1);
    assertThat(proposed.values().stream().flatMap(List::stream))
        .isNotEmpty()
        .doesNotHaveDuplicates();
  }

  @Test
  void verifiesSignaturesWhoseMacsAreWrong() {
    startCluster(
        withFaultyCoordinator(
            withLyingLeaders(Behavior.PARTIAL_MACS), FaultyCoordinator.Behavior.PARTIAL_MACS));
    commitLeases(5);
    scenario.commitCommands(1, 20, Duration.ZERO);
    assertThat(listBatchVerifiers()).contains(1, 2, 3, 4, 5, 6);
    assertThat(listForeignProofVerifiers()).contains(1, 2, 3, 4, 5, 6);
    assertThat(List.of(cluster.getEpoch(0), cluster.getEpoch(1))).containsOnly(0L);
  }

  @Test
  void verifiesOneOwnProofForEachTickWithoutDelayingReads() {
    startCluster(ClusterPlan.createDefault(2));
    assertOwnProofsUseMacs(Principal.ofReplica(0, 3));
  }

  @Test
  void streamsEveryBlockWhoseProofHasArrived() {
    startCluster(ClusterPlan.createDefault(2).withSetting(Setting.LEADER_TIMEOUT_MS, 7_000));
    cluster.runFor(Duration.ofSeconds(1));
    scenario.commitCommands(0, 2, TICK);
    List<Scenario.HeldFrame> pages = new ArrayList<>();
    scenario.holdFrames(pages, (_, _, frame) -> frame.hasStreamPage());
    scenario.sendFrame(
        cluster.getOperator(),
        List.of(cluster.getReplica(0, 3)),
        Frame.newBuilder().setStream(StreamRequest.newBuilder().setFromSequence(1)).build());
    cluster.runUntil(TICK, "a page arrives", () -> !pages.isEmpty());
    assertThat(pages.getFirst().frame().getStreamPage().getBlocksCount())
        .isEqualTo(cluster.getLeader(0).getStatus().getCommittedSequence());
  }

  @Test
  void keepsLeaderWhoseProofsFollowersVerifyLate() {
    startCluster(ClusterPlan.createDefault(2).withSetting(Setting.LEADER_TIMEOUT_MS, 2_100));
    scenario.commitCommands(0, 300, Duration.ofMillis(60));
    assertThat(cluster.getEpoch(0)).isZero();
  }

  /** The monitor checks that no honest replica passes an invalid signature on. */
  @Test
  void deposesLeadersThatPutValidMacsOnInvalidSignatures() {
    startCluster(withLyingLeaders(Behavior.INVALID_SIGNATURES));
    commitLeases(20);
    cluster.getConsumer().start();
    scenario.awaitSettlement();
    assertThat(List.of(cluster.getEpoch(0), cluster.getEpoch(1))).doesNotContain(0L);
    assertThat(scenario.readHolders(1, 1)).hasSize(decisionCount);
  }

  @Test
  void answersNoReadFromABlockWhoseProofIsForged() {
    startCluster(ClusterPlan.createDefault(2));
    cluster.runFor(TICK.multipliedBy(2));
    ReplicaNode leader = cluster.getLeader(0);
    long sequence = leader.getStatus().getCommittedSequence() + 1;
    List<Scenario.HeldFrame> held = new ArrayList<>();
    scenario.holdFrames(
        held,
        (sender, _, frame) ->
            sender.equals(leader.getPrincipal())
                && frame.getConsensus().getConfirmsEpoch()
                && leader.getStatus().getCommittedSequence() >= sequence);
    scenario.awaitCommit(scenario.startCommand(0));
    cluster.runUntil(TICK, "the leader sends the proof", () -> !held.isEmpty());
    List<Long> sequencesAtReply = new ArrayList<>();
    scenario.dropFrames(
        (sender, _, frame) ->
            frame.hasReadReply()
                && !sequencesAtReply.add(
                    cluster.getReplica(sender).getStatus().getCommittedSequence()));
    CompletableFuture<?> read = cluster.getCoordinator(0).readResource(Scenario.getBerth(0));
    cluster.runFor(TICK.dividedBy(5));

    cluster.getMonitor().getVotes().addLiar(leader.getPrincipal());
    ConsensusMessage.Builder forged =
        held.getFirst().frame().getConsensus().toBuilder().clearConfirmsEpoch();
    assertThat(forged.getProofAuthenticatorsList()).hasSize(Quorums.QUORUM);
    forged.getCommitProofBuilder().getSignaturesBuilder(4).setSignature(ByteString.EMPTY);
    scenario.sendFrame(
        leader,
        cluster.listReplicas(0).subList(1, Quorums.GROUP_SIZE),
        Frame.newBuilder().setConsensus(forged).build());
    scenario.awaitResult(read);
    assertThat(sequencesAtReply).isNotEmpty().allMatch(committed -> committed >= sequence);
  }

  @Test
  void fetchesCertifiedBlocksWhoseBatchSignaturesItRejected() {
    ClusterPlan plan = withLyingLeaders(Behavior.ACCEPT_INVALID_SIGNATURES);
    scenario =
        new Scenario(withFaultyCoordinator(plan, FaultyCoordinator.Behavior.INVALID_SIGNATURES));
    cluster = scenario.cluster;

    ReplicaNode keyless = cluster.getReplica(0, 6);
    scenario.dropFrames(
        (_, receiver, frame) -> frame.hasRelayKey() && receiver.equals(keyless.getPrincipal()));
    // An honest follower refuses such a batch if it gets it directly.
    scenario.dropFrames(
        (sender, receiver, frame) ->
            frame.hasSubmit() && sender.equals(Principal.ofCoordinator(1)) && receiver.index() > 0);
    Set<Principal> accusers = new HashSet<>();
    cluster
        .getNetwork()
        .addFilter(
            (sender, _, frame) -> {
              if (!frame.getConsensus().getSuspectSignature().isEmpty() && sender.isReplicaOf(0)) {
                accusers.add(sender);
              }
              return true;
            });

    scenario.commitCommands(1, 20, Duration.ZERO);
    scenario.awaitSettlement();
    assertThat(accusers).containsExactly(keyless.getPrincipal());

    cluster.listReplicas(0).forEach(Node::cutPower);
    cluster.listReplicas(0).forEach(Node::start);
    scenario.commitCommands(0, 1, Duration.ZERO);
    scenario.awaitSettlement();
  }

  private void assertOwnProofsUseMacs(Principal follower) {
    long startNanos = cluster.getQueue().getNowNanos();
    for (int count = 0; count < 50; count++) {
      scenario.awaitCommit(scenario.startCommand(0));
      CompletableFuture<?> read = cluster.getCoordinator(0).readResource(Scenario.getBerth(0));
      cluster.runUntil(TICK.dividedBy(3), "the read completes", read::isDone);
    }
    long tickCount = 1 + (cluster.getQueue().getNowNanos() - startNanos) / TICK.toNanos();
    assertThat(tickCount).isLessThan(25);
    assertThat(verifications)
        .filteredOn(
            entry ->
                entry.verifier.equals(follower)
                    && entry.statement.domain() == Keyring.Domain.COMMIT)
        .hasSizeBetween(1, (int) tickCount * Quorums.QUORUM);
  }

  private static ClusterPlan withFaultyCoordinator(
      ClusterPlan plan, FaultyCoordinator.Behavior behavior) {
    return new ClusterPlan(
        plan.groupCount(),
        2,
        plan.settings(),
        plan.network(),
        plan.maxSyncNanos(),
        plan.liars(),
        Set.of(behavior));
  }

  private static ClusterPlan withLyingLeaders(Behavior behavior) {
    return ClusterPlan.createDefault(2)
        .withLiar(Principal.ofReplica(0, 0), FaultyBehavior.of(behavior))
        .withLiar(Principal.ofReplica(1, 0), FaultyBehavior.of(behavior));
  }

  /** Stops the consumer, for whose stream a follower verifies every proof. */
  private void startCluster(ClusterPlan plan) {
    scenario = new Scenario(plan);
    cluster = scenario.cluster;
    cluster.getConsumer().kill();
    cluster.runFor(Duration.ofSeconds(1));
    commitLeases(1);
    cluster
        .getSignatures()
        .setVerificationListener(
            (verifier, statement) -> {
              if (verifier.role() == Principal.Role.REPLICA) {
                verifications.add(new Verification(verifier, statement));
              }
            });
  }

  /** Returns the other groups' results in later proposals, by epoch and sequence. */
  private Map<List<Long>, List<CertifiedResults>> recordProposedResults(int group) {
    Map<List<Long>, List<CertifiedResults>> proposed = new LinkedHashMap<>();
    cluster
        .getNetwork()
        .addFilter(
            (sender, _, frame) -> {
              if (sender.isReplicaOf(group) && frame.getConsensus().hasProposal()) {
                try {
                  Block block =
                      Block.parseFrom(frame.getConsensus().getProposal().getData().getBlock());
                  proposed.put(List.of(block.getEpoch(), block.getSequence()), listResults(block));
                } catch (InvalidProtocolBufferException exception) {
                  throw new AssertionError(exception);
                }
              }
              return true;
            });
    return proposed;
  }

  private static List<CertifiedResults> listResults(Block block)
      throws InvalidProtocolBufferException {
    List<CertifiedResults> results = new ArrayList<>();
    for (SignedBatch batch : BlockPayload.parseFrom(block.getPayload()).getBatchesList()) {
      RequestBatch.parseFrom(batch.getBody()).getRequestsList().stream()
          .filter(Request::hasCertifiedResults)
          .forEach(request -> results.add(request.getCertifiedResults()));
    }
    return results;
  }

  private List<Integer> listBatchVerifiers() {
    return verifications.stream()
        .filter(entry -> entry.statement.signer().role() == Principal.Role.COORDINATOR)
        .map(entry -> entry.verifier.index())
        .toList();
  }

  private List<Integer> listForeignProofVerifiers() {
    return verifications.stream()
        .filter(
            entry ->
                entry.statement.domain() == Keyring.Domain.COMMIT
                    && entry.statement.signer().group() != entry.verifier.group())
        .map(entry -> entry.verifier.index())
        .toList();
  }

  /** Commits leases of new windows in both groups, and waits until group 1 has applied them. */
  private void commitLeases(int count) {
    for (int index = 0; index < count; index++) {
      long start = 10L * ++decisionCount;
      String name = "lease-" + decisionCount;
      scenario.awaitCommit(
          scenario.startParallelCommit(
              name,
              Branch.of(
                  new Effect.AcquireLease(Scenario.getBerth(0), start, start + 10, name),
                  new Effect.AcquireLease(Scenario.getBerth(1), start, start + 10, name))));
    }
    cluster.runUntil(
        Scenario.TIMEOUT,
        "group 1 has no reservation",
        () ->
            cluster.listHonestReplicas(1).stream()
                .allMatch(node -> node.getStatus().getReservationCount() == 0));
  }
}
