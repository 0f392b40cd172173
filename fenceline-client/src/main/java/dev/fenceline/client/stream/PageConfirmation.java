package dev.fenceline.client.stream;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.StreamRequest;
import java.util.BitSet;
import java.util.List;

/**
 * Holds blocks whose proof is from an expired key set, until 3 current replicas, and so an honest
 * one, have sent the last block's receipt.
 */
final class PageConfirmation {
  final List<StreamBlock> blocks;
  final CommitProof proof;

  private final StreamBlock lastBlock;
  private final BitSet confirmingReplicas = new BitSet();

  PageConfirmation(List<StreamBlock> blocks, CommitProof proof) {
    this.blocks = blocks;
    this.proof = proof;
    lastBlock = blocks.get(blocks.size() - 1);
  }

  void requestReceipts(StreamContext context) {
    Receipt receipt = lastBlock.receipt();
    Frame request =
        Frame.newBuilder()
            .setStream(
                StreamRequest.newBuilder()
                    .setFromSequence(receipt.getSequence())
                    .setIsReceiptOnly(true))
            .build();
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      if (!confirmingReplicas.get(index)) {
        context.getConnection(receipt.getGroup(), index).send(request);
      }
    }
  }

  /** Returns whether the blocks are now confirmed. */
  boolean addReceipt(int replicaIndex, ByteString receipt) {
    if (receipt.equals(lastBlock.receiptBytes())) {
      confirmingReplicas.set(replicaIndex);
    }
    return confirmingReplicas.cardinality() >= Quorums.WEAK_QUORUM;
  }
}
