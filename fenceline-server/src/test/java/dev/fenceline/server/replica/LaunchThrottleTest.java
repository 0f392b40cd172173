package dev.fenceline.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.wire.ErrorCode;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LaunchThrottleTest {
  private static final int FLOOR_RATE = 1000;

  private int effectCount = LaunchThrottle.FULL_COST_EFFECT_COUNT;

  @Test
  void limitsOnlyTheCoordinatorThatFloods() {
    assertThat(measureAdmittedRates(20_000, 100, 700))
        .satisfiesExactly(
            rate -> assertThat(rate).isBetween(2700, 2900),
            rate -> assertThat(rate).isEqualTo(100),
            rate -> assertThat(rate).isEqualTo(700));
    assertThat(measureAdmittedRates(20_000, 100))
        .satisfiesExactly(
            rate -> assertThat(rate).isBetween(FLOOR_RATE - 10, FLOOR_RATE + 10),
            rate -> assertThat(rate).isEqualTo(100));
  }

  @Test
  void admitsEqualCoordinatorsAndOneThatIsAlone() {
    assertThat(measureAdmittedRates(8000, 8000, 6000)).containsExactly(8000, 8000, 6000);
    assertThat(measureAdmittedRates(20_000)).containsExactly(20_000);
  }

  @Test
  void refusesMostlyTheSameLaunchesOnEveryReplica() {
    LaunchThrottle first = createSharedThrottle();
    LaunchThrottle second = createSharedThrottle();
    int commonCount = 0;
    for (long launchId = 0; launchId < 100_000; launchId++) {
      // Frames of 64 launches at 10,000 launches/s, with up to 5 ms of jitter on one replica.
      long nowNanos = launchId / 64 * 6_400_000;
      long jitterNanos = new Random(launchId / 64).nextLong(5_000_000);
      boolean isAdmittedByFirst = tryLaunch(first, 0, launchId, 0, nowNanos);
      boolean isAdmittedBySecond = tryLaunch(second, 0, launchId, 0, nowNanos + jitterNanos);
      commonCount += isAdmittedByFirst && isAdmittedBySecond && launchId >= 50_000 ? 1 : 0;
    }
    assertThat(commonCount).isBetween(4500, 5100);
  }

  @Test
  void refusesMoreLaunchesAsTheQueueFills() {
    LaunchThrottle throttle = new LaunchThrottle(FLOOR_RATE, 0);
    assertThat(countAdmitted(throttle, 1000, 0.5)).isEqualTo(1000);
    assertThat(countAdmitted(throttle, 1000, 0.75)).isBetween(490, 510);
    assertThat(countAdmitted(throttle, 1000, 1)).isZero();
  }

  @Test
  void allowsALargerBurstAfterALeaderChange() {
    LaunchThrottle throttle = createSharedThrottle();
    assertThat(countAdmitted(throttle, 4000, 0)).isBetween(900, 1000);
    throttle.enterEpoch();
    assertThat(countAdmitted(throttle, 4000, 0)).isEqualTo(4000);
  }

  @Test
  void countsASmallLaunchAsAFraction() {
    effectCount = LaunchThrottle.FULL_COST_EFFECT_COUNT / 2;
    assertThat(measureAdmittedRates(20_000, 100).getFirst()).isBetween(1980, 2020);
    effectCount = 0;
    assertThat(measureAdmittedRates(20_000, 100).getFirst()).isBetween(3960, 4040);
  }

  @Test
  void admitsABusyCoordinatorBesideOccasionalLaunches() {
    LaunchThrottle throttle = new LaunchThrottle(FLOOR_RATE, 0);
    for (int tick = 0; tick < 100; tick++) {
      long nowNanos = tick * Replica.TICK_NANOS;
      if (tick % 10 == 0) {
        tryLaunch(throttle, 1, tick, 0, nowNanos);
      }
      for (int index = 0; index < 900; index++) {
        assertThat(tryLaunch(throttle, 0, tick * 900L + index, 0, nowNanos)).isTrue();
      }
      throttle.onTick(nowNanos + Replica.TICK_NANOS);
    }
  }

  /** Returns a throttle at time 0, after one tick in which two coordinators have launched. */
  private LaunchThrottle createSharedThrottle() {
    LaunchThrottle throttle = new LaunchThrottle(FLOOR_RATE, -Replica.TICK_NANOS);
    for (int launchId = 0; launchId < 20; launchId++) {
      tryLaunch(throttle, launchId % 2, launchId, 0, -Replica.TICK_NANOS);
    }
    throttle.onTick(0);
    return throttle;
  }

  private int countAdmitted(LaunchThrottle throttle, int launchCount, double occupancy) {
    return (int)
        LongStream.rangeClosed(1, launchCount)
            .filter(launchId -> tryLaunch(throttle, 0, launchId, occupancy, 0))
            .count();
  }

  /** Offers each rate for 20 s, and returns the launches admitted in the last second. */
  private List<Integer> measureAdmittedRates(int... offeredRates) {
    LaunchThrottle throttle = new LaunchThrottle(FLOOR_RATE, 0);
    int[] admitted = new int[offeredRates.length];
    long launchId = 0;
    for (int tick = 0; tick < 200; tick++) {
      if (tick % 10 == 0) {
        Arrays.fill(admitted, 0);
      }
      for (int coordinator = 0; coordinator < offeredRates.length; coordinator++) {
        int launchCount = offeredRates[coordinator] / 10;
        for (int index = 0; index < launchCount; index++) {
          long nowNanos = tick * Replica.TICK_NANOS + index * Replica.TICK_NANOS / launchCount;
          admitted[coordinator] +=
              tryLaunch(throttle, coordinator, launchId++, 0, nowNanos) ? 1 : 0;
        }
      }
      throttle.onTick((tick + 1) * Replica.TICK_NANOS);
    }
    return Arrays.stream(admitted).boxed().toList();
  }

  private boolean tryLaunch(
      LaunchThrottle throttle, int coordinator, long launchId, double occupancy, long nowNanos) {
    try {
      throttle.admitLaunch(coordinator, launchId, effectCount, occupancy, nowNanos);
      return true;
    } catch (RefusalException exception) {
      assertThat(exception.getRefusal().getCode()).isEqualTo(ErrorCode.RESOURCE_EXHAUSTED);
      return false;
    }
  }
}
