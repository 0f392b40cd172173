package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.Decision;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.runtime.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Coordinator 1 books 100 calendars at a time, of which the replicas cache none. */
final class PageLoadScenarioTest {
  private static final int BOOKING_COUNT = 20;

  private Scenario scenario;

  private void storeCalendars(int pageLoadRate) {
    scenario =
        new Scenario(
            ClusterPlan.createDefault(1)
                .withSetting(Setting.ENGINE_CACHE_BYTES, 0)
                .withSetting(Setting.RESOURCE_FLUSH_INTERVAL_MS, 500)
                .withSetting(Setting.PAGE_LOAD_RATE, pageLoadRate));
    for (int booking = 0; booking < BOOKING_COUNT; booking++) {
      scenario.awaitCommit(startBooking(booking, 0));
    }
    scenario.commitCommands(1, 400, Duration.ofMillis(10));
  }

  @Test
  void pacesTheBookingsInASharedGroup() {
    storeCalendars(1_000);
    scenario.commitCommands(0, 20, Duration.ofMillis(50));
    long startNanos = scenario.cluster.getQueue().getNowNanos();
    List<CompletableFuture<Outcome>> bookings = startBookings();

    while (!bookings.stream().allMatch(CompletableFuture::isDone)) {
      assertThat(scenario.measureCommit(0)).isLessThan(Duration.ofMillis(50));
    }

    bookings.forEach(scenario::awaitCommit);
    assertThat(Duration.ofNanos(scenario.cluster.getQueue().getNowNanos() - startNanos))
        .isBetween(Duration.ofMillis(1_500), Duration.ofSeconds(3));
  }

  @Test
  void doesNotPaceTheOnlyCoordinator() {
    storeCalendars(1_000);
    List<CompletableFuture<Outcome>> bookings = startBookings();

    scenario.cluster.runFor(Duration.ofMillis(200));

    assertThat(bookings).allMatch(booking -> booking.getNow(null) instanceof Outcome.Committed);
  }

  @Test
  void pacesCommitsWhosePagesWereEvictedSinceTheirLaunch() {
    storeCalendars(150);
    commitAfterEviction();

    assertThat(scenario.measureCommit(0)).isLessThan(Duration.ofMillis(50));
    assertThat(scenario.measureCommit(1)).isBetween(Duration.ofSeconds(1), Duration.ofSeconds(9));
    assertThat(scenario.measureCommit(1)).isLessThan(Duration.ofMillis(50));
  }

  /**
   * The bookings read 2,000 pages inside their blocks, which 300 a second would spread over 6 s.
   */
  @Test
  void doesNotPaceABurstOfUpTo10SecondsOfPageLoads() {
    storeCalendars(300);
    long startNanos = scenario.cluster.getQueue().getNowNanos();

    commitAfterEviction();
    scenario.measureCommit(1);

    assertThat(Duration.ofNanos(scenario.cluster.getQueue().getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(1_500));
  }

  /** Without the follower, the same commit waits for over 1 s. */
  @Test
  void doesNotPaceTheCommitsThatAFaultyFollowerForwards() {
    storeCalendars(150);
    commitAfterEviction();
    Connection toLeader =
        scenario.cluster.getReplica(0, 6).getProcess().getConnection(Principal.ofReplica(0, 0));
    scenario.dropFrames(
        (sender, receiver, frame) ->
            sender.equals(Principal.ofCoordinator(1))
                && receiver.equals(toLeader.getPeer())
                && frame.hasSubmit()
                && toLeader.send(frame));
    long decisionCount = scenario.cluster.getLeader(0).getStatus().getCommittedDecisionCount();

    var _ = scenario.startCommand(1);
    scenario.cluster.runFor(Duration.ofMillis(200));

    assertThat(scenario.cluster.getLeader(0).getStatus().getCommittedDecisionCount())
        .isEqualTo(decisionCount + 1);
  }

  private void commitAfterEviction() {
    FencelineClient client = scenario.cluster.getCoordinator(1).getClient();
    List<Decision> decisions =
        IntStream.range(0, BOOKING_COUNT)
            .mapToObj(
                booking ->
                    client.launch(
                        Scenario.createId(booking + "-10"), List.of(createBooking(booking, 10))))
            .toList();
    scenario.cluster.runFor(Duration.ofMillis(200));
    scenario.commitCommands(0, 20, Duration.ofMillis(10));

    decisions.stream().map(Decision::commit).toList().forEach(scenario::awaitCommit);
    // The followers learn that the block is committed.
    scenario.cluster.runFor(Duration.ofMillis(200));
  }

  private List<CompletableFuture<Outcome>> startBookings() {
    return IntStream.range(0, BOOKING_COUNT)
        .mapToObj(booking -> startBooking(booking, 10))
        .toList();
  }

  private CompletableFuture<Outcome> startBooking(int booking, long start) {
    return scenario.startCommit(1, booking + "-" + start, createBooking(booking, start));
  }

  private static Branch createBooking(int booking, long start) {
    String name = booking + "-" + start;
    return new Branch(
        IntStream.range(0, 100)
            .<Effect>mapToObj(
                index ->
                    new Effect.AcquireLease(
                        Scenario.getBerth(0) + booking + "-" + index, start, start + 10, name))
            .toList());
  }
}
