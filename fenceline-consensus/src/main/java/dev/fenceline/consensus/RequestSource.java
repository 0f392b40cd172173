package dev.fenceline.consensus;

/** Supplies the content of the blocks that this replica proposes. */
public interface RequestSource {
  /** Returns whether this replica, as leader, has requests that no block of this epoch holds. */
  boolean hasPendingRequests();

  /** Returns whether a pending request asks for a block before the block interval ends. */
  default boolean hasUrgentRequests() {
    return false;
  }

  /** Returns how long the next block waits for the batches that clients have announced. */
  default long getFlushWaitNanos() {
    return 0;
  }

  /** Takes the next block's requests. The payload is empty if none is pending. */
  Application.Content createContent(long epoch);

  /** Returns the content of a block without requests. The pending ones stay pending. */
  Application.Content createEmptyContent();
}
