package dev.fenceline.client.delivery;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The delivery of the effects after a snapshot. It is thread-safe, and no method blocks. */
public interface Watch {
  /** Processes a watch's deliveries, one at a time. */
  @FunctionalInterface
  interface Handler {
    /**
     * Receives the next branches of one group, possibly none. Save them and {@code cursor}
     * atomically. It may block or throw, like a {@link DeliveryHandler}.
     */
    void handleBranches(List<DeliveredBranch> branches, SnapshotCursor cursor) throws Exception;
  }

  /** Returns the cursor after the last delivery for which the handler has returned normally. */
  SnapshotCursor getCursor();

  /**
   * Like {@link Subscription#getTermination}. A failure in one group ends the watch in all of them.
   */
  CompletableFuture<Void> getTermination();

  /** Ends the watch once a running handler call has returned. */
  void cancel();
}
