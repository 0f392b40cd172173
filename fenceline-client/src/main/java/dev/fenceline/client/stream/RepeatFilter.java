package dev.fenceline.client.stream;

import com.google.protobuf.ByteString;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.restore.Rebase;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RestoreAnswer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Marks the results of a restored group that a subscription had before the restore. */
final class RepeatFilter {
  private final Membership membership;
  private final Keyring keyring;
  private final boolean needsEveryEffect;

  /** The position after the blocks so far. It stays in the lost history during a rebase. */
  private Position position;

  private @Nullable Rebase rebase;

  RepeatFilter(
      Membership membership, Keyring keyring, Position position, boolean needsEveryEffect) {
    this.needsEveryEffect = needsEveryEffect;
    this.membership = membership;
    this.keyring = keyring;
    this.position = position;
  }

  /** Declares that the next block follows the last one that a restore has kept. */
  void startRebase() {
    rebase =
        new Rebase(membership.getConfig(), keyring, position.getEpoch(), position.getSequence());
  }

  /**
   * Takes the next blocks, which end at {@code end}.
   *
   * @throws DeliveryException if the group has not reinstated everything before the position
   */
  List<VerifiedBlock> markBlocks(List<StreamBlock> blocks, Position end) {
    List<VerifiedBlock> marked = blocks.stream().map(this::markBlock).toList();
    if (rebase == null) {
      position = end;
    }
    return marked;
  }

  boolean isRebasing() {
    return rebase != null;
  }

  Position getPosition() {
    return position;
  }

  /** The effects in a state that a restore has imported are in no block. */
  private void checkImportedState(StreamBlock block) {
    Receipt receipt = block.receipt();
    for (ByteString result : block.results()) {
      RestoreAnswer answer = StreamBlock.parseResult(result).getRestore();
      if (answer.hasReinstatedState()
          && (rebase == null || !rebase.isProcessed(receipt, answer.getReinstatedState()))) {
        throw new DeliveryException(
            DeliveryException.Code.POSITION_PRUNED,
            receipt.getGroup(),
            "the group was restored from a backup that had pruned the blocks after position "
                + position);
      }
    }
  }

  private VerifiedBlock markBlock(StreamBlock block) {
    Receipt receipt = block.receipt();
    if (needsEveryEffect && receipt.getIsSuspended()) {
      checkImportedState(block);
    }
    try {
      int index = rebase == null ? 0 : rebase.findFirstNewResult(receipt, block.results());
      if (index == Rebase.NO_NEW_RESULT) {
        return new VerifiedBlock(block, block.results().size(), position);
      }
      rebase = null;
      return new VerifiedBlock(block, index, null);
    } catch (Rebase.DivergenceException exception) {
      Position resumePosition =
          new Position(
              receipt.getGroup(),
              receipt.getSequence() - 1,
              receipt.getEpoch(),
              Digests.formatHex(receipt.getParentReceiptHash()));
      throw new DeliveryException(
          DeliveryException.Code.COMMITS_LOST,
          receipt.getGroup(),
          exception.getMessage() + ", then resume from position " + resumePosition,
          resumePosition,
          exception);
    }
  }
}
