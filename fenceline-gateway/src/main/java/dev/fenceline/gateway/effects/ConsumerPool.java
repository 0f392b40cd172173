package dev.fenceline.gateway.effects;

import dev.fenceline.client.delivery.DeliveryHandler;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.Subscription;
import dev.fenceline.gateway.credentials.PeriodicTasks;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Opens consumers as subscriptions need them. A replica serves one stream on each connection, so a
 * group's second subscription needs a second consumer. Use it on the streams' thread.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class ConsumerPool implements Upstream {
  private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(10);

  /** A consumer stays open for this long after a call, which outlasts {@link #HEAD_TIMEOUT}. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(15);

  private static final class Entry {
    final CompletableFuture<EffectConsumer> consumer;
    final Set<Integer> subscribedGroups = new HashSet<>();
    long lastUseNanos;

    Entry(Supplier<EffectConsumer> opener) {
      consumer = CompletableFuture.supplyAsync(opener, Thread::startVirtualThread);
    }

    CompletableFuture<Void> closeConsumer() {
      return consumer.thenAcceptAsync(EffectConsumer::close, Thread::startVirtualThread);
    }
  }

  private final EventLoop eventLoop;
  private final Supplier<EffectConsumer> opener;
  private final List<Entry> entries = new ArrayList<>();

  /** {@code opener} may block. Its consumers must run each handler call on its own thread. */
  ConsumerPool(EventLoop eventLoop, Supplier<EffectConsumer> opener) {
    this.eventLoop = eventLoop;
    this.opener = opener;
    PeriodicTasks.scheduleTask(eventLoop, Duration.ofSeconds(1), this::closeIdleConsumers);
  }

  @Override
  public CompletableFuture<Subscription> subscribe(Position start, DeliveryHandler handler) {
    Integer group = start.getGroup();
    Entry entry = selectEntry(each -> !each.subscribedGroups.contains(group));
    entry.subscribedGroups.add(group);
    CompletableFuture<Subscription> subscription =
        entry.consumer.thenApply(consumer -> consumer.subscribe(start, handler));
    subscription
        .thenCompose(Subscription::getTermination)
        .whenCompleteAsync(
            (_, _) -> {
              entry.subscribedGroups.remove(group);
              entry.lastUseNanos = System.nanoTime();
            },
            eventLoop);
    return subscription;
  }

  @Override
  public CompletableFuture<Position> readHead(int group) {
    return selectEntry(_ -> true)
        .consumer
        .thenCompose(consumer -> consumer.readHead(group, HEAD_TIMEOUT));
  }

  CompletableFuture<Void> closeConsumers() {
    return CompletableFuture.allOf(
        entries.stream().map(Entry::closeConsumer).toArray(CompletableFuture<?>[]::new));
  }

  private Entry selectEntry(Predicate<Entry> isUsable) {
    entries.removeIf(entry -> entry.consumer.isCompletedExceptionally());
    Entry entry = entries.stream().filter(isUsable).findFirst().orElse(null);
    if (entry == null) {
      entry = new Entry(opener);
      entries.add(entry);
    }
    entry.lastUseNanos = System.nanoTime();
    return entry;
  }

  private void closeIdleConsumers() {
    for (Entry entry : List.copyOf(entries)) {
      if (entry.subscribedGroups.isEmpty()
          && System.nanoTime() - entry.lastUseNanos >= IDLE_TIMEOUT.toNanos()) {
        entries.remove(entry);
        entry.closeConsumer();
      }
    }
  }
}
