package dev.fenceline.engine.commit;

import dev.fenceline.engine.resource.Commit;
import dev.fenceline.engine.resource.ResourceHistory;
import java.util.Arrays;

/**
 * The versions of the current block, which enter the histories of their resources together once
 * their results have locations. Short loops over many of them let their cache misses overlap.
 */
final class HistoryAppends {
  private static final int PREFETCH_COUNT = 256;

  private ResourceHistory[] histories = new ResourceHistory[64];
  private Commit[] commits = new Commit[histories.length];
  private int versionCount;

  /** Keeps the compiler from removing the prefetching reads. */
  @SuppressWarnings("unused")
  private long checksum;

  void addVersion(ResourceHistory history, Commit commit) {
    if (versionCount == histories.length) {
      histories = Arrays.copyOf(histories, versionCount * 2);
      commits = Arrays.copyOf(commits, histories.length);
    }
    histories[versionCount] = history;
    commits[versionCount++] = commit;
  }

  /** Appends each version with the last location of its commit. */
  void appendVersions(long prunedSequence) {
    for (int fromIndex = 0; fromIndex < versionCount; fromIndex += PREFETCH_COUNT) {
      int toIndex = Math.min(fromIndex + PREFETCH_COUNT, versionCount);
      prefetchHistories(fromIndex, toIndex);
      for (int index = fromIndex; index < toIndex; index++) {
        histories[index].appendLocation(commits[index].lastLocation, prunedSequence);
      }
    }
    Arrays.fill(histories, 0, versionCount, null);
    Arrays.fill(commits, 0, versionCount, null);
    versionCount = 0;
  }

  private void prefetchHistories(int fromIndex, int toIndex) {
    long sum = 0;
    for (int index = fromIndex; index < toIndex; index++) {
      sum += histories[index].getTailLength();
    }
    for (int index = fromIndex; index < toIndex; index++) {
      sum += histories[index].prefetchTail();
    }
    checksum += sum;
  }
}
