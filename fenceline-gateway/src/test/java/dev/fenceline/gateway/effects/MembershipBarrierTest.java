package dev.fenceline.gateway.effects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.ClusterOperations;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MembershipBarrierTest {
  private final List<CompletableFuture<ReplicaStatus>> requests = new ArrayList<>();
  private final MembershipBarrier barrier =
      new MembershipBarrier(
          (ClusterOperations)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {ClusterOperations.class},
                  (_, _, _) -> {
                    requests.add(new CompletableFuture<>());
                    return requests.getLast();
                  }));

  @Test
  void sharesTheStatusRequestsOfConcurrentWatches() {
    CompletableFuture<Void> first = barrier.learnChanges(0);
    List<CompletableFuture<Void>> later =
        Stream.generate(() -> barrier.learnChanges(0)).limit(100).toList();
    assertThat(requests).hasSize(Quorums.GROUP_SIZE);

    answerRequests();

    // An answer to an earlier request could precede a change that a later caller needs.
    assertThat(first).isCompleted();
    assertThat(later).noneMatch(CompletableFuture::isDone);
    later.getFirst().cancel(false);
    answerRequests();
    assertThat(later.subList(1, 100)).allMatch(each -> each.state() == Future.State.SUCCESS);
    assertThat(requests).hasSize(2 * Quorums.GROUP_SIZE);
  }

  private void answerRequests() {
    List.copyOf(requests).forEach(request -> request.complete(ReplicaStatus.getDefaultInstance()));
  }
}
