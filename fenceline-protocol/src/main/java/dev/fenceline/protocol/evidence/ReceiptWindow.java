package dev.fenceline.protocol.evidence;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.wire.CommitProof;
import java.util.ArrayDeque;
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

  /** The proofs with several receipts that a link refers to, oldest first. */
  private final ArrayDeque<CommitProof> chainedProofs = new ArrayDeque<>();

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

  /** Replaces the slot's link. Past the bound, the oldest proofs keep only their signed receipt. */
  void putLink(ReceiptLink link) {
    setSlot(Math.floorMod(link.sequence(), links.length), link);
    while (chainedReceiptCount > maxChainedReceiptCount) {
      evictAncestors(chainedProofs.getFirst());
    }
  }

  @SuppressWarnings("ReferenceEquality") // Equal proofs occupy memory separately.
  private void evictAncestors(CommitProof proof) {
    for (int slot = 0; slot < links.length; slot++) {
      ReceiptLink link = links[slot];
      if (link != null && link.proof() == proof) {
        setSlot(slot, link.hasSignedWitness() ? link.removeAncestors() : null);
      }
    }
  }

  private void setSlot(int slot, @Nullable ReceiptLink link) {
    if (link != null) {
      addReference(link.proof());
    }
    ReceiptLink replaced = links[slot];
    if (replaced != null) {
      removeReference(replaced.proof());
    }
    links[slot] = link;
  }

  private void addReference(CommitProof proof) {
    if (proof.getReceiptsCount() > 1 && referenceCounts.merge(proof, 1, Integer::sum) == 1) {
      chainedProofs.addLast(proof);
      chainedReceiptCount += proof.getReceiptsCount();
    }
  }

  @SuppressWarnings("ReferenceEquality") // Equal proofs occupy memory separately.
  private void removeReference(CommitProof proof) {
    if (proof.getReceiptsCount() > 1 && referenceCounts.merge(proof, -1, Integer::sum) == 0) {
      referenceCounts.remove(proof);
      chainedProofs.removeIf(retained -> retained == proof);
      chainedReceiptCount -= proof.getReceiptsCount();
    }
  }
}
