package dev.fenceline.client.delivery;

import java.util.concurrent.CompletableFuture;

/** The delivery of one group's effects to one handler. It is thread-safe, and no method blocks. */
public interface Subscription {
  /** Returns the position after the last delivery for which the handler has returned normally. */
  Position getPosition();

  /**
   * Completes after {@link #cancel} or {@link EffectConsumer#close}, or fails with {@link
   * DeliveryException}. By then the handler has returned, and is never called again. An unreachable
   * group does not end a subscription; {@link #getStatus} reports it.
   */
  CompletableFuture<Void> getTermination();

  /**
   * Completes before the first delivery, once the group has reported no acknowledgement after the
   * start position. It fails if the subscription ends first.
   *
   * <p>The value is the restart epoch of the group's last restore, or 0. If it exceeds the start
   * position's epoch, that restore may have discarded acknowledgements, so the store can still be
   * outdated.
   */
  CompletableFuture<Long> getVerifiedRestartEpoch();

  /**
   * Completes once the group has shown that it can continue from the start position. It fails if
   * the subscription ends first, as it does for a pruned position or one of another history.
   */
  CompletableFuture<Void> getStartConfirmation();

  /**
   * Tells an idle group from a stalled delivery, which it reports after 5 s. After the termination,
   * only the lag changes.
   */
  DeliveryStatus getStatus();

  /** Ends the subscription once a running handler call has returned. */
  void cancel();
}
