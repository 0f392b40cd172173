package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockPayload;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.IncludedResult;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.SignedBatch;
import dev.fenceline.protocol.wire.Submit;
import dev.fenceline.protocol.wire.WatermarkReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faulty replicas send group 0 many distinct proofs of other groups. */
final class ProofReplayScenarioTest {
  private static final int PROOF_COUNT = 2048;

  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(4));
  private final SimulatedCluster cluster = scenario.cluster;
  private final List<Integer> blockBatchCounts = new ArrayList<>();
  private final Set<Object> leaderVerifiedProofs = new HashSet<>();
  private long nextSequence = 1_000_000;

  @BeforeEach
  void observeCluster() {
    // The test signs its own receipts, in place of thousands of old blocks.
    cluster.getMonitor().getViolations().disableSafetyChecks();
    cluster.runFor(Duration.ofSeconds(1));
    cluster
        .getSignatures()
        .setVerificationListener(
            (verifier, statement) -> {
              if (verifier.equals(Principal.ofReplica(0, 0))
                  && statement.signer().equals(Principal.ofReplica(1, 0))) {
                leaderVerifiedProofs.add(statement);
              }
            });
    cluster
        .getNetwork()
        .addFilter(
            (_, receiver, frame) -> {
              if (receiver.equals(Principal.ofReplica(0, 1))
                  && frame.getConsensus().hasProposal()) {
                blockBatchCounts.add(countBatches(frame));
              }
              return true;
            });
  }

  @Test
  void verifiesNoProofOfABatchThatHasSeveral() {
    forwardProofs(256, true);
    commitInFirstEpoch();
    assertThat(leaderVerifiedProofs.size()).isZero();
  }

  @Test
  void verifiesNoWatermarkOfABatchThatHasSeveral() {
    ReplicaNode follower = cluster.getReplica(0, 6);
    List<Request> requests = new ArrayList<>();
    while (requests.size() < 64) {
      Certificate certificate =
          CertificateVerifier.createCertificate(
              IncludedResult.getDefaultInstance(), createResults(1, true).getProof());
      requests.add(
          Request.newBuilder()
              .setReportWatermark(WatermarkReport.newBuilder().setWatermark(certificate))
              .build());
    }
    Keyring keyring = cluster.createKeyring(follower.getPrincipal());
    forwardBatch(Batches.signBatch(keyring, 0, requests).batch());
    commitInFirstEpoch();
    assertThat(leaderVerifiedProofs.size()).isZero();
  }

  @Test
  void limitsAFollowersProofsInABlock() {
    forwardProofs(1, true);
    commitInFirstEpoch();
    // 16 from the faulty follower's queue, and the 4 that each other follower forwards.
    assertThat(blockBatchCounts.stream().max(Integer::compare).orElseThrow()).isBetween(16, 40);
    assertThat(leaderVerifiedProofs.size()).isBetween(1, PROOF_COUNT / 2);
  }

  @Test
  void limitsAFollowersInvalidProofs() {
    forwardProofs(1, false);
    commitInFirstEpoch();
    assertThat(leaderVerifiedProofs.size()).isBetween(1, PROOF_COUNT / 4);
  }

  @Test
  void keepsTheLeaderWhileHonestFollowersForwardReplayedProofs() {
    for (int round = 0; round < 300; round++) {
      for (int group = 1; group < 4; group++) {
        for (int index = 0; index < 8; index++) {
          sendResults(
              cluster.getReplica(group, 5 + index % 2), cluster.listReplicas(0).subList(1, 7));
        }
      }
      cluster.runFor(Duration.ofMillis(20));
    }
    commitInFirstEpoch();
    assertThat(blockBatchCounts.stream().mapToInt(Integer::intValue).sum())
        .isGreaterThanOrEqualTo(300 * 3 * 8);
  }

  @Test
  void limitsTheProofsOfAnotherGroupsMemberInABlock() {
    for (int count = 0; count < PROOF_COUNT; count++) {
      sendResults(cluster.getReplica(1, 6), List.of(cluster.getLeader(0)));
    }
    commitInFirstEpoch();
    assertThat(blockBatchCounts.stream().max(Integer::compare).orElseThrow()).isBetween(1, 40);
  }

  @Test
  @ExpectedToFail(
      value = "A proof is verified on arrival, since it may be the evidence of a fork",
      withExceptions = AssertionError.class)
  void verifiesAtMostHalfOfAFloodFromAnotherGroupsMember() {
    for (int count = 0; count < PROOF_COUNT; count++) {
      sendResults(cluster.getReplica(1, 6), List.of(cluster.getLeader(0)));
    }
    cluster.runFor(Duration.ofMillis(100));

    assertThat(leaderVerifiedProofs.size()).isLessThan(PROOF_COUNT / 2);
  }

  @Test
  void ordersEveryProofOfABurstBeyondTheBlockBudget() {
    for (int count = 0; count < 500; count++) {
      sendResults(cluster.getLeader(1), List.of(cluster.getLeader(0)));
    }
    cluster.runFor(Duration.ofMillis(500));
    // The blocks also have the group's own time reports.
    assertThat(blockBatchCounts.stream().mapToInt(Integer::intValue).sum())
        .isGreaterThanOrEqualTo(500);
  }

  /** Without a limit at the follower, the leader would refuse 8 of its 24 first batches. */
  @Test
  void ordersAnHonestFollowersProofsWithoutAResend() {
    List<ByteString> forwardedBodies = new ArrayList<>();
    ReplicaNode follower = cluster.getReplica(0, 2);
    scenario.dropFrames(
        (sender, _, frame) -> {
          if (sender.equals(follower.getPrincipal()) && frame.getSubmit().hasBatch()) {
            forwardedBodies.add(frame.getSubmit().getBatch().getBody());
          }
          return false;
        });
    for (int count = 0; count < 64; count++) {
      for (int group = 1; group < 4; group++) {
        sendResults(cluster.getReplica(group, 5), List.of(follower));
        sendResults(cluster.getReplica(group, 6), List.of(follower));
      }
    }
    commitInFirstEpoch();
    assertThat(forwardedBodies).hasSize(64 * 6).doesNotHaveDuplicates();
  }

  private void sendResults(ReplicaNode sender, List<ReplicaNode> receivers) {
    CertifiedResults.Builder results =
        createResults(sender.getPrincipal().group(), true)
            .addVerdicts(IncludedResult.getDefaultInstance());
    scenario.sendFrame(sender, receivers, Frame.newBuilder().setCertifiedResults(results).build());
  }

  private void commitInFirstEpoch() {
    scenario.commitCommands(0, 20, Duration.ofMillis(100));
    assertThat(cluster.getEpoch(0)).isZero();
  }

  private void forwardProofs(int proofsPerBatch, boolean isValid) {
    ReplicaNode follower = cluster.getReplica(0, 6);
    for (int count = 0; count < PROOF_COUNT; count += proofsPerBatch) {
      List<CertifiedResults> results = new ArrayList<>();
      while (results.size() < proofsPerBatch) {
        results.add(createResults(1, isValid).build());
      }
      forwardBatch(Batches.wrapResults(follower.getPrincipal(), results));
    }
  }

  private void forwardBatch(SignedBatch batch) {
    scenario.sendFrame(
        cluster.getReplica(0, 6),
        cluster.listReplicas(0).subList(0, 6),
        Frame.newBuilder().setSubmit(Submit.newBuilder().setBatch(batch)).build());
  }

  /** Returns a new proof without results. Unless {@code isValid}, its last signature is wrong. */
  private CertifiedResults.Builder createResults(int group, boolean isValid) {
    nextSequence += 2;
    ByteString receipt =
        Receipt.newBuilder()
            .setClusterId(cluster.getConfig().clusterId())
            .setGroup(group)
            .setSequence(nextSequence)
            .build()
            .toByteString();
    CertifiedResults.Builder results = CertifiedResults.newBuilder();
    results.getProofBuilder().addReceipts(receipt);
    for (int index = 0; index < Quorums.QUORUM; index++) {
      int signerIndex = isValid || index < Quorums.QUORUM - 1 ? index : 0;
      Keyring keyring = cluster.createKeyring(Principal.ofReplica(group, signerIndex));
      results
          .getProofBuilder()
          .addSignaturesBuilder()
          .setReplicaIndex(index)
          .setSignature(keyring.sign(Keyring.Domain.COMMIT, receipt));
    }
    return results;
  }

  private static int countBatches(Frame frame) {
    try {
      Block block = Block.parseFrom(frame.getConsensus().getProposal().getData().getBlock());
      return BlockPayload.parseFrom(block.getPayload()).getBatchesCount();
    } catch (InvalidProtocolBufferException exception) {
      throw new AssertionError(exception);
    }
  }
}
