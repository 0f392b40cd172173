package dev.fenceline.server.replica;

import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
import org.jspecify.annotations.Nullable;

/**
 * Whether a restore has suspended this replica's group. Until the first block after the restart,
 * only the replica's data directory says so.
 */
final class RestoreStatus {
  private final int group;
  private final ExecutionChain chain;
  private long directoryRestartEpoch;

  RestoreStatus(int group, ExecutionChain chain) {
    this.group = group;
    this.chain = chain;
  }

  void setDirectoryRestartEpoch(long restartEpoch) {
    directoryRestartEpoch = restartEpoch;
  }

  /** Returns the restart epoch that each new block must name. */
  long getRestartEpoch() {
    return Math.max(directoryRestartEpoch, Restores.getRestartEpoch(chain.getLastReceipt()));
  }

  /** Returns whether no executed block has recorded the restart yet. */
  boolean needsBlock() {
    return directoryRestartEpoch > Restores.getRestartEpoch(chain.getLastReceipt());
  }

  /** Returns null unless the group is suspended. */
  @Nullable Restore findPendingRestore() {
    Receipt receipt = chain.getLastReceipt();
    if (needsBlock()) {
      return Restore.newBuilder()
          .setRestartEpoch(directoryRestartEpoch)
          .setKeptSequence(receipt.getSequence())
          .build();
    }
    return receipt.getIsSuspended() ? Restores.getLastRestore(receipt) : null;
  }

  void checkNotSuspended() throws RefusalException {
    if (findPendingRestore() != null) {
      throw new RefusalException(ErrorCode.RESTORE_PENDING, Restores.describeSuspension(group));
    }
  }
}
