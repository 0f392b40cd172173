package dev.fenceline.testkit.check;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/** A multiset of the parts of commits: each one's fingerprint and commit timestamp. */
final class PartSet {
  /** An order-independent digest of a multiset. */
  record Digest(long count, long sum) {
    static final Digest EMPTY = new Digest(0, 0);
  }

  private final LongArrayList fingerprints = new LongArrayList();
  private final LongArrayList timestamps = new LongArrayList();
  private long sum;

  void addPart(long fingerprint, long commitTimestamp) {
    fingerprints.add(fingerprint);
    timestamps.add(commitTimestamp);
    sum += fingerprint;
  }

  Digest getDigest() {
    return new Digest(fingerprints.size(), sum);
  }

  /**
   * Returns the commit timestamps, from {@code minimumTimestamp}, of parts that {@code other}
   * lacks.
   */
  LongList listExcessParts(PartSet other, long minimumTimestamp) {
    LongList excess = new LongArrayList();
    if (getDigest().equals(other.getDigest())) {
      return excess;
    }
    Long2IntOpenHashMap counts = new Long2IntOpenHashMap(other.fingerprints.size());
    other.fingerprints.forEach(fingerprint -> counts.addTo(fingerprint, 1));
    for (int index = 0; index < fingerprints.size(); index++) {
      if (counts.addTo(fingerprints.getLong(index), -1) <= 0
          && timestamps.getLong(index) >= minimumTimestamp) {
        excess.add(timestamps.getLong(index));
      }
    }
    return excess;
  }
}
