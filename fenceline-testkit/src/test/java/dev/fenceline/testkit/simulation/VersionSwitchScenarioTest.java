package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.Outcome;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.EngineRow;
import dev.fenceline.testkit.byzantine.Behavior;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The switch from protocol version 3 to 4. */
class VersionSwitchScenarioTest {
  private final Scenario scenario =
      new Scenario(
          ClusterPlan.createDefault(2)
              .withInitialVersion(ProtocolVersion.V3)
              .withSetting(Setting.CHECKPOINT_INTERVAL_MS, 50)
              .withSetting(Setting.RETAINED_LOG_BYTES, 0));
  private final SimulatedCluster cluster = scenario.cluster;
  private final MembershipOperator operator = new MembershipOperator(cluster);
  private final List<ReplicaNode> replicas = cluster.listReplicas(0);

  @ParameterizedTest
  @EnumSource(
      names = {
        "EQUIVOCATE",
        "HIDE_CERTIFICATES",
        "FORGE_CERTIFICATES",
        "OLD_CERTIFICATES",
        "TWINS",
        "FALSE_SNAPSHOTS",
        "REPLAY"
      })
  void refusesNoCommitWhileTheFirstTwoLeadersLie(Behavior behavior) {
    for (ReplicaNode liar : replicas.subList(0, 2)) {
      scenario.awaitCommit(scenario.startCommand(0));
      liar.restartWithBehavior(FaultyBehavior.of(behavior));
    }
    List<CompletableFuture<Outcome>> calls = new ArrayList<>();
    calls.add(scenario.startCommit(1, "across", Scenario.createLease("vessel", 0, 1)));
    switchVersion();
    for (int index = 0; index < 50; index++) {
      calls.add(scenario.startCommand(0));
      cluster.runFor(Duration.ofMillis(1));
    }

    calls.forEach(scenario::awaitCommit);
    assertThat(scenario.readHolders(2, 1)).containsExactly("vessel");
    assertStateFormat(6);
  }

  @Test
  void keepsAPreparedBlockAcrossTheSwitch() {
    assertStateFormat(5);
    Runnable resumeVotes =
        scenario.dropFrames((_, _, frame) -> frame.getConsensus().getCommitVotesCount() > 0);
    CompletableFuture<Outcome> call =
        scenario.startCommit(0, "prepared", Scenario.createLease("vessel", 0));
    ReplicaNode follower = replicas.get(3);
    cluster.runUntil(
        Scenario.TIMEOUT,
        "a follower has executed an uncommitted block",
        () ->
            follower.getStatus().getExecutedSequence()
                > follower.getStatus().getCommittedSequence());

    cluster.getLeader(0).kill();
    switchVersion();
    cluster.runUntil(
        Scenario.TIMEOUT,
        "the follower knows the change",
        () -> follower.getLearnedGeneration() == 1);
    resumeVotes.run();

    scenario.awaitCommit(call);
    assertThat(scenario.readHolders(1, 0)).containsExactly("vessel");
    replicas.forEach(Node::start);
    assertStateFormat(6);
  }

  @Test
  void commitsAcrossGroupsIfOneWasDownAtTheSwitch() {
    assertStateFormat(5);
    cluster.listReplicas(1).forEach(ReplicaNode::cutPower);
    switchVersion();
    scenario.commitCommands(0, 3, Duration.ofMillis(100));

    CompletableFuture<Outcome> call =
        scenario.startCommit(0, "across", Scenario.createLease("vessel", 0, 1));
    cluster.listReplicas(1).forEach(Node::start);

    scenario.awaitCommit(call);
    assertStateFormat(6);
  }

  @Test
  void catchesUpFromAnOldDiskAndFromAnEmptyOne() {
    assertStateFormat(5);
    replicas.get(5).kill();
    replicas.get(6).kill();
    replicas.get(6).wipeDisk();
    switchVersion();
    scenario.commitCommands(0, 20, Duration.ofMillis(100));

    replicas.forEach(Node::start);

    assertStateFormat(6);
  }

  @Test
  void makesCertificateFormat2TheDefaultOfARunningClient() {
    cluster.getCoordinator(0).changeOptions(_ -> ClientOptions.DEFAULTS);
    assertThat(commitAcrossGroups("before").certificate().getFormatVersion()).isEqualTo(1);
    switchVersion();
    assertStateFormat(6);
    assertThat(commitAcrossGroups("after").certificate().getFormatVersion()).isEqualTo(2);
  }

  private Outcome.Committed commitAcrossGroups(String name) {
    return scenario.awaitCommit(
        scenario.startCommit(0, name, ParallelScenarioTest.createCommands(0, 1)));
  }

  private void switchVersion() {
    operator.submitChange(MembershipChanges.createVersionChange(ProtocolVersion.V4));
  }

  private void assertStateFormat(int expectedFormat) {
    scenario.commitCommands(0, 3, Duration.ofMillis(100));
    scenario.awaitSettlement();
    assertThat(cluster.listHonestReplicas(0))
        .map(replica -> replica.getStore().get(KeySpace.ENGINE.createKey(0)))
        .map(row -> KeySpace.parseRow(EngineRow.parser(), row).getFormatVersion())
        .containsOnly(expectedFormat);
  }
}
