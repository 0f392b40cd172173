package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.engine.Engine;
import dev.fenceline.engine.HistoryReads;
import dev.fenceline.engine.StateMachine;
import dev.fenceline.engine.block.BlockInput;
import dev.fenceline.engine.block.BlockOutput;
import dev.fenceline.engine.block.LastAppliedBlock;
import dev.fenceline.engine.retention.StoredHistory;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.InputFailures;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.GroupConfig;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.server.storage.StateStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the state machine over blocks, and tracks which are tentative, committed and checkpointed. A
 * rollback rebuilds the state machine from the last committed checkpoint.
 */
final class ExecutionChain {
  /** What it takes to execute a block again. */
  private record BlockSource(
      Block block,
      ByteString hash,
      List<byte[]> parts,
      @Nullable GroupConfig config,
      RulesVersion rules,
      long restartEpoch) {}

  private record StartedBlock(BlockSource source, List<ParsedBatch> batches) {}

  private record TentativeBlock(
      BlockSource source,
      List<CommittedBlock.BatchRange> batches,
      List<ResultRoute> routes,
      BlockOutput output) {}

  /** A committed batch's block and results. */
  record CommittedBatch(CommittedBlock block, CommittedBlock.BatchRange range) {}

  private final Membership membership;
  private final int group;
  private final CertificateVerifier verifier;
  private final StateStore store;
  private final long hashSeed;
  private final BiConsumer<Long, StateStore.View> onCheckpointStored;
  private final Deque<TentativeBlock> tentativeBlocks = new ArrayDeque<>();
  private final List<BlockSource> committedSinceCheckpoint = new ArrayList<>();

  /** Consecutive blocks up to the committed one, including all that the store lacks. */
  private final List<CommittedBlock> recentBlocks = new ArrayList<>();

  private final Map<ByteString, CommittedBatch> recentBatches = new HashMap<>();
  private final BackgroundExecution background;
  private final OwnedStateMachine engine;

  /** The block that {@code background} has, until its output is in {@code tentativeBlocks}. */
  private @Nullable StartedBlock startedBlock;

  /** Values of the state machine before {@code startedBlock}, which are read without waiting. */
  private @Nullable GroupConfig startConfig;

  private Receipt startReceipt = Receipt.getDefaultInstance();
  private long startClockOffsetMs;

  private long committedSequence;
  private long authenticSequence;
  private long storedSequence;
  private long committedDecisionCount;
  private LastAppliedBlock lastAppliedBlock;
  private long staleEpochCount;
  private boolean isHistoryComplete;

  ExecutionChain(
      Environment environment,
      CertificateVerifier verifier,
      StateStore store,
      BackgroundExecution background,
      BiConsumer<Long, StateStore.View> onCheckpointStored) {
    this.background = background;
    this.membership = environment.membership();
    this.group = environment.keyring().getPrincipal().group();
    this.verifier = verifier;
    this.store = store;
    this.onCheckpointStored = onCheckpointStored;
    this.hashSeed = environment.random().nextLong();
    this.engine = new OwnedStateMachine(createEngine(), environment.scheduler());
    this.committedSequence = engine.getLastReceipt().getSequence();
    this.storedSequence = committedSequence;
    this.lastAppliedBlock = new LastAppliedBlock(store, storedSequence);
  }

  /**
   * Returns the state at the last executed block, after any execution in the background has ended.
   * A rollback replaces it.
   */
  StateMachine getEngine() {
    awaitExecution();
    return engine;
  }

  @Nullable GroupConfig getGroupConfig() {
    return background.isRunning() ? startConfig : getEngine().getGroupConfig();
  }

  Receipt getLastReceipt() {
    return background.isRunning() ? startReceipt : getEngine().getLastReceipt();
  }

  long getGroupClockMs(long wallClockMs) {
    return background.isRunning()
        ? wallClockMs + startClockOffsetMs
        : getEngine().getGroupClockMs(wallClockMs);
  }

  /** Any service can end an execution here, and none may contain its failure. */
  void awaitExecution() {
    InputFailures.runStateChange(this::finishStartedBlock);
  }

  private void finishStartedBlock() {
    BlockOutput output = background.awaitOutput();
    if (output != null) {
      engine.reclaimOwnership();
      addTentativeBlock(Objects.requireNonNull(startedBlock), output);
      startedBlock = null;
    }
  }

  long getCommittedSequence() {
    return committedSequence;
  }

  /** Returns the last block that is known to be committed, although its proof may be unverified. */
  long getDecidedSequence() {
    return Math.max(committedSequence, authenticSequence);
  }

  void markDecided(long sequence) {
    authenticSequence = sequence;
  }

  long getExecutedSequence() {
    return committedSequence + tentativeBlocks.size();
  }

  long getCommittedDecisionCount() {
    return committedDecisionCount;
  }

  long findLastAppliedSequence() {
    return lastAppliedBlock.findSequence();
  }

  long getStaleEpochCount() {
    return staleEpochCount;
  }

  /** Returns false if {@code batch} may read results that this replica has yet to fetch. */
  boolean canExecute(ParsedBatch batch) {
    return canExecute(batch, this::getHistoryBoundary);
  }

  /** Returns false if {@code batch} may read results below a replica's backfill boundary. */
  boolean canExecute(ParsedBatch batch, LongSupplier boundarySource) {
    return HistoryReads.canExecute(batch, boundarySource, this::getEngine);
  }

  /** Only a snapshot makes a complete history incomplete, so the store is rarely read. */
  boolean lacksHistory() {
    isHistoryComplete = isHistoryComplete || StoredHistory.isComplete(store);
    return !isHistoryComplete;
  }

  long getHistoryBoundary() {
    return lacksHistory() ? StoredHistory.readBoundary(store) : StoredHistory.COMPLETE;
  }

  /** Starts the next block in the background, or returns false. */
  boolean startExecution(Block block, ByteString hash, BlockContent content, long wallClockMs) {
    StartedBlock started = createStartedBlock(block, hash, content);
    startConfig = engine.getGroupConfig();
    startReceipt = engine.getLastReceipt();
    startClockOffsetMs = engine.getGroupClockMs(wallClockMs) - wallClockMs;
    int requestCount = 0;
    for (ParsedBatch batch : started.batches) {
      requestCount += batch.requests().size();
    }
    if (background.isEnabledFor(requestCount)) {
      background.startExecution(
          engine.transferOwnership(createInput(started.source, started.batches)));
      startedBlock = started;
    }
    return startedBlock != null;
  }

  /** Executes the next block, unless it has been started, and returns its serialized receipt. */
  ByteString executeBlock(Block block, ByteString hash, BlockContent content) {
    awaitExecution();
    if (tentativeBlocks.isEmpty() || !tentativeBlocks.getLast().source.hash.equals(hash)) {
      StartedBlock started = createStartedBlock(block, hash, content);
      addTentativeBlock(started, runEngine(started.source, started.batches));
    }
    content.batches().releaseBatches();
    return tentativeBlocks.getLast().output.results().getReceipt();
  }

  private StartedBlock createStartedBlock(Block block, ByteString hash, BlockContent content) {
    if (startedBlock != null || block.getSequence() != getExecutedSequence() + 1) {
      throw new IllegalStateException(
          "sequence=%d does not follow executedSequence=%d"
              .formatted(block.getSequence(), getExecutedSequence()));
    }
    return new StartedBlock(
        new BlockSource(
            block,
            hash,
            content.parts(),
            content.config(),
            content.rules(),
            content.restartEpoch()),
        content.batches().listBatches());
  }

  private void addTentativeBlock(StartedBlock block, BlockOutput output) {
    List<CommittedBlock.BatchRange> ranges = new ArrayList<>(block.batches.size());
    int resultIndex = 0;
    for (ParsedBatch batch : block.batches) {
      ranges.add(
          new CommittedBlock.BatchRange(
              batch.digest(), batch.sender(), resultIndex, batch.requests().size()));
      resultIndex += batch.requests().size();
    }
    tentativeBlocks.add(
        new TentativeBlock(block.source, ranges, ResultRoute.listRoutes(group, output), output));
  }

  /** Commits the blocks up to {@code sequence} and returns them. */
  List<CommittedBlock> commitBlocks(long sequence, CommitProof proof) {
    List<ByteString> receipts = new ArrayList<>();
    for (TentativeBlock block : tentativeBlocks) {
      if (committedSequence + receipts.size() < sequence) {
        receipts.add(block.output().results().getReceipt());
      }
    }
    List<CommittedBlock> committed = new ArrayList<>(receipts.size());
    for (int index = 0; index < receipts.size(); index++) {
      TentativeBlock tentative = tentativeBlocks.removeFirst();
      BlockOutput output = tentative.output();
      committedSequence++;
      CommittedBlock block =
          new CommittedBlock(
              committedSequence,
              output.results(),
              output.tree(),
              tentative.batches(),
              tentative.routes(),
              output.pageLoadCounts(),
              receipts.subList(index, receipts.size()),
              proof.getSignaturesList());
      committed.add(block);
      recentBlocks.add(block);
      block
          .batches()
          .forEach(range -> recentBatches.put(range.digest(), new CommittedBatch(block, range)));
      committedDecisionCount += output.committedDecisionCount();
      lastAppliedBlock.recordBlock(committedSequence, output.results());
      staleEpochCount += output.staleEpochCount();
      committedSinceCheckpoint.add(tentative.source());
      Checkpoint checkpoint = output.checkpoint();
      if (checkpoint != null) {
        storeCheckpoint(checkpoint, block.createProof());
      }
    }
    return committed;
  }

  /** Discards the executed blocks above {@code sequence}. */
  void rollBackTo(long sequence) {
    engine.checkOwnership();
    if (sequence < committedSequence) {
      throw new IllegalStateException(
          "rollback to sequence=%d is below committedSequence=%d"
              .formatted(sequence, committedSequence));
    }
    authenticSequence = 0;
    List<TentativeBlock> retained =
        tentativeBlocks.stream().limit(sequence - committedSequence).toList();
    tentativeBlocks.clear();
    store.awaitCheckpoints();
    engine.replaceDelegate(this::createEngine);
    committedSinceCheckpoint.forEach(this::executeAgain);
    for (TentativeBlock block : retained) {
      tentativeBlocks.add(
          new TentativeBlock(
              block.source(), block.batches(), block.routes(), executeAgain(block.source())));
    }
  }

  /** Continues from the snapshot that has replaced the store's state. */
  void loadSnapshot() {
    engine.checkOwnership();
    tentativeBlocks.clear();
    committedSinceCheckpoint.clear();
    recentBlocks.clear();
    recentBatches.clear();
    isHistoryComplete = false;
    authenticSequence = 0;
    engine.replaceDelegate(this::createEngine);
    committedSequence = engine.getLastReceipt().getSequence();
    storedSequence = committedSequence;
    lastAppliedBlock = new LastAppliedBlock(store, storedSequence);
  }

  @Nullable CommittedBatch findRecentBatch(ByteString digest) {
    return recentBatches.get(digest);
  }

  /** Returns the committed blocks from {@code sequence} on; none if it is no longer in memory. */
  List<CommittedBlock> listRecentBlocks(long sequence) {
    long firstIndex = sequence - (committedSequence - recentBlocks.size() + 1);
    return firstIndex < 0 || firstIndex >= recentBlocks.size()
        ? List.of()
        : recentBlocks.subList((int) firstIndex, recentBlocks.size());
  }

  /** Returns the results of the committed block {@code sequence}, if this replica has them. */
  @Nullable BlockResults findResults(long sequence) {
    List<CommittedBlock> blocks = listRecentBlocks(sequence);
    if (!blocks.isEmpty()) {
      return blocks.getFirst().results();
    }
    byte[] row = store.get(StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, sequence));
    return row == null ? null : KeySpace.parseRow(BlockResults.parser(), row);
  }

  /** Returns a proof whose first receipt is that of block {@code sequence}, if one is at hand. */
  @Nullable CommitProof findProof(long sequence) {
    List<CommittedBlock> blocks = listRecentBlocks(sequence);
    if (!blocks.isEmpty()) {
      return blocks.getFirst().createProof();
    }
    byte[] row = store.get(StateReader.createSequenceKey(StateReader.PROOF_SPACE, sequence));
    try {
      return row == null ? null : CommitProof.parseFrom(row);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException(
          "the stored proof of sequence=" + sequence + " is malformed", exception);
    }
  }

  private BlockOutput executeAgain(BlockSource source) {
    return runEngine(
        source,
        BlockContent.parseBatches(
            membership.getConfig(), group, BlockContent.parsePayload(source.block().getPayload())));
  }

  private BlockOutput runEngine(BlockSource source, List<ParsedBatch> batches) {
    return engine.executeBlock(createInput(source, batches));
  }

  private StateMachine createEngine() {
    return new Engine(membership.getConfig(), group, verifier, store, hashSeed);
  }

  private static BlockInput createInput(BlockSource source, List<ParsedBatch> batches) {
    Block block = source.block();
    return new BlockInput(
        block.getSequence(),
        block.getEpoch(),
        block.getTimeMs(),
        source.hash(),
        batches,
        source.parts(),
        source.config(),
        source.rules(),
        source.restartEpoch());
  }

  private void storeCheckpoint(Checkpoint checkpoint, @Nullable CommitProof proof) {
    long sequence = checkpoint.getSequence();
    if (proof != null) {
      checkpoint.addChange(
          writer ->
              writer.put(
                  StateReader.createSequenceKey(StateReader.PROOF_SPACE, sequence),
                  proof.toByteArray()));
    }
    committedSinceCheckpoint.clear();
    store.storeCheckpoint(checkpoint, view -> finishCheckpoint(sequence, view));
  }

  private void finishCheckpoint(long sequence, StateStore.View view) {
    if (sequence <= storedSequence) {
      // A snapshot has overtaken this checkpoint.
      view.close();
      return;
    }
    // Blocks since the previous checkpoint stay, for consumers and resent batches.
    int evictedCount =
        recentBlocks.size()
            - (int) Math.min(recentBlocks.size(), committedSequence - storedSequence);
    List<CommittedBlock> evicted = recentBlocks.subList(0, evictedCount);
    evicted.forEach(
        block -> block.batches().forEach(range -> recentBatches.remove(range.digest())));
    evicted.clear();
    storedSequence = sequence;
    background.runWhenIdle(() -> getEngine().onCheckpointStored(sequence));
    onCheckpointStored.accept(sequence, view);
  }
}
