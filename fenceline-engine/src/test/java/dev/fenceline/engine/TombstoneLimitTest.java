package dev.fenceline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TombstoneLimitTest {
  private final TestCluster cluster = new TestCluster();

  @Test
  void storesNoTombstonePastTheLimitAndStillReleasesALateAttempt() {
    cluster.groups.forEach(group -> group.rules = RulesVersion.V3);
    assertThat(reserveAfterAbort(createAttempt()).getReleaseReason())
        .isEqualTo(ReleaseReason.CANCELLED);
    fillTombstones(Principal.ofReplica(1, 0));
    Attempt attempt = createAttempt();
    assertThat(reserveAfterAbort(attempt).listStatuses()).containsExactly(CandidateStatus.RESERVED);
    cluster.timeMs = attempt.getFences(0).getExpiryMs();
    cluster.finalizeVerdict(1, cluster.resolveAttempt(Principal.ofReplica(1, 0), attempt));
    assertThat(cluster.getGroup(1).engine.getReservationCount()).isZero();
  }

  @Test
  void evictsTheSameTombstonesAfterARestartAndStillReleasesALateAttempt() {
    fillTombstones(Principal.ofReplica(1, 0));
    Attempt evicted = createAttempt();
    cluster.finalizeVerdict(1, cluster.abortDecision(evicted.getDecision()));
    fillTombstones(Principal.ofReplica(1, 0));
    Attempt retained = createAttempt();
    cluster.finalizeVerdict(1, cluster.abortDecision(retained.getDecision()));
    // The group's shadow engine restarts after a quarter of the blocks, and must reply alike.
    for (int count = 0; count < 16; count++) {
      cluster.getGroup(1).executeBlock(List.of());
    }

    assertThat(cluster.reserveAttempt(1, retained).getReleaseReason())
        .isEqualTo(ReleaseReason.CANCELLED);
    assertThat(cluster.reserveAttempt(1, evicted).listStatuses())
        .containsExactly(CandidateStatus.RESERVED);
    cluster.timeMs = evicted.getFences(0).getExpiryMs();
    cluster.finalizeVerdict(1, cluster.resolveAttempt(Principal.ofReplica(1, 0), evicted));
    assertThat(cluster.getGroup(1).engine.getReservationCount()).isZero();
  }

  @Test
  void declinesALateAttemptAfterAnotherCoordinatorHasFilledTheLimit() {
    fillTombstones(Principal.ofCoordinator(1));

    assertThat(reserveAfterAbort(createAttempt()).listStatuses())
        .doesNotContain(CandidateStatus.RESERVED);
  }

  @Test
  void declinesALateAttemptBeside16384ForwardedVerdictsASecond() {
    fillTombstones(Principal.ofReplica(1, 0), 1_000);

    assertThat(reserveAfterAbort(createAttempt()).getReleaseReason())
        .isEqualTo(ReleaseReason.CANCELLED);
  }

  private void fillTombstones(Principal sender) {
    fillTombstones(sender, 0);
  }

  private void fillTombstones(Principal sender, long intervalMs) {
    for (int blockIndex = 0; blockIndex < 8; blockIndex++) {
      cluster.timeMs += intervalMs;
      List<Request> aborts = new ArrayList<>();
      for (int index = 0; index < 1 << 14; index++) {
        aborts.add(TestCluster.createAbort(cluster.createDecision()));
      }
      executeRequests(
          1,
          sender,
          executeRequests(0, Principal.ofCoordinator(1), aborts).stream()
              .map(TestCluster::createFinalize)
              .toList());
    }
  }

  private Attempt createAttempt() {
    return cluster.createAttempt(TestCluster.postLine("T01/z1/account", 1));
  }

  private TestGroup.Reply reserveAfterAbort(Attempt attempt) {
    cluster.finalizeVerdict(1, cluster.abortDecision(attempt.getDecision()));
    return cluster.reserveAttempt(1, attempt);
  }

  private List<TestGroup.Reply> executeRequests(
      int groupIndex, Principal sender, List<Request> requests) {
    TestGroup group = cluster.getGroup(groupIndex);
    List<ParsedBatch> batches = new ArrayList<>();
    for (int start = 0; start < requests.size(); start += Limits.MAX_REQUESTS_PER_BATCH) {
      batches.add(
          group.createBatch(
              sender,
              requests
                  .subList(start, start + Limits.MAX_REQUESTS_PER_BATCH)
                  .toArray(Request[]::new)));
    }
    return group.executeBlock(batches);
  }
}
