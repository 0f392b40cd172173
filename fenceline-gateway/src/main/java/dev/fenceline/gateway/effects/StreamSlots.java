package dev.fenceline.gateway.effects;

import dev.fenceline.gateway.http.Problem;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Limits the number of effect streams. A reader that has stopped or is unreachable yields its slot
 * to a new one.
 */
final class StreamSlots {
  /** A replica serves one stream on each connection, so each slot has its own connections. */
  private static final int MAX_STREAMS = 8;

  private static final Duration EVICTION_TIMEOUT = Duration.ofSeconds(1);

  /** One stream's slot. It has no subscription until the response has begun. */
  static final class Slot {
    final CompletableFuture<EffectSubscription> subscription = new CompletableFuture<>();

    private final CompletableFuture<Void> release = new CompletableFuture<>();

    private Duration getBlockedTime() {
      return subscription.state() == Future.State.SUCCESS
          ? subscription.resultNow().getBlockedTime()
          : Duration.ZERO;
    }

    private CompletableFuture<Void> endStream(Problem cause) {
      subscription.completeExceptionally(cause);
      var _ = subscription.thenAccept(stream -> stream.endSubscription(cause));
      return release;
    }

    private void abortConnection() {
      var _ = subscription.thenAccept(EffectSubscription::abortConnection);
    }
  }

  private final Set<Slot> slots = new HashSet<>();

  /** Throws {@link Problem} if every slot has a reader that takes its events. */
  synchronized Slot acquireSlot() {
    if (slots.size() == MAX_STREAMS) {
      Slot slowest = Collections.max(slots, Comparator.comparing(Slot::getBlockedTime));
      if (slowest.getBlockedTime().compareTo(EVICTION_TIMEOUT) < 0) {
        throw Problem.fromCode(
            "RESOURCE_EXHAUSTED", "the gateway serves at most " + MAX_STREAMS + " effect streams");
      }
      slots.remove(slowest);
      slowest.abortConnection();
    }
    Slot slot = new Slot();
    slots.add(slot);
    return slot;
  }

  synchronized void releaseSlot(Slot slot) {
    slots.remove(slot);
    slot.release.complete(null);
  }

  /** Blocks until each reader has been sent {@code cause}, or counts as blocked. */
  void endStreams(Problem cause) {
    List<Slot> current;
    synchronized (this) {
      current = List.copyOf(slots);
    }
    CompletableFuture.allOf(
            current.stream()
                .map(slot -> slot.endStream(cause))
                .toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, EVICTION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    current.forEach(Slot::abortConnection);
  }
}
