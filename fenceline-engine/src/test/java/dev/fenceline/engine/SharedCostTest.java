package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.acquireLease;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.Request;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Loads of coordinator 1 that must not burden the other coordinators. */
class SharedCostTest {
  private static final Principal SENDER = Principal.ofCoordinator(1);
  private static final int BOOKING_COUNT = 30;

  private final TestCluster cluster = new TestCluster(Map.of(Setting.ENGINE_CACHE_BYTES, 0L), 1);

  /** A block is executed in one turn, so a second of page loads outlasts the leader timeout. */
  @Test
  void loadsAtMostASecondOfPagesForOneSenderInABlock() {
    TestGroup group = cluster.getGroup(0);
    for (int booking = 0; booking < BOOKING_COUNT; booking++) {
      group.submitRequest(SENDER, createBooking(booking, 0));
    }
    for (int count = 0; count < 10; count++) {
      group.executeBlock(List.of());
    }
    long initialCount = group.engine.getPageLoadCount();

    Request[] bookings =
        IntStream.range(0, BOOKING_COUNT)
            .mapToObj(booking -> createBooking(booking, 10))
            .toArray(Request[]::new);
    group.executeBlock(List.of(group.createBatch(SENDER, bookings)));

    assertThat(group.engine.getPageLoadCount() - initialCount)
        .isLessThanOrEqualTo(cluster.config.getSetting(Setting.PAGE_LOAD_RATE));
  }

  @Test
  void declinesALateAttemptAfterABurstOfAnotherCoordinatorsForwardedVerdicts() {
    TestGroup home = cluster.getGroup(0);
    TestGroup participant = cluster.getGroup(1);
    for (int blockIndex = 0; blockIndex < 8; blockIndex++) {
      List<ParsedBatch> batches =
          Stream.generate(
                  () ->
                      Stream.generate(() -> TestCluster.createAbort(cluster.createDecision()))
                          .limit(Limits.MAX_REQUESTS_PER_BATCH)
                          .toArray(Request[]::new))
              .limit((1 << 14) / Limits.MAX_REQUESTS_PER_BATCH)
              .map(aborts -> home.createBatch(SENDER, aborts))
              .toList();
      participant.executeBlock(
          home.executeBlock(batches).stream()
              .map(TestCluster::createFinalize)
              .gather(Gatherers.windowFixed(Limits.MAX_REQUESTS_PER_BATCH))
              .map(
                  requests ->
                      participant.createBatch(
                          Principal.ofReplica(1, 0), requests.toArray(Request[]::new)))
              .toList());
    }
    Attempt attempt = cluster.createAttempt(TestCluster.postLine("T01/z1/account", 1));
    participant.submitRequest(
        Principal.ofReplica(1, 0),
        TestCluster.createFinalize(cluster.abortDecision(attempt.getDecision())));

    assertThat(cluster.reserveAttempt(1, attempt).listStatuses())
        .doesNotContain(CandidateStatus.RESERVED);
  }

  private Request createBooking(int booking, long start) {
    List<Effect> leases =
        IntStream.range(0, Limits.MAX_EFFECTS_PER_BRANCH)
            .mapToObj(index -> acquireLease("T02/z0/" + booking + "-" + index, start, start + 10))
            .toList();
    Attempt attempt =
        cluster.createAttempt(cluster.createDecision(), List.of(leases)).toBuilder()
            .setCoordinator(SENDER.index())
            .build();
    return TestCluster.createCommit(attempt, null, List.of());
  }
}
