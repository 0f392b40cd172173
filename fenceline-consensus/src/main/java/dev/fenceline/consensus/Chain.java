package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.BlockCertificate.Committed;
import dev.fenceline.consensus.BlockCertificate.Prepared;
import dev.fenceline.protocol.wire.Receipt;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tree of uncommitted blocks above the last committed one. It drives the application along the
 * path to the highest certified block. A certificate is adopted only if its whole path is held, so
 * an honest replica can serve every block that it reports.
 */
final class Chain {
  private static final Logger LOGGER = LoggerFactory.getLogger(Chain.class);

  private final Application application;
  private final ConsensusLog log;
  private final VotingState state;

  /** By hash. A parent precedes its children. */
  private final Map<ByteString, ChainBlock> uncommittedBlocks = new LinkedHashMap<>();

  private final List<ChainBlock> executedPath = new ArrayList<>();
  private ChainBlock committed = new ChainBlock(Receipt.getDefaultInstance());
  private ChainBlock highest = committed;

  /** The block after {@code executedPath} that the application executes in the background. */
  private @Nullable ChainBlock startedBlock;

  private @Nullable Prepared prepareCertificate;
  private @Nullable Committed commitProof;
  private boolean hasDiverged;

  Chain(Application application, ConsensusLog log, VotingState state) {
    this.application = application;
    this.log = log;
    this.state = state;
  }

  ChainBlock getCommitted() {
    return committed;
  }

  /** Returns the certified block of the highest rank. */
  ChainBlock getHighest() {
    return highest;
  }

  /** Returns the latest proof. It is older than the committed block just after a snapshot. */
  @Nullable Committed getCommitProof() {
    return commitProof;
  }

  /** Returns the highest block's certificate, or null if that block is a base without one. */
  @Nullable BlockCertificate getHighestCertificate() {
    if (commitProof != null && commitProof.hash().equals(highest.hash)) {
      return commitProof;
    }
    return prepareCertificate != null && prepareCertificate.hash().equals(highest.hash)
        ? prepareCertificate
        : null;
  }

  /** Returns whether the application computed a receipt other than the certified one. */
  boolean hasDiverged() {
    return hasDiverged;
  }

  /** Returns the committed block or an uncommitted one. */
  @Nullable ChainBlock findBlock(ByteString hash) {
    return committed.hash.equals(hash) ? committed : uncommittedBlocks.get(hash);
  }

  boolean containsBlock(ChainBlock block) {
    return block.equals(findBlock(block.hash));
  }

  /** Returns the logged size of the uncommitted blocks, on every fork. */
  long getUncommittedByteCount() {
    long byteCount = 0;
    for (ChainBlock block : uncommittedBlocks.values()) {
      byteCount += block.getBody().location().byteCount();
    }
    return byteCount;
  }

  /** Returns the executed, uncommitted blocks in order. */
  List<ChainBlock> getExecutedPath() {
    return executedPath;
  }

  /** Returns the uncommitted ancestors of {@code block} and the block itself, in order. */
  List<ChainBlock> getPath(ChainBlock block) {
    List<ChainBlock> path = new ArrayList<>();
    for (ChainBlock next = block; next.parent != null; next = next.parent) {
      path.add(next);
    }
    return path.reversed();
  }

  ChainBlock appendBlock(ChainBlock parent, HashedBlock hashed, Application.Content content) {
    return insertBlock(
        parent, new ChainBlock.Body(hashed, content, log.appendBlock(hashed, content)));
  }

  /** Adds a block that is already in the log. */
  ChainBlock insertBlock(ChainBlock parent, ChainBlock.Body body) {
    ChainBlock block = new ChainBlock(parent, body);
    uncommittedBlocks.put(block.hash, block);
    return block;
  }

  /**
   * Returns whether a block of the same epoch is certified on another fork. That takes 3 replicas
   * that vote twice, though not at the same time, and the held block may have committed.
   */
  boolean hasCertifiedRival(ChainBlock block) {
    List<ChainBlock> path = getPath(block);
    List<ChainBlock> certifiedPath = getPath(highest);
    if (path.isEmpty() || certifiedPath.contains(block)) {
      return false;
    }
    for (ChainBlock held : certifiedPath) {
      if (held.rank.epoch() == block.rank.epoch() && !path.contains(held)) {
        return true;
      }
    }
    return false;
  }

  /** Like {@link #applyCertificate}, but refuses a prepare certificate that has a rival. */
  void applyPeerCertificate(ChainBlock block, BlockCertificate certificate)
      throws InvalidMessageException {
    if (certificate instanceof Prepared && hasCertifiedRival(block)) {
      throw new InvalidMessageException(
          "the certificate at " + block.rank + " conflicts with another of its epoch");
    }
    applyCertificate(block, certificate);
  }

  /** Logs and applies a verified certificate for {@code block}. */
  void applyCertificate(ChainBlock block, BlockCertificate certificate) {
    restoreCertificate(block, certificate, log.appendCertificate(certificate));
  }

  /** Applies a certificate that is in the log at {@code position}. */
  void restoreCertificate(ChainBlock block, BlockCertificate certificate, long position) {
    for (ChainBlock next = block;
        next != null && !next.isCertified && next.rank.epoch() == block.rank.epoch();
        next = next.parent) {
      next.isCertified = true;
    }
    if (block.rank.isAbove(highest.rank)) {
      highest = block;
      state.raiseLock(block.rank);
    }
    switch (certificate) {
      case Prepared prepared when block.equals(highest) -> prepareCertificate = prepared;
      case Prepared _ -> {}
      case Committed proof -> commitBlock(block, proof, position);
    }
  }

  /** Keeps a logged proof that is below the base, so that peers can still be given one. */
  void restoreOldProof(Committed proof) {
    commitProof = proof;
  }

  void executeHighest() {
    executeHighest(true);
  }

  /** Like {@link #executeHighest}, but it leaves a large block to the background, and returns. */
  void advanceExecution() {
    executeHighest(false);
  }

  /** Returns whether {@code block} is certified, and waits for an execution in the background. */
  boolean isAwaitingExecution(@Nullable ChainBlock block) {
    return block != null
        && block.isCertified
        && startedBlock != null
        && block.getSequence() >= startedBlock.getSequence()
        && application.isExecuting();
  }

  private void executeHighest(boolean mayWait) {
    if (!hasDiverged
        && !highest.equals(executedPath.isEmpty() ? committed : executedPath.getLast())) {
      executePath(getPath(highest), mayWait);
    }
  }

  /** Moves the root to {@code base}, at which the application's state now stands. */
  void resetBase(Receipt base) {
    ChainBlock held = findBlock(base.getBlockHash());
    ChainBlock root = held == null ? new ChainBlock(base) : held;
    root.isCertified = true;
    root.receipt = base.toByteString();
    executedPath.clear();
    startedBlock = null;
    log.clearIndex();
    uncommittedBlocks
        .values()
        .removeIf(
            block ->
                block.getSequence() > base.getSequence()
                    && !application.canExecute(block.getBody().content()));
    moveRoot(root);
    state.raiseLock(root.rank);
  }

  /** Drops the blocks of epochs before {@code epoch} that do not lead to the highest block. */
  void pruneForksBefore(long epoch) {
    executeHighest();
    Set<ChainBlock> retained = new HashSet<>(getPath(highest));
    uncommittedBlocks
        .values()
        .removeIf(block -> block.rank.epoch() < epoch && !retained.contains(block));
    pruneOrphans();
  }

  void truncateLog(long sequence) {
    List<BlockCertificate> certificates = new ArrayList<>();
    if (commitProof != null) {
      certificates.add(commitProof);
    }
    if (getHighestCertificate() instanceof Prepared prepared) {
      certificates.add(prepared);
    }
    log.truncateThrough(sequence, uncommittedBlocks.values(), certificates);
  }

  private void executePath(List<ChainBlock> path, boolean mayWait) {
    if (startedBlock != null && !isExecuted(path)) {
      if (!mayWait && application.isExecuting()) {
        return;
      }
      finishExecution(startedBlock);
    }
    int sharedCount = 0;
    int comparableCount = Math.min(path.size(), executedPath.size());
    while (sharedCount < comparableCount
        && path.get(sharedCount).equals(executedPath.get(sharedCount))) {
      sharedCount++;
    }
    if (sharedCount < comparableCount) {
      executedPath.subList(sharedCount, executedPath.size()).clear();
      application.rollBackTo(committed.getSequence() + sharedCount);
    }
    for (ChainBlock block : path.subList(sharedCount, path.size())) {
      ChainBlock.Body body = block.getBody();
      if (!mayWait
          && application.startExecution(body.hashed().block(), block.hash, body.content())) {
        startedBlock = block;
        return;
      }
      finishExecution(block);
    }
  }

  private boolean isExecuted(List<ChainBlock> path) {
    return path.isEmpty() || executedPath.contains(path.getLast());
  }

  private void finishExecution(ChainBlock block) {
    ChainBlock.Body body = block.getBody();
    startedBlock = null;
    block.receipt = application.executeBlock(body.hashed().block(), block.hash, body.content());
    executedPath.add(block);
  }

  private void commitBlock(ChainBlock block, Committed proof, long proofPosition) {
    if (hasDiverged) {
      return;
    }
    List<ChainBlock> path = getPath(block);
    executePath(path, true);
    if (!block.receipt.equals(proof.message().getReceipts(0))) {
      LOGGER.error(
          "The receipt of sequence={} differs from the certified one, so this replica stops"
              + " participating. Keep its data directory for analysis and start it on an empty one.",
          block.getSequence());
      hasDiverged = true;
      return;
    }
    commitProof = proof;
    if (path.isEmpty()) {
      return;
    }
    for (ChainBlock next : path) {
      ChainBlock.Body body = next.getBody();
      long position = next.equals(block) ? proofPosition : ConsensusLog.NO_POSITION;
      next.isCertified = true;
      log.indexBlock(
          next.getSequence(),
          new ConsensusLog.IndexEntry(
              next.hash, body.hashed().digest(), body.location(), position));
    }
    executedPath.subList(0, path.size()).clear();
    moveRoot(block);
    application.commitBlocks(block.getSequence(), proof.message());
  }

  private void moveRoot(ChainBlock root) {
    committed = root;
    root.parent = null;
    pruneOrphans();
    if (!containsBlock(highest)) {
      highest = root;
    }
  }

  private void pruneOrphans() {
    Iterator<ChainBlock> iterator = uncommittedBlocks.values().iterator();
    while (iterator.hasNext()) {
      ChainBlock parent = iterator.next().parent;
      if (parent == null || !containsBlock(parent)) {
        iterator.remove();
      }
    }
  }
}
