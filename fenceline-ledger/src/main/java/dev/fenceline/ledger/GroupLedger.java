package dev.fenceline.ledger;

import com.google.protobuf.ByteString;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.ledger.storage.Journal;
import dev.fenceline.ledger.storage.JournalView;
import dev.fenceline.ledger.storage.SnapshotFile;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.Outage;
import dev.fenceline.protocol.wire.Result;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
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

  /** Keeps an entry well below the frame limit, so that a record page can carry it. */
  private static final int ENTRY_BYTES = 1 << 20;

  private final Options options;
  private final Executor snapshotExecutor;
  private final SnapshotFile snapshotFile;
  private final GroupState state;
  private final Journal journal;

  /** Completes with the first block after the latest snapshot, once that snapshot is durable. */
  private CompletableFuture<Long> snapshotEnd;

  public GroupLedger(Path directory, Options options, Executor snapshotExecutor)
      throws IOException {
    this.options = options;
    this.snapshotExecutor = snapshotExecutor;
    Files.createDirectories(directory);
    Journal.syncDirectory(Objects.requireNonNull(directory.toAbsolutePath().getParent()));
    snapshotFile = new SnapshotFile(directory);
    state = snapshotFile.readState();
    long firstSequence = state.getPosition().sequence() + 1;
    snapshotEnd = CompletableFuture.completedFuture(firstSequence);
    journal = Journal.recover(directory, firstSequence, state::applyEntry);
  }

  static long getTimeMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  /** Applies the blocks that follow the current position. {@code proof} is for the last one. */
  public void applyBlocks(List<StreamBlock> blocks, @Nullable CommitProof proof)
      throws IOException {
    long firstSequence = blocks.getFirst().receipt().getSequence();
    if (firstSequence != state.getPosition().sequence() + 1) {
      throw new IllegalStateException(
          "block sequence=%d does not follow the applied sequence=%d"
              .formatted(firstSequence, state.getPosition().sequence()));
    }
    LedgerEntry.Builder entry = LedgerEntry.newBuilder();
    long byteCount = 0;
    for (StreamBlock block : blocks) {
      if (byteCount >= ENTRY_BYTES) {
        appendDelivery(entry);
        entry = LedgerEntry.newBuilder();
        byteCount = 0;
      }
      entry.setSequence(block.receipt().getSequence());
      for (ByteString result : block.results()) {
        if (StreamBlock.getKind(result) == Result.KindCase.APPLIED) {
          entry.addResults(result);
          byteCount += result.size();
        }
      }
    }
    appendDelivery(proof == null ? entry : entry.setProof(proof));
  }

  public void setOutage(Outage outage) throws IOException {
    journal.appendEntry(
        state.applyEntry(
            LedgerEntry.newBuilder()
                .setSequence(state.getPosition().sequence())
                .setDeliveredAtUs(getTimeMicros())
                .setOutage(outage)
                .build()));
  }

  /** Syncs first, so that nothing outside the process sees a state that a power loss can undo. */
  public GroupState getDurableState() throws IOException {
    journal.sync();
    return state;
  }

  public JournalView createRecordView(long fromSequence) throws IOException {
    return journal.createView(fromSequence);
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

  private void appendDelivery(LedgerEntry.Builder entry) throws IOException {
    long violationCount = state.getViolationCount();
    journal.appendEntry(state.applyEntry(entry.setDeliveredAtUs(getTimeMicros()).build()));
    if (violationCount == 0 && state.getViolationCount() > 0) {
      LOGGER.error("Skipped a certified effect: {}", state.getStatus().getViolations(0));
    }
    if (journal.getLastSegmentSize() >= options.segmentBytes()) {
      journal.startSegment(entry.getSequence() + 1);
      startSnapshotIfDue(entry.getSequence() + 1);
    }
  }

  /**
   * A snapshot for every two snapshot sizes of journal bounds both replay time and extra writes.
   */
  private void startSnapshotIfDue(long nextSequence) throws IOException {
    if (snapshotEnd.isDone()
        && journal.measureSegments(snapshotEnd.join()) >= 2 * snapshotFile.getSize()) {
      pruneRecord();
      GroupState copy = state.createCopy();
      snapshotEnd =
          CompletableFuture.supplyAsync(
              () -> {
                try {
                  snapshotFile.writeState(copy);
                  return nextSequence;
                } catch (IOException exception) {
                  throw new UncheckedIOException(exception);
                }
              },
              snapshotExecutor);
    }
  }
}
