package dev.fenceline.client.internal.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.internal.call.Timing;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Clients of a first-in, first-out server. Each decision is a launch, and a commit 0.5 to 1.5 s
 * later.
 */
final class AdmissionWindowTest {
  /** In decisions for each tick. */
  private static final int CAPACITY = 100;

  private static final int LAUNCH_COST = 1;
  private static final int COMMIT_COST = 3;
  private static final int TICKS_PER_SECOND = 50;

  private static final AdmissionWindow.Backlog NO_BACKLOG = new AdmissionWindow.Backlog(0, 0, 0, 0);

  private record QueuedRequest(Client client, int cost) {}

  private static final class Client {
    final int[] commitCountsByTick = new int[2 * TICKS_PER_SECOND];
    final AdmissionWindow window = new AdmissionWindow();
    final ArrayDeque<Long> launchTimesNanos = new ArrayDeque<>();
    final ArrayDeque<Long> commitTimesNanos = new ArrayDeque<>();
    int commitCount;
    int refusedCount;

    ArrayDeque<Long> getSendTimesNanos(int cost) {
      return cost == COMMIT_COST ? commitTimesNanos : launchTimesNanos;
    }
  }

  private final List<Client> clients = List.of(new Client(), new Client());
  private final Client first = clients.get(0);
  private final Client second = clients.get(1);
  private final ArrayDeque<QueuedRequest> serverQueue = new ArrayDeque<>();
  private final Random random = new Random(1);
  private long nowNanos;
  private long maxAgeNanos;

  @Test
  void refusesNothingInAThreefoldBurst() {
    runTicks(100, CAPACITY, 30);
    runTicks(10 * TICKS_PER_SECOND, CAPACITY, 90);
    assertThat(first.refusedCount).isZero();
  }

  @Test
  void refusesNothingInAStallOfOneSecond() {
    runTicks(200, CAPACITY, 80);
    runTicks(TICKS_PER_SECOND, 0, 80);
    assertThat(first.refusedCount).isZero();
    runTicks(200, CAPACITY, 80);
    assertThat(first.refusedCount).isZero();
  }

  @Test
  void letsAFewDecisionsWaitThroughAnOutage() {
    runTicks(2, 0, 16);
    runTicks(20 * TICKS_PER_SECOND, 0, 0);
    assertThat(admitDecisions(first, 100)).isEqualTo(100);
  }

  @Test
  void stopsRefusingWithinASecondAfterAnOutage() {
    runTicks(200, CAPACITY, 50);
    runTicks(5 * TICKS_PER_SECOND, 0, 50);
    assertThat(first.refusedCount).isPositive();
    runTicks(TICKS_PER_SECOND, CAPACITY, 50);
    runTicks(5 * TICKS_PER_SECOND, CAPACITY, 50);
    assertThat(first.refusedCount).isZero();
  }

  /**
   * The group is idle behind a link of {@code latencyMs}, and most launches end without a commit.
   */
  @ParameterizedTest
  @CsvSource({"180, 2", "500, 2", "180, 10", "180, 1000"})
  void stopsRefusingAfterAnOverloadAlthoughFewLaunchesCommit(int latencyMs, int launchesPerCommit) {
    runTicks(10 * TICKS_PER_SECOND, 2, 4);
    assertThat(first.refusedCount).isPositive();

    long latencyNanos = Timing.toNanos(latencyMs);
    ArrayDeque<Long> sendTimesNanos = new ArrayDeque<>();
    int launchCount = 0;
    for (int tick = 0; tick < 15 * TICKS_PER_SECOND; tick++) {
      first.refusedCount = tick == 10 * TICKS_PER_SECOND ? 0 : first.refusedCount;
      for (int count = admitDecisions(first, 10); count > 0; count--) {
        if (++launchCount % launchesPerCommit == 0) {
          sendTimesNanos.add(nowNanos);
        }
      }
      nowNanos += Timing.TICK_NANOS;
      for (; computeAgeNanos(sendTimesNanos) > latencyNanos; sendTimesNanos.remove()) {
        first.window.recordAnswers(1);
      }
      var backlog =
          new AdmissionWindow.Backlog(
              sendTimesNanos.size(), computeAgeNanos(sendTimesNanos), 10, Timing.toNanos(160));
      first.window.updateWindow(nowNanos, backlog, 0);
    }

    assertThat(first.refusedCount).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A latency of 900 ms looks like a queue",
      withExceptions = AssertionError.class)
  void stopsRefusingAfterAnOverloadOnAVerySlowLink() {
    stopsRefusingAfterAnOverloadAlthoughFewLaunchesCommit(900, 2);
  }

  @Test
  void endsAWindowThatOnlyShortStallsFill() {
    runTicks(200, CAPACITY, 20);
    first.window.pacer.recordRefusal();
    int lastRefusedCount = 0;
    for (int stallCount = 0; stallCount < 20; stallCount++) {
      runTicks(TICKS_PER_SECOND, CAPACITY, 20);
      runTicks(16, 0, 20);
      lastRefusedCount = first.refusedCount;
    }
    assertThat(lastRefusedCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"70, 140", "100, 900"})
  void keepsGoodputInOverload(int firstLoad, int secondLoad) {
    checkOverload(
        firstLoad,
        secondLoad,
        () -> {
          assertThat(first.commitCount + second.commitCount).isGreaterThan(450 * CAPACITY);
          assertThat(maxAgeNanos).isLessThan(Timing.toNanos(1000));
        });
  }

  @Test
  @ExpectedToFail(
      value = "The backlog is held at 750 ms of work",
      withExceptions = AssertionError.class)
  void keepsRequestsWithin320MillisecondsInOverload() {
    checkBothOverloads(() -> assertThat(maxAgeNanos).isLessThanOrEqualTo(Timing.toNanos(320)));
  }

  @Test
  @ExpectedToFail(
      value = "A client's rate follows its own answers",
      withExceptions = AssertionError.class)
  void sharesGoodputEvenlyInOverload() {
    checkBothOverloads(
        () -> assertThat((double) first.commitCount / second.commitCount).isBetween(0.8, 1.25));
  }

  @Test
  void followsTheLaunchLimitOfAFastGroup() {
    int acceptedCount = 0;
    int excessCount = 0;
    for (int tick = 0; tick < 5000; tick++) {
      int sentCount = admitDecisions(first, 10 * CAPACITY);
      acceptedCount += Math.min(sentCount, CAPACITY);
      for (int count = 0; count < Math.min(sentCount, CAPACITY); count++) {
        first.window.pacer.recordAcceptance();
      }
      for (; sentCount > CAPACITY; sentCount--, excessCount++) {
        first.window.pacer.recordRefusal();
      }
      nowNanos += Timing.TICK_NANOS;
      first.window.updateWindow(nowNanos, NO_BACKLOG, 0);
    }
    assertThat(acceptedCount).isGreaterThan(4500 * CAPACITY);
    assertThat(excessCount).isLessThan(acceptedCount / 5);
  }

  @Test
  void admitsAFewCallsInEachTickWhileEveryLaunchIsRefused() {
    first.window.pacer.recordRefusal();
    for (int tick = 0; tick < 10 * TICKS_PER_SECOND; tick++) {
      assertThat(admitDecisions(first, 400)).isBetween(1, 16);
      first.window.pacer.recordRefusal();
      nowNanos += Timing.TICK_NANOS;
      first.window.updateWindow(nowNanos, NO_BACKLOG, 0);
    }
  }

  private void checkBothOverloads(Runnable check) {
    checkOverload(70, 140, check);
    checkOverload(100, 900, check);
  }

  /** Runs {@code check} after each of 5 intervals of 10 s, which follow the first 20 s. */
  private void checkOverload(int firstLoad, int secondLoad, Runnable check) {
    runTicks(20 * TICKS_PER_SECOND, CAPACITY, firstLoad, secondLoad);
    for (int interval = 0; interval < 5; interval++) {
      runTicks(500, CAPACITY, firstLoad, secondLoad);
      check.run();
    }
  }

  /** Resets the counts. Each client then offers its element of {@code loads} in each tick. */
  private void runTicks(int tickCount, int capacity, int... loads) {
    maxAgeNanos = 0;
    for (Client client : clients) {
      client.commitCount = 0;
      client.refusedCount = 0;
    }
    for (int tick = 0; tick < tickCount; tick++) {
      for (int index = 0; index < loads.length; index++) {
        Client client = clients.get(index);
        int[] commitCounts = client.commitCountsByTick;
        int slot = (int) (nowNanos / Timing.TICK_NANOS % commitCounts.length);
        sendRequests(client, commitCounts[slot], COMMIT_COST);
        commitCounts[slot] = 0;
        int launchCount = admitDecisions(client, loads[index]);
        sendRequests(client, launchCount, LAUNCH_COST);
        random
            .ints(launchCount, TICKS_PER_SECOND / 2, 3 * TICKS_PER_SECOND / 2)
            .forEach(delay -> commitCounts[(slot + delay) % commitCounts.length]++);
      }
      for (int work = capacity * (LAUNCH_COST + COMMIT_COST);
          work > 0 && !serverQueue.isEmpty(); ) {
        QueuedRequest request = serverQueue.remove();
        Client client = request.client();
        work -= request.cost();
        client.getSendTimesNanos(request.cost()).remove();
        if (request.cost() == COMMIT_COST) {
          client.commitCount++;
          client.window.recordAnswers(1);
        }
      }
      nowNanos += Timing.TICK_NANOS;
      for (Client client : clients) {
        var backlog =
            new AdmissionWindow.Backlog(
                client.commitTimesNanos.size(),
                computeAgeNanos(client.commitTimesNanos),
                client.launchTimesNanos.size(),
                computeAgeNanos(client.launchTimesNanos));
        maxAgeNanos = Math.max(maxAgeNanos, backlog.getAgeNanos());
        client.window.updateWindow(nowNanos, backlog, 0);
      }
    }
  }

  private long computeAgeNanos(ArrayDeque<Long> sendTimesNanos) {
    return nowNanos - Objects.requireNonNullElse(sendTimesNanos.peek(), nowNanos);
  }

  private static int admitDecisions(Client client, int offeredCount) {
    int admittedCount = 0;
    for (int count = 0; count < offeredCount; count++) {
      admittedCount += client.window.tryAdmit() ? 1 : 0;
    }
    client.refusedCount += offeredCount - admittedCount;
    return admittedCount;
  }

  private void sendRequests(Client client, int requestCount, int cost) {
    for (int count = 0; count < requestCount; count++) {
      client.getSendTimesNanos(cost).add(nowNanos);
      serverQueue.add(new QueuedRequest(client, cost));
    }
  }
}
