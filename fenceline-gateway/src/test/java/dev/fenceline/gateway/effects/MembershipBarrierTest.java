package dev.fenceline.gateway.effects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.ClusterOperations;
import dev.fenceline.protocol.Quorums;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class MembershipBarrierTest {
  @Test
  @ExpectedToFail(
      value = "Each new watch polls the group by itself",
      withExceptions = AssertionError.class)
  void sharesTheStatusRequestsOfConcurrentWatches() {
    var requestCount = new AtomicInteger();
    var silentGroup =
        (ClusterOperations)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ClusterOperations.class},
                (_, _, _) -> {
                  requestCount.incrementAndGet();
                  return new CompletableFuture<>();
                });

    for (int count = 0; count < 100; count++) {
      var _ = MembershipBarrier.learnChanges(silentGroup, 0);
    }

    assertThat(requestCount.get()).isLessThanOrEqualTo(2 * Quorums.GROUP_SIZE);
  }
}
