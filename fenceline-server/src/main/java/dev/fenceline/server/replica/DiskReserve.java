package dev.fenceline.server.replica;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.SharedCapacity;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.server.storage.StateStore;

/**
 * Guards the space below {@code min_free_disk_bytes}. It admits no new work. The coordinators'
 * other requests leave results too, so once the free space is critical they share a part of it, and
 * the rest stays for the settlements and acknowledgements after which the group can prune.
 */
final class DiskReserve {
  private static final int COORDINATOR_SHARE_DIVISOR = 4;

  /** The receipt and the proof of a block that a batch may have to itself. */
  private static final int BATCH_OVERHEAD_BYTES = 1024;

  private final StateStore store;
  private final Principal self;
  private final GroupDiskSpace space;
  private final DiskQuota quota;

  /** What each coordinator has stored since the free space became critical. */
  private final SharedCapacity<Principal> storedBytes;

  DiskReserve(Environment environment, StateStore store, GroupDiskSpace space) {
    this.space = space;
    quota = new DiskQuota(environment, store);
    this.store = store;
    self = environment.keyring().getPrincipal();
    storedBytes = new SharedCapacity<>(space.criticalBytes / COORDINATOR_SHARE_DIVISOR, 0);
  }

  /**
   * A follower times what it forwards, and would depose a leader whose view of the group's disks
   * differs.
   */
  void checkBatch(PendingBatch pending, boolean isForwarded) throws RefusalException {
    Principal sender = pending.batch.sender();
    boolean isNearlyFull = isForwarded ? store.isNearlyFull() : space.isNearlyFull();
    if (!isNearlyFull && !quota.isExceeded(sender, isForwarded)) {
      return;
    }
    String cause =
        isNearlyFull
            ? describeShortage()
            : "%s has used its quota of the disk of %s".formatted(sender, self);
    if (pending.batch.requests().stream()
        .anyMatch(parsed -> Batches.needsDiskSpace(parsed.request()))) {
      throw new RefusalException(ErrorCode.DISK_FULL, cause);
    }
    if (!isForwarded && isReserveShareExhausted(sender)) {
      throw new RefusalException(
          ErrorCode.DISK_FULL,
          "%s, and %s has used its share of min_free_disk_bytes".formatted(cause, sender));
    }
    if (!isForwarded && quota.isExhausted(sender)) {
      throw new RefusalException(ErrorCode.DISK_FULL, cause);
    }
  }

  /** Returns whether {@code sender} should sign no attempt, since even its release takes space. */
  boolean isShareExhausted(Principal sender) {
    return isReserveShareExhausted(sender) || quota.isExceeded(sender, false);
  }

  /** Returns whether the group may refuse to order a lookup of {@code sender}. */
  boolean lacksSpace(Principal sender) {
    return space.isNearlyFull() || quota.isExceeded(sender, false);
  }

  /** Each limit that refuses commits must count here, since only pruning lifts it. */
  boolean needsPruningBlocks() {
    return space.needsPruningBlocks() || isAnyQuotaExceeded();
  }

  boolean isAnyQuotaExceeded() {
    return quota.isExceededByAnyCoordinator();
  }

  void onBlockCommitted(CommittedBlock block) {
    boolean isCritical = space.isCritical();
    if (!isCritical) {
      storedBytes.clear();
    }
    for (CommittedBlock.BatchRange range : block.batches()) {
      if (range.sender().role() == Principal.Role.COORDINATOR
          && (isCritical || quota.isExceeded(range.sender(), false))) {
        long byteCount = BATCH_OVERHEAD_BYTES;
        for (int index = 0; index < range.count(); index++) {
          byteCount += block.results().getResults(range.firstIndex() + index).size();
        }
        storedBytes.addUsage(range.sender(), isCritical ? byteCount : 0);
        quota.recordBatch(range.sender(), byteCount);
      }
    }
  }

  private boolean isReserveShareExhausted(Principal sender) {
    return sender.role() == Principal.Role.COORDINATOR
        && !storedBytes.hasRoom(sender)
        && space.isCritical();
  }

  private String describeShortage() {
    return store.isNearlyFull()
        ? "the disk of " + self + " is nearly full"
        : "the disks of peers of " + self + " are nearly full, so fewer than 5 replicas have space";
  }
}
