package dev.fenceline.server.snapshot;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.state.ChangeIndex;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Receipt;

/** Turns the verified rows of {@link ScopedRows} into changes of the recipient's state. */
final class ScopedWriter {
  private final SnapshotScope scope;
  private final Checkpoint.Writer target;
  private long firstSequence = Long.MAX_VALUE;
  private ByteString firstParentHash = ByteString.EMPTY;

  ScopedWriter(SnapshotScope scope, Checkpoint.Writer target) {
    this.scope = scope;
    this.target = target;
  }

  void put(byte[] key, byte[] value) {
    if (scope.isChanges() && key[0] == ChangeIndex.SPACE) {
      ChangeIndex.writeChange(target, key, value);
      return;
    }
    target.put(key, value);
    if (key[0] == StateReader.OUTBOX_SPACE && KeySpace.getNumber(key) < firstSequence) {
      firstSequence = KeySpace.getNumber(key);
      ByteString receipt = KeySpace.parseRow(BlockResults.parser(), value).getReceipt();
      firstParentHash =
          KeySpace.parseRow(Receipt.parser(), receipt.toByteArray()).getParentReceiptHash();
    }
  }

  /** Returns the lowest block that was written. */
  long getFirstSequence() {
    return firstSequence;
  }

  /** Returns whether the lowest block that was written is the child of {@code parent}. */
  boolean extendsReceipt(Receipt parent) {
    return firstParentHash.equals(
        Digests.computeDigest(Digests.Domain.RECEIPT, parent.toByteArray()));
  }
}
