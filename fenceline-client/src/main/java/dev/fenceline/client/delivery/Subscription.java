package dev.fenceline.client.delivery;

import java.util.concurrent.CompletableFuture;

/** The delivery of one group's effects to one handler. It is thread-safe, and no method blocks. */
public interface Subscription {
  /** Returns the position after the last delivery for which the handler has returned normally. */
  Position getPosition();

  /**
   * Completes after {@link #cancel} or {@link EffectConsumer#close}, or fails with {@link
   * DeliveryException}. By then the handler has returned, and is never called again. An unreachable
   * group does not end a subscription.
   */
  CompletableFuture<Void> getTermination();

  /** Ends the subscription once a running handler call has returned. */
  void cancel();
}
