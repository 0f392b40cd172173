package dev.fenceline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.OutcomeKind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A faulty coordinator encodes its parts without the client's name rules. */
class LookAlikeNameTest {
  private final TestCluster cluster = new TestCluster();

  @Test
  @ExpectedToFail(
      value = "Replicas compare names byte for byte, and resources need no declaration",
      withExceptions = AssertionError.class)
  void refusesLookAlikesOfABookedBerth() {
    assertThat(bookBerth("T01/z0/berth")).isEqualTo(OutcomeKind.COMMITTED);

    assertThat(List.of(bookBerth("T01/z0/berth "), bookBerth("T01/z0/b\u0435rth")))
        .doesNotContain(OutcomeKind.COMMITTED);
  }

  private OutcomeKind bookBerth(String resource) {
    return cluster
        .commitAttempt(cluster.createAttempt(new Effect.AcquireLease(resource, 0, 10, "vessel")))
        .getOutcome()
        .getKind();
  }
}
