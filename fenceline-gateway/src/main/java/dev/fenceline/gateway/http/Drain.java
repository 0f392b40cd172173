package dev.fenceline.gateway.http;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Tracks the requests in progress, so that a server can complete them before it stops. Use it on
 * the event loop.
 */
final class Drain {
  private final Set<Exchange> exchanges = new HashSet<>();
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private boolean isStarted;

  void addExchange(Exchange exchange) {
    exchanges.add(exchange);
  }

  void removeExchange(Exchange exchange) {
    exchanges.remove(exchange);
    completeIfIdle();
  }

  /** Returns a future that completes once no request is in progress. */
  CompletableFuture<Void> startDraining() {
    isStarted = true;
    completeIfIdle();
    return completion;
  }

  private void completeIfIdle() {
    if (isStarted && exchanges.isEmpty()) {
      completion.complete(null);
    }
  }
}
