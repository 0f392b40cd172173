package dev.fenceline.client.stream;

import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.DeliveryHandler;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.Subscription;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** Delivers a fixed range of a group's blocks to a caller that waits for it. */
public final class BoundedStream {
  private BoundedStream() {}

  /**
   * Returns the position of the first delivery that reaches {@code end}.
   *
   * @throws CompletionException if the subscription fails, or delivers nothing within {@code
   *     timeout}
   */
  public static Position deliverThrough(
      EffectConsumer consumer,
      Position start,
      Position end,
      Duration timeout,
      DeliveryHandler handler) {
    if (!end.isAfter(start)) {
      return start;
    }
    CompletableFuture<Subscription> opened = new CompletableFuture<>();
    // The range is not a stored position, so another process's acknowledgements do not outdate it.
    Subscription subscription =
        consumer.subscribeForReplay(
            start,
            Long.MAX_VALUE,
            delivery -> {
              handler.handleDelivery(delivery);
              if (!end.isAfter(delivery.position())) {
                opened.join().cancel();
              }
            });
    opened.complete(subscription);
    for (Position position = start;
        !subscription
            .getTermination()
            .thenApply(unused -> true)
            .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
            .join();
        position = subscription.getPosition()) {
      if (subscription.getPosition().equals(position)) {
        subscription.cancel();
        throw new CompletionException(
            new DeliveryException(
                DeliveryException.Code.UNAVAILABLE,
                start.getGroup(),
                "no block arrived within timeout=" + timeout));
      }
    }
    return subscription.getPosition();
  }
}
