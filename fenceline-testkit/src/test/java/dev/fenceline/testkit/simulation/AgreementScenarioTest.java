package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockData;
import dev.fenceline.protocol.wire.BlockPayload;
import dev.fenceline.protocol.wire.EpochNotice;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.testkit.byzantine.Behavior;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures of agreement that similar systems have had. docs/known-failures.md lists them. */
final class AgreementScenarioTest {
  private static final ClusterPlan PLAN = ClusterPlan.createDefault(1);
  private static final Principal FIRST_LEADER = Principal.ofReplica(0, 0);

  @Test
  void resumesAfterLeaderChangeVotesWereLost() {
    Scenario scenario = new Scenario(PLAN);
    scenario.commitCommands(0, 1, Duration.ZERO);
    List<Scenario.HeldFrame> lost = new ArrayList<>();
    Runnable repair =
        scenario.holdFrames(
            lost, (_, receiver, frame) -> frame.hasConsensus() && !receiver.equals(FIRST_LEADER));
    scenario.dropFrames(
        (_, receiver, frame) ->
            receiver.equals(FIRST_LEADER)
                && frame.getConsensus().getEpoch() == 0
                && !frame.getConsensus().getSuspectSignature().isEmpty());
    scenario.cluster.runFor(Duration.ofSeconds(30));
    assertThat(
            lost.stream()
                .filter(held -> !held.frame().getConsensus().getSuspectSignature().isEmpty())
                .map(Scenario.HeldFrame::sender)
                .distinct())
        .hasSizeGreaterThanOrEqualTo(6);
    repair.run();
    assertThat(scenario.measureCommit(0)).isLessThan(Duration.ofSeconds(3));
    scenario.awaitSettlement();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsCertifiedBranchDespiteHiddenAndForgedCertificates(int liarIndex) {
    Scenario scenario =
        new Scenario(
            PLAN.withLiar(
                Principal.ofReplica(0, liarIndex),
                FaultyBehavior.of(Behavior.HIDE_CERTIFICATES, Behavior.FORGE_CERTIFICATES)));
    // Only the client and the first leader learn that the block has committed.
    scenario.dropFrames(
        (sender, _, frame) ->
            sender.equals(FIRST_LEADER)
                && (frame.getConsensus().hasCommitProof() || frame.hasStreamPage()));
    Outcome.Committed first =
        scenario.awaitCommit(scenario.startCommit(0, "call", Scenario.createLease("a", 0)));
    assertThat(scenario.cluster.getReplica(0, 3).getStatus().getCommittedSequence()).isZero();
    scenario.cluster.getReplica(FIRST_LEADER).cutPower();

    Outcome second =
        scenario.awaitResult(scenario.startCommit(1, "call", Scenario.createLease("b", 0)));
    assertThat(((Outcome.Conflict) second).winner().branchId()).isEqualTo(first.branchId());
    assertThat(scenario.readHolders(1, 0)).containsExactly("a");
  }

  @Test
  void settlesRivalCommitsThatWereQueuedAtDifferentReplicas() {
    Scenario scenario = new Scenario(PLAN);
    List<Scenario.HeldFrame> held = new ArrayList<>();
    Runnable release = scenario.holdFrames(held, (_, _, frame) -> frame.hasSubmit());
    List<CompletableFuture<Outcome>> calls = new ArrayList<>();
    for (int coordinator = 0; coordinator < 3; coordinator++) {
      calls.add(
          scenario.startCommit(
              coordinator, "call", Scenario.createLease("holder-" + coordinator, 0)));
    }
    scenario.cluster.runUntil(Scenario.TIMEOUT, "all rivals submit", () -> held.size() >= 3);
    release.run();
    scenario.dropFrames((_, receiver, frame) -> receiver.equals(FIRST_LEADER) && frame.hasSubmit());
    for (Scenario.HeldFrame rival : held) {
      int index = rival.sender().index();
      scenario.sendFrame(
          scenario.cluster.getCoordinator(index),
          List.of(scenario.cluster.getReplica(0, index + 1)),
          rival.frame());
    }
    scenario.cluster.runFor(Duration.ofMillis(5));
    scenario.cluster.getReplica(FIRST_LEADER).kill();

    // The monitor checks that each result names the winner in the log.
    assertThat(calls.stream().<Class<?>>map(call -> scenario.awaitResult(call).getClass()))
        .containsExactlyInAnyOrder(
            Outcome.Committed.class, Outcome.Conflict.class, Outcome.Conflict.class);
    scenario.cluster.runFor(Duration.ofSeconds(30));
    assertThat(scenario.cluster.getEpoch(0)).isEqualTo(1);
  }

  @Test
  void deposesBusyLeaderThatCensorsOneCoordinator() {
    Scenario scenario =
        new Scenario(PLAN.withLiar(FIRST_LEADER, FaultyBehavior.of(Behavior.CENSOR)));
    CompletableFuture<Outcome> censored = scenario.startCommand(0);
    scenario.commitCommands(1, 100, Duration.ofMillis(20));
    assertThat(censored.getNow(null)).isInstanceOf(Outcome.Committed.class);
    assertThat(scenario.cluster.getEpoch(0)).isEqualTo(1);
  }

  @Test
  void keepsLatencyBoundedUnderLeaderThatFeignsOverload() {
    Scenario scenario =
        new Scenario(PLAN.withLiar(FIRST_LEADER, FaultyBehavior.of(Behavior.REFUSE_CLIENTS)));
    scenario.commitCommands(0, 60, Duration.ZERO);
    assertThat(scenario.measureCommit(0))
        .isLessThan(new Scenario(PLAN).measureCommit(0).multipliedBy(2));
  }

  @Test
  void clientFollowsGroupThatLosesAnAnnouncedEpoch() {
    Scenario scenario = new Scenario(PLAN);
    scenario.commitCommands(0, 1, Duration.ofMillis(100));
    List<ReplicaNode> replicas = scenario.cluster.listReplicas(0);
    scenario.changeLeader(0);
    scenario.commitCommands(0, 1, Duration.ofMillis(100));
    List<ReplicaNode.DiskImage> disks = replicas.stream().map(ReplicaNode::copyDisk).toList();
    // No sync completes, so no disk holds epoch 2. The notices take the client past every successor
    // of epoch 1.
    replicas.forEach(replica -> replica.addSyncDelay(Scenario.TIMEOUT.toNanos()));
    scenario.changeLeader(0);
    ClientNode coordinator = scenario.cluster.getCoordinator(0);
    Frame notice = Frame.newBuilder().setEpochNotice(EpochNotice.newBuilder().setEpoch(10)).build();
    for (ReplicaNode replica : replicas) {
      ((Endpoint) coordinator.getClient())
          .onFrame(coordinator.getProcess().getConnection(replica.getPrincipal()), notice);
    }
    scenario.cluster.runFor(Duration.ofMillis(60));
    for (int index = 0; index < replicas.size(); index++) {
      replicas.get(index).rollBackDisk(disks.get(index));
      replicas.get(index).addSyncDelay(-Scenario.TIMEOUT.toNanos());
    }
    replicas.forEach(Node::start);
    scenario.commitCommands(0, 1, Duration.ZERO);
    assertThat(scenario.cluster.getEpoch(0)).isEqualTo(7);
  }

  @Test
  void neverSignsRivalAfterPowerLoss() throws InvalidProtocolBufferException {
    Scenario scenario =
        new Scenario(
            PLAN.withLiar(FIRST_LEADER, FaultyBehavior.of())
                .withSetting(Setting.LEADER_TIMEOUT_MS, 7_000));
    ReplicaNode voter = scenario.cluster.getReplica(0, 3);
    ReplicaNode control = scenario.cluster.getReplica(0, 4);
    List<Scenario.HeldFrame> proposals = new ArrayList<>();
    List<Scenario.HeldFrame> votes = new ArrayList<>();
    Runnable release =
        scenario.holdFrames(
            proposals,
            (_, receiver, frame) ->
                frame.getConsensus().hasProposal() && !receiver.equals(voter.getPrincipal()));
    scenario.holdFrames(
        votes,
        (sender, _, frame) -> {
          boolean isVote = frame.getConsensus().getPrepareVotesCount() > 0;
          if (isVote && votes.isEmpty() && sender.equals(voter.getPrincipal())) {
            scenario.cluster.getQueue().schedule(0, voter::cutPower);
          }
          return isVote;
        });
    CompletableFuture<Outcome> call = scenario.startCommand(0);
    scenario.cluster.runUntil(Scenario.TIMEOUT, "the replica has voted", () -> !voter.isRunning());
    voter.start();
    scenario.cluster.runUntil(
        Scenario.TIMEOUT,
        "it is active",
        () -> voter.getStatus().getState() == ReplicaState.ACTIVE);

    release.run();
    Frame.Builder rival = proposals.getFirst().frame().toBuilder();
    BlockData.Builder data = rival.getConsensusBuilder().getProposalBuilder().getDataBuilder();
    Block.Builder block = Block.parseFrom(data.getBlock()).toBuilder();
    BlockPayload payload = BlockPayload.parseFrom(block.getPayload());
    block.setPayload(payload.toBuilder().clearBatches().build().toByteString());
    data.setBlock(block.build().toByteString());
    scenario.sendFrame(
        scenario.cluster.getReplica(FIRST_LEADER), List.of(voter, control), rival.build());
    scenario.cluster.runFor(Duration.ofMillis(200));

    // The control replica, which had not voted, shows that the rival is a valid proposal.
    assertThat(call).isNotDone();
    assertThat(listSignatures(votes, control)).hasSize(1);
    assertThat(listSignatures(votes, voter)).hasSize(1);
  }

  private static List<ByteString> listSignatures(
      List<Scenario.HeldFrame> votes, ReplicaNode signer) {
    return votes.stream()
        .filter(vote -> vote.sender().equals(signer.getPrincipal()))
        .map(vote -> vote.frame().getConsensus().getPrepareVotes(0).getSignature())
        .distinct()
        .toList();
  }

  @Test
  void keepsMemoryBoundedUnderFloodOfFutureVotes() throws IllegalAccessException {
    // Each vote goes to 6 peers, so 4 s of flooding send 1.2 million.
    FaultyBehavior flood = new FaultyBehavior(Set.of(Behavior.FLOOD), Set.of(), 50_000);
    Scenario scenario = new Scenario(PLAN.withLiar(Principal.ofReplica(0, 6), flood));
    Duration healthyLatency = new Scenario(PLAN).measureCommit(0);
    for (int round = 0; round < 4; round++) {
      scenario.cluster.runFor(Duration.ofSeconds(1));
      assertThat(scenario.measureCommit(0)).isLessThan(healthyLatency.multipliedBy(2));
      for (ReplicaNode replica : scenario.cluster.listHonestReplicas(0)) {
        assertThat(ObjectCounter.countReachableObjects(replica.getReplica())).isLessThan(10_000);
      }
    }
  }
}
