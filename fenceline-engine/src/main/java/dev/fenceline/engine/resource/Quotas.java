package dev.fenceline.engine.resource;

import dev.fenceline.engine.block.Results;
import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * Limits each coordinator's reservations, queued commits and claims. Everything unsettled can be
 * settled in one block, so the totals also bound that block's work and results.
 */
public final class Quotas {
  /** What an entry counts. An effect takes far more memory than its encoding does. */
  record Cost(int byteCount, int effectCount) {}

  public static final int TOTAL_BYTES = 8 << 20;
  static final int ENTRY_OVERHEAD_BYTES = 256;

  /** Each limit allows one effect for this many of its bytes. */
  public static final int LIMIT_BYTES_PER_EFFECT = 128;

  /** What each coordinator may use even if others have exhausted the total. */
  static final int GUARANTEED_BYTES = 32 << 10;

  /** Beyond the total, for coordinators that have nothing unsettled. */
  static final int RESERVE_BYTES = 1 << 20;

  /** One measure of the unsettled entries. */
  private final class Usage {
    final Int2LongOpenHashMap byCoordinator = new Int2LongOpenHashMap();
    long total;

    /** A coordinator's only entry may exceed the quota, since no retry would ever fit. */
    boolean hasRoom(int coordinator, int cost, boolean isCommit) {
      boolean hasCommitShare = rules.reservesQuotaForCommits();
      // A third of each limit is for commits only. If two groups' reservations for each other
      // filled
      // it, neither home could commit, and new reservations would replace each released one.
      long ownLimit = hasCommitShare && isCommit ? quotaBytes * 3 / 2 : quotaBytes;
      long totalLimit = getTotalLimit(isCommit);
      long required = byCoordinator.get(coordinator) + cost;
      return (required <= ownLimit || required == cost)
          && (total + cost <= totalLimit
              || required <= GUARANTEED_BYTES
              || (hasCommitShare && required == cost && total < TOTAL_BYTES + RESERVE_BYTES));
    }

    /** Claims are optional, so they leave half of each limit to reservations. */
    boolean hasRoomInClaimShare(int coordinator, int cost) {
      long required = byCoordinator.get(coordinator) + cost;
      return required == cost
          || (required <= quotaBytes / 2
              && (total + cost <= TOTAL_BYTES / 3 || required <= GUARANTEED_BYTES / 2));
    }

    double getUse() {
      long highest = byCoordinator.values().longStream().max().orElse(0);
      return Math.max(
          (double) highest / quotaBytes, (double) total / getTotalLimit(/* isCommit= */ false));
    }

    private long getTotalLimit(boolean isCommit) {
      return rules.reservesQuotaForCommits() && !isCommit ? TOTAL_BYTES * 2 / 3 : TOTAL_BYTES;
    }

    void addCost(int coordinator, int cost) {
      byCoordinator.addTo(coordinator, cost);
      total += cost;
    }
  }

  private final long quotaBytes;
  private final ExecutionRules rules;
  private final Usage bytes = new Usage();
  private final Usage effectBytes = new Usage();
  private final Usage claimedBytes = new Usage();
  private final Usage claimedEffectBytes = new Usage();

  public Quotas(ClusterConfig config, ExecutionRules rules) {
    this.quotaBytes = config.getSetting(Setting.RESERVATION_QUOTA_BYTES);
    this.rules = rules;
  }

  public static Cost computeCost(ResolvedPart part) {
    return new Cost(ENTRY_OVERHEAD_BYTES + part.bytes.length, part.effects.size());
  }

  /** Returns the highest used share of any limit on reservations. */
  public double getUse() {
    return Math.max(bytes.getUse(), rules.hasEffectQuota() ? effectBytes.getUse() : 0);
  }

  /** Returns whether a reservation fits. */
  public boolean hasRoom(int coordinator, Cost cost) {
    return hasRoom(coordinator, cost, /* isCommit= */ false);
  }

  private boolean hasRoom(int coordinator, Cost cost, boolean isCommit) {
    return bytes.hasRoom(coordinator, cost.byteCount, isCommit)
        && (!rules.hasEffectQuota()
            || effectBytes.hasRoom(
                coordinator, cost.effectCount * LIMIT_BYTES_PER_EFFECT, isCommit));
  }

  public boolean hasRoomForCommit(int coordinator, Cost cost) {
    return hasRoom(coordinator, cost, /* isCommit= */ true);
  }

  public boolean hasRoomForClaim(int coordinator, Cost cost) {
    return hasRoom(coordinator, cost)
        && (!rules.limitsClaimShareOfQuota()
            || (claimedBytes.hasRoomInClaimShare(coordinator, cost.byteCount)
                && claimedEffectBytes.hasRoomInClaimShare(
                    coordinator, cost.effectCount * LIMIT_BYTES_PER_EFFECT)));
  }

  public void addClaimUsage(int coordinator, Cost cost) {
    addUsage(coordinator, cost);
    claimedBytes.addCost(coordinator, cost.byteCount);
    claimedEffectBytes.addCost(coordinator, cost.effectCount * LIMIT_BYTES_PER_EFFECT);
  }

  public void removeClaimUsage(int coordinator, Cost cost) {
    addClaimUsage(coordinator, new Cost(-cost.byteCount, -cost.effectCount));
  }

  public void addUsage(int coordinator, Cost cost) {
    bytes.addCost(coordinator, cost.byteCount);
    effectBytes.addCost(coordinator, cost.effectCount * LIMIT_BYTES_PER_EFFECT);
  }

  public void removeUsage(int coordinator, Cost cost) {
    addUsage(coordinator, new Cost(-cost.byteCount, -cost.effectCount));
  }

  public Release createRelease(int coordinator) {
    Reason usage =
        Reason.create(
            ReasonCode.BYTE_QUOTA_USED,
            coordinator,
            bytes.byCoordinator.get(coordinator),
            quotaBytes,
            bytes.total,
            TOTAL_BYTES);
    if (rules.hasEffectQuota()) {
      usage =
          Reason.create(
              ReasonCode.EFFECT_QUOTA_USED,
              usage,
              effectBytes.byCoordinator.get(coordinator) / LIMIT_BYTES_PER_EFFECT,
              quotaBytes / LIMIT_BYTES_PER_EFFECT,
              effectBytes.total / LIMIT_BYTES_PER_EFFECT,
              TOTAL_BYTES / LIMIT_BYTES_PER_EFFECT);
    }
    return Results.createRelease(rules, ReleaseReason.QUOTA_EXCEEDED, usage);
  }
}
