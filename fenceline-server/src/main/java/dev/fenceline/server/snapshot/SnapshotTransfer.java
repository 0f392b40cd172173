package dev.fenceline.server.snapshot;

import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.SnapshotMessage;
import dev.fenceline.protocol.wire.SnapshotOffer;
import dev.fenceline.protocol.wire.SnapshotOfferRequest;
import dev.fenceline.server.storage.StateStore;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves this replica's checkpoints to peers, and replaces its state with one that 3 peers vouch
 * for. Deterministic, on the scheduler thread. docs/storage.md describes the protocol.
 */
public final class SnapshotTransfer {
  /** A download's unchecked chunks, one frame of 8 MiB above their limit, and 6 manifest pages. */
  public static final int MAX_HELD_BYTES = SnapshotDownload.MAX_WRITING_BYTES + (10 << 20);

  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotTransfer.class);
  private static final long RESEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MIN_STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int MAX_OFFERED_SEQUENCES = 1024;

  private final Environment environment;
  private final Scheduler scheduler;
  private final StateStore store;
  private final Runnable onInstalling;
  private final LongConsumer onInstalled;
  private final SnapshotPeers peers;
  private final RetainedCheckpoints checkpoints;
  private final SnapshotServer server;
  private final Map<Integer, Set<Long>> offers = new TreeMap<>();
  private long committedSequence;
  private long stallTimeoutNanos = MIN_STALL_TIMEOUT_NANOS;
  private long installedSequence;
  private long catchUpDeadlineNanos;
  private @Nullable SnapshotDownload download;

  /** Set while a snapshot is requested. */
  private Scheduler.@Nullable Timer resendTimer;

  /**
   * {@code store} must have received no checkpoint since it was opened.
   *
   * @param onInstalling runs before the store's state is replaced, and must end all reads of it
   */
  public SnapshotTransfer(
      Environment environment, StateStore store, Runnable onInstalling, LongConsumer onInstalled) {
    this.onInstalling = onInstalling;
    this.environment = environment;
    scheduler = environment.scheduler();
    this.store = store;
    this.onInstalled = onInstalled;
    peers = new SnapshotPeers(environment);
    checkpoints = new RetainedCheckpoints(environment, store);
    server = new SnapshotServer(environment, store, peers, checkpoints);
    retainDurableCheckpoint();
  }

  /** Takes ownership of {@code view}. */
  public void onCheckpointStored(long sequence, StateStore.View view) {
    checkpoints.addCheckpoint(sequence, view);
    if (installedSequence > 0 && scheduler.getMonotonicNanos() - catchUpDeadlineNanos < 0) {
      peers.broadcastMessage(
          SnapshotMessage.newBuilder()
              .setSequence(installedSequence)
              .setExecutedSequence(sequence));
    }
  }

  public void onMessage(int senderIndex, SnapshotMessage message) {
    long sequence = message.getSequence();
    SnapshotDownload matching =
        download != null && download.getSequence() == sequence ? download : null;
    switch (message.getKindCase()) {
      case OFFER_REQUEST -> server.onOfferRequest(senderIndex);
      case MANIFEST_REQUEST ->
          server.onManifestRequest(senderIndex, sequence, message.getManifestRequest());
      case CHUNK_REQUEST -> server.onChunkRequest(senderIndex, sequence, message.getChunkRequest());
      case EXECUTED_SEQUENCE ->
          server.onExecuted(senderIndex, sequence, message.getExecutedSequence());
      case OFFER -> onOffer(senderIndex, message.getOffer());
      case MANIFEST -> {
        if (matching != null) {
          matching.onManifest(senderIndex, message.getManifest());
        }
      }
      case CHUNK -> {
        if (matching != null) {
          matching.onChunk(senderIndex, message.getChunk());
        }
      }
      case KIND_NOT_SET -> {}
    }
  }

  /**
   * Tries until it has installed a snapshot above {@code newCommittedSequence}, or is cancelled.
   */
  public void requestSnapshot(long newCommittedSequence) {
    committedSequence = newCommittedSequence;
    if (download != null && download.getSequence() <= committedSequence) {
      abortDownload();
    }
    if (resendTimer == null) {
      stallTimeoutNanos = MIN_STALL_TIMEOUT_NANOS;
      resendRequests();
    }
  }

  public void cancelRequest() {
    abortDownload();
    if (resendTimer != null) {
      resendTimer.cancel();
      resendTimer = null;
    }
  }

  /** Returns the sequence after which blocks must stay in the log; Long.MAX_VALUE if none. */
  public long getOldestRetainedSequence() {
    return checkpoints.getOldestSequence();
  }

  /** An empty checkpoint yields a view, so that an idle group can serve one after a restart. */
  private void retainDurableCheckpoint() {
    long sequence = store.getDurableSequence();
    if (sequence > 0) {
      store.storeCheckpoint(new Checkpoint(sequence), view -> onCheckpointStored(sequence, view));
    }
  }

  private void resendRequests() {
    resendTimer = scheduler.schedule(RESEND_INTERVAL_NANOS, this::resendRequests);
    if (download == null) {
      startDownload();
    } else if (download.isStalled(stallTimeoutNanos)) {
      LOGGER.warn("the download of snapshot {} stalled; restarting it", download.getSequence());
      stallTimeoutNanos = Math.min(2 * stallTimeoutNanos, Pin.IDLE_TIMEOUT_NANOS);
      abortDownload();
    } else {
      download.resendRequests();
    }
    if (download == null) {
      peers.broadcastMessage(
          SnapshotMessage.newBuilder().setOfferRequest(SnapshotOfferRequest.getDefaultInstance()));
    }
  }

  private void onOffer(int senderIndex, SnapshotOffer offer) {
    if (resendTimer != null
        && download == null
        && offer.getSequencesCount() <= MAX_OFFERED_SEQUENCES) {
      offers.put(senderIndex, new TreeSet<>(offer.getSequencesList()));
      if (offers.size() >= Quorums.QUORUM) {
        startDownload();
      }
    }
  }

  /** Starts with the highest useful checkpoint that 3 peers offer, if there is one. */
  private void startDownload() {
    long sequence =
        offers.values().stream()
            .flatMap(Set::stream)
            .filter(candidate -> countOffers(candidate) >= Quorums.WEAK_QUORUM)
            .reduce(committedSequence, Math::max);
    if (sequence > committedSequence) {
      LOGGER.info("downloading the snapshot at sequence={}", sequence);
      download = new SnapshotDownload(sequence, environment, store, peers, this::installSnapshot);
      download.resendRequests();
    }
  }

  private long countOffers(long sequence) {
    return offers.values().stream().filter(offer -> offer.contains(sequence)).count();
  }

  private void abortDownload() {
    offers.clear();
    if (download != null) {
      download.abortDownload();
      download = null;
    }
  }

  private void installSnapshot(StateStore.Replacement replacement) {
    SnapshotDownload finished = Objects.requireNonNull(download);
    download = null;
    cancelRequest();
    installedSequence = finished.getSequence();
    catchUpDeadlineNanos =
        scheduler.getMonotonicNanos() + Pin.getCatchUpTimeoutNanos(finished.getProgressNanos());
    onInstalling.run();
    store.installReplacement(replacement, installedSequence);
    retainDurableCheckpoint();
    LOGGER.info(
        "installed the snapshot at sequence={} after {} ms",
        installedSequence,
        TimeUnit.NANOSECONDS.toMillis(finished.getProgressNanos()));
    onInstalled.accept(installedSequence);
  }
}
