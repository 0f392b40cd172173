package dev.fenceline.engine.reservation;

import dev.fenceline.engine.resource.Holds;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Holds} of every reserved resource, in buckets by the 16 bits of its name's hash that a
 * launch carries for each effect. Adding and removing take constant time under any collisions.
 */
public final class ReservedResources {
  private static final int BUCKET_COUNT = 4096;

  private final @Nullable Holds[] buckets = new Holds[BUCKET_COUNT];

  /** Returns the first element of a list that {@link Holds#nextInBucket} continues. */
  public @Nullable Holds getBucket(char nameHash) {
    return buckets[nameHash % BUCKET_COUNT];
  }

  void addHolds(Holds holds, char nameHash) {
    Holds next = getBucket(nameHash);
    holds.nameHash = nameHash;
    holds.nextInBucket = next;
    if (next != null) {
      next.previousInBucket = holds;
    }
    buckets[nameHash % BUCKET_COUNT] = holds;
  }

  void removeHolds(Holds holds) {
    if (holds.previousInBucket == null) {
      buckets[holds.nameHash % BUCKET_COUNT] = holds.nextInBucket;
    } else {
      holds.previousInBucket.nextInBucket = holds.nextInBucket;
    }
    if (holds.nextInBucket != null) {
      holds.nextInBucket.previousInBucket = holds.previousInBucket;
    }
    holds.previousInBucket = null;
    holds.nextInBucket = null;
  }
}
