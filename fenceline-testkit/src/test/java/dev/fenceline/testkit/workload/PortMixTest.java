package dev.fenceline.testkit.workload;

import static dev.fenceline.testkit.workload.ProfileWorkloadTest.createConfig;
import static dev.fenceline.testkit.workload.ProfileWorkloadTest.getShare;
import static dev.fenceline.testkit.workload.ProfileWorkloadTest.readDecisions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.fenceline.client.Branch;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.effect.Effect;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PortMixTest {
  private static final ClusterConfig CONFIG = createConfig(10, 3, 2);

  /** Figures of different builds are comparable only while this hash stays the same. */
  @Test
  void keepsThePortDecisionsOfASeed() {
    var schedule =
        new RateSchedule(
            new RateSchedule.Change(1, 2, 2), 0.5, List.of(new RateSchedule.Change(4, 2, 3)));
    List<String> lines =
        generateDecisions(PortMix.DEFAULTS, schedule, 100).stream()
            .map(
                d ->
                    List.of(
                            d.launchNanos(),
                            d.thinkNanos(),
                            d.name(),
                            d.home(),
                            d.action(),
                            d.branches().stream().map(Branch::effects).toList())
                        .toString()
                        .replace(" end=OptionalLong.empty,", ""))
            .toList();
    assertThat(lines.hashCode()).isEqualTo(-1672343672);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.3, 0.82, 1})
  void variesTheMultiGroupShare(double share) {
    List<PlannedDecision> decisions = generateSpan(new PortMix.Span(share, 2, 3, share / 4, 2));
    assertThat(getShare(decisions, d -> countDistinct(d, CONFIG::getGroup) > 1))
        .isCloseTo(share, within(0.1 * share * (1 - share)));
  }

  @Test
  void variesTheGroupsAndTerminalsOfABranch() {
    assertThat(
            generateSpan(new PortMix.Span(1, 5, 6, 0, 2)).stream()
                .filter(d -> !ProfileWorkloadTest.isReleasing(d))
                .map(d -> countDistinct(d, CONFIG::getGroup))
                .distinct())
        .containsOnly(5L, 6L);
    List<PlannedDecision> decisions = generateSpan(new PortMix.Span(0.5, 2, 2, 0.4, 3));
    assertThat(getShare(decisions, d -> countDistinct(d, Names::getTerminal) == 3))
        .isBetween(0.37, 0.43);
  }

  @ParameterizedTest
  @CsvSource({"240, 240, 240", "1000000, 100000, 1000000"})
  void variesTheResourceCount(int resourceCount, long minUsedCount, long maxUsedCount) {
    PortMix mix = new PortMix(null, resourceCount, 0.3, 500, 0, 0);
    assertThat(
            generateDecisions(mix, RateSchedule.STEADY, 200).stream()
                .flatMap(decision -> decision.branches().stream())
                .flatMap(branch -> branch.effects().stream())
                .map(Effect::resource)
                .distinct()
                .count())
        .isBetween(minUsedCount, maxUsedCount);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5})
  void variesTheRevisionShare(double share) {
    List<PlannedDecision> decisions =
        generateDecisions(new PortMix(null, null, share, 0, 0, 0), RateSchedule.STEADY, 200);
    assertThat(getShare(decisions, ProfileWorkloadTest::isReleasing)).isBetween(0.9 * share, share);
  }

  @Test
  void skewsTheTerminalsAndBurstsOnlyTheFirst() {
    var schedule = new RateSchedule(new RateSchedule.Change(15, 15, 3), 1, List.of());
    int[][] counts = new int[2][3];
    for (var decision : generateDecisions(new PortMix(null, null, 0.3, 500, 1, 1), schedule, 440)) {
      counts[decision.launchNanos() < 15e9 ? 0 : 1][decision.home().charAt(2) - '1']++;
    }
    int[][] expectedCounts = {{3600, 1800, 1200}, {10_800, 1800, 1200}};
    for (int period = 0; period < 2; period++) {
      for (int terminal = 0; terminal < 3; terminal++) {
        assertThat(counts[period][terminal])
            .isCloseTo(expectedCounts[period][terminal], withinPercentage(10));
      }
    }
  }

  @Test
  void rejectsASpanThatTheClusterCannotRun() {
    assertThatThrownBy(() -> generateSpan(new PortMix.Span(1, 2, 3, 0.5, 4)))
        .hasMessage("the profile needs 4 terminals; the cluster file has 3");
    assertThatThrownBy(() -> new PortMix.Span(0.25, 2, 3, 0.5, 2))
        .hasMessage("multi-terminal share=0.5 is outside the range 0 to 0.25");
  }

  private static List<PlannedDecision> generateSpan(PortMix.Span span) {
    return generateDecisions(new PortMix(span, null, 0.3, 500, 0, 0), RateSchedule.STEADY, 200);
  }

  private static List<PlannedDecision> generateDecisions(
      PortMix mix, RateSchedule schedule, double rate) {
    var options =
        new ProfileOptions(
            rate, 30, 1, schedule, null, Map.of(), ProfileOptions.HotBerthRole.MIXED, 0, 0, mix);
    return readDecisions(new ProfileWorkload(CONFIG, options, "a").openAllSources(0));
  }

  private static long countDistinct(PlannedDecision decision, Function<String, ?> getKey) {
    return decision.branches().getFirst().effects().stream()
        .map(Effect::resource)
        .map(getKey)
        .distinct()
        .count();
  }
}
