package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockPayload;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.IncludedResult;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Submit;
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
  @ExpectedToFail(
      value = "A replica verifies every proof that a follower forwards",
      withExceptions = AssertionError.class)
  void verifiesNoProofOfABatchThatHasSeveral() {
    forwardProofs(256, true);
    commitInFirstEpoch();
    assertThat(leaderVerifiedProofs.size()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A replica verifies every proof that a follower forwards",
      withExceptions = AssertionError.class)
  void limitsAFollowersProofsInABlock() {
    forwardProofs(1, true);
    commitInFirstEpoch();
    // 16 from the faulty follower's queue, and the 4 that each other follower forwards.
    assertThat(blockBatchCounts.stream().max(Integer::compare).orElseThrow()).isBetween(16, 40);
    assertThat(leaderVerifiedProofs.size()).isBetween(1, PROOF_COUNT / 2);
  }

  @Test
  @ExpectedToFail(
      value = "A replica verifies every proof that a follower forwards",
      withExceptions = AssertionError.class)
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
          CertifiedResults.Builder results =
              createResults(group, true).addVerdicts(IncludedResult.getDefaultInstance());
          scenario.sendFrame(
              cluster.getReplica(group, 5 + index % 2),
              cluster.listReplicas(0).subList(1, 7),
              Frame.newBuilder().setCertifiedResults(results).build());
        }
      }
      cluster.runFor(Duration.ofMillis(20));
    }
    commitInFirstEpoch();
    assertThat(blockBatchCounts.stream().mapToInt(Integer::intValue).sum())
        .isGreaterThanOrEqualTo(300 * 3 * 8);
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
      Submit.Builder submit =
          Submit.newBuilder().setBatch(Batches.wrapResults(follower.getPrincipal(), results));
      scenario.sendFrame(
          follower,
          cluster.listReplicas(0).subList(0, 6),
          Frame.newBuilder().setSubmit(submit).build());
    }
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
