package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ZoneMoveSimulationTest {
  @Test
  void movesZonesWithLiarsAndAnInterruptionAtEachStep() throws Exception {
    SeedRunner.Summary summary =
        new SeedRunner(LongStream.range(0, ZoneMoveOperator.Plan.COUNT), 10, _ -> {})
            .runSeeds(
                Runtime.getRuntime().availableProcessors(),
                seed -> Simulation.runZoneMoveSeed(seed, null));

    assertThat(summary.failures()).isEmpty();
    List<String> expected =
        new ArrayList<>(
            List.of(
                "zone_move.returns",
                "zone_move.cancelled",
                "zone_move.purged",
                "release.moving_zone",
                "release.moved_zone"));
    for (ZoneMoveOperator.Interruption interruption : ZoneMoveOperator.Interruption.values()) {
      for (ZoneMoveOperator.Step step : ZoneMoveOperator.Step.values()) {
        expected.add(("zone_move." + interruption + "." + step).toLowerCase(Locale.ROOT));
      }
    }
    assertThat(summary.counts().keySet()).containsAll(expected);
  }
}
