package dev.fenceline.engine.provisional;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.HotResource;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The parts that ran early in the current epoch, keyed by coordinator and branch. It is never an
 * input to the state machine. Fencing and expiry drop whole segments, with no work per entry.
 *
 * <p>Time is divided into generations of a quarter of the time to live, so an entry lives between 1
 * and 1.25 times that setting.
 */
public final class ProvisionalStore {
  private static final int GENERATIONS_PER_TTL = 4;
  private static final int MIN_SEGMENT_BYTES = 4 << 10;
  private static final int MAX_SEGMENT_BYTES = 4 << 20;
  private static final long RECLAIM_BYTES_PER_CALL = 16 << 20;

  /** One coordinator's segments, oldest first. */
  private static final class Account {
    final List<Segment> segments = new ArrayList<>();
    long byteCount;

    /** The index of the segment with the last match. A launch's branches are stored together. */
    int matchIndex;

    /** Returns the offset of the branch's record in the segment at {@link #matchIndex}, or 0. */
    int findRecord(int hash, byte[] branchId) {
      int offset =
          matchIndex < segments.size() ? segments.get(matchIndex).findRecord(hash, branchId) : 0;
      for (int index = segments.size() - 1; index >= 0 && offset == 0; index--) {
        offset = segments.get(index).findRecord(hash, branchId);
        matchIndex = offset == 0 ? matchIndex : index;
      }
      return offset;
    }
  }

  private final long generationNanos;
  private final long quotaBytes;
  private final long totalLimitBytes;
  private final long fairShareBytes;
  private final long hashSeed;

  /** Lists of dead segments that await reuse or release. */
  private final Deque<List<Segment>> deadSegments = new ArrayDeque<>();

  private final Map<Integer, Account> accounts = new LinkedHashMap<>();
  private @Nullable HoldCounts holdCounts;
  private long epoch;
  private long generation;
  private long entryCount;
  private long fencedEntryCount;
  private long liveByteCount;
  private long allocatedByteCount;

  public ProvisionalStore(ClusterConfig config, long nowNanos, long hashSeed) {
    this.generationNanos =
        config.getSetting(Setting.PROVISIONAL_TTL_MS) * 1_000_000 / GENERATIONS_PER_TTL;
    this.quotaBytes = config.getSetting(Setting.PROVISIONAL_QUOTA_BYTES);
    this.totalLimitBytes = config.getSetting(Setting.PROVISIONAL_TOTAL_BYTES);
    this.fairShareBytes =
        totalLimitBytes / Math.max(1, config.getPrincipals(Principal.Role.COORDINATOR).size());
    this.hashSeed = hashSeed;
    this.generation = Math.floorDiv(nowNanos, generationNanos);
  }

  /** Fences every entry of an earlier epoch. */
  public void enterEpoch(long newEpoch) {
    if (newEpoch != epoch) {
      epoch = newEpoch;
      accounts.values().forEach(account -> deadSegments.add(account.segments));
      accounts.clear();
      holdCounts = null;
      fencedEntryCount += entryCount;
      entryCount = 0;
      liveByteCount = 0;
    }
  }

  /**
   * Throws if {@code coordinator} is at its quota, or above its share while the store is full. A
   * launch that passes may exceed either by its own segments.
   */
  public void checkQuota(int coordinator) throws RefusalException {
    Account account = getAccount(coordinator);
    // An open segment whose branches are all withdrawn must not count against the next launch.
    if (account.byteCount > Math.min(quotaBytes, fairShareBytes)
        && account.segments.getLast().getEntryCount() == 0) {
      dropSegment(account, account.segments.size() - 1);
    }
    long byteCount = account.byteCount;
    if (byteCount > quotaBytes) {
      throw new RefusalException(
          ErrorCode.RESOURCE_EXHAUSTED,
          "coordinator=" + coordinator + " exceeds provisional_quota_bytes=" + quotaBytes);
    }
    if (liveByteCount > totalLimitBytes && byteCount > fairShareBytes) {
      throw new RefusalException(
          ErrorCode.RESOURCE_EXHAUSTED,
          "coordinator="
              + coordinator
              + " exceeds its share of provisional_total_bytes="
              + totalLimitBytes);
    }
  }

  /**
   * Stores one launch's well-formed, non-empty parts, replacing earlier copies of its branches.
   *
   * @return for each part, the holds of other launches on its resources
   */
  public int[] storeLaunch(int coordinator, List<ByteString> branchIds, List<byte[]> parts) {
    HoldCounts holds = getHoldCounts();
    branchIds.forEach(branchId -> withdrawBranch(coordinator, branchId));
    int[][] slots = new int[parts.size()][];
    int[] rivalHoldCounts = new int[parts.size()];
    for (int index = 0; index < slots.length; index++) {
      slots[index] = holds.listSlots(parts.get(index));
      rivalHoldCounts[index] = holds.countHolds(parts.get(index), slots[index]);
    }
    Account account = getAccount(coordinator);
    for (int index = 0; index < slots.length; index++) {
      byte[] part = parts.get(index);
      byte[] branchId = branchIds.get(index).toByteArray();

      getOpenSegment(account, Segment.computeBodyLength(part, slots[index]))
          .appendRecord(hashBranchId(branchId), branchId, part, slots[index]);
      holds.addHolds(slots[index], generation, 1);
      entryCount += slots[index].length;
    }
    return rivalHoldCounts;
  }

  /** Returns a branch's part if it ran in {@code partEpoch}, is still live and has this digest. */
  public byte @Nullable [] findPart(
      long partEpoch, int coordinator, ByteString branchId, ByteString digest) {
    Account account = partEpoch == epoch ? accounts.get(coordinator) : null;
    if (account == null) {
      return null;
    }
    byte[] key = branchId.toByteArray();
    int offset = account.findRecord(hashBranchId(key), key);
    if (offset == 0) {
      return null;
    }
    // Most parts are never named by an attempt, so the digest is not computed before this.
    byte[] part = account.segments.get(account.matchIndex).readPart(offset);
    return Digests.computeDigest(Digests.Domain.PART, part).equals(digest) ? part : null;
  }

  /** Ends a branch's holds. Its bytes are reclaimed when its segment is sparse or expires. */
  public void withdrawBranch(int coordinator, ByteString branchId) {
    Account account = accounts.get(coordinator);
    if (account == null || branchId.size() != Digests.SIZE) {
      return;
    }
    byte[] key = branchId.toByteArray();
    int offset = account.findRecord(hashBranchId(key), key);
    if (offset == 0) {
      return;
    }
    Segment segment = account.segments.get(account.matchIndex);
    HoldCounts holds = getHoldCounts();
    holds.addHolds(segment.readHoldSlots(offset), segment.getGeneration(), -1);
    entryCount -= segment.withdrawRecord(offset);
    if (segment.isSparse() && account.matchIndex < account.segments.size() - 1) {
      compactSegment(account, account.matchIndex);
    }
  }

  /** Expires old segments and releases a bounded amount of memory. Call it every 100 ms or so. */
  public void reclaim(long nowNanos) {
    releaseDeadSegments(RECLAIM_BYTES_PER_CALL);
    long newGeneration = Math.floorDiv(nowNanos, generationNanos);
    if (newGeneration == generation) {
      return;
    }
    long oldestLive = newGeneration - GENERATIONS_PER_TTL;
    for (long expired = generation - GENERATIONS_PER_TTL;
        holdCounts != null && expired < oldestLive && expired <= generation;
        expired++) {
      holdCounts.clearGeneration(expired);
    }
    generation = newGeneration;
    for (Account account : accounts.values()) {
      while (!account.segments.isEmpty()
          && account.segments.getFirst().getGeneration() < oldestLive) {
        dropSegment(account, 0);
      }
    }
  }

  /** Returns the number of live provisional effects. */
  public long getEntryCount() {
    return entryCount;
  }

  public long getFencedEntryCount() {
    return fencedEntryCount;
  }

  /** Returns the size of all segments, including dead ones that are not yet released. */
  public long getByteCount() {
    return allocatedByteCount;
  }

  public List<HotResource> listHotResources(int limit) {
    return holdCounts == null ? List.of() : holdCounts.listHotResources(limit);
  }

  private Account getAccount(int coordinator) {
    return accounts.computeIfAbsent(coordinator, _ -> new Account());
  }

  private HoldCounts getHoldCounts() {
    if (holdCounts == null) {
      holdCounts =
          new HoldCounts(Integer.highestOneBit(Math.clamp(totalLimitBytes >> 14, 256, 16_384)));
    }
    return holdCounts;
  }

  /** Segment sizes follow the coordinator's usage, which keeps both the count and the slack low. */
  private Segment getOpenSegment(Account account, int bodyLength) {
    Segment last = account.segments.isEmpty() ? null : account.segments.getLast();
    if (last != null && last.getGeneration() == generation && last.hasRoom(bodyLength)) {
      return last;
    }
    int preferredBytes =
        Math.clamp(
            Math.min(account.byteCount / 4, quotaBytes / 8), MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
    Segment segment = allocateSegment(account, preferredBytes, bodyLength, generation);
    account.segments.add(segment);
    return segment;
  }

  /**
   * Moves a segment's live records into its predecessor, or into a smaller segment of the same
   * generation. Otherwise one slow or abandoned branch would retain the whole segment until it
   * expires.
   */
  private void compactSegment(Account account, int index) {
    Segment sparse = account.segments.get(index);
    int preferredBytes = Math.max(MIN_SEGMENT_BYTES, 3 * sparse.getLiveByteCount());
    List<Segment> older = account.segments.subList(0, index);
    sparse.copyLiveRecords(
        bodyLength -> {
          if (older.isEmpty()
              || older.getLast().getGeneration() != sparse.getGeneration()
              || !older.getLast().hasRoom(bodyLength)) {
            older.add(allocateSegment(account, preferredBytes, bodyLength, sparse.getGeneration()));
          }
          return older.getLast();
        });
    entryCount += sparse.getEntryCount();
    dropSegment(account, older.size());
  }

  private Segment allocateSegment(
      Account account, int preferredBytes, int bodyLength, long segmentGeneration) {
    int capacity =
        Integer.highestOneBit(Math.max(preferredBytes, 4 * (Segment.HEADER_BYTES + bodyLength)));
    account.byteCount += capacity;
    liveByteCount += capacity;
    for (long releasedBytes = 0; releasedBytes < capacity; ) {
      Segment dead = pollDeadSegment();
      if (dead == null) {
        break;
      }
      if (dead.getCapacity() == capacity) {
        dead.reset(segmentGeneration);
        return dead;
      }
      releasedBytes += releaseSegment(dead);
    }
    allocatedByteCount += capacity;
    return new Segment(capacity, segmentGeneration);
  }

  private void dropSegment(Account account, int index) {
    Segment segment = account.segments.remove(index);
    account.byteCount -= segment.getCapacity();
    liveByteCount -= segment.getCapacity();
    entryCount -= segment.getEntryCount();
    deadSegments.add(new ArrayList<>(List.of(segment)));
  }

  private void releaseDeadSegments(long byteLimit) {
    long releasedBytes = 0;
    Segment dead;
    while (releasedBytes < byteLimit && (dead = pollDeadSegment()) != null) {
      releasedBytes += releaseSegment(dead);
    }
  }

  private int releaseSegment(Segment segment) {
    int capacity = segment.getCapacity();
    segment.free();
    allocatedByteCount -= capacity;
    return capacity;
  }

  private @Nullable Segment pollDeadSegment() {
    while (!deadSegments.isEmpty() && deadSegments.getFirst().isEmpty()) {
      deadSegments.removeFirst();
    }
    return deadSegments.isEmpty() ? null : deadSegments.getFirst().removeLast();
  }

  /** Branch ids are unverified here, so the hash is seeded against chosen collisions. */
  private int hashBranchId(byte[] branchId) {
    ByteBuffer words = ByteBuffer.wrap(branchId);
    long hash = hashSeed;
    while (words.hasRemaining()) {
      hash = (hash ^ words.getLong()) * 0x9e3779b97f4a7c15L;
      hash ^= hash >>> 29;
    }
    return (int) (hash >>> 24);
  }
}
