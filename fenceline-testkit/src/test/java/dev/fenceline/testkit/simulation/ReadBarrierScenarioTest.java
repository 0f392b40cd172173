package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.BlockPage;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.PrepareCertificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A follower has commit-voted for a checkpoint and for a later lease, and has the proof of neither.
 * A read and a launch wait at its barrier.
 */
final class ReadBarrierScenarioTest {
  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(1));
  private final SimulatedCluster cluster = scenario.cluster;
  private final ReplicaNode follower = cluster.getReplica(0, 2);
  private final List<CommitProof> withheldProofs = new ArrayList<>();
  private final List<Scenario.HeldFrame> replies = new ArrayList<>();
  private CommitProof proofBelowCheckpoint;
  private Runnable stopWithholdingProofs;

  @BeforeEach
  void addWaitersAboveCheckpoint() {
    cluster.getConsumer().kill();
    scenario.commitCommands(0, 1, Duration.ofMillis(1_100));
    scenario.commitCommands(0, 1, Duration.ofMillis(930));
    stopWithholdingProofs = scenario.dropFrames(this::withholdProof);
    scenario.commitCommands(0, 1, Duration.ofMillis(90));
    proofBelowCheckpoint = withheldProofs.getLast();
    scenario.commitCommands(0, 1, Duration.ofMillis(60));
    scenario.awaitCommit(scenario.startCommit(0, "lease", Scenario.createLease("ship", 0)));
    scenario.holdFrames(
        replies,
        (_, receiver, frame) ->
            receiver.equals(cluster.getCoordinator(1).getPrincipal())
                && (frame.hasReadReply() || frame.hasLaunchReply()));
    var _ = cluster.getCoordinator(1).readResource(Scenario.getBerth(0));
    cluster
        .getCoordinator(1)
        .launch(Scenario.createId("rival"), List.of(Scenario.createLease("rival", 0)));
    cluster.runFor(Duration.ofMillis(70));
  }

  @Test
  void ignoresUnsolicitedPages() {
    for (int senderIndex : List.of(0, 1, 3)) {
      deliverMessage(
          Principal.ofReplica(0, senderIndex),
          createDiscardedPage(1_000).setCommitProof(proofBelowCheckpoint));
    }
    cluster.runFor(Duration.ofMillis(400));

    assertThat(cluster.getMonitor().getSnapshotCount()).isZero();
    assertThat(listFollowerReplies()).isEmpty();
  }

  @Test
  void holdsAnswersAndHintsAcrossSnapshotBelowCommitVote() {
    Runnable stopAnswering =
        scenario.dropFrames(
            (_, receiver, frame) -> {
              long sequence = frame.getConsensus().getRequestedPageSequence();
              if (sequence > 0) {
                deliverMessage(receiver, createDiscardedPage(sequence));
              }
              return sequence > 0;
            });
    for (int senderIndex : List.of(1, 3, 4)) {
      deliverMessage(
          Principal.ofReplica(0, senderIndex),
          ConsensusMessage.newBuilder()
              .setPrepareCertificate(
                  PrepareCertificate.newBuilder()
                      .setBlock(BlockId.newBuilder().setSequence(1_000))));
    }
    cluster.runUntil(
        Duration.ofSeconds(1),
        "the follower installs the checkpoint",
        () -> cluster.getMonitor().getSnapshotCount() == 1);
    cluster.runFor(Duration.ofMillis(200));
    assertThat(follower.getStatus().getCommittedSequence())
        .isLessThan(cluster.getLeader(0).getStatus().getCommittedSequence());
    assertThat(listFollowerReplies()).isEmpty();

    stopAnswering.run();
    stopWithholdingProofs.run();
    // The waiters themselves must be answered, not repetitions of their requests.
    scenario.dropFrames((_, _, frame) -> frame.hasRead() || frame.hasLaunch());
    cluster.runFor(Duration.ofMillis(300));
    assertThat(listFollowerReplies()).anyMatch(Frame::hasReadReply).anyMatch(Frame::hasLaunchReply);
    assertThat(
            replies.stream()
                .filter(reply -> reply.frame().hasReadReply())
                .map(reply -> reply.frame().getReadReply().getAnswerDigest())
                .distinct())
        .hasSize(1);
  }

  private boolean withholdProof(Principal sender, Principal receiver, Frame frame) {
    if (!receiver.equals(follower.getPrincipal()) || !frame.getConsensus().hasCommitProof()) {
      return false;
    }
    if (sender.index() == 0) {
      withheldProofs.add(frame.getConsensus().getCommitProof());
      deliverMessage(sender, frame.getConsensus().toBuilder().clearCommitProof());
    }
    return true;
  }

  private void deliverMessage(Principal sender, ConsensusMessage.Builder message) {
    Frame frame = Frame.newBuilder().setConsensus(message).build();
    follower
        .getProcess()
        .execute(
            () ->
                follower.getReplica().onFrame(follower.getProcess().getConnection(sender), frame));
  }

  private List<Frame> listFollowerReplies() {
    return replies.stream()
        .filter(reply -> reply.sender().equals(follower.getPrincipal()))
        .map(Scenario.HeldFrame::frame)
        .toList();
  }

  private static ConsensusMessage.Builder createDiscardedPage(long sequence) {
    return ConsensusMessage.newBuilder()
        .setPage(BlockPage.newBuilder().setFromSequence(sequence).setIsDiscarded(true));
  }
}
