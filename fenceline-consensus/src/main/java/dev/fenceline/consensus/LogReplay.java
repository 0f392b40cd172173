package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.BlockCertificate.Committed;
import dev.fenceline.consensus.BlockCertificate.Prepared;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.EpochProof;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.protocol.wire.Receipt;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Rebuilds the voting state and the chain from the log. It reads the log once, at the start. */
final class LogReplay {
  private record LoggedBlock(
      long sequence,
      ByteString hash,
      ByteString parentHash,
      ByteString digest,
      ConsensusLog.Location location) {}

  private final NodeContext context;
  private final Map<ByteString, LoggedBlock> blocksByHash = new HashMap<>();
  private final Map<ByteString, Long> proofPositionsByHash = new HashMap<>();
  private @Nullable Committed latestProof;
  private @Nullable Prepared highestPrepared;
  private boolean hasRecords;

  LogReplay(NodeContext context) {
    this.context = context;
  }

  /** Executes the logged blocks after {@code base}, and returns whether the log held any record. */
  boolean replayLog(WriteAheadLog log, Receipt base) {
    log.replay(this::visitRecord);
    Chain chain = context.chain;
    chain.resetBase(base);
    context.state.raiseEpoch(EpochProof.newBuilder().setEpoch(base.getEpoch()).build());
    RestartBoundaries restarts = context.state.restarts;
    if (restarts.isDropped(context.state.getLock())) {
      // A backup's state is ahead of its log if it came from a snapshot.
      restarts.putBoundary(restarts.getLatestEpoch(), context.state.getLock());
    }
    for (LoggedBlock block = blocksByHash.get(base.getBlockHash());
        block != null;
        block = blocksByHash.get(block.parentHash())) {
      context.log.indexBlock(
          block.sequence(),
          new ConsensusLog.IndexEntry(
              block.hash(), block.digest(), block.location(), getProofPosition(block)));
    }
    if (latestProof != null && latestProof.rank().sequence() <= base.getSequence()) {
      chain.restoreOldProof(latestProof);
    }
    loadCertifiedBlocks();
    loadPath(context.state.getLastVote().getHash());
    chain.executeHighest();
    return hasRecords;
  }

  /** Returns whether the chain has reached the highest certificate in the log. */
  boolean isComplete() {
    return !isAboveChain(latestProof) && !isAboveChain(highestPrepared);
  }

  /** Adds the logged blocks up to the highest certificates, if the chain has an ancestor. */
  void loadCertifiedBlocks() {
    if (latestProof != null
        && latestProof.rank().sequence() > context.chain.getCommitted().getSequence()) {
      loadPath(latestProof.hash());
    }
    if (highestPrepared != null) {
      ChainBlock block = loadPath(highestPrepared.hash());
      if (block != null) {
        context.chain.restoreCertificate(block, highestPrepared, ConsensusLog.NO_POSITION);
      }
    }
  }

  private boolean isAboveChain(@Nullable BlockCertificate certificate) {
    return certificate != null
        && certificate.rank().isAbove(context.chain.getHighest().rank)
        && !context.state.restarts.isDropped(certificate.rank());
  }

  private void visitRecord(long position, ByteString bytes) {
    hasRecords = true;
    LogRecord record = ConsensusLog.parseRecord(position, bytes);
    try {
      switch (record.getKindCase()) {
        case BLOCK -> visitBlock(record, new ConsensusLog.Location(position, bytes.size()));
        case PREPARE_VOTE -> context.state.raiseLastVote(record.getPrepareVote());
        case VOTE_CEILING -> context.state.inheritCeiling(record.getVoteCeiling());
        case PREPARE_CERTIFICATE ->
            visitPrepared(BlockCertificate.parsePrepared(record.getPrepareCertificate()));
        case COMMIT_PROOF ->
            visitProof(BlockCertificate.parseCommitted(record.getCommitProof()), position);
        case VOTING -> context.state.mergeRecord(record.getVoting());
        case KIND_NOT_SET -> throw new InvalidMessageException("unknown record kind");
      }
    } catch (InvalidMessageException exception) {
      throw new IllegalStateException("invalid log record at position=" + position, exception);
    }
  }

  private void visitBlock(LogRecord record, ConsensusLog.Location location)
      throws InvalidMessageException {
    HashedBlock hashed =
        HashedBlock.parseBlock(record.getBlock().getBlock(), record.getBlockDigest());
    Block block = hashed.block();
    blocksByHash.put(
        hashed.hash(),
        new LoggedBlock(
            block.getSequence(), hashed.hash(), block.getParentHash(), hashed.digest(), location));
  }

  private void visitPrepared(Prepared certificate) {
    context.state.raiseLock(certificate.rank());
    if (highestPrepared == null || certificate.rank().isAbove(highestPrepared.rank())) {
      highestPrepared = certificate;
    }
  }

  private void visitProof(Committed proof, long position) {
    context.state.raiseLock(proof.rank());
    proofPositionsByHash.put(proof.hash(), position);
    if (latestProof == null || proof.rank().isAbove(latestProof.rank())) {
      latestProof = proof;
    }
  }

  /** Adds a block and its ancestors to the chain. Returns null if the log lacks one of them. */
  private @Nullable ChainBlock loadPath(ByteString hash) {
    Deque<LoggedBlock> path = new ArrayDeque<>();
    ChainBlock tip = context.chain.findBlock(hash);
    for (LoggedBlock block = blocksByHash.get(hash);
        tip == null && block != null;
        block = blocksByHash.get(block.parentHash())) {
      path.addFirst(block);
      tip = context.chain.findBlock(block.parentHash());
    }
    while (tip != null && !path.isEmpty() && !context.chain.hasDiverged()) {
      tip = loadBlock(tip, path.removeFirst());
    }
    return path.isEmpty() ? tip : null;
  }

  private @Nullable ChainBlock loadBlock(ChainBlock parent, LoggedBlock logged) {
    LogRecord record = context.log.readRecord(logged.location().position());
    if (record == null) {
      return null;
    }
    try {
      HashedBlock hashed = HashedBlock.parseBlock(record.getBlock().getBlock(), logged.digest());
      Application.Content content = context.validateTrustedBlock(hashed, record.getBlock());
      if (!context.application.canExecute(content)) {
        return null;
      }
      ChainBlock block =
          context.chain.insertBlock(
              parent, new ChainBlock.Body(hashed, content, logged.location()));
      long position = getProofPosition(logged);
      LogRecord proof =
          position == ConsensusLog.NO_POSITION ? null : context.log.readRecord(position);
      if (proof != null) {
        context.chain.restoreCertificate(
            block, BlockCertificate.parseCommitted(proof.getCommitProof()), position);
      }
      return block;
    } catch (InvalidMessageException exception) {
      throw new IllegalStateException(
          "invalid logged block, sequence=" + logged.sequence(), exception);
    }
  }

  private long getProofPosition(LoggedBlock block) {
    return proofPositionsByHash.getOrDefault(block.hash(), ConsensusLog.NO_POSITION);
  }
}
