package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.client.Branch;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.crypto.SignedStatement;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.evidence.EvidenceVerifier;
import dev.fenceline.protocol.wire.BlockVote;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.StreamPage;
import dev.fenceline.testkit.byzantine.Behavior;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replacements of replicas' keys in group 0, under cross-group load. */
class KeyReplacementScenarioTest {
  private static final List<Behavior> BEHAVIORS =
      List.of(
          Behavior.EQUIVOCATE,
          Behavior.HIDE_CERTIFICATES,
          Behavior.FORGE_CERTIFICATES,
          Behavior.OLD_CERTIFICATES,
          Behavior.TWINS,
          Behavior.FALSE_SNAPSHOTS,
          Behavior.REPLAY);

  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(2));
  private final SimulatedCluster cluster = scenario.cluster;
  private final MembershipOperator operator = new MembershipOperator(cluster);
  private final List<ReplicaNode> replicas = cluster.listReplicas(0);
  private final List<Keyring> firstKeyrings =
      scenario.listPrincipals(0).stream().map(cluster::createKeyring).toList();
  private int decisionCount;

  @Test
  void evictsEachOfSevenLiarsWhileAnotherReplicaLosesPower() {
    commitAcrossGroups(2);
    cluster.getCoordinator(2).getProcess().pause();
    cluster.getConsumer().kill();
    cluster.getReplica(1, 6).kill();

    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      ReplicaNode crashed = replicas.get((index + 1) % Quorums.GROUP_SIZE);
      replicas.get(index).restartWithBehavior(FaultyBehavior.of(BEHAVIORS.get(index)));
      commitAcrossGroups(0);
      CompletableFuture<Void> replacement = operator.replaceKey(replicas.get(index), () -> true);
      int generation = 2 * index + 1;
      cluster.runUntil(
          Scenario.TIMEOUT,
          "the change arrives",
          () -> crashed.getLearnedGeneration() >= generation);
      crashed.cutPower();
      cluster.getQueue().schedule(200_000_000, crashed::start);
      awaitReplacement(replacement);
    }

    cluster.getCoordinator(2).getProcess().resume();
    cluster.listNodes().forEach(Node::start);
    commitAcrossGroups(2);
    scenario.awaitSettlement();
    assertThat(cluster.getReplica(1, 6).getStatus().getConfigGeneration()).isEqualTo(14);
  }

  @Test
  void resumesWithTheNewKeyIfTwoOthersFailBeforeTheChangeIsOrdered() {
    commitAcrossGroups(0);
    var _ = operator.replaceKey(replicas.get(3), () -> false);
    cluster.getMembership().addListener(_ -> replicas.subList(5, 7).forEach(Node::kill));
    cluster.runUntil(Scenario.TIMEOUT, "the old key stops", () -> !replicas.get(3).isRunning());

    replicas.get(3).start();

    commitAcrossGroups(0);
    cluster.runUntil(
        Scenario.TIMEOUT,
        "the receipt is pinned",
        () -> cluster.getMembership().getConfig().getGeneration() == 2);
  }

  @Test
  void completesAReplacementWhosePinNeedsTheSuccessor() {
    commitAcrossGroups(0);
    cluster.getMembership().addListener(_ -> replicas.subList(5, 7).forEach(Node::kill));

    scenario.awaitResult(operator.replaceKey(replicas.get(3), () -> false));

    assertThat(cluster.getMembership().getConfig().getGeneration()).isEqualTo(2);
    commitAcrossGroups(0);
  }

  @Test
  void installsASnapshotOnAReplicaThatSleptUntilItsKeySetExpired() {
    commitAcrossGroups(0);
    replicas.get(6).kill();
    scenario.commitCommands(0, 80, Duration.ZERO);
    replaceKeys(4);

    replicas.get(6).start();

    scenario.awaitSettlement();
    assertThat(cluster.getMonitor().getSnapshotCount()).isEqualTo(1);
  }

  @Test
  void raisesNoAlarmForForksThatFiveRetiredKeysSign() throws Exception {
    CommitProof oldProof = commitAcrossGroups(0).certificate().getProof();
    replaceKeys(5);
    CommitProof head = replicas.get(6).getStatus().getHead();
    replicas.get(6).restartWithBehavior(FaultyBehavior.of(Behavior.FALSE_HINTS));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getSignatures().stopReporting();

    for (CommitProof genuine : List.of(oldProof, head)) {
      Receipt receipt = Receipt.parseFrom(genuine.getReceipts(0));
      for (long epoch : new long[] {0, receipt.getEpoch()}) {
        CommitProof forged =
            forgeProof(receipt.toBuilder().setEpoch(epoch).setBlockHash(receipt.getResultsRoot()));
        Evidence evidence = EvidenceVerifier.createEvidence(genuine, List.of(), forged);
        scenario.sendFrame(
            cluster.getCoordinator(0), replicas, Frame.newBuilder().setEvidence(evidence).build());
        scenario.sendFrame(
            replicas.get(6),
            replicas.subList(0, 6),
            Frame.newBuilder()
                .setConsensus(ConsensusMessage.newBuilder().setCommitProof(forged))
                .build());
        scenario.commitCommands(0, 1, Duration.ofSeconds(1));
      }
    }

    assertThat(cluster.getAlarms()).isEmpty();
  }

  @Test
  void deliversBlocksOfAnExpiredKeySetOnlyAfterThreeReplicasConfirmThem() {
    cluster.getConsumer().kill();
    scenario.commitCommands(0, 3, Duration.ofSeconds(1));
    long oldSequence = replicas.getFirst().getStatus().getCommittedSequence();
    CommitProof oldProof = replicas.getFirst().getStatus().getHead();
    replaceKeys(3);
    StreamPage.Builder oldPage =
        StreamPage.newBuilder()
            .setFromSequence(1)
            .addAllBlocks(cluster.getMonitor().getState().getChain(0).subList(0, (int) oldSequence))
            .setProof(oldProof);
    cluster.getConsumer().start();
    cluster
        .getConsumer()
        .getProcess()
        .setInboundRewriter(
            frame ->
                frame.getStreamPage().getBlocksCount() > 0
                    ? Frame.newBuilder().setStreamPage(oldPage).build()
                    : frame);
    Runnable passReceipts =
        scenario.dropFrames(
            (sender, _, frame) ->
                sender.index() > 1 && !frame.getStreamPage().getReceipt().isEmpty());

    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getConsumer().getSequence(0)).isZero();

    passReceipts.run();
    cluster.runUntil(
        Scenario.TIMEOUT,
        "the page is delivered",
        () -> cluster.getConsumer().getSequence(0) == oldSequence);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void appliesAParallelCommitAfterTheKeySetOfAVoteHasExpired(int group) {
    Runnable reconnectGroups =
        scenario.dropFrames(
            (sender, receiver, frame) ->
                sender.role() == Principal.Role.REPLICA
                    && receiver.isReplicaOf(1 - sender.group())
                    && !frame.hasMembershipChange());
    Outcome.Committed committed =
        scenario.awaitCommit(scenario.startParallelCommit("call", Scenario.createLease("a", 0, 1)));
    cluster.getCoordinator(0).kill();
    expireKeySet(group);
    var abort = cluster.getCoordinator(1).getClient().abort(committed.decision());

    reconnectGroups.run();

    assertThat(scenario.awaitCommit(abort).branchId()).isEqualTo(committed.branchId());
    assertThat(scenario.readHolders(1, 1)).containsExactly("a");
    scenario.awaitSettlement();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsAfterTheKeySetOfAVoteThatTheClientHoldsHasExpired(boolean isParallel) {
    Runnable reconnectHome =
        scenario.dropFrames((_, receiver, frame) -> receiver.isReplicaOf(0) && frame.hasSubmit());
    Branch lease = Scenario.createLease("a", 0, 1);
    var commit =
        isParallel
            ? scenario.startParallelCommit("call", lease)
            : scenario.startCommit(0, "call", lease);
    cluster.runUntil(
        Scenario.TIMEOUT,
        "the participant votes",
        () -> cluster.getLeader(1).getStatus().getReservationCount() == 1);
    expireKeySet(1);

    reconnectHome.run();

    scenario.awaitCommit(commit);
    scenario.awaitSettlement();
  }

  @Test
  void ordersAClientsNextCommitAfterOneWhoseKeySetHasExpired() {
    replicas.forEach(replica -> replica.getHost().moveClock(200));
    Runnable passVerdicts =
        scenario.dropFrames(
            (sender, receiver, frame) ->
                sender.isReplicaOf(0) && receiver.isReplicaOf(1) && !frame.hasMembershipChange());
    DecisionId nextId =
        new DecisionId(ClusterPlan.getZone(1), Scenario.createId("next").date(), "next");
    Decision next =
        cluster
            .getCoordinator(0)
            .getClient()
            .launch(
                nextId,
                List.of(
                    Branch.of(
                        new Effect.ExternalCommand(ClusterPlan.getZone(1) + "/crane", "lift"))));
    scenario.awaitResult(next.awaitSpeculations());
    Runnable passFinalizations =
        scenario.dropFrames(
            (sender, receiver, frame) ->
                sender.role() == Principal.Role.COORDINATOR
                    && receiver.isReplicaOf(1)
                    && Scenario.listRequests(frame).stream().anyMatch(Request::hasFinalize));
    long timestamp =
        scenario
            .awaitCommit(scenario.startCommit(0, "call", Scenario.createLease("a", 0, 1)))
            .commitTimestamp();
    // The participant's clocks stay below that timestamp.
    cluster.listReplicas(1).forEach(replica -> replica.getHost().moveClock(-3_600_000));
    expireKeySet(0);
    passFinalizations.run();

    var commit = next.commit();
    cluster.runFor(Duration.ofSeconds(1));
    passVerdicts.run();

    assertThat(scenario.awaitCommit(commit).commitTimestamp()).isGreaterThan(timestamp);
  }

  @Test
  void commitsWithTheVoteOfANewKeyOnceTheHomeHasOrderedIt() {
    commitAcrossGroups(0);
    replicas.forEach(Node::kill);
    // The home orders these first, which takes longer than several attempts.
    Principal edited = Principal.ofCoordinator(1);
    for (int count = 0; count < 240; count++) {
      operator.submitChange(
          MembershipChanges.createMemberChange(
              cluster.getConfig(), edited, cluster.getConfig().getMember(edited)));
    }
    scenario.awaitResult(operator.replaceKey(cluster.getReplica(1, 1), () -> false));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.listReplicas(1).subList(5, 7).forEach(Node::kill);
    replicas.forEach(Node::start);

    Outcome.Committed committed = commitAcrossGroups(0);

    // In format 2 the client counts the votes, so its first attempt commits.
    boolean isVoted = committed.certificate().getFormatVersion() == 2;
    assertThat(committed.attemptCount()).isGreaterThan(isVoted ? 0 : 3);
    cluster.runUntilClear(Scenario.TIMEOUT, cluster.getMonitor().getState()::findUnappliedEffect);
  }

  /** The replica may have entered the start epoch, and reported for it, before it lost its disk. */
  @Test
  void rejoinsAfterADiskLossOnlyAboveTheStartEpochOfAKnownReplacement() {
    commitAcrossGroups(0);
    scenario.awaitSettlement();
    Runnable resumeBlocks =
        scenario.dropFrames((_, _, frame) -> frame.getConsensus().hasProposal());
    var _ = operator.replaceKey(replicas.get(3), () -> false);
    ReplicaNode wiped = replicas.get(6);
    cluster.runUntil(Scenario.TIMEOUT, "the old key stops", () -> !replicas.get(3).isRunning());
    long startEpoch = cluster.getMembership().getConfig().log().getKeyEpoch(0);
    wiped.wipeDisk();
    wiped.start();
    cluster.runFor(Duration.ofMillis(300));
    assertThat(cluster.getEpoch(0)).isLessThan(startEpoch);

    resumeBlocks.run();
    cluster.runUntil(
        Scenario.TIMEOUT,
        "the replica rejoins",
        () -> wiped.getStatus().getState() == ReplicaState.ACTIVE);

    assertThat(wiped.getStatus().getEpoch())
        .isGreaterThanOrEqualTo(startEpoch + Quorums.GROUP_SIZE);
  }

  @Test
  void derivesMacKeysForTheNewKey() {
    commitAcrossGroups(0);
    replaceKeys(1);
    cluster.runFor(Duration.ofSeconds(2));
    List<Scenario.HeldFrame> votes = new ArrayList<>();
    scenario.dropFrames(
        (sender, receiver, frame) ->
            sender.equals(Principal.ofReplica(0, 6))
                && frame.getConsensus().getCommitVotesCount() > 0
                && !votes.add(new Scenario.HeldFrame(sender, receiver, frame)));

    scenario.commitCommands(0, 1, Duration.ofMillis(100));

    BlockVote vote = votes.getFirst().frame().getConsensus().getCommitVotes(0);
    ByteString receipt =
        cluster.getMonitor().getState().getChain(0).get((int) vote.getSequence() - 1).getReceipt();
    Principal replaced = replicas.getFirst().getPrincipal();
    // A sealed vote hides the signature that its MACs cover.
    ByteString signature = firstKeyrings.get(6).sign(Keyring.Domain.COMMIT, receipt);
    var statement =
        new SignedStatement(votes.getFirst().sender(), Keyring.Domain.COMMIT, receipt, signature);
    ByteString signerKey = firstKeyrings.get(6).createKeyAgreement().getPublicKey();
    assertThat(Stream.of(firstKeyrings.getFirst(), cluster.createKeyring(replaced)))
        .map(
            keyring ->
                statement.hasValidMac(
                    vote.getAuthenticators(0).getMacs(),
                    replaced,
                    keyring.createKeyAgreement().deriveKey(signerKey)))
        .containsExactly(false, true);
  }

  private CommitProof forgeProof(Receipt.Builder receipt) {
    CommitProof.Builder proof =
        CommitProof.newBuilder().addReceipts(receipt.build().toByteString());
    for (int index = 0; index < Quorums.QUORUM; index++) {
      proof
          .addSignaturesBuilder()
          .setReplicaIndex(index)
          .setSignature(firstKeyrings.get(index).sign(Keyring.Domain.COMMIT, proof.getReceipts(0)));
    }
    return proof.build();
  }

  private void expireKeySet(int group) {
    for (ReplicaNode replica :
        cluster.listReplicas(group).subList(0, MembershipLog.EXPIRY_KEY_COUNT)) {
      scenario.awaitResult(operator.replaceKey(replica, () -> false));
    }
  }

  private void replaceKeys(int replicaCount) {
    replicas
        .subList(0, replicaCount)
        .forEach(replica -> awaitReplacement(operator.replaceKey(replica, () -> false)));
  }

  private void awaitReplacement(CompletableFuture<Void> replacement) {
    cluster.runUntil(
        Scenario.TIMEOUT,
        "the successor is active",
        () -> {
          commitAcrossGroups(0);
          return replacement.isDone()
              && replicas.stream()
                  .filter(Node::isRunning)
                  .allMatch(replica -> replica.getStatus().getState() == ReplicaState.ACTIVE);
        });
  }

  private Outcome.Committed commitAcrossGroups(int coordinator) {
    String name = "decision-" + decisionCount++;
    return scenario.awaitCommit(
        scenario.startCommit(
            coordinator,
            name,
            Branch.of(
                new Effect.ExternalCommand(ClusterPlan.getZone(0) + "/crane", name),
                new Effect.ExternalCommand(ClusterPlan.getZone(1) + "/crane", name))));
  }
}
