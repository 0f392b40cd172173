package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.acquireLease;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.IncludedResult;
import dev.fenceline.protocol.wire.Request;
import org.junit.jupiter.api.Test;

/** Verdicts in bulk. Group 0 is the home. */
final class ForeignResultsTest {
  private static final Effect FIRST_LEASE = acquireLease("T01/z1/berth", 0, 10);

  private final TestCluster cluster = new TestCluster();

  @Test
  void appliesTheValidVerdictsBesideAnInvalidOne() {
    Attempt attempt = cluster.createAttempt(FIRST_LEASE);
    Reply verdict = cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt));
    Request.Builder request = TestCluster.createFinalize(verdict).toBuilder();
    request.getCertifiedResultsBuilder().addVerdicts(0, IncludedResult.getDefaultInstance());

    assertThat(
            cluster
                .getGroup(1)
                .submitRequest(Principal.ofReplica(1, 0), request.build())
                .result()
                .hasRefused())
        .isTrue();
    assertThat(cluster.getGroup(1).appliedResults).hasSize(1);
  }
}
