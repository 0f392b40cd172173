package dev.fenceline.server.replica;

import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.CoordinatorUsage;
import dev.fenceline.server.storage.StateStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides the space above {@code min_free_disk_bytes} among the coordinators. Each may occupy that
 * setting, and 8 times the space that is still left. See journal/disk-quota.md.
 */
final class DiskQuota {
  private static final int SPARE_SPACE_MULTIPLE = 8;
  private static final long REFRESH_INTERVAL_NANOS = 1_000_000_000;

  private final Scheduler scheduler;
  private final StateStore store;
  private final long reserveBytes;

  /** The usage less {@code reserveBytes} of each coordinator that is above its quota. */
  private final Map<Principal, Long> usageBytes = new HashMap<>();

  /** What each of those has stored since, with requests that start no work. */
  private final Map<Principal, Long> excessBytes = new HashMap<>();

  private long spareBytes;
  private long refreshDeadlineNanos;

  DiskQuota(Environment environment, StateStore store) {
    this.store = store;
    scheduler = environment.scheduler();
    reserveBytes = environment.config().getSetting(Setting.MIN_FREE_DISK_BYTES);
    refreshDeadlineNanos = scheduler.getMonotonicNanos();
  }

  /** A forwarder's disk may have more space, so its batches get twice the quota. */
  boolean isExceeded(Principal sender, boolean isForwarded) {
    refreshUsageIfDue();
    Long byteCount = usageBytes.get(sender);
    return byteCount != null
        && (!isForwarded || byteCount / (2 * SPARE_SPACE_MULTIPLE) > spareBytes);
  }

  /** Returns whether {@code sender} has stored more beyond its quota than is left. */
  boolean isExhausted(Principal sender) {
    return isExceeded(sender, false) && excessBytes.getOrDefault(sender, 0L) > spareBytes;
  }

  boolean isExceededByAnyCoordinator() {
    refreshUsageIfDue();
    return !usageBytes.isEmpty();
  }

  void recordBatch(Principal sender, long byteCount) {
    if (isExceeded(sender, false)) {
      excessBytes.merge(sender, byteCount, Long::sum);
    }
  }

  private void refreshUsageIfDue() {
    if (scheduler.getMonotonicNanos() - refreshDeadlineNanos < 0) {
      return;
    }
    refreshDeadlineNanos = scheduler.getMonotonicNanos() + REFRESH_INTERVAL_NANOS;
    spareBytes = store.getAvailableDiskBytes() - reserveBytes;
    usageBytes.clear();
    List<CoordinatorUsage> usages = KeySpace.loadEngineRow(store).getCoordinatorUsagesList();
    long totalBytes = usages.stream().mapToLong(CoordinatorUsage::getByteCount).sum();
    // Below the reserve, DiskReserve treats all coordinators alike.
    if (spareBytes >= 0 && totalBytes / SPARE_SPACE_MULTIPLE > spareBytes) {
      double scale = Math.min(1, (double) measureStateBytes() / totalBytes);
      for (CoordinatorUsage usage : usages) {
        long byteCount = (long) (usage.getByteCount() * scale) - reserveBytes;
        if (byteCount / SPARE_SPACE_MULTIPLE > spareBytes) {
          usageBytes.put(Principal.ofCoordinator(usage.getCoordinator()), byteCount);
        }
      }
    }
    excessBytes.keySet().retainAll(usageBytes.keySet());
  }

  /** A range must lie in one column family. */
  private long measureStateBytes() {
    byte[] outboxKey = {StateReader.OUTBOX_SPACE};
    byte[] outboxEndKey = {(byte) (StateReader.OUTBOX_SPACE + 1)};
    return store.estimateBytes(new byte[1], outboxKey)
        + store.estimateBytes(outboxKey, outboxEndKey);
  }
}
