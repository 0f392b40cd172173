package dev.fenceline.admin.restore;

import dev.fenceline.protocol.wire.MovedCommits;
import java.util.HashMap;
import java.util.Map;

/** Tells for which moves a scan has read every page of one run of {@link MovedCommitCopy}. */
final class MovedCommitRuns {
  /** By move id. */
  private final Map<Integer, Integer> nextIndexes = new HashMap<>();

  /** By move id, the lowest {@code pruned_timestamp} of a complete run. */
  private final Map<Integer, Long> prunedTimestamps = new HashMap<>();

  void addPage(int moveId, MovedCommits page) {
    // A run sends a page only after the previous one's reply, so an earlier index is a repetition.
    if (page.getIndex() <= nextIndexes.getOrDefault(moveId, 0)) {
      nextIndexes.merge(moveId, page.getIndex() + 1, Math::max);
      if (page.hasPrunedTimestamp()) {
        prunedTimestamps.merge(moveId, page.getPrunedTimestamp(), Math::min);
      }
    }
  }

  /** Returns the timestamp above which the pages name every commit of the zone. */
  long getPrunedTimestamp(int moveId) {
    return prunedTimestamps.getOrDefault(moveId, Long.MAX_VALUE);
  }
}
