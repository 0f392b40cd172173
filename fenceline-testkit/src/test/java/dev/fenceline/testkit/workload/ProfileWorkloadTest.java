package dev.fenceline.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.client.Branch;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.testkit.workload.ProfileOptions.Component;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProfileWorkloadTest {
  /** The serial reference's counts. */
  private static final class Shares implements SerialReference.Listener {
    double decisionCount;
    double chosenCount;
    double committedCount;
    double firstChoiceCount;

    @Override
    public void onDecision(
        PlannedDecision decision, SerialReference.Disposition disposition, int winningRank) {
      decisionCount++;
      chosenCount += disposition == SerialReference.Disposition.ABANDONED ? 0 : 1;
      committedCount += winningRank > 0 ? 1 : 0;
      firstChoiceCount += winningRank == 1 ? 1 : 0;
    }

    void assertPortShares() {
      assertThat(1 - firstChoiceCount / chosenCount).isBetween(0.05, 0.10);
      assertThat(committedCount / decisionCount).isGreaterThan(0.95);
    }
  }

  static ClusterConfig createConfig(int groupCount, int terminalCount, int coordinatorCount) {
    var layout = ClusterLayout.createLocal(groupCount, terminalCount, coordinatorCount, 1, 20_000);
    return new ClusterConfig(
        ByteString.EMPTY, "", groupCount, layout.members(), layout.terminals(), Map.of());
  }

  @ParameterizedTest
  @CsvSource({
    "150, 5, 1, 1", "150, 60, 2, 2", "150, 200, 4, 4", "150, 20, 60, 40", "600, 30, 4, 8",
    "5000, 1, 4, 4", "5000, 8, 1, 8", "30000, 1, 60, 40", "50000, 0.2, 1, 4", "50000, 2, 4, 16"
  })
  void keepsTheReferenceSharesAtAnyRateAndDuration(
      double rate, double seconds, int terminalCount, int coordinatorCount) {
    ClusterConfig config = createConfig(4, terminalCount, coordinatorCount);
    Shares shares =
        applyWorkload(
            new SerialReference(), config, ProfileOptions.createPort(rate, seconds, 1), "a");
    shares.assertPortShares();
    assertThat(shares.decisionCount / (rate * seconds)).isBetween(0.9, 1.1);
  }

  @Test
  void keepsTheSharesAfterEarlierRunsWithTheSameSeed() {
    SerialReference reference = new SerialReference();
    for (String runId : List.of("a", "b", "c")) {
      applyWorkload(reference, createConfig(2, 2, 2), ProfileOptions.createPort(600, 10, 1), runId)
          .assertPortShares();
    }
  }

  @Test
  void keepsTheSharesThroughASkewedBurstAndARamp() {
    RateSchedule schedule =
        new RateSchedule(
            new RateSchedule.Change(5, 10, 2), 0.25, List.of(new RateSchedule.Change(20, 10, 3)));
    ProfileOptions options =
        new ProfileOptions(
            1000,
            30,
            1,
            schedule,
            null,
            Map.of(),
            ProfileOptions.HotBerthRole.MIXED,
            0,
            0,
            PortMix.DEFAULTS);
    Shares shares = applyWorkload(new SerialReference(), createConfig(4, 6, 4), options, "a");
    shares.assertPortShares();
    assertThat(shares.decisionCount).isBetween(49_000.0, 51_000.0);
  }

  @Test
  void startsEachRampFromThePreviousFactor() {
    var first = new RateSchedule.Change(10, 10, 5);
    var second = new RateSchedule.Change(30, 10, 8);
    var schedule = new RateSchedule(RateSchedule.Change.NONE, 1, List.of(first, second));
    assertThat(List.of(5, 15, 25, 35, 45).stream().map(seconds -> schedule.getFactor(seconds, 1)))
        .containsExactly(1.0, 3.0, 5.0, 6.5, 8.0);
    assertThat(schedule.integrateFactor(50, 1)).isEqualTo(10 + 30 + 50 + 65 + 80);
    assertThatThrownBy(() -> new RateSchedule(RateSchedule.Change.NONE, 1, List.of(second, first)))
        .hasMessage("ramp start=10.0 is before the previous ramp's end=40.0");
  }

  @Test
  void matchesTheFixedMix() {
    List<PlannedDecision> decisions =
        readDecisions(
            new ProfileWorkload(
                    createConfig(200, 60, 40), ProfileOptions.createPort(6000, 120, 1), "a")
                .openSource(7, 0));
    List<Branch> branches = decisions.stream().flatMap(d -> d.branches().stream()).toList();
    List<Effect> effects = branches.stream().flatMap(b -> b.effects().stream()).toList();
    assertThat(decisions.stream().map(d -> d.branches().size()).distinct())
        .containsOnly(3, 4, 5, 6);
    assertThat(branches).allMatch(b -> b.effects().size() >= 10 && b.effects().size() <= 20);
    assertThat(getShare(effects, Effect.PostLedgerLine.class::isInstance)).isBetween(0.34, 0.36);
    assertThat(getShare(effects, Effect.ExternalCommand.class::isInstance)).isBetween(0.045, 0.055);
    assertThat(getShare(decisions, d -> countPrefixes(d, 2) > 1)).isBetween(0.48, 0.53);
    assertThat(getShare(decisions, d -> countPrefixes(d, 1) == 2)).isBetween(0.015, 0.025);
    assertThat(getShare(decisions, ProfileWorkloadTest::isReleasing)).isBetween(0.28, 0.32);
    assertThat(getShare(decisions, d -> d.action() == PlannedDecision.Action.ABANDON))
        .isBetween(0.007, 0.013);
    assertThat(getShare(decisions, d -> d.thinkNanos() > 1e9)).isBetween(0.48, 0.52);
    assertThat(getShare(decisions, d -> d.thinkNanos() > 7e9)).isBetween(0.007, 0.013);
    assertThat(
            getShare(effects, e -> e.resource().endsWith("/berth-1"))
                / getShare(effects, e -> e.resource().endsWith("/berth-10")))
        .isBetween(9.0, 11.0);
    assertThat(effects.stream().map(e -> Names.getTerminal(e.resource())).distinct())
        .containsOnly("T11", "T12", "T13");
  }

  @Test
  void generatesOneCoordinatorsShareIndependently() {
    ProfileOptions options =
        ProfileOptions.createPort(300, 3, 9).withExtraRate(Component.HOT_BERTH, 500);
    Supplier<Workload> factory = () -> new ProfileWorkload(createConfig(4, 6, 4), options, "a");
    List<PlannedDecision> all = readDecisions(factory.get().openAllSources(0));
    assertThat(all).isSortedAccordingTo(Comparator.comparingLong(PlannedDecision::launchNanos));
    assertThat(all.stream().map(PlannedDecision::name)).doesNotHaveDuplicates();
    assertThat(readDecisions(factory.get().openSource(2, 0)))
        .isEqualTo(all.stream().filter(decision -> decision.coordinator() == 2).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 5000})
  void hotBerthKeepsOpeningWindows(int branchRate) {
    Shares shares = applyComponent(Component.HOT_BERTH, branchRate);
    assertThat(shares.committedCount / 30).isBetween(50.0, 110.0);
    assertThat(shares.firstChoiceCount / shares.decisionCount).isLessThan(0.6);
  }

  @Test
  void onlyTheExhaustedAccountRejectsDebits() {
    Shares ample = applyComponent(Component.HOT_ACCOUNT, 750);
    assertThat(ample.firstChoiceCount).isEqualTo(ample.chosenCount);
    Shares exhausted = applyComponent(Component.EXHAUSTED_ACCOUNT, 750);
    assertThat(exhausted.committedCount / exhausted.chosenCount).isBetween(0.7, 0.95);
  }

  @Test
  void onlyTheLastCoordinatorFillsAndItStartsLate() {
    ProfileOptions options =
        new ProfileOptions(
            100,
            10,
            1,
            RateSchedule.STEADY,
            null,
            Map.of(),
            ProfileOptions.HotBerthRole.MIXED,
            300_000,
            4,
            PortMix.DEFAULTS);
    List<PlannedDecision> fill =
        readDecisions(new ProfileWorkload(createConfig(1, 2, 3), options, "a").openSource(2, 0));
    assertThat(fill)
        .allMatch(
            d ->
                d.launchNanos() >= 4e9
                    && d.action() == PlannedDecision.Action.ABANDON
                    && d.category() == PlannedDecision.Category.DISRUPTIVE);
    assertThat(
            fill.stream()
                .flatMap(d -> d.branches().stream())
                .mapToInt(b -> b.effects().size())
                .sum())
        .isBetween(285_000, 315_000);
  }

  @Test
  void preloadCommitsEveryLease() {
    Shares shares = applyComponent(Component.PRELOAD, 4000);
    assertThat(shares.firstChoiceCount).isEqualTo(shares.decisionCount).isBetween(500.0, 700.0);
  }

  @Test
  void releasesTheGrowthLeasesAfterAMinute() {
    ProfileOptions options =
        ProfileOptions.createPort(1e-9, 300, 1).withExtraRate(Component.GROWTH, 50);
    ClusterConfig config = createConfig(1, 2, 2);
    long liveLeaseCount =
        readDecisions(new ProfileWorkload(config, options, "a").openAllSources(0)).stream()
            .flatMap(decision -> decision.branches().getFirst().effects().stream())
            .mapToLong(
                effect ->
                    effect instanceof Effect.AcquireLease
                        ? 1
                        : effect instanceof Effect.ReleaseLease ? -1 : 0)
            .sum();
    assertThat(liveLeaseCount).isBetween(4L * 50 * 55, 4L * 50 * 70);
    Shares shares = applyWorkload(new SerialReference(), config, options, "a");
    assertThat(shares.firstChoiceCount).isEqualTo(shares.decisionCount);
  }

  private static Shares applyComponent(Component component, double rate) {
    ProfileOptions options =
        new ProfileOptions(
            0,
            30,
            1,
            RateSchedule.STEADY,
            null,
            Map.of(component, rate),
            ProfileOptions.HotBerthRole.MIXED,
            0,
            0,
            PortMix.DEFAULTS);
    return applyWorkload(new SerialReference(), createConfig(4, 4, 4), options, "a");
  }

  private static Shares applyWorkload(
      SerialReference reference, ClusterConfig config, ProfileOptions options, String runId) {
    Shares shares = new Shares();
    reference.applyAll(new ProfileWorkload(config, options, runId).openAllSources(0), shares);
    return shares;
  }

  static List<PlannedDecision> readDecisions(DecisionSource source) {
    List<PlannedDecision> decisions = new ArrayList<>();
    for (var next = source.readDecision(); next != null; next = source.readDecision()) {
      decisions.add(next);
    }
    return decisions;
  }

  static boolean isReleasing(PlannedDecision decision) {
    return decision.branches().getFirst().effects().stream()
        .anyMatch(Effect.ReleaseLease.class::isInstance);
  }

  private static long countPrefixes(PlannedDecision decision, int segmentCount) {
    return decision.branches().getFirst().effects().stream()
        .map(effect -> List.of(effect.resource().split("/", -1)).subList(0, segmentCount))
        .distinct()
        .count();
  }

  static <T> double getShare(List<T> items, Predicate<T> predicate) {
    return (double) items.stream().filter(predicate).count() / items.size();
  }
}
