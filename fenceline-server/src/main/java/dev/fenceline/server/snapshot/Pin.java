package dev.fenceline.server.snapshot;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.wire.SnapshotChunk;
import dev.fenceline.protocol.wire.SnapshotManifest;
import java.util.LinkedHashSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One requester's hold on a checkpoint and the blocks after it, with its queued requests. The hold
 * expires unless the requester advances through the state, so a liar cannot keep it forever.
 */
final class Pin {
  static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  static final int CHUNKS_PER_PAGE = 64;
  static final int MAX_PAGE_BYTES = 1 << 20;

  private static final int MAX_QUEUED_CHUNKS = 8;

  /** Each byte of the manifest extends the deadline by this much: a minimum rate of 1 MB/s. */
  private static final long NANOS_PER_BYTE = 1000;

  /** For the first bytes the minimum is 0.5 Mbit/s. Their count bounds what a liar gains. */
  private static final long INITIAL_NANOS_PER_BYTE = 16_000;

  private static final long INITIAL_BYTE_COUNT = 128 << 20;

  private final SnapshotScope scope;
  private final long startNanos;
  private final LinkedHashSet<ByteString> queuedChunkKeys = new LinkedHashSet<>();
  private long deadlineNanos;

  /** The deadline if every byte had {@link #INITIAL_NANOS_PER_BYTE}. */
  private long extendedDeadlineNanos;

  private long lastRequestNanos;
  private long executedSequence;
  private long creditedByteCount;
  private ByteString creditedKey = ByteString.EMPTY;
  private ByteString pageKey = ByteString.EMPTY;
  private SnapshotManifest.Builder manifest = SnapshotManifest.newBuilder();

  /** The next chunk of the page under construction; empty if there is none. */
  private ByteString manifestCursor = ByteString.EMPTY;

  Pin(SnapshotScope scope, long nowNanos) {
    this.scope = scope;
    startNanos = nowNanos;
    lastRequestNanos = nowNanos;
    deadlineNanos = nowNanos + IDLE_TIMEOUT_NANOS;
    extendedDeadlineNanos = deadlineNanos;
  }

  /** Returns how long a recipient may take to execute the blocks that it missed meanwhile. */
  static long getCatchUpTimeoutNanos(long transferNanos) {
    return IDLE_TIMEOUT_NANOS + 2 * transferNanos;
  }

  SnapshotScope getScope() {
    return scope;
  }

  long getSequence() {
    return scope.sequence();
  }

  /** Returns the sequence after which the requester needs blocks. */
  long getRetainedSequence() {
    return Math.max(getSequence(), executedSequence);
  }

  boolean needsView() {
    return executedSequence == 0;
  }

  /** With {@code isExtended}, the initial minimum rate applies to the whole transfer. */
  boolean isExpired(long nowNanos, boolean isExtended) {
    return nowNanos - (isExtended ? extendedDeadlineNanos : deadlineNanos) > 0 || isIdle(nowNanos);
  }

  boolean isIdle(long nowNanos) {
    return nowNanos - lastRequestNanos > IDLE_TIMEOUT_NANOS;
  }

  void recordRequest(long nowNanos) {
    lastRequestNanos = nowNanos;
  }

  void recordExecuted(long newExecutedSequence, long nowNanos) {
    if (needsView()) {
      long transferNanos = nowNanos - startNanos;
      extendedDeadlineNanos = nowNanos + getCatchUpTimeoutNanos(transferNanos);
      // Time beyond deadlineNanos counts only while the pin is extended.
      long creditedNanos = Math.min(transferNanos, deadlineNanos - startNanos);
      deadlineNanos = startNanos + creditedNanos + getCatchUpTimeoutNanos(creditedNanos);
    }
    executedSequence = Math.max(getRetainedSequence(), newExecutedSequence);
    queuedChunkKeys.clear();
    manifestCursor = ByteString.EMPTY;
  }

  /** Starts the page at {@code fromKey}, unless it is the current one. */
  void requestPage(ByteString fromKey) {
    if (!fromKey.equals(pageKey)) {
      pageKey = fromKey;
      manifestCursor = fromKey;
      manifest = SnapshotManifest.newBuilder();
    }
  }

  /** Ends the page under construction, which gets no reply. */
  void abandonPage() {
    pageKey = ByteString.EMPTY;
    manifestCursor = ByteString.EMPTY;
  }

  ByteString getManifestCursor() {
    return manifestCursor;
  }

  /** Returns the current page, or null while it is under construction. */
  @Nullable SnapshotManifest getManifest() {
    return manifestCursor.isEmpty() ? manifest.build() : null;
  }

  /** Adds the chunk at the manifest cursor to the current page. */
  void addToManifest(ChunkCodec.EncodedChunk encoded, ByteString digest) {
    SnapshotChunk chunk = encoded.chunk();
    manifest.addProofCounts(chunk.getProofsCount());
    manifest.getPageBuilder().addFromKeys(chunk.getFromKey()).addDigests(digest);
    manifest.getPageBuilder().setNextKey(encoded.nextKey());
    boolean isPageFull = manifest.getProofCountsCount() == CHUNKS_PER_PAGE;
    manifestCursor = isPageFull ? ByteString.EMPTY : encoded.nextKey();
    if (!encoded.nextKey().isEmpty()
        && ChunkPosition.decodeKey(chunk.getFromKey())
                .compareTo(ChunkPosition.decodeKey(creditedKey))
            >= 0) {
      creditedKey = encoded.nextKey();
      long nanosPerByte =
          creditedByteCount < INITIAL_BYTE_COUNT ? INITIAL_NANOS_PER_BYTE : NANOS_PER_BYTE;
      creditedByteCount += chunk.getRows().size();
      deadlineNanos += chunk.getRows().size() * nanosPerByte;
      extendedDeadlineNanos += chunk.getRows().size() * INITIAL_NANOS_PER_BYTE;
    }
  }

  void requestChunk(ByteString fromKey) {
    if (queuedChunkKeys.size() < MAX_QUEUED_CHUNKS) {
      queuedChunkKeys.add(fromKey);
    }
  }

  boolean hasQueuedChunks() {
    return !queuedChunkKeys.isEmpty();
  }

  ByteString takeChunkKey() {
    return queuedChunkKeys.removeFirst();
  }
}
