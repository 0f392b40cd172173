package dev.fenceline.server.snapshot;

import dev.fenceline.engine.retention.StoredHistory;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.SnapshotContent;
import dev.fenceline.protocol.wire.SnapshotMessage;
import dev.fenceline.protocol.wire.SnapshotOffer;
import dev.fenceline.protocol.wire.SnapshotOfferRequest;
import dev.fenceline.server.storage.StateStore;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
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

  /** How long a request waits for offers, and for a pause of the backfill, despite commits. */
  private static final long OFFER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long DISK_FULL_RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int RESERVE_DIVISOR = 8;
  private static final long MAX_RESERVE_BYTES = 128L << 20;

  /** Below {@code min_free_disk_bytes}: a nearly full group may need this replica to prune. */
  private final long reserveBytes;

  private final Environment environment;
  private final Scheduler scheduler;
  private final StateStore store;
  private final Runnable onInstalling;
  private final LongConsumer onInstalled;
  private final SnapshotPeers peers;
  private final RetainedCheckpoints checkpoints;
  private final SnapshotServer server;
  private final HistoryBackfill backfill;
  private final SnapshotOffers offers = new SnapshotOffers();
  private long committedSequence;
  private long requestNanos;
  private long earliestDownloadNanos;
  private long stallTimeoutNanos = SnapshotDownload.MIN_STALL_TIMEOUT_NANOS;
  private long installedSequence;
  private long catchUpDeadlineNanos;
  private @Nullable SnapshotDownload<StateStore.Replacement> download;

  /** Set if the group's chain does not extend the stored checkpoint, as after a lossy restore. */
  private boolean isBaseForeign;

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
    long minFreeBytes = environment.config().getSetting(Setting.MIN_FREE_DISK_BYTES);
    reserveBytes = Math.min(minFreeBytes / RESERVE_DIVISOR, MAX_RESERVE_BYTES);
    earliestDownloadNanos = scheduler.getMonotonicNanos();
    peers = new SnapshotPeers(environment);
    checkpoints = new RetainedCheckpoints(environment, store, reserveBytes);
    server = new SnapshotServer(environment, store, peers, checkpoints);
    backfill = new HistoryBackfill(environment, store, peers, checkpoints);
    retainDurableCheckpoint();
    backfill.resumeBackfill();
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
    SnapshotScope scope = SnapshotScope.fromMessage(message);
    switch (message.getKindCase()) {
      case OFFER_REQUEST -> {
        // A recipient may discard its own history, so only a replica that has all of it offers.
        if (countMissingHistoryBlocks() == 0) {
          server.onOfferRequest(senderIndex);
        }
      }
      case MANIFEST_REQUEST ->
          server.onManifestRequest(senderIndex, scope, message.getManifestRequest());
      case CHUNK_REQUEST -> server.onChunkRequest(senderIndex, scope, message.getChunkRequest());
      case PROBE_REQUEST -> {
        if (message.getContent() != SnapshotContent.UNRECOGNIZED) {
          server.onProbeRequest(senderIndex, scope, message.getProbeRequest());
        }
      }
      case EXECUTED_SEQUENCE ->
          server.onExecuted(senderIndex, scope.sequence(), message.getExecutedSequence());
      case OFFER -> onOffer(senderIndex, message.getOffer());
      case MANIFEST, CHUNK, PROBE_REPLY -> {
        if (download == null) {
          backfill.onReply(senderIndex, message);
        } else if (message.hasChunk()
            && download.hasAcceptedManifest()
            && store.getFreeDiskBytes() < reserveBytes) {
          postponeDownload();
        } else {
          download.onReply(senderIndex, message);
        }
      }
      case KIND_NOT_SET -> {}
    }
  }

  /**
   * Tries until it has installed a snapshot above {@code newCommittedSequence}, or {@link
   * #onBlocksCommitted} ends the request.
   */
  public void requestSnapshot(long newCommittedSequence) {
    committedSequence = newCommittedSequence;
    requestNanos = scheduler.getMonotonicNanos();
    if (download != null && download.getScope().sequence() <= committedSequence) {
      abortDownload();
    }
    if (resendTimer == null) {
      stallTimeoutNanos = SnapshotDownload.MIN_STALL_TIMEOUT_NANOS;
      resendRequests();
    }
  }

  /**
   * Ends a request whose checkpoint the commits have reached, or that has found none. A faulty peer
   * can supply single blocks, so an earlier commit does not end it.
   */
  public void onBlocksCommitted(long newCommittedSequence) {
    committedSequence = newCommittedSequence;
    if (download == null
        ? scheduler.getMonotonicNanos() - requestNanos > OFFER_TIMEOUT_NANOS
        : download.getScope().sequence() <= committedSequence) {
      cancelRequest();
    }
  }

  void cancelRequest() {
    abortDownload();
    if (resendTimer != null) {
      resendTimer.cancel();
      resendTimer = null;
    }
  }

  /** Returns an upper bound, which is 0 only if the history is complete and durable. */
  public long countMissingHistoryBlocks() {
    return backfill.countMissingBlocks();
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
    resendTimer = scheduler.schedule(SnapshotDownload.RESEND_INTERVAL_NANOS, this::resendRequests);
    if (download == null) {
      startDownload();
    } else if (download.isStalled(stallTimeoutNanos)) {
      LOGGER.warn("the download of {} stalled; restarting it", download.getScope());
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
    if (resendTimer != null && download == null && offers.addOffer(senderIndex, offer)) {
      startDownload();
    }
  }

  /**
   * Frees the incomplete generation and a damaged state, since a write to a full disk would stop
   * the replica.
   */
  private void postponeDownload() {
    LOGGER.warn(
        "postponing the snapshot download: the free disk space is below {} bytes", reserveBytes);
    earliestDownloadNanos = scheduler.getMonotonicNanos() + DISK_FULL_RETRY_NANOS;
    abortDownload();
    AtomicBoolean isReclaimed = new AtomicBoolean();
    store.runInBackground(
        () -> isReclaimed.set(store.reclaimDamagedState()),
        () -> {
          if (isReclaimed.get()) {
            earliestDownloadNanos = scheduler.getMonotonicNanos();
          }
        });
  }

  private void startDownload() {
    if (scheduler.getMonotonicNanos() - earliestDownloadNanos < 0) {
      offers.clear();
      return;
    }
    Receipt base = isBaseForeign ? null : StoredHistory.readIndexedBase(store);
    SnapshotScope scope =
        offers.selectScope(base == null ? 0 : base.getSequence(), committedSequence);
    if (scope == null || !backfill.tryPause()) {
      return;
    }
    LOGGER.info("downloading {}", scope);
    download =
        new SnapshotDownload<>(
            scope,
            environment,
            store,
            peers,
            new ChunkSources(scheduler),
            scope.isChanges() ? store::cloneState : store::createReplacement,
            (replacement, writer) -> {
              isBaseForeign =
                  scope.isChanges() && !writer.extendsReceipt(Objects.requireNonNull(base));
              if (isBaseForeign) {
                LOGGER.warn("{} do not extend this replica's state; replacing all of it", scope);
                abortDownload();
                return;
              }
              if (scope.isLiveState() && writer.getFirstSequence() > 1) {
                StoredHistory.writeBoundary(replacement, writer.getFirstSequence());
              }
              installSnapshot(replacement);
            });
    download.resendRequests();
  }

  private void abortDownload() {
    offers.clear();
    if (download != null) {
      download.abortDownload();
      download = null;
      backfill.resumeBackfill();
    }
  }

  private void installSnapshot(StateStore.Replacement replacement) {
    SnapshotDownload<?> finished = Objects.requireNonNull(download);
    download = null;
    cancelRequest();
    installedSequence = finished.getScope().sequence();
    catchUpDeadlineNanos =
        scheduler.getMonotonicNanos() + Pin.getCatchUpTimeoutNanos(finished.getProgressNanos());
    onInstalling.run();
    store.installReplacement(replacement, installedSequence);
    retainDurableCheckpoint();
    LOGGER.info(
        "installed {}: {} bytes in {} ms",
        finished.getScope(),
        finished.getReceivedByteCount(),
        TimeUnit.NANOSECONDS.toMillis(finished.getProgressNanos()));
    backfill.resumeBackfill();
    onInstalled.accept(installedSequence);
  }
}
