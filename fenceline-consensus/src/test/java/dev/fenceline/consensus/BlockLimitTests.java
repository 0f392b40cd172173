package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.MILLISECOND;
import static dev.fenceline.consensus.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockData;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.BlockPage;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.PrepareCertificate;
import dev.fenceline.protocol.wire.Proposal;
import dev.fenceline.protocol.wire.Receipt;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each request has an attachment of 1 MiB, so counts of blocks are sizes in MiB. */
final class BlockLimitTests {
  private final TestGroup group = TestGroup.createWarm(Map.of());
  private final TestReplica follower = group.getReplica(4);

  @BeforeEach
  void padAttachments() {
    group.attachmentPadding = ByteString.copyFrom(new byte[1 << 20]);
  }

  @Test
  void votesForLimitedBytesOfUncommittedProposals() {
    List<Long> votedSequences = new ArrayList<>();
    group.filter =
        (_, _, message) -> {
          message.getPrepareVotesList().forEach(vote -> votedSequences.add(vote.getSequence()));
          return message;
        };
    injectProposals(createProposals(30));
    assertThat(votedSequences.stream().distinct()).hasSize(BlockLimits.UNCOMMITTED_BYTES >> 20);
  }

  @Test
  void countsAttachmentsOfProposalsThatLackTheirParent() {
    List<Proposal> orphans = createProposals(30).subList(1, 30);
    injectProposals(orphans);
    int evictedIndex = orphans.size() - (BlockLimits.PENDING_BYTES >> 20);

    follower.application.validationCount = 0;
    injectProposals(List.of(orphans.get(evictedIndex + 1)));
    assertThat(follower.application.validationCount).isZero();
    injectProposals(List.of(orphans.get(evictedIndex)));
    assertThat(follower.application.validationCount).isOne();
  }

  @Test
  void fetchesLimitedBytesFromSourcesThatOmitCommitProofs() {
    group.links = (_, recipient) -> recipient != follower;
    for (int count = 0; count < 20; count++) {
      group.commitRequest(SECOND);
    }
    group.links = (sender, recipient) -> recipient != follower || sender.index <= 1;
    group.filter =
        (_, recipientIndex, message) ->
            recipientIndex == follower.index ? omitCommitProofs(message) : message;
    group.runFor(SECOND);
    assertThat(countUncommittedBlocks(follower)).isEqualTo(BlockLimits.FETCHED_BYTES >> 20);

    group.healNetwork();
    group.waitUntilAllActive();
  }

  @Test
  void commitsCarriedBlocksAboveEveryLimit() {
    certifyBlocksWithoutFollower();
    group.getReplica(0).kill();
    group.getReplica(1).kill();

    group.healNetwork();
    group.commitRequest(40 * SECOND);
    group.waitUntilAllActive();
  }

  @Test
  void fetchesAboveTheLimitWhileTooFewPeersHaveDiscardedForASnapshot() {
    certifyBlocksWithoutFollower();
    group.filter =
        (senderIndex, _, message) ->
            message.hasPage() && (senderIndex == 2 || senderIndex == 3)
                ? message.toBuilder()
                    .setPage(
                        BlockPage.newBuilder()
                            .setFromSequence(message.getPage().getFromSequence())
                            .setIsDiscarded(true))
                    .build()
                : message;
    group.commitRequest(40 * SECOND);
    group.runFor(SECOND);
    assertThat(countUncommittedBlocks(group.getReplica(2))).isZero();

    group.getReplica(0).kill();
    group.getReplica(1).kill();
    group.links = (_, _) -> true;

    group.commitRequest(40 * SECOND);
    assertThat(follower.application.snapshotCount).isZero();
  }

  private void certifyBlocksWithoutFollower() {
    group.links = (_, recipient) -> recipient != follower;
    group.filter = (_, _, message) -> message.toBuilder().clearCommitVotes().build();
    Receipt committed = group.getReplica(2).application.committed;
    List<Long> requests = new ArrayList<>();
    // Only an epoch's first block is exempt from the limit on proposals.
    while (group.getHighestEpoch() < 7) {
      long epoch = group.getHighestEpoch();
      for (int count = 0; count < 3; count++) {
        requests.add(group.submitRequest(1));
      }
      group.waitUntil("the epoch fails", () -> group.getHighestEpoch() > epoch, 60 * SECOND);
    }
    // The checker counts the commit votes that the filter drops.
    assertThat(requests)
        .filteredOn(group.checker::isCommitted)
        .hasSizeGreaterThan((BlockLimits.FETCHED_BYTES + Limits.MAX_BLOCK_BYTES) >> 20);
    assertThat(group.getReplica(2).application.committed).isEqualTo(committed);
  }

  /** Returns a chain of blocks whose one request is known to the follower. */
  private List<Proposal> createProposals(int blockCount) {
    long request = Long.MAX_VALUE;
    follower.application.addRequest(request);
    Receipt parent = follower.application.committed;
    Block.Builder block =
        Block.newBuilder()
            .setParentHash(parent.getBlockHash())
            .setTimeMs(follower.getWallClockMillis())
            .setPayload(ByteString.copyFrom(ByteBuffer.allocate(8).putLong(request).flip()));
    List<Proposal> proposals = new ArrayList<>();
    for (int index = 1; index <= blockCount; index++) {
      HashedBlock hashed =
          HashedBlock.fromBlock(block.setSequence(parent.getSequence() + index).build());
      proposals.add(
          Proposal.newBuilder().setData(BlockData.newBuilder().setBlock(hashed.bytes())).build());
      block.setParentHash(hashed.hash());
    }
    return proposals;
  }

  private void injectProposals(List<Proposal> proposals) {
    for (Proposal proposal : proposals) {
      follower.injectMessage(0, ConsensusMessage.newBuilder().setProposal(proposal));
    }
    group.runFor(10 * MILLISECOND);
  }

  private static long countUncommittedBlocks(TestReplica replica) {
    return replica.application.getExecutedHead().getSequence()
        - replica.application.committed.getSequence();
  }

  /** Claims to be ahead, and replaces a page's commit proof with a prepare certificate. */
  private static ConsensusMessage omitCommitProofs(ConsensusMessage message) {
    ConsensusMessage.Builder altered = message.toBuilder().clearCommitProof();
    altered.getPrepareCertificateBuilder().getBlockBuilder().setSequence(Integer.MAX_VALUE);
    if (message.getPage().hasCommitProof()) {
      Receipt receipt =
          ToyApplication.parseReceipt(message.getPage().getCommitProof().getReceipts(0));
      BlockId block = new Rank(0, receipt.getSequence()).toBlockId(receipt.getBlockHash());
      ByteString vote = ConsensusEncoding.encodePrepareVote(0, block);
      altered
          .getPageBuilder()
          .clearCommitProof()
          .setPrepareCertificate(
              PrepareCertificate.newBuilder()
                  .setBlock(block)
                  .addAllSignatures(
                      TestKeyring.signAs(Keyring.Domain.PREPARE, vote, 0, 1, 2, 3, 5)));
    }
    return altered.build();
  }
}
