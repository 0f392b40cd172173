package dev.fenceline.client.internal.decision;

import dev.fenceline.protocol.effect.EffectCursor;
import java.util.Arrays;

/**
 * The leases that this client has committed recently. A hint is as old as the think time, and the
 * client's own commits are what most often makes it stale. Like a hint, an overlap only selects the
 * candidates of an attempt, so a hash collision changes no outcome. See journal/extra-rounds.md.
 */
final class RecentLeases {
  static final int BUCKET_COUNT = 1 << 12;

  // The offsets of a lease's fields.
  private static final int RESOURCE_HASH = 0;
  private static final int START = 1;
  private static final int END = 2;
  private static final int COMMIT_TIME = 3;
  private static final int STRIDE = 4;

  private static final long[] EMPTY_BUCKET = {};

  /** Leases in commit order, by resource hash. A lookup touches one object, for one cache miss. */
  private final long[][] buckets = new long[BUCKET_COUNT][];

  private final int[] bucketLengths = new int[BUCKET_COUNT];
  private final long retentionNanos;
  private int nextPrunedIndex;

  /** {@code retentionNanos} is the highest age of a hint. */
  RecentLeases(long retentionNanos) {
    this.retentionNanos = retentionNanos;
    Arrays.fill(buckets, EMPTY_BUCKET);
  }

  void recordCommit(byte[] part, long nowNanos) {
    removeExpiredLeases(nowNanos);
    for (EffectCursor cursor = new EffectCursor(part); cursor.advance(); ) {
      if (cursor.getOperation() == EffectCursor.ACQUIRE_LEASE) {
        addLease(cursor, nowNanos);
      } else if (cursor.getOperation() == EffectCursor.RELEASE_LEASE) {
        releaseLease(cursor);
      }
    }
  }

  /** Returns whether {@code part} overlaps a lease that was committed since {@code sinceNanos}. */
  boolean hasOverlap(byte[] part, long sinceNanos) {
    for (EffectCursor cursor = new EffectCursor(part); cursor.advance(); ) {
      if (cursor.getOperation() == EffectCursor.ACQUIRE_LEASE && hasOverlap(cursor, sinceNanos)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasOverlap(EffectCursor lease, long sinceNanos) {
    long hash = lease.getResourceHash();
    long[] bucket = buckets[getBucketIndex(hash)];
    for (int offset = bucketLengths[getBucketIndex(hash)] - STRIDE;
        offset >= 0 && bucket[offset + COMMIT_TIME] - sinceNanos >= 0;
        offset -= STRIDE) {
      // Unlike two comparisons of the bounds, this one is predictable.
      if (Math.max(bucket[offset + START], lease.getFirstOperand())
              < Math.min(bucket[offset + END], lease.getSecondOperand())
          && bucket[offset + RESOURCE_HASH] == hash) {
        return true;
      }
    }
    return false;
  }

  private void addLease(EffectCursor lease, long nowNanos) {
    long hash = lease.getResourceHash();
    int index = getBucketIndex(hash);
    int offset = bucketLengths[index];
    if (offset == buckets[index].length) {
      buckets[index] = Arrays.copyOf(buckets[index], 2 * (offset + STRIDE));
    }
    long[] bucket = buckets[index];
    bucket[offset + RESOURCE_HASH] = hash;
    bucket[offset + START] = lease.getFirstOperand();
    bucket[offset + END] = lease.getSecondOperand();
    bucket[offset + COMMIT_TIME] = nowNanos;
    bucketLengths[index] += STRIDE;
  }

  /** Makes the released window empty. */
  private void releaseLease(EffectCursor release) {
    long hash = release.getResourceHash();
    long[] bucket = buckets[getBucketIndex(hash)];
    for (int offset = bucketLengths[getBucketIndex(hash)] - STRIDE; offset >= 0; offset -= STRIDE) {
      if (bucket[offset + START] == release.getFirstOperand()
          && bucket[offset + RESOURCE_HASH] == hash) {
        bucket[offset + END] = bucket[offset + START];
        return;
      }
    }
  }

  /** Prunes one bucket, in rotation. Pruning all at once would move megabytes. */
  private void removeExpiredLeases(long nowNanos) {
    int index = getBucketIndex(nextPrunedIndex++);
    long[] bucket = buckets[index];
    int offset = 0;
    while (offset < bucketLengths[index]
        && nowNanos - bucket[offset + COMMIT_TIME] > retentionNanos) {
      offset += STRIDE;
    }
    int length = bucketLengths[index] - offset;
    bucketLengths[index] = length;
    if (8 * length < bucket.length) {
      buckets[index] = new long[2 * length];
    }
    System.arraycopy(bucket, offset, buckets[index], 0, length);
  }

  private static int getBucketIndex(long hash) {
    return (int) hash & (BUCKET_COUNT - 1);
  }
}
