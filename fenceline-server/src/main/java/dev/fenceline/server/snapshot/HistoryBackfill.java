package dev.fenceline.server.snapshot;

import dev.fenceline.engine.retention.StoredHistory;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.SnapshotMessage;
import dev.fenceline.server.storage.StateStore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the results below the {@linkplain StoredHistory backfill boundary} into the current
 * state, newest first. The boundary falls after each complete range of blocks, so a restart repeats
 * only the ranges that were not durable.
 */
final class HistoryBackfill {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryBackfill.class);

  /** Ranges double between these sizes, so an interruption loses about half of the work at most. */
  private static final long MIN_RANGE_BLOCK_COUNT = 16;

  private static final long MAX_RANGE_BLOCK_COUNT = 1 << 16;

  /** The backfill runs this long between two pauses, so that snapshots cannot starve it. */
  private static final long MIN_RUN_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Environment environment;
  private final Scheduler scheduler;
  private final StateStore store;
  private final SnapshotPeers peers;
  private final RetainedCheckpoints checkpoints;
  private ChunkSources sources;
  private @Nullable SnapshotDownload<StateStore.RowWriter> download;

  /** Set while the backfill runs. */
  private Scheduler.@Nullable Timer resendTimer;

  private long resumeNanos;
  private long rangeBlockCount;
  private long stallTimeoutNanos = SnapshotDownload.MIN_STALL_TIMEOUT_NANOS;
  private boolean isMovingBoundary;

  HistoryBackfill(
      Environment environment,
      StateStore store,
      SnapshotPeers peers,
      RetainedCheckpoints checkpoints) {
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.store = store;
    this.peers = peers;
    this.checkpoints = checkpoints;
    this.sources = new ChunkSources(scheduler);
  }

  /** Returns an upper bound, which is 0 only if the history is complete and durable. */
  long countMissingBlocks() {
    return Math.max(isMovingBoundary ? 1 : 0, StoredHistory.countMissingBlocks(store));
  }

  /** Starts to fetch, unless it is doing so or the history is complete. */
  void resumeBackfill() {
    if (resendTimer == null && !StoredHistory.isComplete(store)) {
      resumeNanos = scheduler.getMonotonicNanos();
      resendTimer = scheduler.schedule(0, this::resendRequests);
      abortRange();
    }
  }

  /** Stops until {@link #resumeBackfill}, or returns false if it is too early for that. */
  boolean tryPause() {
    if (resendTimer != null && scheduler.getMonotonicNanos() - resumeNanos < MIN_RUN_NANOS) {
      return false;
    }
    stopBackfill();
    return true;
  }

  void onReply(int senderIndex, SnapshotMessage message) {
    if (download == null) {
      sources.onReply(senderIndex, message);
    } else {
      download.onReply(senderIndex, message);
    }
  }

  private void stopBackfill() {
    abortRange();
    if (resendTimer != null) {
      resendTimer.cancel();
      resendTimer = null;
    }
  }

  private void abortRange() {
    if (download != null) {
      download.abortDownload();
      download = null;
    }
    sources = new ChunkSources(scheduler);
    rangeBlockCount = MIN_RANGE_BLOCK_COUNT;
  }

  private void resendRequests() {
    resendTimer = scheduler.schedule(SnapshotDownload.RESEND_INTERVAL_NANOS, this::resendRequests);
    // The peers do not answer for a range whose first block they have pruned meanwhile.
    if (download != null && download.isStalled(stallTimeoutNanos)) {
      stallTimeoutNanos = Math.min(2 * stallTimeoutNanos, Pin.IDLE_TIMEOUT_NANOS);
      abortRange();
    }
    // A write to a full disk would stop the replica, which can vote without its history.
    if (store.isNearlyFull()) {
      abortRange();
    }
    if (download == null) {
      startRange();
    } else {
      download.resendRequests();
    }
  }

  private void startRange() {
    if (resendTimer == null || isMovingBoundary) {
      return;
    }
    long boundary = StoredHistory.readBoundary(store);
    long firstSequence =
        Math.max(StoredHistory.readFirstRetainedSequence(store), boundary - rangeBlockCount);
    if (boundary == StoredHistory.COMPLETE) {
      LOGGER.info("the history is complete");
      stopBackfill();
    } else if (firstSequence >= boundary) {
      moveBoundary(boundary);
    } else if (!store.isNearlyFull()) {
      rangeBlockCount = Math.min(2 * rangeBlockCount, MAX_RANGE_BLOCK_COUNT);
      download =
          new SnapshotDownload<>(
              SnapshotScope.ofHistory(firstSequence, boundary - 1),
              environment,
              store,
              peers,
              sources,
              store::openWriter,
              (writer, _) -> finishRange(writer, firstSequence));
      download.resendRequests();
    }
  }

  private void finishRange(StateStore.RowWriter writer, long firstSequence) {
    download = null;
    stallTimeoutNanos = SnapshotDownload.MIN_STALL_TIMEOUT_NANOS;
    store.runInBackground(writer::close, () -> {});
    moveBoundary(firstSequence);
  }

  /** Background work runs in order, so this precedes the chunks of any later snapshot. */
  private void moveBoundary(long sequence) {
    isMovingBoundary = true;
    store.runInBackground(
        () -> {
          long retainedSequence = StoredHistory.readFirstRetainedSequence(store);
          try (StateStore.RowWriter writer = store.openWriter()) {
            if (sequence > retainedSequence) {
              StoredHistory.writeBoundary(writer, sequence);
              return;
            }
            // Rows may have arrived after the checkpoint that pruned their blocks.
            for (byte space : new byte[] {StateReader.OUTBOX_SPACE, StateReader.PROOF_SPACE}) {
              writer.deleteRange(
                  StateReader.createSequenceKey(space, 1),
                  StateReader.createSequenceKey(space, retainedSequence));
            }
            StoredHistory.writeBoundary(writer, StoredHistory.COMPLETE);
          }
        },
        this::flushIfComplete);
  }

  /** An idle group takes no checkpoint, which would flush the rows and renew the offered view. */
  private void flushIfComplete() {
    if (!StoredHistory.isComplete(store)) {
      finishBoundaryMove();
      return;
    }
    store.flushRows(
        (view, sequence) -> {
          checkpoints.addCheckpoint(sequence, view);
          finishBoundaryMove();
        });
  }

  private void finishBoundaryMove() {
    isMovingBoundary = false;
    startRange();
  }
}
