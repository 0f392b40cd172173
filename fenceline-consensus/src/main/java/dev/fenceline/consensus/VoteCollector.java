package dev.fenceline.consensus;

import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.BlockVote;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.PrepareCertificate;
import dev.fenceline.protocol.wire.ReplicaSignature;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Turns the votes of one epoch into certificates. It keeps only votes near the chain's head. */
final class VoteCollector {
  private final NodeContext context;
  private final NavigableMap<Long, ChainBlock> proposedBlocks = new TreeMap<>();
  private final NavigableMap<Long, VoteSet> prepareVotes = new TreeMap<>();
  private final NavigableMap<Long, VoteSet> commitVotes = new TreeMap<>();
  private final NavigableMap<Long, SealedVoteSet> sealedVotes = new TreeMap<>();

  VoteCollector(NodeContext context) {
    this.context = context;
  }

  void addProposedBlock(ChainBlock block) {
    proposedBlocks.put(block.getSequence(), block);
  }

  void addVotes(int signerIndex, ConsensusMessage message) {
    if (context.isLeader()) {
      addVotes(prepareVotes, signerIndex, message.getPrepareVotesList());
      addVotes(commitVotes, signerIndex, message.getCommitVotesList());
      for (BlockVote vote : message.getCommitVotesList()) {
        context.authentication.onCommitVote(signerIndex, vote);
        if (vote.hasSealed() && isNearHead(vote)) {
          sealedVotes
              .computeIfAbsent(vote.getSequence(), _ -> new SealedVoteSet())
              .addVote(signerIndex, vote.getSealed());
        }
      }
    }
  }

  boolean hasPrepareVote(int signerIndex, long sequence) {
    VoteSet votes = prepareVotes.get(sequence);
    return votes != null && votes.hasSigner(signerIndex);
  }

  /** Applies the highest commit proof and the highest prepare certificate that the votes form. */
  void formCertificates() {
    long committedSequence = context.chain.getCommitted().getSequence();
    proposedBlocks.headMap(committedSequence, true).clear();
    prepareVotes.headMap(committedSequence, true).clear();
    commitVotes.headMap(committedSequence, true).clear();
    sealedVotes.headMap(committedSequence, true).clear();
    for (ChainBlock block : context.chain.getExecutedPath().reversed()) {
      if (formCommitProof(block)) {
        break;
      }
    }
    for (ChainBlock block : proposedBlocks.descendingMap().values()) {
      if (block.isCertified || formPrepareCertificate(block)) {
        break;
      }
    }
  }

  private void addVotes(Map<Long, VoteSet> sets, int signerIndex, List<BlockVote> votes) {
    for (BlockVote vote : votes) {
      if (isNearHead(vote)) {
        VoteSet set = sets.computeIfAbsent(vote.getSequence(), _ -> new VoteSet());
        if (!vote.getSignature().isEmpty()) {
          set.addSignature(signerIndex, vote.getSignature(), signerIndex == context.ownIndex);
        }
      }
    }
  }

  private boolean isNearHead(BlockVote vote) {
    return vote.getSequence() > context.chain.getCommitted().getSequence()
        && vote.getSequence()
            <= context.chain.getHighest().getSequence() + ProposalQueue.MAX_UNCOMMITTED_BLOCKS;
  }

  private boolean formPrepareCertificate(ChainBlock block) {
    VoteSet votes = prepareVotes.get(block.getSequence());
    if (votes == null || !context.chain.containsBlock(block)) {
      return false;
    }
    BlockId id = block.rank.toBlockId(block.hash);
    List<ReplicaSignature> quorum =
        votes.findQuorum(
            context.signatures,
            Keyring.Domain.PREPARE,
            ConsensusEncoding.encodePrepareVote(context.group, id));
    if (quorum != null && !context.chain.hasCertifiedRival(block)) {
      for (ChainBlock covered : context.chain.getPath(block)) {
        if (context.isLeader() && !covered.isCertified && covered.rank.epoch() == id.getEpoch()) {
          context.observer.onBlockPrepared(covered.getSequence(), covered.proposalNanos);
        }
      }
      PrepareCertificate certificate =
          PrepareCertificate.newBuilder().setBlock(id).addAllSignatures(quorum).build();
      context.chain.applyCertificate(
          block, new BlockCertificate.Prepared(block.rank, block.hash, certificate));
    }
    return quorum != null;
  }

  private boolean formCommitProof(ChainBlock block) {
    VoteSet votes = commitVotes.get(block.getSequence());
    if (votes == null || block.rank.epoch() != context.getEpoch()) {
      return false;
    }
    SealedVoteSet sealed = sealedVotes.get(block.getSequence());
    if (sealed != null) {
      sealed.openVotes(context.cipher, block.receipt, votes);
    }
    List<ReplicaSignature> quorum =
        votes.findQuorum(context.signatures, Keyring.Domain.COMMIT, block.receipt);
    if (quorum != null) {
      CommitProof proof =
          CommitProof.newBuilder().addReceipts(block.receipt).addAllSignatures(quorum).build();
      context.chain.applyCertificate(
          block, new BlockCertificate.Committed(block.rank, block.hash, proof));
    }
    return quorum != null;
  }
}
