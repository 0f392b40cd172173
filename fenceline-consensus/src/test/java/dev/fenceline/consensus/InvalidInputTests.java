package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.MILLISECOND;
import static dev.fenceline.consensus.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.Keyring.Domain;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.BlockVote;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.EpochProof;
import dev.fenceline.protocol.wire.EpochReport;
import dev.fenceline.protocol.wire.PrepareCertificate;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReplicaSignature;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class InvalidInputTests {
  private final TestGroup group = TestGroup.createWarm(Map.of());
  private final TestReplica follower = group.getReplica(4);
  private final Signatures signatures =
      new Signatures(
          new Environment(group.config, follower.keyring, follower, _ -> null, group.random),
          () -> 0);

  @Test
  void rejectsRepeatedSignersAndAlteredFieldsOfPrepareCertificate() throws InvalidMessageException {
    BlockId block = new Rank(3, 9).toBlockId(follower.application.committed.getBlockHash());
    ByteString vote = ConsensusEncoding.encodePrepareVote(0, block);
    List<ReplicaSignature> quorum = TestKeyring.signAs(Domain.PREPARE, vote, 0, 1, 2, 3, 5);
    signatures.verifyCertificate(createCertificate(block, quorum));

    List<BlockCertificate> forgeries =
        List.of(
            createCertificate(block, TestKeyring.signAs(Domain.PREPARE, vote, 1, 1, 1, 1, 1)),
            createCertificate(block, TestKeyring.signAs(Domain.PREPARE, vote, 0, 1, 2, 3, 3)),
            createCertificate(block, TestKeyring.signAs(Domain.PREPARE, vote, 0, 1, 2, 3)),
            createCertificate(block, TestKeyring.signAs(Domain.PREPARE, vote, 0, 1, 2, 3, 7)),
            createCertificate(block, TestKeyring.signAs(Domain.COMMIT, vote, 0, 1, 2, 3, 5)),
            createCertificate(
                block,
                TestKeyring.signAs(
                    Domain.PREPARE, ConsensusEncoding.encodePrepareVote(1, block), 0, 1, 2, 3, 5)),
            createCertificate(block.toBuilder().setEpoch(4).build(), quorum),
            createCertificate(block.toBuilder().setSequence(10).build(), quorum),
            createCertificate(block.toBuilder().clearHash().build(), quorum));
    for (BlockCertificate forgery : forgeries) {
      assertThatThrownBy(() -> signatures.verifyCertificate(forgery))
          .isInstanceOf(InvalidMessageException.class);
    }
  }

  @Test
  void rejectsEpochProofWhoseSuspectsNameAnotherEpochOrSkipSeven() throws InvalidMessageException {
    signatures.verifyEpochProof(createEpochProof(3, 6).build());
    List<EpochProof.Builder> forgeries =
        List.of(
            createEpochProof(3, 0).setEpoch(6).setSkipCount(2),
            createEpochProof(3, 2).setEpoch(4).setSkipCount(0),
            createEpochProof(3, 2).setEpoch(7).setSkipCount(3),
            createEpochProof(3, 7),
            createEpochProof(3, -1));
    for (EpochProof.Builder forgery : forgeries) {
      assertThatThrownBy(() -> signatures.verifyEpochProof(forgery.build()))
          .isInstanceOf(InvalidMessageException.class);
    }
  }

  private static EpochProof.Builder createEpochProof(long suspectedEpoch, int skipCount) {
    ByteString suspect = ConsensusEncoding.encodeSuspect(0, suspectedEpoch, skipCount);
    return EpochProof.newBuilder()
        .setEpoch(suspectedEpoch + 1 + skipCount)
        .setSkipCount(skipCount)
        .addAllSuspects(TestKeyring.signAs(Domain.SUSPECT, suspect, 0, 1, 2, 3, 4));
  }

  @Test
  void rejectsFirstBlockWhoseParentIsBelowReport() throws InvalidMessageException {
    List<EpochReport> reports = new ArrayList<>();
    for (int index = 0; index < Quorums.QUORUM; index++) {
      EpochReport.Builder report =
          EpochReport.newBuilder().setReplicaIndex(index).setCertifiedSequence(5 + index);
      ByteString statement = ConsensusEncoding.encodeReport(0, 1, report.build());
      reports.add(
          report
              .setSignature(TestKeyring.computeSignature(index, Domain.EPOCH_REPORT, statement))
              .build());
    }
    signatures.verifyReports(1, reports, new Rank(0, 9));
    assertThatThrownBy(() -> signatures.verifyReports(1, reports, new Rank(0, 8)))
        .hasMessageContaining("outranks");
    assertThatThrownBy(() -> signatures.verifyReports(2, reports, new Rank(0, 9)))
        .hasMessageContaining("invalid");
  }

  @Test
  void refusesFirstBlockWithoutReports() {
    group.filter =
        (senderIndex, _, message) ->
            senderIndex == 1 && message.hasProposal()
                ? message.toBuilder()
                    .setProposal(message.getProposal().toBuilder().clearReports())
                    .build()
                : message;
    long sequence = group.checker.getCommittedSequence() + 1;
    group.getReplica(0).kill();
    group.commitRequest(2 * SECOND);
    assertThat(group.checker.getCommittedBlock(sequence).getEpoch()).isEqualTo(2);
  }

  @Test
  void reportsConflictingProofOnlyIfItVerifies() {
    ByteString rival =
        follower.application.committed.toBuilder().clearBlockHash().build().toByteString();
    CommitProof.Builder proof = CommitProof.newBuilder().addReceipts(rival);
    proof.addAllSignatures(follower.application.latestProof.getSignaturesList());
    follower.injectMessage(5, ConsensusMessage.newBuilder().setCommitProof(proof));
    group.runFor(MILLISECOND);
    assertThat(follower.application.conflictingProofs).isEmpty();

    proof
        .clearSignatures()
        .addAllSignatures(TestKeyring.signAs(Domain.COMMIT, rival, 0, 1, 2, 3, 6));
    follower.injectMessage(6, ConsensusMessage.newBuilder().setCommitProof(proof));
    group.runFor(MILLISECOND);
    assertThat(follower.application.conflictingProofs).containsExactly(proof.build());
  }

  @Test
  void stopsWhenOwnReceiptDiffersFromCertifiedOne() {
    Receipt lastCorrect = follower.application.committed;
    follower.application.computesWrongReceipts = true;
    group.runLoad(SECOND, 5 * MILLISECOND);
    assertThat(follower.isActive()).isFalse();
    assertThat(follower.application.committed).isEqualTo(lastCorrect);
    group.commitRequest(20 * MILLISECOND);
  }

  @Test
  void dropsFloodOfVotesForDistantEpochsAndSequencesUnverified() {
    TestReplica leader = group.getReplica(0);
    long sequence = group.checker.getCommittedSequence();
    leader.keyring.verificationCount = 0;
    long heapByteCount = measureHeapBytes();
    for (int count = 1; count <= 1_000_000; count++) {
      BlockVote vote =
          BlockVote.newBuilder()
              .setSequence(sequence + count)
              .setSignature(ByteString.copyFrom(new byte[64]))
              .build();
      leader.node.onMessage(
          6,
          ConsensusMessage.newBuilder()
              .setEpoch(count % 2 == 0 ? 0 : count)
              .addPrepareVotes(vote)
              .addCommitVotes(vote)
              .build());
    }
    assertThat(leader.keyring.verificationCount).isZero();
    assertThat(measureHeapBytes() - heapByteCount).isLessThan(16 << 20);
    group.runLoad(SECOND, 5 * MILLISECOND);
    group.commitRequest(20 * MILLISECOND);
    assertThat(group.getHighestEpoch()).isZero();
  }

  @Test
  void survivesMutatedMessagesFromTwoReplicas() {
    group.filter = (senderIndex, _, message) -> senderIndex <= 1 ? mutateMessage(message) : message;
    for (int round = 0; round < 40; round++) {
      group.runLoad(500 * MILLISECOND, 5 * MILLISECOND);
      group.replicas.forEach(replica -> replica.node.suspectLeader("rotation"));
      follower.restartOn(follower.disk);
    }
    group.commitRequest(10 * SECOND);
    assertThat(group.replicas).allMatch(replica -> replica.application.conflictingProofs.isEmpty());
  }

  private ConsensusMessage mutateMessage(ConsensusMessage message) {
    byte[] bytes = message.toByteArray();
    if (bytes.length > 0 && group.random.nextInt(4) == 0) {
      bytes[group.random.nextInt(bytes.length)] ^= (byte) (1 << group.random.nextInt(8));
    }
    try {
      return ConsensusMessage.parseFrom(bytes);
    } catch (InvalidProtocolBufferException _) {
      return null;
    }
  }

  private static long measureHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private static BlockCertificate createCertificate(BlockId block, List<ReplicaSignature> quorum)
      throws InvalidMessageException {
    return BlockCertificate.parsePrepared(
        PrepareCertificate.newBuilder().setBlock(block).addAllSignatures(quorum).build());
  }
}
