package dev.fenceline.server.snapshot;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.SnapshotMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Selects the peer to ask for a chunk. A slow peer is suspended, and a lying one is excluded. A
 * request stays open until its reply arrives, or a disconnection or the reply to a later probe
 * shows that it is lost.
 */
final class ChunkSources {
  static final int NONE = -1;

  private static final int MAX_REQUESTS_PER_SOURCE = 2;
  private static final long SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_TIMEOUT_NANOS = Pin.IDLE_TIMEOUT_NANOS / 2;
  private static final int TIMEOUT_LATENCY_FACTOR = 3;

  private record Request(SnapshotScope scope, ByteString fromKey, int source, long sendNanos) {
    boolean isForChunk(SnapshotScope chunkScope, ByteString chunkKey) {
      return fromKey.equals(chunkKey) && scope.equals(chunkScope);
    }
  }

  private final Scheduler scheduler;
  private final List<Request> openRequests = new ArrayList<>();
  private final Map<Integer, Long> lastLatencyNanos = new TreeMap<>();
  private final Map<Integer, Long> suspensionStartNanos = new TreeMap<>();
  private final BitSet excluded = new BitSet();
  private BitSet disconnected = new BitSet();
  private long timeoutNanos = MIN_TIMEOUT_NANOS;

  ChunkSources(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Opens a request to the least busy of the sources that claim enough proofs. Returns its index,
   * or {@link #NONE} if those sources are busy or an open request for the chunk has not timed out.
   */
  int acquireSource(SnapshotScope scope, ByteString fromKey, ManifestPage page, int chunkIndex) {
    for (Request request : openRequests) {
      if (request.isForChunk(scope, fromKey) && getAgeNanos(request) <= timeoutNanos) {
        return NONE;
      }
    }
    BitSet unavailable = findLateSources(timeoutNanos);
    unavailable.or(excluded);
    unavailable.or(disconnected);
    long requiredCount = page.getRequiredProofCount(chunkIndex);
    int source =
        page.listSources().stream()
            .filter(index -> !unavailable.get(index))
            .min(
                Comparator.comparingLong(this::getRemainingSuspensionNanos)
                    .thenComparingLong(
                        index -> -Math.min(requiredCount, page.getProofCount(index, chunkIndex)))
                    .thenComparingInt(index -> -countFreeSlots(index)))
            .orElse(NONE);
    if (source == NONE || countFreeSlots(source) <= 0) {
      return NONE;
    }
    openRequests.add(new Request(scope, fromKey, source, scheduler.getMonotonicNanos()));
    return source;
  }

  /** Closes the requests that a chunk or a probe reply ends. Returns whether one was lost. */
  boolean onReply(int source, SnapshotMessage reply) {
    if (reply.hasChunk()) {
      onChunk(source, SnapshotScope.fromMessage(reply), reply.getChunk().getFromKey());
    }
    boolean isLost =
        reply.hasProbeReply()
            && openRequests.removeIf(
                request ->
                    request.source == source
                        && reply.getProbeReply() - request.sendNanos > MIN_TIMEOUT_NANOS);
    if (isLost) {
      suspendSource(source);
    }
    return isLost;
  }

  /** Closes the requests of the disconnected sources, and returns those that had one. */
  BitSet updateDisconnected(BitSet disconnectedSources) {
    disconnected = disconnectedSources;
    BitSet sourcesWithLoss = new BitSet();
    openRequests.forEach(request -> sourcesWithLoss.set(request.source));
    sourcesWithLoss.and(disconnected);
    openRequests.removeIf(request -> disconnected.get(request.source));
    return sourcesWithLoss;
  }

  /** Returns the sources with an open request that is old enough for a probe. */
  BitSet findLateSources() {
    return findLateSources(MIN_TIMEOUT_NANOS);
  }

  boolean hasOpenRequest(SnapshotScope scope, ByteString fromKey) {
    return openRequests.stream().anyMatch(request -> request.isForChunk(scope, fromKey));
  }

  void excludeSource(int source) {
    excluded.set(source);
    openRequests.removeIf(request -> request.source == source);
  }

  boolean isExcluded(int source) {
    return excluded.get(source);
  }

  private void onChunk(int source, SnapshotScope scope, ByteString fromKey) {
    for (Request request : openRequests) {
      if (request.source == source && request.isForChunk(scope, fromKey)) {
        long latencyNanos = getAgeNanos(request);
        lastLatencyNanos.put(source, latencyNanos);
        timeoutNanos = computeTimeoutNanos();
        if (latencyNanos > timeoutNanos) {
          suspendSource(source);
        }
        openRequests.remove(request);
        return;
      }
    }
  }

  /** Follows the third highest latency, which is at most an honest source's. */
  private long computeTimeoutNanos() {
    long latencyNanos =
        lastLatencyNanos.values().stream()
            .sorted(Comparator.reverseOrder())
            .skip(Quorums.MAX_FAULTY)
            .findFirst()
            .orElse(0L);
    return Math.clamp(TIMEOUT_LATENCY_FACTOR * latencyNanos, MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
  }

  /** A source gets a second request only if its last reply was prompt. */
  private int countFreeSlots(int source) {
    boolean isPrompt = lastLatencyNanos.getOrDefault(source, Long.MAX_VALUE) <= MIN_TIMEOUT_NANOS;
    int slotCount = isPrompt ? MAX_REQUESTS_PER_SOURCE : 1;
    for (Request request : openRequests) {
      if (request.source == source) {
        slotCount--;
      }
    }
    return slotCount;
  }

  private BitSet findLateSources(long maxAgeNanos) {
    BitSet late = new BitSet();
    for (Request request : openRequests) {
      if (getAgeNanos(request) > maxAgeNanos) {
        late.set(request.source);
      }
    }
    return late;
  }

  private long getAgeNanos(Request request) {
    return scheduler.getMonotonicNanos() - request.sendNanos;
  }

  private void suspendSource(int source) {
    suspensionStartNanos.put(source, scheduler.getMonotonicNanos());
  }

  private long getRemainingSuspensionNanos(int source) {
    Long startNanos = suspensionStartNanos.get(source);
    return startNanos == null
        ? 0
        : Math.max(0, SUSPENSION_NANOS - (scheduler.getMonotonicNanos() - startNanos));
  }
}
