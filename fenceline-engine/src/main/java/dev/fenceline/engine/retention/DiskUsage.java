package dev.fenceline.engine.retention;

import dev.fenceline.protocol.config.RetentionPolicy;
import dev.fenceline.protocol.wire.CoordinatorUsage;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Estimates the disk space of each coordinator's requests. It is replicated so that it outlasts
 * restarts and rebuilds, and no result depends on it. See journal/disk-quota.md.
 */
public final class DiskUsage {
  /** With {@link #COPIES_PER_PART}, above what a request stores beside its reply. */
  private static final int REQUEST_OVERHEAD_BYTES = 1024;

  private static final int COPIES_PER_PART = 3;

  private final long retentionMicros;
  private final TreeMap<Integer, Long> bytesByCoordinator = new TreeMap<>();

  public DiskUsage(RetentionPolicy policy, List<CoordinatorUsage> usages) {
    retentionMicros = TimeUnit.SECONDS.toMicros(policy.retentionSeconds());
    usages.forEach(usage -> bytesByCoordinator.put(usage.getCoordinator(), usage.getByteCount()));
  }

  /** At most one of {@code parts} is applied. An element may be null. */
  public void recordRequest(int coordinator, int replyBytes, byte[][] parts) {
    long partBytes = 0;
    for (byte[] part : parts) {
      partBytes = Math.max(partBytes, part == null ? 0 : part.length);
    }
    bytesByCoordinator.merge(
        coordinator, REQUEST_OVERHEAD_BYTES + replyBytes + COPIES_PER_PART * partBytes, Long::sum);
  }

  /** Reduces each usage by the share of the retention that the pruned blocks have spanned. */
  public void discountPrunedBlocks(long spanMicros) {
    if (spanMicros > 0) {
      // One step is limited, because the first has no start, and another may span an idle period.
      double factor = 1 - Math.min(0.25, (double) spanMicros / retentionMicros);
      bytesByCoordinator.replaceAll((_, byteCount) -> (long) (byteCount * factor));
      bytesByCoordinator.values().removeIf(byteCount -> byteCount < REQUEST_OVERHEAD_BYTES);
    }
  }

  public List<CoordinatorUsage> captureState() {
    return bytesByCoordinator.entrySet().stream()
        .map(
            entry ->
                CoordinatorUsage.newBuilder()
                    .setCoordinator(entry.getKey())
                    .setByteCount(entry.getValue())
                    .build())
        .toList();
  }
}
