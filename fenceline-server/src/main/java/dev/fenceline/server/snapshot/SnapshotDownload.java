package dev.fenceline.server.snapshot;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.SnapshotChunk;
import dev.fenceline.protocol.wire.SnapshotManifest;
import dev.fenceline.protocol.wire.SnapshotManifestPage;
import dev.fenceline.protocol.wire.SnapshotMessage;
import dev.fenceline.server.storage.StateStore;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to download one scope into a target of type {@code T}. It collects the manifest page
 * by page, ahead of the chunks, so its memory does not depend on the size of the state.
 */
final class SnapshotDownload<T extends StateStore.RowWriter> {
  static final long RESEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  static final long MIN_STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotDownload.class);
  private static final int MAX_WRITING_CHUNKS = 8;

  /** While this many chunks are pending, a slower peer may still vouch for their last page. */
  private static final int MIN_AMPLE_CHUNK_COUNT = Pin.CHUNKS_PER_PAGE * 3 / 4;

  /** At 0.5 Mbit/s, 6 sources take up to 226 s for a chunk of the maximum size each. */
  private static final long SHARED_LINK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(240);

  /** No chunk is requested or kept while this much waits for its check and its write. */
  static final int MAX_WRITING_BYTES = 8 << 20;

  private static final class PendingChunk {
    final ManifestPage page;
    final int index;
    final ByteString digest;
    final BitSet requestedSources = new BitSet();
    boolean isWriting;

    PendingChunk(ManifestPage page, int index, ByteString digest) {
      this.page = page;
      this.index = index;
      this.digest = digest;
    }
  }

  private final SnapshotScope scope;
  private final Scheduler scheduler;
  private final StateStore store;
  private final SnapshotPeers peers;
  private final Supplier<T> openTarget;
  private final BiConsumer<T, ScopedWriter> onComplete;
  private final ChunkSources sources;
  private final long startNanos;
  private final Map<ByteString, PendingChunk> pendingChunks = new LinkedHashMap<>();

  /** The sources that have lost a request since the last progress. */
  private final BitSet sourcesWithLoss = new BitSet();

  /** The peers that have been asked for {@link #page}. */
  private final BitSet pageRequestPeers = new BitSet();

  /** Used only by background work. */
  private final CertificateVerifier verifier;

  /** Used only by background work. */
  private final PartialRows partialRows = new PartialRows();

  /** Background work opens both, since a clone of a large database takes seconds. */
  private @Nullable T target;

  private @Nullable ScopedWriter writer;

  private ManifestPage page = new ManifestPage(ChunkCodec.FIRST_KEY);
  private @Nullable ManifestPage previousPage;
  private long receivedByteCount;
  private long lastProgressNanos;
  private long lastUpdateNanos;

  /**
   * The time without this process's pauses, since the start or since the last pause that exceeded
   * the pins' idle timeout.
   */
  private long activeNanos;

  private long activeNanosAtProgress;

  private int writingCount;
  private long writingByteCount;
  private boolean isEnded;

  SnapshotDownload(
      SnapshotScope scope,
      Environment environment,
      StateStore store,
      SnapshotPeers peers,
      ChunkSources sources,
      Supplier<T> openTarget,
      BiConsumer<T, ScopedWriter> onComplete) {
    this.scope = scope;
    this.openTarget = openTarget;
    scheduler = environment.scheduler();
    this.store = store;
    this.peers = peers;
    this.onComplete = onComplete;
    this.sources = sources;
    // A chunk's proof must match one of its rows, on which 3 current members agree.
    verifier = environment.createVerifier().withExpiredKeys();
    startNanos = scheduler.getMonotonicNanos();
    lastProgressNanos = startNanos;
    lastUpdateNanos = startNanos;
  }

  SnapshotScope getScope() {
    return scope;
  }

  /** Returns whether 3 peers have sent the same first page of the manifest. */
  boolean hasAcceptedManifest() {
    return previousPage != null || page.getAccepted() != null;
  }

  long getReceivedByteCount() {
    return receivedByteCount;
  }

  /** Returns the time from the start to the last progress. */
  long getProgressNanos() {
    return lastProgressNanos - startNanos;
  }

  /**
   * The more work a restart would lose, the longer it waits, up to the peers' idle timeout. It also
   * waits that long for a chunk that may be in transit, unless 3 sources have lost requests or
   * lied, and longer if 3 are late, since one of them is honest.
   */
  boolean isStalled(long minimumTimeoutNanos) {
    long failedSourceCount =
        peers.listIndexes().stream()
            .filter(index -> sourcesWithLoss.get(index) || sources.isExcluded(index))
            .count();
    boolean isChunkInTransit =
        failedSourceCount < Quorums.WEAK_QUORUM
            && pendingChunks.keySet().stream().anyMatch(key -> sources.hasOpenRequest(scope, key));
    boolean isLinkSlow = sources.findLateSources().cardinality() >= Quorums.WEAK_QUORUM;
    long transitTimeoutNanos = isLinkSlow ? SHARED_LINK_TIMEOUT_NANOS : Pin.IDLE_TIMEOUT_NANOS;
    long timeoutNanos =
        isChunkInTransit
            ? transitTimeoutNanos
            : Math.min(
                Math.max(minimumTimeoutNanos, activeNanosAtProgress), Pin.IDLE_TIMEOUT_NANOS);
    return writingCount == 0 && scheduler.getMonotonicNanos() - lastProgressNanos > timeoutNanos;
  }

  /** Sends the requests that are due, including those that have timed out. */
  void resendRequests() {
    updateActiveTime();
    sourcesWithLoss.or(sources.updateDisconnected(peers.findDisconnected()));
    // Copies of a manifest page would queue behind the chunks of a late source.
    BitSet lateSources = sources.findLateSources();
    for (int index : peers.listIndexes()) {
      if (lateSources.get(index)) {
        peers.sendMessage(
            index, scope.createMessage().setProbeRequest(scheduler.getMonotonicNanos()));
      } else {
        requestPage(index);
      }
    }
    requestChunks();
  }

  void abortDownload() {
    isEnded = true;
    store.runInBackground(this::closeTarget, () -> {});
  }

  private void closeTarget() {
    if (target != null) {
      target.close();
    }
  }

  /** Handles a manifest, a chunk or a probe reply. One of another scope only closes requests. */
  void onReply(int senderIndex, SnapshotMessage message) {
    if (sources.onReply(senderIndex, message)) {
      sourcesWithLoss.set(senderIndex);
    }
    if (!scope.equals(SnapshotScope.fromMessage(message))) {
      return;
    }
    if (message.hasManifest()) {
      onManifest(senderIndex, message.getManifest());
    } else if (message.hasChunk()) {
      onChunk(senderIndex, message.getChunk());
    }
  }

  private void onManifest(int senderIndex, SnapshotManifest manifest) {
    if (previousPage != null) {
      previousPage.addManifest(senderIndex, manifest);
    }
    if (page.addManifest(senderIndex, manifest)) {
      recordProgress();
      SnapshotManifestPage accepted = manifest.getPage();
      for (int index = 0; index < accepted.getFromKeysCount(); index++) {
        pendingChunks.put(
            accepted.getFromKeys(index), new PendingChunk(page, index, accepted.getDigests(index)));
      }
    }
    advanceDownload();
  }

  /** Also accepts a reply that arrives after its timeout, so that a slow link makes progress. */
  private void onChunk(int senderIndex, SnapshotChunk reply) {
    PendingChunk chunk = pendingChunks.get(reply.getFromKey());
    if (chunk == null
        || chunk.isWriting
        || !chunk.requestedSources.get(senderIndex)
        || sources.isExcluded(senderIndex)) {
      return;
    }
    if (writingByteCount >= MAX_WRITING_BYTES) {
      // It is requested again when a write ends.
      return;
    }
    writingByteCount += reply.getSerializedSize();
    chunk.isWriting = true;
    writingCount++;
    boolean isLastChunk =
        isManifestComplete() && pendingChunks.values().stream().allMatch(other -> other.isWriting);
    boolean hasAllProofs =
        reply.getProofsCount() == chunk.page.getProofCount(senderIndex, chunk.index);
    AtomicBoolean isValid = new AtomicBoolean();
    store.runInBackground(
        () -> isValid.set(hasAllProofs && writeChunk(reply, chunk.digest, isLastChunk)),
        () -> onChunkChecked(senderIndex, reply, chunk, isValid.get()));
  }

  /** Runs in the background. The flush after the last chunk keeps the installation short. */
  private boolean writeChunk(SnapshotChunk reply, ByteString digest, boolean isLastChunk) {
    if (target == null || writer == null) {
      target = openTarget.get();
      writer = new ScopedWriter(scope, target);
    }
    boolean isValid = ChunkCodec.writeChunk(reply, digest, verifier, partialRows, writer);
    if (isValid && isLastChunk) {
      target.flushRows();
    }
    return isValid;
  }

  private boolean isManifestComplete() {
    SnapshotManifestPage accepted = page.getAccepted();
    return accepted != null && accepted.getNextKey().isEmpty();
  }

  private void onChunkChecked(
      int source, SnapshotChunk reply, PendingChunk chunk, boolean isValid) {
    writingCount--;
    writingByteCount -= reply.getSerializedSize();
    chunk.isWriting = false;
    if (isEnded) {
      return;
    }
    if (isValid) {
      pendingChunks.remove(reply.getFromKey());
      receivedByteCount += reply.getSerializedSize();
      recordProgress();
    } else {
      LOGGER.warn("replica index={} sent an invalid chunk of {}", source, scope);
      sources.excludeSource(source);
    }
    advanceDownload();
  }

  private void updateActiveTime() {
    long elapsedNanos = scheduler.getMonotonicNanos() - lastUpdateNanos;
    lastUpdateNanos += elapsedNanos;
    if (elapsedNanos > Pin.IDLE_TIMEOUT_NANOS) {
      // The pins may have expired, so the earlier progress no longer justifies a long timeout.
      activeNanos = 0;
    } else {
      // The resend timer runs far more often, so the rest of a longer interval is a pause.
      activeNanos += Math.min(elapsedNanos, MIN_STALL_TIMEOUT_NANOS);
    }
  }

  private void recordProgress() {
    updateActiveTime();
    activeNanosAtProgress = activeNanos;
    lastProgressNanos = scheduler.getMonotonicNanos();
    sourcesWithLoss.clear();
  }

  private void advanceDownload() {
    SnapshotManifestPage accepted = page.getAccepted();
    if (isManifestComplete() && pendingChunks.isEmpty()) {
      isEnded = true;
      onComplete.accept(Objects.requireNonNull(target), Objects.requireNonNull(writer));
      return;
    }
    // The peers compute the next page while this one's chunks move.
    if (accepted != null
        && !accepted.getNextKey().isEmpty()
        && pendingChunks.size() < Pin.CHUNKS_PER_PAGE + MIN_AMPLE_CHUNK_COUNT) {
      previousPage = page;
      page = new ManifestPage(accepted.getNextKey());
      pageRequestPeers.clear();
    }
    for (int index : peers.listIndexes()) {
      if (!pageRequestPeers.get(index) && selectPage(index) == page) {
        requestPage(index);
      }
    }
    requestChunks();
  }

  private void requestPage(int peerIndex) {
    ManifestPage selected = selectPage(peerIndex);
    if (!selected.hasManifest(peerIndex)) {
      pageRequestPeers.set(peerIndex, selected == page);
      peers.sendMessage(peerIndex, scope.createMessage().setManifestRequest(selected.getFromKey()));
    }
  }

  /** A peer abandons its page for the next request, so a slower one first gets time to finish. */
  private ManifestPage selectPage(int peerIndex) {
    return previousPage != null
            && !previousPage.hasManifest(peerIndex)
            && !pageRequestPeers.get(peerIndex)
            && pendingChunks.size() >= MIN_AMPLE_CHUNK_COUNT
        ? previousPage
        : page;
  }

  private void requestChunks() {
    if (writingCount >= MAX_WRITING_CHUNKS || writingByteCount >= MAX_WRITING_BYTES) {
      return;
    }
    // On a slow link, a chunk that has timed out is probably still in transit, so it goes last.
    requestChunks(false);
    requestChunks(true);
  }

  private void requestChunks(boolean hasOpenRequest) {
    for (Map.Entry<ByteString, PendingChunk> entry : pendingChunks.entrySet()) {
      PendingChunk chunk = entry.getValue();
      if (!chunk.isWriting && sources.hasOpenRequest(scope, entry.getKey()) == hasOpenRequest) {
        int source = sources.acquireSource(scope, entry.getKey(), chunk.page, chunk.index);
        if (source != ChunkSources.NONE) {
          chunk.requestedSources.set(source);
          peers.sendMessage(source, scope.createMessage().setChunkRequest(entry.getKey()));
        }
      }
    }
  }
}
