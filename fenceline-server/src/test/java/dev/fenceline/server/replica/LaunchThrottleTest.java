package dev.fenceline.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.wire.ErrorCode;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class LaunchThrottleTest {
  private static final int FLOOR_RATE = 1000;

  @Test
  void limitsOnlyTheCoordinatorThatFloods() {
    assertThat(measureAdmittedRates(20_000, 100, 700))
        .satisfiesExactly(
            rate -> assertThat(rate).isBetween(2700, 2900),
            rate -> assertThat(rate).isEqualTo(100),
            rate -> assertThat(rate).isEqualTo(700));
    assertThat(measureAdmittedRates(20_000, 100)).containsExactly(FLOOR_RATE, 100);
  }

  @Test
  void admitsEqualCoordinatorsAndOneThatIsAlone() {
    assertThat(measureAdmittedRates(8000, 8000, 6000)).containsExactly(8000, 8000, 6000);
    assertThat(measureAdmittedRates(20_000)).containsExactly(20_000);
  }

  /** Offers each rate for 20 s, and returns the launches admitted in the last second. */
  private static List<Integer> measureAdmittedRates(int... offeredRates) {
    LaunchThrottle throttle = new LaunchThrottle(FLOOR_RATE, 0);
    int[] admitted = new int[offeredRates.length];
    for (int tick = 0; tick < 200; tick++) {
      if (tick % 10 == 0) {
        Arrays.fill(admitted, 0);
      }
      for (int coordinator = 0; coordinator < offeredRates.length; coordinator++) {
        for (int launch = 0; launch < offeredRates[coordinator] / 10; launch++) {
          try {
            throttle.admitLaunch(coordinator);
            admitted[coordinator]++;
          } catch (RefusalException exception) {
            assertThat(exception.getRefusal().getCode()).isEqualTo(ErrorCode.RESOURCE_EXHAUSTED);
          }
        }
      }
      throttle.onTick((tick + 1) * Replica.TICK_NANOS);
    }
    return Arrays.stream(admitted).boxed().toList();
  }
}
