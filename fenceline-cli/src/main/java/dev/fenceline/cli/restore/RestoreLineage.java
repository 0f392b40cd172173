package dev.fenceline.cli.restore;

import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
import java.io.IOException;
import java.util.List;

/** Compares a suspended group's restores with those that a holder knows of. */
final class RestoreLineage {
  private RestoreLineage() {}

  /**
   * Throws unless every history in {@code accepted} shares the kept blocks of {@code head}, and
   * began before its restart epoch. A sequence and an epoch tell a lost block from a kept one only
   * then.
   */
  static void checkRestores(Receipt head, List<Restore> accepted) throws IOException {
    Restore current = Restores.getLastRestore(head);
    for (Restore other : accepted) {
      if (other.getRestartEpoch() > current.getRestartEpoch()) {
        throw new IOException(
            "it knows a restore of group=%d with the higher restart_epoch=%d; correct the clock, and restore the group again with a higher epoch"
                .formatted(head.getGroup(), other.getRestartEpoch()));
      }
      if (other.getRestartEpoch() > getKeptRestartEpoch(head)
          && other.getKeptSequence() < current.getKeptSequence()) {
        throw new IOException(
            "the backup holds blocks of group=%d that the restore with restart_epoch=%d dropped; restore a backup that was taken after that restore, or one that ends at or below sequence=%d"
                .formatted(head.getGroup(), other.getRestartEpoch(), other.getKeptSequence()));
      }
    }
  }

  /** Returns the restart epoch of the history that has the last kept block, or 0. */
  static long getKeptRestartEpoch(Receipt head) {
    int restoreCount = head.getRestoresCount();
    return restoreCount < 2 ? 0 : head.getRestores(restoreCount - 2).getRestartEpoch();
  }
}
