package dev.fenceline.admin.restore;

import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
import java.io.IOException;
import java.util.List;

/** Compares a suspended group's kept blocks and restores with what a source knows of the group. */
final class RestoreLineage {
  /** Resuming would fork the group or hide its loss, and another restore avoids that. */
  static final class ConflictException extends IOException {
    private static final long serialVersionUID = 1;

    private ConflictException(String message) {
      super(message);
    }
  }

  private final Receipt head;
  private final Restore current;

  /** The epoch of the last kept block, or {@link Long#MAX_VALUE} if there is none. */
  private final long keptEpoch;

  RestoreLineage(RecoveryAccess access, Receipt head) throws IOException {
    this.head = head;
    current = Restores.getLastRestore(head);
    List<StreamBlock> blocks =
        current.getKeptSequence() == 0
            ? List.of()
            : access.readPage(head.getGroup(), current.getKeptSequence() - 1).blocks();
    keptEpoch = blocks.isEmpty() ? Long.MAX_VALUE : blocks.getFirst().receipt().getEpoch();
  }

  /** Throws unless {@code receipt} of the same group is kept, lost, or from the new history. */
  void checkReceipt(Receipt receipt) throws ConflictException {
    checkRestores(receipt.getRestoresList());
    if (Restores.getRestartEpoch(receipt) < current.getRestartEpoch()) {
      checkEpoch(receipt.getEpoch() + 1);
    }
    if (receipt.getSequence() <= current.getKeptSequence() && receipt.getEpoch() > keptEpoch) {
      throw createReplacedBlockFailure(head.getGroup(), receipt.getSequence());
    }
  }

  static ConflictException createReplacedBlockFailure(int group, long sequence) {
    return new ConflictException(
        "it proves that group=%d committed another block at sequence=%d than the backup holds; restore the group again from fewer than 3 final backups"
            .formatted(group, sequence));
  }

  private void checkEpoch(long minimumEpoch) throws ConflictException {
    if (current.getRestartEpoch() < minimumEpoch) {
      throw new ConflictException(
          "it knows a history of group=%d that has passed restart_epoch=%d; correct the clock, and restore the group again with an epoch above %d"
              .formatted(head.getGroup(), current.getRestartEpoch(), minimumEpoch));
    }
  }

  /**
   * Throws unless every history in {@code accepted} shares the kept blocks, and began before the
   * restart epoch. A sequence and an epoch tell a lost block from a kept one only then.
   */
  void checkRestores(List<Restore> accepted) throws ConflictException {
    for (Restore other : accepted) {
      checkEpoch(other.getRestartEpoch());
      if (other.getRestartEpoch() > Restores.getKeptRestartEpoch(head)
          && other.getKeptSequence() < current.getKeptSequence()) {
        throw new ConflictException(
            "the backup holds blocks of group=%d that the restore with restart_epoch=%d dropped; restore a backup that was taken after that restore, or one that ends at or below sequence=%d. With the current cluster file, `restore` cuts this backup itself"
                .formatted(head.getGroup(), other.getRestartEpoch(), other.getKeptSequence()));
      }
    }
  }
}
