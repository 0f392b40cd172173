package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Coordinator 1 books 100 calendars at a time, of which the replicas cache none. */
final class PageLoadScenarioTest {
  private static final int BOOKING_COUNT = 20;

  private final Scenario scenario =
      new Scenario(
          ClusterPlan.createDefault(1)
              .withSetting(Setting.ENGINE_CACHE_BYTES, 0)
              .withSetting(Setting.RESOURCE_FLUSH_INTERVAL_MS, 500)
              .withSetting(Setting.PAGE_LOAD_RATE, 1_000));

  @BeforeEach
  void storeCalendars() {
    for (int booking = 0; booking < BOOKING_COUNT; booking++) {
      scenario.awaitCommit(startBooking(booking, 0));
    }
    scenario.commitCommands(1, 400, Duration.ofMillis(10));
  }

  @Test
  void pacesTheBookingsInASharedGroup() {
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
    List<CompletableFuture<Outcome>> bookings = startBookings();

    scenario.cluster.runFor(Duration.ofMillis(200));

    assertThat(bookings).allMatch(booking -> booking.getNow(null) instanceof Outcome.Committed);
  }

  private List<CompletableFuture<Outcome>> startBookings() {
    return IntStream.range(0, BOOKING_COUNT)
        .mapToObj(booking -> startBooking(booking, 10))
        .toList();
  }

  private CompletableFuture<Outcome> startBooking(int booking, long start) {
    String name = booking + "-" + start;
    return scenario.startCommit(
        1,
        name,
        new Branch(
            IntStream.range(0, 100)
                .<Effect>mapToObj(
                    index ->
                        new Effect.AcquireLease(
                            Scenario.getBerth(0) + booking + "-" + index, start, start + 10, name))
                .toList()));
  }
}
