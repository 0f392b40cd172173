package dev.fenceline.client.internal.decision;

import static dev.fenceline.client.internal.decision.ScriptedCluster.createBranch;
import static dev.fenceline.client.internal.decision.ScriptedGroup.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call that the admission window refuses throws {@code RESOURCE_EXHAUSTED}, failing the test. */
final class OutageAdmissionTest extends ScriptedTestBase {
  private int decisionCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void admits64ConcurrentCommitsThroughRepeatedTimeouts(boolean areLaunchesAcknowledged) {
    List<CompletableFuture<Outcome>> calls = new ArrayList<>();
    for (int step = 0; step < 70; step++) {
      calls.removeIf(call -> call.getNow(null) instanceof Outcome.Unknown);
      while (calls.size() < 64) {
        calls.add(commitDecision(0));
      }
      if (areLaunchesAcknowledged) {
        home.acknowledge(QUORUM);
      }
      cluster.scheduler.advance(500);
    }
    assertThat(decisionCount).isGreaterThan(3 * 64);
  }

  @Test
  void reportsAClosedClientInsteadOfItsFullWindow() {
    for (int count = 0; count < 100; count++) {
      assertThat(commitDecision(0)).isNotDone();
    }
    cluster.scheduler.advance(3000);
    assertThatThrownBy(
            () -> {
              for (int count = 0; count < 100; count++) {
                assertThat(commitDecision(0)).isNotDone();
              }
            })
        .hasMessageContaining("overloaded");

    client.close();

    assertThatThrownBy(() -> commitDecision(0).join()).hasMessageContaining("client is closed");
    assertThatThrownBy(() -> client.readResource("T01/g0/a").join())
        .hasMessageContaining("client is closed");
  }

  @Test
  void refusesAbortsBeyondAFullWindow() {
    if (Stream.generate(this::abortDecision).limit(100).anyMatch(CompletableFuture::isDone)) {
      throw new IllegalStateException("an abort has ended although its group is silent");
    }
    cluster.scheduler.advance(3000);

    Throwable failure =
        catchThrowable(
            () -> IntStream.range(0, 1_000).forEach(index -> abortDecision().getNow(null)));

    assertThat(failure).hasMessageContaining("overloaded");
  }

  @Test
  void leavesPermitsForOtherGroupsBesideTheReadsOfASilentOne() {
    startCluster(getOptions().withMaxRequestCount(100));
    assertThatThrownBy(
            () -> {
              for (int count = 0; count <= 100; count++) {
                assertThat(client.readResource("T01/g1/a")).isNotDone();
              }
            })
        .hasMessageContaining("maxRequestCount=100");

    assertThat(client.readResource("T01/g0/a")).isNotDone();
    assertThat(commitDecision(0)).isNotDone();
  }

  private CompletableFuture<Outcome> abortDecision() {
    return client.abort(new DecisionId("T01/g0", 0, "call-" + decisionCount++));
  }

  /** The first of {@code groups} is the home group. */
  private CompletableFuture<Outcome> commitDecision(int... groups) {
    var id = new DecisionId("T01/g" + groups[0], 0, "call-" + decisionCount++);
    return client.commit(id, List.of(createBranch("a", groups)));
  }
}
