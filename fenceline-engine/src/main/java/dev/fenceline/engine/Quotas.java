package dev.fenceline.engine;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Locale;

/** Limits the size of each coordinator's reservations, queued commits and claims. */
final class Quotas {
  /** Everything unsettled can be applied in one block, whose results must fit in a frame. */
  private static final long TOTAL_BYTES = Limits.MAX_FRAME_BYTES / 2;

  /** What each coordinator may use even if others have exhausted the total. */
  private static final long GUARANTEED_BYTES = 32 << 10;

  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private final long quotaBytes;
  private final Int2LongOpenHashMap usedBytes = new Int2LongOpenHashMap();
  private long totalUsedBytes;

  Quotas(ClusterConfig config) {
    this.quotaBytes = config.getSetting(Setting.RESERVATION_QUOTA_BYTES);
  }

  static int computeCost(ResolvedPart part) {
    return ENTRY_OVERHEAD_BYTES + part.bytes.length;
  }

  /** A coordinator's only entry may exceed the quota, since no retry would ever fit. */
  boolean hasRoom(int coordinator, int cost) {
    long required = usedBytes.get(coordinator) + cost;
    return (required <= quotaBytes || required == cost)
        && (totalUsedBytes + cost <= TOTAL_BYTES || required <= GUARANTEED_BYTES);
  }

  /** A negative {@code cost} is a refund. */
  void addUsage(int coordinator, int cost) {
    usedBytes.addTo(coordinator, cost);
    totalUsedBytes += cost;
  }

  Release createRelease(int coordinator) {
    return Results.createRelease(
        ReleaseReason.QUOTA_EXCEEDED,
        String.format(
            Locale.ROOT,
            "coordinator=%d has %d unsettled bytes of a quota of %d; the group has %d of %d",
            coordinator,
            usedBytes.get(coordinator),
            quotaBytes,
            totalUsedBytes,
            TOTAL_BYTES));
  }
}
