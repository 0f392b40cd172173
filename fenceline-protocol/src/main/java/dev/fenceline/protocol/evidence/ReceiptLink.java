package dev.fenceline.protocol.evidence;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Receipt;
import java.util.ArrayList;
import java.util.List;

/**
 * A proof's statement that the receipt of block {@code sequence} has {@code hash}.
 *
 * @param witness the serialized receipt that makes the statement: that receipt, or its child
 */
record ReceiptLink(long sequence, ByteString hash, ByteString witness, CommitProof proof) {
  /** Lists a verified proof's statements: on its first receipt's parent, then on each receipt. */
  static List<ReceiptLink> listLinks(CommitProof proof, Receipt first) {
    List<ReceiptLink> links = new ArrayList<>(proof.getReceiptsCount() + 1);
    long sequence = first.getSequence();
    links.add(
        new ReceiptLink(sequence - 1, first.getParentReceiptHash(), proof.getReceipts(0), proof));
    for (ByteString receipt : proof.getReceiptsList()) {
      links.add(
          new ReceiptLink(
              sequence++, Digests.computeDigest(Digests.Domain.RECEIPT, receipt), receipt, proof));
    }
    return links;
  }

  ByteString getSignedReceipt() {
    return proof.getReceipts(proof.getReceiptsCount() - 1);
  }

  boolean hasSignedWitness() {
    return witness.equals(getSignedReceipt());
  }

  /** Returns the same statement with a proof of one receipt. Requires {@link #hasSignedWitness}. */
  ReceiptLink removeAncestors() {
    return new ReceiptLink(
        sequence, hash, witness, proof.toBuilder().clearReceipts().addReceipts(witness).build());
  }
}
