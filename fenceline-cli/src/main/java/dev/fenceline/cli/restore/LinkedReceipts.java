package dev.fenceline.cli.restore;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/**
 * The hashes of consecutive receipts of expired key sets. Such a receipt is linked, and so genuine,
 * once a descendant is pinned or has a proof that still counts.
 */
final class LinkedReceipts {
  private final List<ByteString> hashes = new ArrayList<>();
  private long firstSequence;
  private long lastSequence = -1;
  private long linkedSequence = -1;

  /** The caller has checked that a receipt with the next sequence extends the previous one. */
  void addReceipt(long sequence, ByteString hash, boolean isExpired, boolean isPinned) {
    if (sequence != lastSequence + 1) {
      if (!isExpired) {
        return;
      }
      hashes.clear();
      firstSequence = sequence;
    }
    if (isExpired) {
      hashes.add(hash);
      lastSequence = sequence;
    }
    if (isPinned || !isExpired) {
      linkedSequence = lastSequence;
    }
  }

  boolean isLinked(long sequence, ByteString hash) {
    return sequence >= firstSequence
        && sequence <= linkedSequence
        && hash.equals(hashes.get((int) (sequence - firstSequence)));
  }
}
