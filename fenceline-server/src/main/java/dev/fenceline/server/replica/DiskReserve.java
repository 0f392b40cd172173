package dev.fenceline.server.replica;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.SharedCapacity;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.server.storage.StateStore;

/**
 * Guards the space below {@code min_free_disk_bytes}. It admits no new work. The coordinators'
 * other requests leave results too, so once the free space is critical they share a part of it, and
 * the rest stays for the settlements and acknowledgements after which the group can prune.
 */
final class DiskReserve {
  private static final int CRITICAL_SPACE_DIVISOR = 4;
  private static final long MAX_CRITICAL_BYTES = 256L << 20;
  private static final int COORDINATOR_SHARE_DIVISOR = 4;

  /** The receipt and the proof of a block that a batch may have to itself. */
  private static final int BATCH_OVERHEAD_BYTES = 1024;

  private final StateStore store;
  private final Principal self;
  private final long criticalBytes;

  /** What each coordinator has stored since the free space fell below {@link #criticalBytes}. */
  private final SharedCapacity<Principal> storedBytes;

  DiskReserve(Environment environment, StateStore store) {
    this.store = store;
    self = environment.keyring().getPrincipal();
    long reserveBytes = environment.config().getSetting(Setting.MIN_FREE_DISK_BYTES);
    criticalBytes = Math.min(reserveBytes / CRITICAL_SPACE_DIVISOR, MAX_CRITICAL_BYTES);
    storedBytes = new SharedCapacity<>(criticalBytes / COORDINATOR_SHARE_DIVISOR, 0);
  }

  /** A follower times what it forwards, and would depose a leader whose count of bytes differs. */
  void checkBatch(PendingBatch pending, boolean isForwarded) throws RefusalException {
    if (!store.isNearlyFull()) {
      return;
    }
    if (pending.hasNewWork()) {
      throw new RefusalException(ErrorCode.DISK_FULL, "the disk of " + self + " is nearly full");
    }
    Principal sender = pending.batch.sender();
    if (!isForwarded && isShareExhausted(sender)) {
      throw new RefusalException(
          ErrorCode.DISK_FULL,
          "the disk of %s is nearly full, and %s has used its share of min_free_disk_bytes"
              .formatted(self, sender));
    }
  }

  boolean isShareExhausted(Principal sender) {
    return sender.role() == Principal.Role.COORDINATOR
        && !storedBytes.hasRoom(sender)
        && isSpaceCritical();
  }

  void onBlockCommitted(CommittedBlock block) {
    if (!isSpaceCritical()) {
      storedBytes.clear();
      return;
    }
    for (CommittedBlock.BatchRange range : block.batches()) {
      if (range.sender().role() == Principal.Role.COORDINATOR) {
        long byteCount = BATCH_OVERHEAD_BYTES;
        for (int index = 0; index < range.count(); index++) {
          byteCount += block.results().getResults(range.firstIndex() + index).size();
        }
        storedBytes.addUsage(range.sender(), byteCount);
      }
    }
  }

  private boolean isSpaceCritical() {
    return store.isNearlyFull() && store.getFreeDiskBytes() < criticalBytes;
  }
}
