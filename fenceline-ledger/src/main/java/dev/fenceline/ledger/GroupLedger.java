package dev.fenceline.ledger;

import com.google.protobuf.ByteString;
import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.ledger.state.Recoveries.CommandPolicy;
import dev.fenceline.ledger.state.ResourceMap;
import dev.fenceline.ledger.storage.Journal;
import dev.fenceline.ledger.storage.JournalView;
import dev.fenceline.ledger.storage.Segments;
import dev.fenceline.ledger.storage.SnapshotFile;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.LedgerAssignment;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.LedgerRecovery;
import dev.fenceline.protocol.wire.LedgerRewind;
import dev.fenceline.protocol.wire.Outage;
import dev.fenceline.protocol.wire.UnverifiedRestore;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable service for one group. State and stream position come from the same journal entries,
 * so recovery resumes exactly after the last effect that it kept. Not thread-safe.
 */
public final class GroupLedger implements Closeable {
  /**
   * The limits of the journal and the heap.
   *
   * @param recordRetention how long the record keeps an entry, in running time
   * @param segmentBytes the size at which the journal starts a new segment
   * @param monotonicNanos measures the running time, which no step of the wall clock affects
   * @param maxHeapResources further resources are kept on disk
   */
  public record Options(
      Duration recordRetention,
      long segmentBytes,
      LongSupplier monotonicNanos,
      int maxHeapResources) {
    /** The heap limit divided by it leaves room for long names, a snapshot's copy and leases. */
    private static final int HEAP_BYTES_PER_RESOURCE = 2048;

    public Options(Duration recordRetention, long segmentBytes, LongSupplier monotonicNanos) {
      this(
          recordRetention,
          segmentBytes,
          monotonicNanos,
          Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_RESOURCE, 1, 1 << 27));
    }

    public Options(Duration recordRetention, long segmentBytes) {
      this(recordRetention, segmentBytes, System::nanoTime);
    }

    public Options(Duration recordRetention) {
      this(recordRetention, 8 << 20);
    }

    /** Returns the options for each of {@code groupCount} groups that share the heap. */
    Options divideHeap(int groupCount) {
      return new Options(
          recordRetention, segmentBytes, monotonicNanos, maxHeapResources / groupCount);
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(GroupLedger.class);

  private final int group;
  private final Options options;
  private final Executor snapshotExecutor;
  private final SnapshotFile snapshotFile;
  private final GroupState state;
  private final Journal journal;
  private final long uptimeOffsetMicros;

  /** The next entry records it, if it differs from the state's. */
  private @Nullable LedgerAssignment assignment;

  /** Completes with the key of the segment after the latest snapshot, once that is durable. */
  private CompletableFuture<Long> snapshotEnd;

  /** Throws {@link IOException} if {@code directory} is missing, empty or damaged. */
  public GroupLedger(Path directory, int group, Options options, Executor snapshotExecutor)
      throws IOException {
    this.group = group;
    this.options = options;
    this.snapshotExecutor = snapshotExecutor;
    snapshotFile = new SnapshotFile(directory);
    state =
        new GroupState(
            new ResourceMap(options.maxHeapResources(), directory.resolve("spilled-resources")));
    try {
      snapshotFile.readState(state);
      long firstKey = Segments.getNextKey(state);
      snapshotEnd = CompletableFuture.completedFuture(firstKey);
      Segments.checkListedSegments(directory, snapshotFile.readSegmentKeys());
      journal = Journal.open(directory, firstKey, state::applyEntry);
    } catch (IOException | RuntimeException exception) {
      state.close();
      throw exception;
    }
    uptimeOffsetMicros = state.getUptimeMicros() - options.monotonicNanos().getAsLong() / 1_000;
    int recordedGroup = state.getPosition(group).getGroup();
    if (recordedGroup != group) {
      close();
      throw new IOException(
          "%s holds the journal of group=%d; expected group=%d"
              .formatted(directory, recordedGroup, group));
    }
  }

  static long getTimeMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  /** Applies the blocks that follow the current position. */
  public void applyDelivery(Delivery delivery) throws IOException {
    long previousSequence = delivery.blocks().getFirst().getSequence() - 1;
    if (previousSequence > state.getRecordedSequence()) {
      throw new IllegalStateException(
          "block sequence=%d does not follow the recorded sequence=%d"
              .formatted(previousSequence + 1, state.getRecordedSequence()));
    }
    List<DeliveryPlan.Step> steps = DeliveryPlan.planDelivery(state, group, delivery);
    if (previousSequence < state.getRecordedSequence()) {
      rewindJournal(previousSequence);
    }
    for (int index = 0; index < steps.size(); index++) {
      DeliveryPlan.Step step = steps.get(index);
      if (!step.rule().restore().equals(state.getUnverifiedRestore())) {
        appendEntry(createStepEntry().setUnverifiedRestore(step.rule().restore()));
      }
      boolean isLast = index == steps.size() - 1;
      appendDelivery(
          createEntry(step, isLast ? delivery.position() : step.blocks().getLast().getPosition()));
    }
  }

  public void setOutage(Outage outage) throws IOException {
    appendEntry(createStepEntry().setOutage(outage));
  }

  void addRecovery(LedgerRecovery recovery) throws IOException {
    appendEntry(createStepEntry().setRecovery(recovery));
  }

  void inheritRefusals(ByteString packedRefusals) throws IOException {
    if (!packedRefusals.isEmpty()) {
      appendEntry(createStepEntry().setInheritedRefusals(packedRefusals));
    }
  }

  void setAssignment(LedgerAssignment assignment) {
    this.assignment = assignment;
  }

  /**
   * Notes the history in which this process first compared its position with the group's
   * acknowledgements. A restore since the position has discarded some of them.
   *
   * @throws DeliveryPlan.UncertainCommandException if the last recovery was for another history
   */
  void onPositionVerified(long restartEpoch) throws IOException {
    if (isRestoreAbandoned(restartEpoch)) {
      throw new DeliveryPlan.UncertainCommandException(
          "the last `external recover` was for the restore of group=%d with restart_epoch=%d, which was not accepted, so its choice does not apply to the running history. Stop the shard, and repeat `fenceline external recover --directory D --index I --group %1$d` with the same `--commands`"
              .formatted(group, state.getUnverifiedRestore().getRestartEpoch()));
    }
    recordRestore(restartEpoch);
  }

  /** Returns whether the group runs a history from before the restore that the journal expects. */
  boolean isRestoreAbandoned(long restartEpoch) {
    return restartEpoch < state.getUnverifiedRestore().getRestartEpoch();
  }

  /** Records a restore that the position precedes, unless the journal already has it. */
  void recordRestore(long restartEpoch) throws IOException {
    UnverifiedRestore previous = state.getUnverifiedRestore();
    if (restartEpoch <= state.getPosition(group).getEpoch()
        || restartEpoch <= previous.getRestartEpoch()) {
      return;
    }
    boolean isSkipping = state.getRecoveries().getPolicy(previous) == CommandPolicy.SKIP;
    // An unfinished skip may cover an earlier restore that no process has noted.
    boolean hasUnfinishedSkip = state.getRecoveries().getSkipEndSequence() > 0;
    UnverifiedRestore.Builder restore =
        copyEarlierSkip(previous)
            .setRestartEpoch(restartEpoch)
            .setSkipsCommands(
                hasUnfinishedSkip || (isSkipping && previous.getResumeTimestamp() == 0));
    if (isSkipping) {
      restore.setMaxSkippedTimestamp(previous.getResumeTimestamp()).clearSkippedReservations();
      if (previous.hasReservations()) {
        restore.setSkippedReservations(previous.getReservations());
      }
    }
    appendEntry(createStepEntry().setUnverifiedRestore(restore));
  }

  void removeAbandonedRestore() throws IOException {
    appendEntry(
        createStepEntry().setUnverifiedRestore(copyEarlierSkip(state.getUnverifiedRestore())));
  }

  /** Keeps the fields that outlast {@code restore}. */
  private static UnverifiedRestore.Builder copyEarlierSkip(UnverifiedRestore restore) {
    return restore.toBuilder()
        .clearRestartEpoch()
        .clearResumeTimestamp()
        .clearSkipsCommands()
        .clearReservations();
  }

  /** Counts the commands through {@code sequence} as executed. */
  void onPositionConfirmed(long sequence) throws IOException {
    long firstSequence = state.getFirstUnconfirmedSequence();
    if (firstSequence > 0 && sequence >= firstSequence) {
      appendEntry(createStepEntry().setConfirmedSequence(sequence));
    }
  }

  /** Syncs first, so that nothing outside the process sees a state that a power loss can undo. */
  public GroupState getDurableState() throws IOException {
    journal.sync();
    return state;
  }

  public JournalView createRecordView(long fromSequence) throws IOException {
    return journal.createView(state.getGeneration(), fromSequence);
  }

  /** Deletes the segments that are past retention and that a durable snapshot covers. */
  public void pruneRecord() throws IOException {
    if (snapshotEnd.isDone()) {
      journal.deleteSegments(
          snapshotEnd.join(),
          getUptimeMicros() - TimeUnit.MICROSECONDS.convert(options.recordRetention()),
          state.getUptimeMicros());
    }
  }

  @Override
  public void close() throws IOException {
    try (state;
        journal) {
      try {
        journal.sync();
      } finally {
        // The snapshot reads the state's resources on disk.
        snapshotEnd.join();
      }
    }
  }

  private long getUptimeMicros() {
    return uptimeOffsetMicros + options.monotonicNanos().getAsLong() / 1_000;
  }

  /** Starts an entry that has no blocks. */
  private LedgerEntry.Builder createStepEntry() {
    return LedgerEntry.newBuilder().setSequence(state.getRecordedSequence());
  }

  private LedgerEntry.Builder createEntry(DeliveryPlan.Step step, Position position)
      throws IOException {
    LedgerEntry.Builder entry =
        LedgerEntry.newBuilder()
            .setSequence(step.blocks().getLast().getSequence())
            .setNeedsConfirmation(true);
    if (step.rule().maxSkippedTimestamp() == Long.MAX_VALUE) {
      entry.setAreCommandsSkipped(true);
    } else {
      entry
          .setMaxSkippedTimestamp(step.rule().maxSkippedTimestamp())
          .addAllSkippedDecisions(step.rule().skippedDecisions());
    }
    for (DeliveredBlock block : step.blocks()) {
      BlockResults results = BlockResults.parseFrom(block.encodeBlock());
      List<ByteString> repeated =
          results.getResultsList().subList(0, block.getRepeatedResultCount());
      entry
          .addBlocks(results)
          .setRepeatedBranchCount(
              entry.getRepeatedBranchCount() + StreamBlock.selectApplied(repeated).size());
    }
    boolean isRewinding = state.getRecordedGeneration() != state.getGeneration();
    if (isRewinding && position.equals(state.getPosition(group))) {
      return entry;
    }
    byte[] proof = position.getProof().orElse(null);
    entry.setPosition(position.toString());
    return proof == null ? entry : entry.setProof(CommitProof.parseFrom(proof));
  }

  /** Follows a restored group, whose blocks after {@code sequence} replace the recorded ones. */
  private void rewindJournal(long sequence) throws IOException {
    LedgerRewind.Builder rewind =
        LedgerRewind.newBuilder()
            .setGeneration(journal.startGeneration(sequence + 1))
            .setSequence(sequence)
            .setPreviousSequence(state.getRecordedSequence());
    appendEntry(LedgerEntry.newBuilder().setSequence(sequence).setRewind(rewind));
  }

  private void appendEntry(LedgerEntry.Builder entry) throws IOException {
    if (assignment != null && !assignment.equals(state.findAssignment())) {
      entry.setAssignment(assignment);
    }
    entry.setDeliveredAtUs(getTimeMicros()).setUptimeUs(getUptimeMicros());
    journal.appendEntry(state.applyEntry(entry.build()));
  }

  private void appendDelivery(LedgerEntry.Builder entry) throws IOException {
    long violationCount = state.getViolationCount();
    appendEntry(entry);
    if (violationCount == 0 && state.getViolationCount() > 0) {
      LOGGER.error("Skipped a certified effect: {}", state.getStatus().getViolations(0));
    }
    if (journal.getLastSegmentSize() >= options.segmentBytes()) {
      journal.startSegment(entry.getSequence() + 1);
      startSnapshotIfDue();
    }
  }

  /**
   * A snapshot for every two snapshot sizes of journal bounds both replay time and extra writes.
   */
  private void startSnapshotIfDue() throws IOException {
    if (snapshotEnd.isDone()
        && journal.measureSegments(snapshotEnd.join()) >= 2 * snapshotFile.getSize()) {
      pruneRecord();
      GroupState copy = state.createCopy();
      List<Long> segmentKeys = journal.listSegmentKeys();
      snapshotEnd =
          CompletableFuture.supplyAsync(
              () -> {
                try (copy) {
                  snapshotFile.writeState(copy, segmentKeys);
                  return Segments.getNextKey(copy);
                } catch (IOException exception) {
                  throw new UncheckedIOException(exception);
                }
              },
              snapshotExecutor);
    }
  }
}
