package dev.fenceline.engine.provisional;

import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.PartRecords;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One coordinator's segments in one epoch, and the index of their records. */
final class Account {
  private static final int CACHE_LINE_BYTES = 64;

  /** The cache lines of a usual record that a removal reads, and that a copy of its part reads. */
  private static final int REMOVED_LINE_COUNT = 2;

  private static final int READ_LINE_COUNT = 8;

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

  /** Adds the record at {@code position}, unless the account has one of its branch. */
  void addBranch(PartRecords records, int position, long generation) {
    int idOffset = records.getOffset(position) + PartRecords.BRANCH_ID_OFFSET;
    int hash = BranchIndex.hashBranchId(hashSeed, records.getBytes(), idOffset);
    if (findElement(hash, records.getBytes(), idOffset) != 0) {
      return;
    }
    int length = records.getLength(position);
    if (openSegment == null
        || openSegment.generation != generation
        || !openSegment.hasRoom(length)) {
      closeSegment();
      // Segment sizes follow the usage, which keeps both the count and the slack low.
      openSegment = allocateSegment(Math.min(byteCount / 4, maxSegmentBytes), length, generation);
    }
    int offset = openSegment.appendRecord(records, position);
    index.addElement(BranchIndex.createElement(hash, openSegment.id, offset));
    holds.addHolds(records, position);
    entryCount += records.getEffectCount(position);
  }

  /**
   * Returns each branch's part, or null if it is absent or earlier ones exceed {@code byteLimit}.
   */
  byte[][] readParts(BranchIds ids, int byteLimit) {
    int[] hashes = prefetchRecords(ids, READ_LINE_COUNT);
    byte[][] parts = new byte[hashes.length][];
    for (int position = 0, byteCount = 0;
        position < parts.length && byteCount <= byteLimit;
        position++) {
      long element = findElement(hashes[position], ids.source, ids.offsets[position]);
      if (element != 0) {
        parts[position] = getSegment(element).readPart(BranchIndex.getOffset(element));
        byteCount += parts[position].length;
      }
    }
    return parts;
  }

  void removeBranches(BranchIds ids) {
    int[] hashes = prefetchRecords(ids, REMOVED_LINE_COUNT);
    for (int position = 0; position < hashes.length; position++) {
      long element = findElement(hashes[position], ids.source, ids.offsets[position]);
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

  /** Returns the hashes of {@code ids}, after it has read their index slots in a short loop. */
  private int[] prefetchSlots(BranchIds ids) {
    int[] hashes = new int[ids.offsets.length];
    for (int position = 0; position < hashes.length; position++) {
      hashes[position] = BranchIndex.hashBranchId(hashSeed, ids.source, ids.offsets[position]);
    }
    long sum = 0;
    for (int hash : hashes) {
      sum += index.getElement(hash);
    }
    checksum += sum;
    return hashes;
  }

  /**
   * Like {@link #prefetchSlots}, and then reads the first {@code lineCount} lines of each record.
   */
  private int[] prefetchRecords(BranchIds ids, int lineCount) {
    int[] hashes = prefetchSlots(ids);
    long[] elements = new long[hashes.length];
    int elementCount = 0;
    for (int hash : hashes) {
      elements[elementCount] = index.getElement(index.findSlot(hash, hash));
      elementCount += elements[elementCount] == 0 ? 0 : 1;
    }
    long sum = 0;
    for (int position = 0; position < elementCount; position++) {
      Segment segment = getSegment(elements[position]);
      int offset = BranchIndex.getOffset(elements[position]);
      for (int line = 0; line < lineCount; line++) {
        sum += segment.prefetchLine(offset + line * CACHE_LINE_BYTES);
      }
    }
    checksum += sum;
    return hashes;
  }

  /** Returns the index elements of a segment's live records, after it has prefetched both. */
  private long[] listElements(Segment segment) {
    int[] offsets = segment.listLiveOffsets();
    for (int offset : offsets) {
      checksum += segment.prefetchLine(offset + PartRecords.BRANCH_ID_OFFSET);
    }
    byte[] ids = new byte[offsets.length * Digests.SIZE];
    for (int position = 0; position < offsets.length; position++) {
      segment.readBranchId(offsets[position], ids, position * Digests.SIZE);
    }
    int[] hashes = prefetchSlots(BranchIds.fromArray(ids, Digests.SIZE));
    long[] elements = new long[offsets.length];
    for (int position = 0; position < offsets.length; position++) {
      elements[position] =
          BranchIndex.createElement(hashes[position], segment.id, offsets[position]);
    }
    return elements;
  }

  /** Returns the index element of the record whose branch id is at {@code idOffset}, or 0. */
  private long findElement(int hash, byte[] source, int idOffset) {
    for (int slot = index.findSlot(hash, hash); ; slot = index.findSlot(hash, slot + 1)) {
      long element = index.getElement(slot);
      if (element == 0
          || getSegment(element).hasBranchId(BranchIndex.getOffset(element), source, idOffset)) {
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
