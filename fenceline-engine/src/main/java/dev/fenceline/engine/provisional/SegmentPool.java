package dev.fenceline.engine.provisional;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Allocates segments, and reuses or gradually frees the released ones. */
final class SegmentPool {
  private static final int MAX_SPARE_COUNT = 16;

  /** A new segment costs a page fault for each 4 KiB, so a store in use keeps its spare ones. */
  private static final int IDLE_CALLS_BEFORE_TRIM = 20;

  /** Lists of released segments, so that a fence releases any number in constant time. */
  private final Deque<List<Segment>> releasedLists = new ArrayDeque<>();

  /** Segments that compaction has emptied, oldest first. A busy store soon needs them again. */
  private final List<Segment> spareSegments = new ArrayList<>();

  /** Every segment that is not yet freed, also those in use. */
  private final Set<Segment> allocatedSegments = new HashSet<>();

  private long allocatedByteCount;
  private int idleCallCount;

  /** Returns the size of all segments that are not yet freed. */
  long getAllocatedByteCount() {
    return allocatedByteCount;
  }

  /** Returns an empty segment. It first frees as many released bytes as it allocates. */
  Segment allocateSegment(int capacity) {
    idleCallCount = 0;
    for (int index = spareSegments.size() - 1; index >= 0; index--) {
      if (spareSegments.get(index).getCapacity() == capacity) {
        spareSegments.get(index).clear();
        return spareSegments.remove(index);
      }
    }
    Segment released;
    for (long freedBytes = 0; freedBytes < capacity && (released = pollSegment()) != null; ) {
      if (released.getCapacity() == capacity) {
        released.clear();
        return released;
      }
      freedBytes += freeSegment(released);
    }
    Segment segment = new Segment(capacity);
    allocatedSegments.add(segment);
    allocatedByteCount += capacity;
    return segment;
  }

  void releaseSegment(Segment segment) {
    spareSegments.add(segment);
    if (spareSegments.size() > MAX_SPARE_COUNT) {
      freeSegment(spareSegments.removeFirst());
    }
  }

  /** Takes ownership of {@code segments}. */
  void releaseSegments(List<Segment> segments) {
    releasedLists.add(segments);
  }

  /** Frees up to {@code byteLimit} of released segments, and an idle pool's oldest spare one. */
  void freeSegments(long byteLimit) {
    Segment released;
    for (long freedBytes = 0; freedBytes < byteLimit && (released = pollSegment()) != null; ) {
      freedBytes += freeSegment(released);
    }
    if (!spareSegments.isEmpty() && ++idleCallCount > IDLE_CALLS_BEFORE_TRIM) {
      freeSegment(spareSegments.removeFirst());
    }
  }

  /** Also frees the segments in use, so the pool is unusable afterwards. */
  void freeAllSegments() {
    List.copyOf(allocatedSegments).forEach(this::freeSegment);
  }

  private int freeSegment(Segment segment) {
    allocatedSegments.remove(segment);
    int capacity = segment.getCapacity();
    segment.free();
    allocatedByteCount -= capacity;
    return capacity;
  }

  private @Nullable Segment pollSegment() {
    while (!releasedLists.isEmpty() && releasedLists.getFirst().isEmpty()) {
      releasedLists.removeFirst();
    }
    return releasedLists.isEmpty() ? null : releasedLists.getFirst().removeLast();
  }
}
