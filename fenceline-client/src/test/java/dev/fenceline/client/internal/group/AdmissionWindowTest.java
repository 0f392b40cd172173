package dev.fenceline.client.internal.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.internal.call.Timing;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients of a first-in, first-out server that answers {@link #CAPACITY} requests in a tick. */
final class AdmissionWindowTest {
  private static final int CAPACITY = 100;
  private static final int TICKS_PER_SECOND = 50;

  private static final class Client {
    final AdmissionWindow window = new AdmissionWindow();
    final ArrayDeque<Long> sendTimesNanos = new ArrayDeque<>();
    int answeredCount;
    int refusedCount;
  }

  private final List<Client> clients = List.of(new Client(), new Client());
  private final Client first = clients.get(0);
  private final Client second = clients.get(1);
  private final ArrayDeque<Client> serverQueue = new ArrayDeque<>();
  private long nowNanos;

  @Test
  void refusesNothingInAThreefoldBurst() {
    runTicks(100, CAPACITY, 30);
    runTicks(10 * TICKS_PER_SECOND, CAPACITY, 90);
    assertThat(first.refusedCount).isZero();
  }

  @Test
  void refusesNothingInAStallOfHalfASecond() {
    runTicks(200, CAPACITY, 80);
    runTicks(TICKS_PER_SECOND / 2, 0, 80);
    assertThat(first.refusedCount).isZero();
    runTicks(200, CAPACITY, 80);
    assertThat(first.refusedCount).isZero();
  }

  @Test
  void stopsRefusingWithinASecondAfterAnOutage() {
    runTicks(200, CAPACITY, 50);
    runTicks(5 * TICKS_PER_SECOND, 0, 50);
    assertThat(first.refusedCount).isPositive();
    runTicks(TICKS_PER_SECOND, CAPACITY, 50);
    runTicks(200, CAPACITY, 50);
    assertThat(first.refusedCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"70, 140", "100, 900"})
  void keepsGoodputAndSharesItInOverload(int firstLoad, int secondLoad) {
    runTicks(20 * TICKS_PER_SECOND, CAPACITY, firstLoad, secondLoad);
    runTicks(500, CAPACITY, firstLoad, secondLoad);
    assertThat(first.answeredCount + second.answeredCount).isGreaterThan(490 * CAPACITY);
    assertThat((double) first.answeredCount / second.answeredCount).isBetween(0.8, 1.25);
    assertThat(serverQueue).hasSizeLessThan(15 * CAPACITY);
  }

  @Test
  void followsTheLaunchLimitOfAFastGroup() {
    int acceptedCount = 0;
    int excessCount = 0;
    for (int tick = 0; tick < 500; tick++) {
      offerRequests(first, 10 * CAPACITY);
      int sentCount = first.sendTimesNanos.size();
      first.sendTimesNanos.clear();
      acceptedCount += Math.min(sentCount, CAPACITY);
      first.window.recordAnswers(Math.min(sentCount, CAPACITY));
      for (; sentCount > CAPACITY; sentCount--, excessCount++) {
        first.window.recordRefusal();
      }
      nowNanos += Timing.TICK_NANOS;
      first.window.updateWindow(nowNanos, 0, 0);
    }
    assertThat(acceptedCount).isGreaterThan(450 * CAPACITY);
    assertThat(excessCount).isLessThan(acceptedCount / 5);
  }

  /** Resets the counts. Each client then offers its element of {@code loads} in each tick. */
  private void runTicks(int tickCount, int capacity, int... loads) {
    for (Client client : clients) {
      client.answeredCount = 0;
      client.refusedCount = 0;
    }
    for (int tick = 0; tick < tickCount; tick++) {
      for (int index = 0; index < loads.length; index++) {
        offerRequests(clients.get(index), loads[index]);
      }
      for (int count = 0; count < capacity && !serverQueue.isEmpty(); count++) {
        Client client = serverQueue.remove();
        client.sendTimesNanos.remove();
        client.answeredCount++;
        client.window.recordAnswers(1);
      }
      nowNanos += Timing.TICK_NANOS;
      for (Client client : clients) {
        long oldestNanos = Objects.requireNonNullElse(client.sendTimesNanos.peek(), nowNanos);
        client.window.updateWindow(nowNanos, client.sendTimesNanos.size(), nowNanos - oldestNanos);
      }
    }
  }

  private void offerRequests(Client client, int requestCount) {
    for (int count = 0; count < requestCount; count++) {
      if (client.window.tryAdmit()) {
        client.sendTimesNanos.add(nowNanos);
        serverQueue.add(client);
      } else {
        client.refusedCount++;
      }
    }
  }
}
