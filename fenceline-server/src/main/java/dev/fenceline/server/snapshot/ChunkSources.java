package dev.fenceline.server.snapshot;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.runtime.Scheduler;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Selects the peer to ask for a chunk. A slow peer is suspended, and a lying one is excluded. */
final class ChunkSources {
  static final int NONE = -1;

  private static final int MAX_REQUESTS_PER_SOURCE = 2;
  private static final long SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final int[] requestCounts = new int[Quorums.GROUP_SIZE];
  private final Map<Integer, Long> timeoutNanos = new TreeMap<>();
  private final BitSet excluded = new BitSet();

  ChunkSources(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Counts a request to the least busy of the sources that claim enough proofs. Returns its index,
   * or {@link #NONE} if those sources are busy.
   */
  int acquireSource(ManifestPage page, int chunkIndex) {
    long requiredCount = page.getRequiredProofCount(chunkIndex);
    int source =
        page.listSources().stream()
            .filter(index -> !excluded.get(index))
            .min(
                Comparator.comparingLong(this::getRemainingSuspensionNanos)
                    .thenComparingLong(
                        index -> -Math.min(requiredCount, page.getProofCount(index, chunkIndex)))
                    .thenComparingInt(index -> requestCounts[index]))
            .orElse(NONE);
    if (source == NONE || requestCounts[source] == MAX_REQUESTS_PER_SOURCE) {
      return NONE;
    }
    requestCounts[source]++;
    return source;
  }

  void releaseSource(int source) {
    requestCounts[source]--;
  }

  void suspendSource(int source) {
    timeoutNanos.put(source, scheduler.getMonotonicNanos());
  }

  void excludeSource(int source) {
    excluded.set(source);
  }

  boolean isExcluded(int source) {
    return excluded.get(source);
  }

  private long getRemainingSuspensionNanos(int source) {
    Long startNanos = timeoutNanos.get(source);
    return startNanos == null
        ? 0
        : Math.max(0, SUSPENSION_NANOS - (scheduler.getMonotonicNanos() - startNanos));
  }
}
