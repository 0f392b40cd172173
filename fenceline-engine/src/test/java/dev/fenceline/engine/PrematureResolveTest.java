package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.acquireLease;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.wire.Attempt;
import org.junit.jupiter.api.Test;

final class PrematureResolveTest {
  private final TestCluster cluster = new TestCluster();

  @Test
  void defersAResolveWhileTheHomeIsSuspendedButNotForAParticipantsReservation() {
    Attempt attempt = cluster.createAttempt(acquireLease("T01/z1/berth", 0, 10));
    ParsedAttempt parsed = ParsedAttempt.parseAttempt(cluster.config, attempt.toByteString());
    cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt));
    assertThat(cluster.getGroup(0).engine.isResolvePremature(parsed)).isFalse();
    assertThat(cluster.getGroup(1).engine.isResolvePremature(parsed)).isFalse();

    TestRestore restore = new TestRestore(cluster, 0, 0);
    assertThat(restore.group.engine.isResolvePremature(parsed)).isTrue();

    restore.importEverything();
    assertThat(restore.group.engine.isResolvePremature(parsed)).isFalse();
  }
}
