package dev.fenceline.ledger;

import com.google.protobuf.ByteString;
import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.ledger.storage.Journal;
import dev.fenceline.ledger.storage.JournalView;
import dev.fenceline.ledger.storage.Segments;
import dev.fenceline.ledger.storage.SnapshotFile;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.LedgerRecovery;
import dev.fenceline.protocol.wire.LedgerRewind;
import dev.fenceline.protocol.wire.Outage;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable service for one group. State and stream position come from the same journal entries,
 * so recovery resumes exactly after the last effect that it kept. Not thread-safe.
 */
public final class GroupLedger implements Closeable {
  /**
   * The journal's limits.
   *
   * @param recordRetention how long the record keeps an entry
   * @param segmentBytes the size at which the journal starts a new segment
   */
  public record Options(Duration recordRetention, long segmentBytes) {
    public Options(Duration recordRetention) {
      this(recordRetention, 8 << 20);
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(GroupLedger.class);

  private final int group;
  private final Options options;
  private final Executor snapshotExecutor;
  private final SnapshotFile snapshotFile;
  private final GroupState state;
  private final Journal journal;

  /** Completes with the key of the segment after the latest snapshot, once that is durable. */
  private CompletableFuture<Long> snapshotEnd;

  /** Throws {@link IOException} if {@code directory} is missing, empty or damaged. */
  public GroupLedger(Path directory, int group, Options options, Executor snapshotExecutor)
      throws IOException {
    this.group = group;
    this.options = options;
    this.snapshotExecutor = snapshotExecutor;
    snapshotFile = new SnapshotFile(directory);
    state = snapshotFile.readState();
    long firstKey = Segments.getNextKey(state);
    snapshotEnd = CompletableFuture.completedFuture(firstKey);
    journal = Journal.open(directory, firstKey, state::applyEntry);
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
    if (previousSequence < state.getRecordedSequence()) {
      rewindJournal(previousSequence);
    }
    // An entry's commands are either all skipped or all executed.
    List<DeliveredBlock> blocks = delivery.blocks();
    int skippedCount =
        (int)
            blocks.stream()
                .filter(block -> state.getRecoveries().skipsCommandsAt(block.getSequence()))
                .count();
    if (skippedCount > 0 && skippedCount < blocks.size()) {
      appendDelivery(
          createEntry(blocks.subList(0, skippedCount), blocks.get(skippedCount - 1).getPosition()));
      blocks = blocks.subList(skippedCount, blocks.size());
    }
    appendDelivery(createEntry(blocks, delivery.position()));
  }

  public void setOutage(Outage outage) throws IOException {
    appendEntry(
        LedgerEntry.newBuilder().setSequence(state.getRecordedSequence()).setOutage(outage));
  }

  void addRecovery(LedgerRecovery recovery) throws IOException {
    appendEntry(
        LedgerEntry.newBuilder().setSequence(state.getRecordedSequence()).setRecovery(recovery));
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
      journal.deleteSegments(snapshotEnd.join(), Instant.now().minus(options.recordRetention()));
    }
  }

  @Override
  public void close() throws IOException {
    try (journal) {
      journal.sync();
      snapshotEnd.join();
    }
  }

  private LedgerEntry.Builder createEntry(List<DeliveredBlock> blocks, Position position)
      throws IOException {
    long sequence = blocks.getLast().getSequence();
    LedgerEntry.Builder entry =
        LedgerEntry.newBuilder()
            .setSequence(sequence)
            .setAreCommandsSkipped(state.getRecoveries().skipsCommandsAt(sequence));
    for (DeliveredBlock block : blocks) {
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
    journal.appendEntry(state.applyEntry(entry.setDeliveredAtUs(getTimeMicros()).build()));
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
      snapshotEnd =
          CompletableFuture.supplyAsync(
              () -> {
                try {
                  snapshotFile.writeState(copy);
                  return Segments.getNextKey(copy);
                } catch (IOException exception) {
                  throw new UncheckedIOException(exception);
                }
              },
              snapshotExecutor);
    }
  }
}
