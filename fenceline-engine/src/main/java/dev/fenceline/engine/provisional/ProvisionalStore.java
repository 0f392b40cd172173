package dev.fenceline.engine.provisional;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.RequiredParts;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.ByteStrings;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.PartRecords;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.HotResource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The parts that ran early in the current epoch, keyed by coordinator and branch. It is never an
 * input to the state machine. Fencing drops whole accounts, with no work per entry.
 *
 * <p>Time is divided into generations of a quarter of the time to live, so an entry expires after 1
 * to 1.25 times that setting. Each call of {@link #reclaim} removes a bounded number of them.
 */
public final class ProvisionalStore {
  /** A full store still admits each coordinator's equal share of a reserve of this fraction. */
  private static final int LIMIT_PER_RESERVED_BYTE = 8;

  private static final int GENERATIONS_PER_TTL = 4;
  private static final long FREED_BYTES_PER_CALL = 16 << 20;
  private static final long EXPIRED_BYTES_PER_CALL = 4 << 20;

  private final long generationNanos;
  private final long quotaBytes;
  private final long totalLimitBytes;
  private final long guaranteedBytes;
  private final long hashSeed;
  private final SegmentPool pool = new SegmentPool();
  private final Map<Integer, Account> accounts = new LinkedHashMap<>();
  private @Nullable HoldCounts holdCounts;
  private long epoch;
  private long generation;
  private long fencedEntryCount;

  public ProvisionalStore(ClusterConfig config, long nowNanos, long hashSeed) {
    this.generationNanos =
        config.getSetting(Setting.PROVISIONAL_TTL_MS) * 1_000_000 / GENERATIONS_PER_TTL;
    this.quotaBytes = config.getSetting(Setting.PROVISIONAL_QUOTA_BYTES);
    this.totalLimitBytes = config.getSetting(Setting.PROVISIONAL_TOTAL_BYTES);
    this.guaranteedBytes =
        totalLimitBytes
            / LIMIT_PER_RESERVED_BYTE
            / Math.max(1, config.getPrincipals(Principal.Role.COORDINATOR).size());
    this.hashSeed = hashSeed;
    this.generation = Math.floorDiv(nowNanos, generationNanos);
  }

  /** Fences every entry of an earlier epoch. */
  public void enterEpoch(long newEpoch) {
    if (newEpoch != epoch) {
      epoch = newEpoch;
      fencedEntryCount += getEntryCount();
      accounts.values().forEach(Account::releaseSegments);
      accounts.clear();
      holdCounts = null;
    }
  }

  /**
   * Throws if {@code coordinator} is at its quota, or above its share while the store is full. A
   * launch that passes may exceed either by its own segments.
   */
  public void checkQuota(int coordinator) throws RefusalException {
    Account account = getAccount(coordinator);
    if (account.getByteCount() > Math.min(quotaBytes, guaranteedBytes)) {
      account.releaseEmptySegment();
    }
    if (account.getByteCount() > quotaBytes) {
      throw new RefusalException(
          ErrorCode.RESOURCE_EXHAUSTED,
          "coordinator=" + coordinator + " exceeds provisional_quota_bytes=" + quotaBytes);
    }
    if (account.getByteCount() > guaranteedBytes
        && pool.getAllocatedByteCount() > totalLimitBytes
        && accounts.values().stream().mapToLong(Account::getByteCount).sum() > totalLimitBytes) {
      throw new RefusalException(
          ErrorCode.RESOURCE_EXHAUSTED,
          "coordinator="
              + coordinator
              + " exceeds its share of provisional_total_bytes="
              + totalLimitBytes);
    }
  }

  /**
   * Stores one launch's parts, replacing earlier copies of its branches.
   *
   * @return for each part, the holds of other launches on its resources
   */
  public int[] storeLaunch(int coordinator, PartRecords launch) {
    HoldCounts holds = getHoldCounts();
    Account account = getAccount(coordinator);
    account.removeBranches(BranchIds.fromRecords(launch));
    int[] rivalHoldCounts = new int[launch.getRecordCount()];
    for (int index = 0; index < rivalHoldCounts.length; index++) {
      rivalHoldCounts[index] = holds.countHolds(launch, index);
    }
    for (int index = 0; index < rivalHoldCounts.length; index++) {
      account.addBranch(launch, index, generation);
    }
    return rivalHoldCounts;
  }

  /** Withdraws the branches of a launch that {@link #storeLaunch} has stored in this epoch. */
  public void withdrawLaunch(int coordinator, PartRecords launch) {
    getAccount(coordinator).removeBranches(BranchIds.fromRecords(launch));
  }

  /**
   * Returns an array with each required part that ran in {@code partEpoch}, is still live and has
   * the required digest, and null for the others. It stops reading above the limit of one batch.
   */
  public byte[][] findParts(long partEpoch, int coordinator, RequiredParts required) {
    Account account = partEpoch == epoch ? accounts.get(coordinator) : null;
    if (account == null) {
      return new byte[required.getCount()][];
    }
    byte[][] parts =
        account.readParts(
            BranchIds.fromArray(required.getReferences(), RequiredParts.REFERENCE_BYTES),
            Limits.MAX_BATCH_PART_BYTES);
    // Most parts are never named by an attempt, so the digest is not computed before this.
    for (int index = 0; index < parts.length; index++) {
      if (parts[index] != null && !required.isPart(index, parts[index])) {
        parts[index] = null;
      }
    }
    return parts;
  }

  /**
   * Ends the holds of the concatenated {@code branchIds}. Their bytes are reclaimed when a segment
   * is sparse or expires.
   */
  public void withdrawBranches(int coordinator, ByteString branchIds) {
    Account account = accounts.get(coordinator);
    if (account != null && !branchIds.isEmpty()) {
      account.removeBranches(BranchIds.fromArray(ByteStrings.getArray(branchIds), Digests.SIZE));
    }
  }

  /** Expires old segments and frees a bounded amount of memory. Call it every 100 ms or so. */
  public void reclaim(long nowNanos) {
    long newGeneration = Math.floorDiv(nowNanos, generationNanos);
    if (newGeneration != generation && holdCounts != null) {
      holdCounts.removeUnusedNames();
    }
    generation = newGeneration;
    long expiredBytes = 0;
    for (Account account : accounts.values()) {
      // Each account expires at least one segment, so that a flood delays only its sender's expiry.
      expiredBytes +=
          account.expireSegments(
              generation - GENERATIONS_PER_TTL, Math.max(1, EXPIRED_BYTES_PER_CALL - expiredBytes));
    }
    pool.freeSegments(FREED_BYTES_PER_CALL);
  }

  /** Frees the native memory, which no garbage collection would. It must be the last change. */
  public void freeMemory() {
    pool.freeAllSegments();
  }

  /** Returns the number of live provisional effects. */
  public long getEntryCount() {
    return accounts.values().stream().mapToLong(Account::getEntryCount).sum();
  }

  public long getFencedEntryCount() {
    return fencedEntryCount;
  }

  /** Returns the size of all segments, including dead ones that are not yet freed. */
  public long getByteCount() {
    return pool.getAllocatedByteCount();
  }

  /** Returns the highest used share of a coordinator's quota, or of the total limit. */
  public double getQuotaUse() {
    LongSummaryStatistics sizes =
        accounts.values().stream().mapToLong(Account::getByteCount).summaryStatistics();
    return Math.max(
        (double) sizes.getMax() / quotaBytes, (double) sizes.getSum() / totalLimitBytes);
  }

  public List<HotResource> listHotResources(int limit) {
    return holdCounts == null ? List.of() : holdCounts.listHotResources(limit);
  }

  private Account getAccount(int coordinator) {
    Account account = accounts.get(coordinator);
    if (account == null) {
      account = new Account(pool, getHoldCounts(), hashSeed, quotaBytes / 8);
      accounts.put(coordinator, account);
    }
    return account;
  }

  private HoldCounts getHoldCounts() {
    if (holdCounts == null) {
      holdCounts =
          new HoldCounts(Integer.highestOneBit(Math.clamp(totalLimitBytes >> 14, 256, 16_384)));
    }
    return holdCounts;
  }
}
