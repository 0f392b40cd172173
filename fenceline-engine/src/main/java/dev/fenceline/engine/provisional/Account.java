package dev.fenceline.engine.provisional;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One coordinator's segments in one epoch, and the index of their records. */
final class Account {
  private final SegmentPool pool;
  private final HoldCounts holds;
  private final long hashSeed;
  private final long maxSegmentBytes;
  private final BranchIndex index = new BranchIndex();
  private final List<Segment> segments = new ArrayList<>();
  private final List<@Nullable Segment> segmentsById = new ArrayList<>();

  /** For each generation, the segment that receives the live records of its sparse segments. */
  private final Map<Long, Segment> compactionTargets = new HashMap<>();

  private @Nullable Segment openSegment;
  private long byteCount;
  private long entryCount;

  /** Keeps the compiler from removing the reads of {@link #prefetchRecords}. */
  @SuppressWarnings("unused")
  private long checksum;

  Account(SegmentPool pool, HoldCounts holds, long hashSeed, long maxSegmentBytes) {
    this.pool = pool;
    this.holds = holds;
    this.hashSeed = hashSeed;
    this.maxSegmentBytes = maxSegmentBytes;
  }

  long getByteCount() {
    return byteCount;
  }

  long getEntryCount() {
    return entryCount;
  }

  /** Ends the account, in constant time. */
  void releaseSegments() {
    pool.releaseSegments(segments);
  }

  /** Requires that the account has no record of {@code branchId}. */
  void addBranch(byte[] branchId, byte[] part, char[] resourceHashes, long generation) {
    int length = Segment.computeRecordLength(part, resourceHashes);
    if (openSegment == null
        || openSegment.generation != generation
        || !openSegment.hasRoom(length)) {
      closeSegment();
      // Segment sizes follow the usage, which keeps both the count and the slack low.
      openSegment = allocateSegment(Math.min(byteCount / 4, maxSegmentBytes), length, generation);
    }
    int hash = BranchIndex.hashBranchId(hashSeed, branchId);
    int offset = openSegment.appendRecord(hash, branchId, part, resourceHashes);
    index.addElement(BranchIndex.createElement(hash, openSegment.id, offset));
    holds.addHolds(resourceHashes);
    entryCount += resourceHashes.length;
  }

  /**
   * Returns each branch's part, or null if it is absent or earlier ones exceed {@code byteLimit}.
   */
  byte[][] readParts(byte[][] branchIds, int byteLimit) {
    int[] hashes = prefetchRecords(hashBranchIds(branchIds));
    byte[][] parts = new byte[branchIds.length][];
    for (int position = 0, byteCount = 0;
        position < parts.length && byteCount <= byteLimit;
        position++) {
      long element = findElement(hashes[position], branchIds[position]);
      if (element != 0) {
        parts[position] = getSegment(element).readPart(BranchIndex.getOffset(element));
        byteCount += parts[position].length;
      }
    }
    return parts;
  }

  void removeBranches(byte[][] branchIds) {
    int[] hashes = prefetchRecords(hashBranchIds(branchIds));
    for (int position = 0; position < hashes.length; position++) {
      long element = findElement(hashes[position], branchIds[position]);
      if (element != 0) {
        Segment segment = getSegment(element);
        removeRecord(element);
        if (segment.isSparse() && !segment.equals(openSegment)) {
          compactSegment(segment);
        }
      }
    }
  }

  /** Releases the open segment if all its records are removed. */
  void releaseEmptySegment() {
    if (openSegment != null && openSegment.getLiveByteCount() == 0) {
      closeSegment();
    }
  }

  /**
   * Removes segments of generations below {@code oldestGeneration}, until their live records total
   * {@code byteLimit}. Returns that total.
   */
  long expireSegments(long oldestGeneration, long byteLimit) {
    List<Segment> expired = new ArrayList<>();
    long expiredBytes = 0;
    for (int position = 0; position < segments.size() && expiredBytes < byteLimit; position++) {
      if (segments.get(position).generation < oldestGeneration) {
        expired.add(segments.get(position));
        expiredBytes += segments.get(position).getLiveByteCount();
      }
    }
    for (Segment segment : expired) {
      for (long element : listElements(segment)) {
        removeRecord(element);
      }
      removeSegment(segment);
    }
    pool.releaseSegments(expired);
    index.shrinkIfSparse();
    return expiredBytes;
  }

  private int[] hashBranchIds(byte[][] branchIds) {
    int[] hashes = new int[branchIds.length];
    for (int position = 0; position < hashes.length; position++) {
      hashes[position] = BranchIndex.hashBranchId(hashSeed, branchIds[position]);
    }
    return hashes;
  }

  /** Reads the index, then the records, in short loops whose cache misses overlap. */
  private int[] prefetchRecords(int[] hashes) {
    long sum = 0;
    for (int hash : hashes) {
      sum += index.getElement(hash);
    }
    for (int hash : hashes) {
      long element = index.getElement(index.findSlot(hash, hash));
      sum += element == 0 ? 0 : getSegment(element).prefetchRecord(BranchIndex.getOffset(element));
    }
    checksum += sum;
    return hashes;
  }

  /** Returns the index elements of a segment's live records, after it has prefetched both. */
  private long[] listElements(Segment segment) {
    int[] offsets = segment.listLiveOffsets();
    long[] elements = new long[offsets.length];
    for (int position = 0; position < offsets.length; position++) {
      int offset = offsets[position];
      elements[position] = BranchIndex.createElement(segment.getHash(offset), segment.id, offset);
    }
    for (long element : elements) {
      checksum += index.getElement(BranchIndex.getHash(element));
    }
    return elements;
  }

  /** Returns the index element of the branch's record, or 0. */
  private long findElement(int hash, byte[] branchId) {
    for (int slot = index.findSlot(hash, hash); ; slot = index.findSlot(hash, slot + 1)) {
      long element = index.getElement(slot);
      if (element == 0
          || getSegment(element).hasBranchId(BranchIndex.getOffset(element), branchId)) {
        return element;
      }
    }
  }

  private Segment getSegment(long element) {
    return Objects.requireNonNull(segmentsById.get(BranchIndex.getSegmentId(element)));
  }

  private void removeRecord(long element) {
    entryCount -= getSegment(element).removeRecord(BranchIndex.getOffset(element), holds);
    index.removeElement(element);
  }

  private void closeSegment() {
    Segment closed = openSegment;
    openSegment = null;
    if (closed != null && closed.isSparse()) {
      compactSegment(closed);
    }
  }

  /**
   * Moves a segment's live records to another segment of the same generation. Otherwise one slow or
   * abandoned branch would retain the whole segment until it expires.
   */
  private void compactSegment(Segment sparse) {
    compactionTargets.remove(sparse.generation, sparse);
    Segment target = compactionTargets.get(sparse.generation);
    for (long element : listElements(sparse)) {
      int offset = BranchIndex.getOffset(element);
      int length = sparse.getRecordLength(offset);
      if (target == null || !target.hasRoom(length)) {
        target = allocateSegment(3L * sparse.getLiveByteCount(), length, sparse.generation);
        compactionTargets.put(sparse.generation, target);
      }
      index.replaceElement(
          element,
          BranchIndex.createElement(
              BranchIndex.getHash(element), target.id, target.copyRecord(sparse, offset)));
    }
    removeSegment(sparse);
    pool.releaseSegment(sparse);
  }

  private Segment allocateSegment(long preferredBytes, int recordLength, long generation) {
    int capacity =
        Math.clamp(
            Math.max(preferredBytes, 4L * recordLength), Segment.MIN_BYTES, Segment.MAX_BYTES);
    Segment segment = pool.allocateSegment(Integer.highestOneBit(capacity));
    if (segments.size() == segmentsById.size()) {
      segmentsById.add(null);
    }
    segment.id = segmentsById.indexOf(null);
    segment.generation = generation;
    segmentsById.set(segment.id, segment);
    segments.add(segment);
    byteCount += segment.getCapacity();
    return segment;
  }

  private void removeSegment(Segment segment) {
    segments.remove(segment);
    segmentsById.set(segment.id, null);
    compactionTargets.remove(segment.generation, segment);
    openSegment = segment.equals(openSegment) ? null : openSegment;
    byteCount -= segment.getCapacity();
  }
}
