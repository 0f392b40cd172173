package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockData;
import dev.fenceline.protocol.wire.BlockPage;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.EpochProof;
import dev.fenceline.protocol.wire.EpochReport;
import dev.fenceline.protocol.wire.PrepareCertificate;
import dev.fenceline.protocol.wire.Proposal;
import dev.fenceline.protocol.wire.Receipt;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Replica 4 contradicts what its rollback has lost, and then catches up within the same epoch. Only
 * afterwards does replica 1 join the faulty leader 0. The tests send the messages of both. Replicas
 * 2 and 3 hold the committed block's certificate, and replicas 5 and 6 do not.
 */
final class RollbackContradictionTests {
  private final TestGroup group = TestGroup.createWarm(Map.of());
  private final TestReplica rolledBack = group.getReplica(4);
  private final TestDisk oldDisk = rolledBack.disk.createCopy();
  private final Receipt base = rolledBack.application.committed;
  private final HashedBlock winner = createBlock(0, base.getSequence(), base.getBlockHash(), 0);
  private final Map<Integer, EpochReport> reports = new TreeMap<>();
  private final Set<Integer> prepareVoters = new HashSet<>();
  private final Set<Integer> commitVoters = new HashSet<>();
  private final Map<Integer, Long> requestedSequences = new TreeMap<>();

  @BeforeEach
  void proposeWinner() {
    group.checker.faultyIndexes.addAll(List.of(0, 1, 4));
    group.filter = this::interceptMessage;
    sendProposal(winner, List.of(), 2, 3, 4);
    assertThat(prepareVoters).containsExactlyInAnyOrder(2, 3, 4);
  }

  @Test
  void extendsNoRivalThatHasThePrepareVoteOfARolledBackReplica() {
    HashedBlock rival = createBlock(0, base.getSequence(), base.getBlockHash(), 1);
    rollBackDisk();
    sendProposal(rival, List.of(), 4, 5, 6);
    assertThat(prepareVoters).containsExactlyInAnyOrder(4, 5, 6);
    confirmWinner();
    commitWinnerOnRolledBackReplica();
    enterNextEpoch(2, 3, 5, 6);

    HashedBlock child = createBlock(1, base.getSequence() + 1, rival.hash(), 0);
    sendProposal(child, listReports(2, 3, 5), 2, 3, 5, 6);
    sendCertifiedBlock(rival, createCertificate(rival, 0, 1, 4, 5, 6), 2, 3, 5, 6);

    assertThat(prepareVoters).as("with 2 liars, 3 votes certify the fork").hasSizeLessThan(3);
  }

  @Test
  @ExpectedToFail(
      value = "A report below a forgotten certificate stays valid after its signer has caught up",
      withExceptions = AssertionError.class)
  void dropsNoCommittedBlockForTheReportOfARolledBackReplica() {
    confirmWinner();
    // Only the replicas without the certificate answer its probe.
    group.links =
        (sender, recipient) -> recipient.index != 4 || !List.of(2, 3).contains(sender.index);
    rollBackDisk();
    enterNextEpoch(2, 3, 4, 5, 6);
    commitWinnerOnRolledBackReplica();

    HashedBlock rival = createBlock(1, base.getSequence(), base.getBlockHash(), 0);
    sendProposal(rival, listReports(4, 5, 6), 2, 3, 5, 6);

    assertThat(prepareVoters).as("with 2 liars, 3 votes certify the fork").hasSizeLessThan(3);
  }

  private @Nullable ConsensusMessage interceptMessage(
      int senderIndex, int recipientIndex, ConsensusMessage message) {
    if (recipientIndex <= 1) {
      recordMessage(senderIndex, message);
      // The processes of replicas 0 and 1 stay at the base, and only answer probes.
      return message.getStatus().getProbeNonce() == 0
          ? null
          : ConsensusMessage.newBuilder().setStatus(message.getStatus()).build();
    }
    if (senderIndex <= 1) {
      return message.getStatus().getReplyNonce() == 0 ? null : message;
    }
    if (senderIndex == 4 && rolledBack.application.committed.getSequence() > base.getSequence()) {
      return null;
    }
    // Statuses are a second apart, and the leader chooses who gets a certificate.
    ConsensusMessage.Builder filtered = message.toBuilder().clearPrepareCertificate();
    if (message.hasStatus()) {
      filtered.getStatusBuilder().clearLastVote();
    }
    return filtered.build();
  }

  private void recordMessage(int senderIndex, ConsensusMessage message) {
    if (message.getPrepareVotesCount() > 0) {
      prepareVoters.add(senderIndex);
    }
    if (message.getCommitVotesCount() > 0) {
      commitVoters.add(senderIndex);
    }
    if (message.hasReport()) {
      reports.putIfAbsent(senderIndex, message.getReport());
    }
    if (message.getRequestedPageSequence() > 0) {
      requestedSequences.put(senderIndex, message.getRequestedPageSequence());
    }
  }

  private void rollBackDisk() {
    rolledBack.restartOn(oldDisk);
    group.waitUntil("it is active", rolledBack::isActive, 20 * MILLISECOND);
  }

  private void confirmWinner() {
    group.checker.onExecuted(winner.block(), winner.hash());
    group.checker.onSign(0, Keyring.Domain.COMMIT, createWinnerReceipt());
    group.checker.exposeCommitVote(1, createWinnerReceipt());
    sendCertifiedBlock(winner, createCertificate(winner, 0, 1, 2, 3, 4), 2, 3, 4);
    for (int senderIndex = 0; senderIndex <= 1; senderIndex++) {
      sendMessage(
          senderIndex,
          ConsensusMessage.newBuilder().setSyncedCertificateSequence(base.getSequence() + 1),
          2,
          3,
          4);
    }
    assertThat(commitVoters).containsExactlyInAnyOrder(2, 3, 4);
  }

  private void commitWinnerOnRolledBackReplica() {
    ByteString receipt = createWinnerReceipt();
    CommitProof proof =
        CommitProof.newBuilder()
            .addReceipts(receipt)
            .addAllSignatures(TestKeyring.signAs(Keyring.Domain.COMMIT, receipt, 0, 1, 2, 3, 4))
            .build();
    sendMessage(createEnvelope().setCommitProof(proof), 4);
    answerPageRequests(winner, BlockPage.newBuilder().setCommitProof(proof));
    assertThat(rolledBack.application.committed.getBlockHash()).isEqualTo(winner.hash());
  }

  private void enterNextEpoch(int... indexes) {
    EpochProof proof = TestKeyring.proveEpoch1(0, 1, 2, 5, 6);
    for (int senderIndex = 0; senderIndex <= 1; senderIndex++) {
      group.checker.onEpochSynced(senderIndex, 1);
      sendMessage(
          senderIndex,
          ConsensusMessage.newBuilder().setEpoch(1).setEpochProof(proof).setConfirmsEpoch(true),
          indexes);
    }
  }

  /** Returns the reports of both liars, which name the base, and those of {@code indexes}. */
  private List<EpochReport> listReports(int... indexes) {
    Map<Integer, EpochReport> selected = new TreeMap<>();
    for (int index = 0; index <= 1; index++) {
      EpochReport.Builder report =
          EpochReport.newBuilder().setReplicaIndex(index).setCertifiedSequence(base.getSequence());
      ByteString statement = ConsensusEncoding.encodeReport(0, 1, report.build());
      report.setSignature(
          TestKeyring.computeSignature(index, Keyring.Domain.EPOCH_REPORT, statement));
      selected.put(index, report.build());
    }
    for (int index : indexes) {
      selected.put(index, reports.get(index));
    }
    return List.copyOf(selected.values());
  }

  private void sendProposal(HashedBlock block, List<EpochReport> justification, int... indexes) {
    prepareVoters.clear();
    Proposal.Builder proposal =
        Proposal.newBuilder()
            .setData(BlockData.newBuilder().setBlock(block.bytes()))
            .addAllReports(justification);
    sendMessage(createEnvelope().setProposal(proposal), indexes);
  }

  private void sendCertifiedBlock(
      HashedBlock block, PrepareCertificate certificate, int... indexes) {
    sendMessage(createEnvelope().setPrepareCertificate(certificate), indexes);
    answerPageRequests(block, BlockPage.newBuilder().setPrepareCertificate(certificate));
  }

  private void answerPageRequests(HashedBlock block, BlockPage.Builder page) {
    page.addBlocks(BlockData.newBuilder().setBlock(block.bytes()));
    Map<Integer, Long> requests = new TreeMap<>(requestedSequences);
    requestedSequences.clear();
    requests.forEach(
        (index, sequence) ->
            sendMessage(createEnvelope().setPage(page.setFromSequence(sequence)), index));
  }

  private ConsensusMessage.Builder createEnvelope() {
    return ConsensusMessage.newBuilder().setEpoch(group.getHighestEpoch());
  }

  private void sendMessage(ConsensusMessage.Builder message, int... indexes) {
    sendMessage(group.getLeaderIndex(), message, indexes);
  }

  private void sendMessage(int senderIndex, ConsensusMessage.Builder message, int... indexes) {
    for (int index : indexes) {
      group.getReplica(index).injectMessage(senderIndex, message);
    }
    group.runFor(4 * MILLISECOND);
  }

  private ByteString createWinnerReceipt() {
    return base.toBuilder()
        .setSequence(base.getSequence() + 1)
        .setBlockHash(winner.hash())
        .build()
        .toByteString();
  }

  private static PrepareCertificate createCertificate(HashedBlock block, int... signerIndexes) {
    var id = block.getRank().toBlockId(block.hash());
    ByteString vote = ConsensusEncoding.encodePrepareVote(0, id);
    return PrepareCertificate.newBuilder()
        .setBlock(id)
        .addAllSignatures(TestKeyring.signAs(Keyring.Domain.PREPARE, vote, signerIndexes))
        .build();
  }

  private HashedBlock createBlock(
      long epoch, long parentSequence, ByteString parentHash, long timeOffsetMillis) {
    return HashedBlock.fromBlock(
        Block.newBuilder()
            .setEpoch(epoch)
            .setSequence(parentSequence + 1)
            .setParentHash(parentHash)
            .setTimeMs(rolledBack.getWallClockMillis() + timeOffsetMillis)
            .build());
  }
}
