package dev.fenceline.protocol.evidence;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.wire.CommitProof;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One group's recent links, indexed by sequence modulo the slot count. Anyone can lengthen a proof
 * with its ancestors, so the receipts that the links' proofs hold are bounded too.
 */
final class ReceiptWindow {
  private final @Nullable ReceiptLink[] links;

  /** Twice what proofs that do not overlap can need. */
  private final int maxChainedReceiptCount;

  /** The reference count of each retained proof with several receipts. */
  private final IdentityHashMap<CommitProof, Integer> referenceCounts = new IdentityHashMap<>();

  private int chainedReceiptCount;

  ReceiptWindow(int slotCount) {
    links = new ReceiptLink[slotCount];
    maxChainedReceiptCount = 2 * (slotCount + Limits.MAX_RECEIPTS_PER_PROOF);
  }

  /** Returns the link in the slot of {@code sequence}, which may be of another sequence. */
  @Nullable ReceiptLink findLink(long sequence) {
    return links[Math.floorMod(sequence, links.length)];
  }

  /** Replaces the slot's link. Past the bound, only the link of a signed receipt is retained. */
  void putLink(ReceiptLink link) {
    int slot = Math.floorMod(link.sequence(), links.length);
    ReceiptLink replaced = links[slot];
    if (replaced != null) {
      removeReference(replaced.proof());
    }
    links[slot] = tryAddReference(link.proof()) ? link : removeAncestors(link);
  }

  private boolean tryAddReference(CommitProof proof) {
    if (proof.getReceiptsCount() == 1) {
      return true;
    }
    if (!referenceCounts.containsKey(proof)) {
      if (chainedReceiptCount + proof.getReceiptsCount() > maxChainedReceiptCount) {
        return false;
      }
      chainedReceiptCount += proof.getReceiptsCount();
    }
    referenceCounts.merge(proof, 1, Integer::sum);
    return true;
  }

  private void removeReference(CommitProof proof) {
    if (proof.getReceiptsCount() > 1 && referenceCounts.merge(proof, -1, Integer::sum) == 0) {
      referenceCounts.remove(proof);
      chainedReceiptCount -= proof.getReceiptsCount();
    }
  }

  /** Returns null if the witness of {@code link} is an ancestor. */
  private static @Nullable ReceiptLink removeAncestors(ReceiptLink link) {
    ByteString signed = link.proof().getReceipts(link.proof().getReceiptsCount() - 1);
    if (!link.witness().equals(signed)) {
      return null;
    }
    CommitProof proof = link.proof().toBuilder().clearReceipts().addReceipts(signed).build();
    return new ReceiptLink(link.sequence(), link.hash(), signed, proof);
  }
}
