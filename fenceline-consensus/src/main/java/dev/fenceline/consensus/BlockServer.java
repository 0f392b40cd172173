package dev.fenceline.consensus;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockData;
import dev.fenceline.protocol.wire.BlockPage;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.protocol.wire.Proposal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serves blocks to peers, within a budget per peer so that requests cannot starve the group. */
final class BlockServer {
  static final int MAX_PAGE_BLOCKS = 64;
  static final int MAX_LINK_LENGTH = 1024;

  private static final int BUDGET_BYTES_PER_TICK = 16 << 20;
  private static final int REQUEST_COST_BYTES = 64 << 10;

  private final NodeContext context;
  private final long[] spentByteCounts = new long[Quorums.GROUP_SIZE];

  BlockServer(NodeContext context) {
    this.context = context;
  }

  void onTick() {
    Arrays.fill(spentByteCounts, 0);
  }

  void servePage(Peer peer, long fromSequence) {
    if (hasBudget(peer)) {
      sendReply(peer, context.createEnvelope().setPage(createPage(fromSequence)));
    }
  }

  /**
   * Repeats a proposal of this epoch with its attachments. {@code uncommitted} is null if it has
   * committed. This replica may never have verified the client signatures of an older block.
   */
  void serveAttachments(Peer peer, long sequence, @Nullable ChainBlock uncommitted) {
    if (!hasBudget(peer)) {
      return;
    }
    BlockData data = uncommitted == null ? readCommittedBlock(sequence) : uncommitted.toBlockData();
    if (data != null && (uncommitted != null || isFromCurrentEpoch(data))) {
      sendReply(
          peer,
          context
              .createEnvelope()
              .setProposal(Proposal.newBuilder().setData(data).setHasAttachments(true)));
    }
  }

  private boolean isFromCurrentEpoch(BlockData data) {
    try {
      return Block.parseFrom(data.getBlock()).getEpoch() == context.getEpoch();
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("a committed block in the log is malformed", exception);
    }
  }

  private boolean hasBudget(Peer peer) {
    spentByteCounts[peer.index] += REQUEST_COST_BYTES;
    return spentByteCounts[peer.index] < BUDGET_BYTES_PER_TICK && peer.connection.isWritable();
  }

  private void sendReply(Peer peer, ConsensusMessage.Builder message) {
    spentByteCounts[peer.index] += message.build().getSerializedSize();
    peer.send(message);
  }

  private BlockPage createPage(long fromSequence) {
    BlockPage.Builder page = BlockPage.newBuilder().setFromSequence(fromSequence);
    long committedSequence = context.chain.getCommitted().getSequence();
    if (fromSequence <= committedSequence && context.log.getIndexEntry(fromSequence) == null) {
      return page.setIsDiscarded(true).build();
    }
    List<ChainBlock> path = context.chain.getPath(context.chain.getHighest());
    if (fromSequence > committedSequence + path.size()) {
      return page.build();
    }
    long lastSequence = findPageEnd(fromSequence, path);
    for (long sequence = fromSequence; sequence <= lastSequence; sequence++) {
      BlockData data =
          sequence <= committedSequence
              ? readCommittedBlock(sequence)
              : getUncommitted(path, sequence).toBlockData();
      if (data == null) {
        return page.clearBlocks().setIsDiscarded(true).build();
      }
      page.addBlocks(data);
    }
    if (!addCertificate(page, lastSequence, path)) {
      page.clearBlocks();
    } else if (context.signatures.isExpired(page.getCommitProof())) {
      // The peer cannot trust that proof, so it needs a snapshot, for which 3 current members
      // vouch.
      page.clear().setFromSequence(fromSequence).setIsDiscarded(true);
    }
    return page.build();
  }

  /** Returns the end of a page within the limits, at a block with a proof if there is one. */
  private long findPageEnd(long fromSequence, List<ChainBlock> path) {
    long highestSequence = context.chain.getHighest().getSequence();
    long provenSequence = 0;
    long byteCount = 0;
    for (long sequence = fromSequence; sequence < highestSequence; sequence++) {
      ConsensusLog.IndexEntry entry = context.log.getIndexEntry(sequence);
      byteCount +=
          (entry != null ? entry.location() : getUncommitted(path, sequence).getBody().location())
              .byteCount();
      if (entry != null && entry.proofPosition() != ConsensusLog.NO_POSITION) {
        provenSequence = sequence;
      }
      if (byteCount >= BlockLimits.PAGE_BYTES || sequence - fromSequence + 1 == MAX_PAGE_BLOCKS) {
        return provenSequence > 0 ? provenSequence : sequence;
      }
    }
    return context.chain.getHighestCertificate() == null && provenSequence > 0
        ? provenSequence
        : highestSequence;
  }

  /** Links the page to the nearest certificate, and returns false if there is none. */
  private boolean addCertificate(BlockPage.Builder page, long lastSequence, List<ChainBlock> path) {
    long highestSequence = context.chain.getHighest().getSequence();
    for (long sequence = lastSequence; sequence <= highestSequence; sequence++) {
      ConsensusLog.IndexEntry entry = context.log.getIndexEntry(sequence);
      if (sequence > lastSequence) {
        page.addLinkDigests(
            entry != null
                ? entry.digest()
                : getUncommitted(path, sequence).getBody().hashed().digest());
      }
      if (entry != null && entry.proofPosition() != ConsensusLog.NO_POSITION) {
        LogRecord record = context.log.readRecord(entry.proofPosition());
        if (record != null) {
          page.setCommitProof(record.getCommitProof());
          return true;
        }
      }
    }
    switch (context.chain.getHighestCertificate()) {
      case BlockCertificate.Prepared prepared -> page.setPrepareCertificate(prepared.message());
      case BlockCertificate.Committed committed -> page.setCommitProof(committed.message());
      case null -> {
        return false;
      }
    }
    return true;
  }

  private ChainBlock getUncommitted(List<ChainBlock> path, long sequence) {
    return path.get((int) (sequence - context.chain.getCommitted().getSequence() - 1));
  }

  private @Nullable BlockData readCommittedBlock(long sequence) {
    ConsensusLog.IndexEntry entry = context.log.getIndexEntry(sequence);
    LogRecord record = entry == null ? null : context.log.readRecord(entry.location().position());
    return record == null ? null : record.getBlock();
  }
}
