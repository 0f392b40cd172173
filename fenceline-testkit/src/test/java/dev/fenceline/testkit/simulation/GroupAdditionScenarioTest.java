package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.admin.GroupStatuses;
import dev.fenceline.client.Branch;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.TerminalAddition;
import dev.fenceline.testkit.byzantine.Behavior;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Adds groups to a simulated cluster. The monitor checks every block and delivery. */
final class GroupAdditionScenarioTest {
  private Scenario scenario;
  private SimulatedCluster cluster;
  private MembershipOperator operator;
  private final List<CompletableFuture<Outcome>> commits = new ArrayList<>();

  /** Group 0 is far ahead of the wall clock, where its timestamps are consecutive in its class. */
  @Test
  void issuesUniqueTimestampsDuringAddition() {
    startCluster(ClusterPlan.createDefault(1));
    cluster.listReplicas(0).forEach(replica -> replica.getHost().moveClock(60_000));
    scenario.awaitCommit(startCommit("T01/z-0"));
    cluster.listReplicas(0).forEach(replica -> replica.getHost().moveClock(-60_000));
    for (int index = 0; index < 10; index++) {
      scenario.awaitCommit(startCommit("T01/z-0"));
    }
    long lastEarlierTimestamp = scenario.awaitCommit(commits.getLast()).commitTimestamp();

    addGroup();
    addGroup();
    for (int index = 0; index < 10; index++) {
      for (int group = 0; group < 3; group++) {
        long timestamp = scenario.awaitCommit(startCommit(getHome(group))).commitTimestamp();
        assertThat(timestamp % 4).isEqualTo(group);
        assertThat(timestamp).isGreaterThan(lastEarlierTimestamp);
      }
    }
    scenario.awaitSettlement();
  }

  @ParameterizedTest
  @EnumSource(Behavior.class)
  void commitsAcrossAddedGroupWithTwoLiarsInEachGroup(Behavior behavior) {
    ClusterPlan plan = ClusterPlan.createDefault(1);
    for (int group = 0; group < 2; group++) {
      for (int index : List.of(0, 3)) {
        plan = plan.withLiar(Principal.ofReplica(group, index), FaultyBehavior.of(behavior));
      }
    }
    startCluster(plan);
    var _ = startCommit(getHome(0));
    addGroup();
    var _ = startCommit(getHome(0), getHome(1));
    var _ = startCommit(getHome(1), getHome(0));

    assertThat(commits.stream().map(commit -> scenario.awaitCommit(commit).commitTimestamp()))
        .doesNotHaveDuplicates();
    scenario.awaitSettlement();
  }

  @Test
  void replaysEarlierBlocksWithTheEarlierModulus() {
    startCluster(ClusterPlan.createDefault(2));
    for (int index = 0; index < 10; index++) {
      scenario.awaitCommit(startCommit("T01/z-0", "T01/z-1"));
    }
    addGroup();
    cluster.setConfig(cluster.getMembership().getConfig());
    cluster.listReplicas(0).forEach(Node::cutPower);
    cluster.listReplicas(0).forEach(Node::start);

    scenario.awaitCommit(startCommit("T01/z-0", getHome(2)));
    assertThat(scenario.awaitCommit(startCommit("T01/z-0")).commitTimestamp() % 4).isZero();
    scenario.awaitSettlement();
  }

  @Test
  void refusesTerminalUntilTheCongruentGroupHasSwitched() {
    startCluster(ClusterPlan.createDefault(2));
    cluster.listReplicas(0).forEach(Node::kill);
    CompletableFuture<Void> addition = operator.addGroup();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(addition).isNotDone();
    assertThatThrownBy(() -> addTerminal(2)).hasMessageContaining("group=2 is unfinished");
    cluster.listReplicas(0).forEach(Node::start);
    scenario.awaitResult(addition);
    addTerminal(2);
    scenario.awaitCommit(startCommit(getHome(2)));
  }

  private void startCluster(ClusterPlan plan) {
    scenario = new Scenario(plan);
    cluster = scenario.cluster;
    operator = new MembershipOperator(cluster);
  }

  private void addGroup() {
    scenario.awaitResult(operator.addGroup());
    addTerminal(cluster.getMembership().getConfig().groupCount() - 1);
  }

  private void addTerminal(int group) {
    operator.submitChange(
        MembershipChange.newBuilder()
            .setTerminal(
                TerminalAddition.newBuilder()
                    .setName(Names.getTerminal(getHome(group)))
                    .addGroups(group)
                    .addCoordinators(0)));
    int generation = cluster.getMembership().getConfig().getGeneration();
    cluster.runUntil(
        Scenario.TIMEOUT,
        "every group has applied the terminal",
        () ->
            IntStream.rangeClosed(0, group)
                .allMatch(
                    each ->
                        GroupStatuses.countApplied(operator.readStatuses(each), generation)
                            >= Quorums.QUORUM));
    scenario.awaitResult(cluster.getCoordinator(0).readResource(Scenario.getBerth(0)));
  }

  private static String getHome(int group) {
    return "T0" + (group + 1) + "/z-0";
  }

  private CompletableFuture<Outcome> startCommit(String... zones) {
    String name = "decision-" + commits.size();
    Branch branch =
        new Branch(
            Arrays.stream(zones)
                .<Effect>map(zone -> new Effect.ExternalCommand(zone + "/crane", name))
                .toList());
    var id = new DecisionId(zones[0], Scenario.createId(name).date(), name);
    commits.add(
        cluster.getCoordinator(0).launch(id, List.of(branch)).commit(Duration.ofMinutes(1)));
    return commits.getLast();
  }
}
