package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.wire.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The hashes of consecutive receipts of expired key sets. Such a receipt is linked, and so genuine,
 * once a descendant is pinned or has a proof that still counts.
 */
final class LinkedReceipts {
  private final List<ByteString> hashes = new ArrayList<>();
  private long firstSequence;
  private int linkedCount;

  void addReceipt(Receipt receipt, ByteString hash, boolean isExpired, boolean isPinned) {
    if (hashes.isEmpty() || !hashes.getLast().equals(receipt.getParentReceiptHash())) {
      if (!isExpired) {
        return;
      }
      hashes.clear();
      linkedCount = 0;
      firstSequence = receipt.getSequence();
    }
    if (isExpired) {
      hashes.add(hash);
    }
    if (isPinned || !isExpired) {
      linkedCount = hashes.size();
    }
  }

  /** Returns the hash of the last receipt, if that is not linked. */
  Optional<ByteString> findUnlinkedHead() {
    return linkedCount < hashes.size() ? Optional.of(hashes.getLast()) : Optional.empty();
  }

  /** Links all receipts, once other receipts lead from the last one to a pin. */
  void linkHead() {
    linkedCount = hashes.size();
  }

  boolean isLinked(long sequence, ByteString hash) {
    return sequence >= firstSequence
        && sequence < firstSequence + linkedCount
        && hash.equals(hashes.get((int) (sequence - firstSequence)));
  }
}
