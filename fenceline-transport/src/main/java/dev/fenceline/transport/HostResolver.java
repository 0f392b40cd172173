package dev.fenceline.transport;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Resolves each name on a thread of its own, so that an unanswered name delays no other. */
final class HostResolver {
  private final Executor executor =
      Executors.newCachedThreadPool(new DefaultThreadFactory("fenceline-resolver", true));
  private final Map<String, CompletableFuture<Optional<InetAddress>>> pendingLookups =
      new ConcurrentHashMap<>();
  private final Function<String, Optional<InetAddress>> lookup;

  /** {@code lookup} may block. At most one call runs for each name. */
  HostResolver(Function<String, Optional<InetAddress>> lookup) {
    this.lookup = lookup;
  }

  static HostResolver createSystemResolver() {
    return new HostResolver(
        host -> Optional.ofNullable(new InetSocketAddress(host, 0).getAddress()));
  }

  CompletableFuture<Optional<InetAddress>> resolveHost(String host) {
    return pendingLookups.computeIfAbsent(
        host, key -> CompletableFuture.supplyAsync(() -> runLookup(host), executor));
  }

  private Optional<InetAddress> runLookup(String host) {
    try {
      return lookup.apply(host);
    } finally {
      pendingLookups.remove(host);
    }
  }
}
