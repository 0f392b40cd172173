package dev.fenceline.server.snapshot;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.SnapshotChunk;
import dev.fenceline.protocol.wire.SnapshotManifest;
import dev.fenceline.protocol.wire.SnapshotMessage;
import dev.fenceline.server.storage.StateStore;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers snapshot requests. It reads one chunk at a time in the background, takes requesters in
 * turn and limits its total read rate, so no requester can overload it or starve another.
 */
final class SnapshotServer {
  private static final int MAX_KEY_BYTES = 64 << 10;
  private static final long MIN_READ_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long WRITABILITY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Each requester has one queue for its manifest and one for its chunks. */
  private static final int QUEUE_COUNT = 2 * Quorums.GROUP_SIZE;

  /** Only a read for a manifest has a digest. */
  private record ChunkRead(ChunkCodec.EncodedChunk encoded, ByteString digest) {}

  private final Scheduler scheduler;
  private final StateStore store;
  private final SnapshotPeers peers;
  private final RetainedCheckpoints checkpoints;
  private final int chunkBytes;
  private final long bytesPerSecond;

  /** The requesters whose latest request is for history, which needs no checkpoint and no block. */
  private final Map<Integer, Pin> historyPins = new TreeMap<>();

  private int lastQueueIndex;
  private boolean isBusy;

  SnapshotServer(
      Environment environment,
      StateStore store,
      SnapshotPeers peers,
      RetainedCheckpoints checkpoints) {
    scheduler = environment.scheduler();
    this.store = store;
    this.peers = peers;
    this.checkpoints = checkpoints;
    chunkBytes = (int) environment.config().getSetting(Setting.SNAPSHOT_CHUNK_BYTES);
    bytesPerSecond = environment.config().getSetting(Setting.SNAPSHOT_BYTES_PER_SECOND);
  }

  void onOfferRequest(int requesterIndex) {
    sendIfWritable(
        requesterIndex, SnapshotMessage.newBuilder().setOffer(checkpoints.createOffer()));
  }

  void onManifestRequest(int requesterIndex, SnapshotScope scope, ByteString fromKey) {
    Pin pin = acquirePin(requesterIndex, scope, fromKey);
    if (pin != null) {
      pin.requestPage(fromKey);
      sendManifestIfComplete(requesterIndex, pin);
      startIfIdle();
    }
  }

  void onChunkRequest(int requesterIndex, SnapshotScope scope, ByteString fromKey) {
    Pin pin = acquirePin(requesterIndex, scope, fromKey);
    if (pin != null) {
      pin.requestChunk(fromKey);
      startIfIdle();
    }
  }

  void onProbeRequest(int requesterIndex, SnapshotScope scope, long requestNanos) {
    Pin pin = checkpoints.getPin(requesterIndex);
    if (pin != null && pin.getScope().equals(scope)) {
      pin.recordRequest(scheduler.getMonotonicNanos());
    }
    sendIfWritable(requesterIndex, scope.createMessage().setProbeReply(requestNanos));
  }

  void onExecuted(int requesterIndex, long sequence, long executedSequence) {
    Pin pin = checkpoints.getPin(requesterIndex);
    if (pin != null && pin.getSequence() == sequence) {
      pin.recordRequest(scheduler.getMonotonicNanos());
      pin.recordExecuted(executedSequence, scheduler.getMonotonicNanos());
    }
  }

  private @Nullable Pin acquirePin(int requesterIndex, SnapshotScope scope, ByteString fromKey) {
    if (!scope.isValid() || fromKey.isEmpty() || fromKey.size() > MAX_KEY_BYTES) {
      return null;
    }
    if (!scope.isHistory()) {
      historyPins.remove(requesterIndex);
      return checkpoints.acquirePin(requesterIndex, scope);
    }
    Pin pin = historyPins.get(requesterIndex);
    if (pin == null || !pin.getScope().equals(scope)) {
      pin = new Pin(scope, scheduler.getMonotonicNanos());
      historyPins.put(requesterIndex, pin);
    }
    pin.recordRequest(scheduler.getMonotonicNanos());
    return pin;
  }

  private void startIfIdle() {
    if (!isBusy) {
      serveNextQueue();
    }
  }

  private void serveNextQueue() {
    isBusy = true;
    boolean isAwaitingWritability = false;
    for (int step = 0; step < QUEUE_COUNT; step++) {
      lastQueueIndex = (lastQueueIndex + 1) % QUEUE_COUNT;
      int requesterIndex = lastQueueIndex / 2;
      boolean isManifestQueue = lastQueueIndex % 2 == 0;
      Pin pin = historyPins.getOrDefault(requesterIndex, checkpoints.getPin(requesterIndex));
      if (pin == null || pin.isIdle(scheduler.getMonotonicNanos())) {
        continue;
      }
      if (isManifestQueue && !pin.getManifestCursor().isEmpty()) {
        extendManifest(requesterIndex, pin);
        return;
      }
      if (!isManifestQueue && pin.hasQueuedChunks()) {
        if (peers.isWritable(requesterIndex)) {
          sendChunk(requesterIndex, pin);
          return;
        }
        isAwaitingWritability = true;
      }
    }
    isBusy = isAwaitingWritability;
    if (isAwaitingWritability) {
      scheduler.schedule(WRITABILITY_POLL_NANOS, this::serveNextQueue);
    }
  }

  private void extendManifest(int requesterIndex, Pin pin) {
    ByteString cursor = pin.getManifestCursor();
    readChunk(
        pin,
        cursor,
        ChunkCodec::computeDigest,
        read -> {
          if (cursor.equals(pin.getManifestCursor())) {
            pin.addToManifest(read.encoded, read.digest);
            sendManifestIfComplete(requesterIndex, pin);
          }
        });
  }

  private void sendChunk(int requesterIndex, Pin pin) {
    readChunk(
        pin,
        pin.takeChunkKey(),
        _ -> ByteString.EMPTY,
        read ->
            peers.sendMessage(
                requesterIndex, pin.getScope().createMessage().setChunk(read.encoded.chunk())));
  }

  private void readChunk(
      Pin pin,
      ByteString fromKey,
      Function<SnapshotChunk, ByteString> computeDigest,
      Consumer<ChunkRead> onRead) {
    SnapshotScope scope = pin.getScope();
    StateReader state = scope.isHistory() ? store : checkpoints.getView(pin);
    long startNanos = scheduler.getMonotonicNanos();
    AtomicReference<ChunkRead> result = new AtomicReference<>();
    store.runInBackground(
        () -> {
          ChunkCodec.EncodedChunk encoded = ScopedRows.readChunk(state, scope, fromKey, chunkBytes);
          if (encoded != null) {
            result.set(new ChunkRead(encoded, computeDigest.apply(encoded.chunk())));
          }
        },
        () -> {
          ChunkRead read = result.get();
          if (read == null) {
            pin.abandonPage();
          } else {
            onRead.accept(read);
          }
          int readBytes = read == null ? chunkBytes : read.encoded.chunk().getRows().size();
          long intervalNanos = TimeUnit.SECONDS.toNanos(readBytes) / bytesPerSecond;
          long elapsedNanos = scheduler.getMonotonicNanos() - startNanos;
          scheduler.schedule(
              Math.max(0, Math.max(intervalNanos, MIN_READ_INTERVAL_NANOS) - elapsedNanos),
              this::serveNextQueue);
        });
  }

  private void sendManifestIfComplete(int requesterIndex, Pin pin) {
    SnapshotManifest manifest = pin.getManifest();
    if (manifest != null) {
      sendIfWritable(requesterIndex, pin.getScope().createMessage().setManifest(manifest));
    }
  }

  private void sendIfWritable(int requesterIndex, SnapshotMessage.Builder message) {
    if (peers.isWritable(requesterIndex)) {
      peers.sendMessage(requesterIndex, message);
    }
  }
}
