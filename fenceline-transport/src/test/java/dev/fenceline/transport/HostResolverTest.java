package dev.fenceline.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HostResolverTest {
  @Test
  void resolvesANameWhileManyOthersAreUnanswered() {
    Optional<InetAddress> loopback = Optional.of(InetAddress.getLoopbackAddress());
    CompletableFuture<Optional<InetAddress>> lateAnswer = new CompletableFuture<>();
    var resolver = new HostResolver(host -> host.equals("healthy") ? loopback : lateAnswer.join());
    var pending =
        IntStream.range(0, 32).mapToObj(index -> resolver.resolveHost("lost-" + index)).toList();
    try {
      assertThat(resolver.resolveHost("healthy"))
          .succeedsWithin(Duration.ofSeconds(30))
          .isEqualTo(loopback);
      assertThat(resolver.resolveHost("lost-0")).isSameAs(pending.get(0));
    } finally {
      lateAnswer.complete(Optional.empty());
    }
  }
}
