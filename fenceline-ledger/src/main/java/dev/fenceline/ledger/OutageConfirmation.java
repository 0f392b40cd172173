package dev.fenceline.ledger;

import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Makes every copy of the journal that lacks an outage change detectable. Such a copy ends at or
 * before the group's head at the time of the change, so it cannot subscribe once the group has
 * certified the acknowledgement of a later block. Use it on the worker thread.
 */
final class OutageConfirmation {
  static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final CompletableFuture<Function<CompletableFuture<?>, CompletableFuture<?>>> publisher =
      new CompletableFuture<>();
  private final CompletableFuture<Position> head;
  private final CompletableFuture<Boolean> result = new CompletableFuture<>();

  /** The change must already be durable. */
  OutageConfirmation(EffectConsumer consumer, int group) {
    head =
        publisher
            .thenCompose(publish -> publish.apply(result))
            .thenCompose(_ -> consumer.readCertifiedHead(group, TIMEOUT));
    var _ = head.handle((_, failure) -> failure != null && result.complete(false));
    var _ = result.completeOnTimeout(false, TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  /**
   * Only the first call has an effect.
   *
   * @param publish stores the outages in the group, unless its argument completes first
   */
  void startOnce(Function<CompletableFuture<?>, CompletableFuture<?>> publish) {
    publisher.complete(publish);
  }

  /** Completes, on any thread, with whether the group has confirmed the change. */
  CompletableFuture<Boolean> getResult() {
    return result;
  }

  /** In an idle group, the acknowledgement of the head is itself the later block. */
  void onDurablePosition(Position position, Supplier<CompletableFuture<Void>> confirmPosition) {
    var _ =
        head.thenCompose(
            changeHead ->
                confirmPosition
                    .get()
                    .thenApply(_ -> position.isAfter(changeHead) && result.complete(true)));
  }
}
