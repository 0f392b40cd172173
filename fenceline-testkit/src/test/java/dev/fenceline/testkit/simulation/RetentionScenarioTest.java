package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.client.Branch;
import dev.fenceline.client.Compensation;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.testkit.byzantine.Behavior;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RetentionScenarioTest {
  private static final long HOUR_MS = 3_600_000;

  private Scenario scenario =
      new Scenario(ClusterPlan.createDefault(1).withSetting(Setting.RETENTION_SECONDS, 20));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prunesByElapsedTimeWhileAllClocksAreAhead(boolean isRestarted) {
    scenario.commitCommands(0, 2, Duration.ofSeconds(1));
    moveAllClocks(HOUR_MS, isRestarted);

    scenario.commitCommands(0, 10, Duration.ofSeconds(1));
    assertThat(isFirstVersionPruned()).isFalse();

    scenario.commitCommands(0, 15, Duration.ofSeconds(1));
    assertThat(isFirstVersionPruned()).isTrue();
  }

  @Test
  void keepsTheWholeRetentionWhileAllClocksStayAhead() {
    scenario =
        new Scenario(ClusterPlan.createDefault(1).withSetting(Setting.RETENTION_SECONDS, 320));
    scenario.commitCommands(0, 2, Duration.ofSeconds(1));
    scenario.cluster.listReplicas(0).forEach(node -> node.getHost().moveClock(HOUR_MS));

    scenario.commitCommands(0, 62, Duration.ofSeconds(5));

    assertThat(isFirstVersionPruned()).isFalse();
  }

  /** The confirmed time reaches the wrong clocks after 8 times their offset, before the commit. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 250", "true, 250"})
  void findsAnImplicitDateThroughoutRetentionWhileAllClocksStayAhead(
      boolean isRestarted, int secondsBeforeCommit) {
    moveClocksAhead(30_000, isRestarted, secondsBeforeCommit);
    checkImplicitDate();
  }

  @Test
  void refusesANewImplicitDateWhileAllClocksStayOverASeventhOfTheRetentionAhead() {
    moveClocksAhead(40_000, true, 330);
    FencelineClient client = scenario.cluster.getCoordinator(0).getClient();
    DecisionId earlier = commitExplicitName("earlier");
    scenario.cluster.runFor(Duration.ofSeconds(1));

    assertThat(commitImplicitName("earlier")).isEqualTo(earlier.date());
    for (int second = 0; second < 208; second++) {
      assertThatThrownBy(() -> commitImplicitName("fee"))
          .hasMessageContaining("correct the clocks");
      runWithCommits(1);
    }
    DecisionId id = client.createDecisionId(ClusterPlan.getZone(0), "fee");
    assertThatThrownBy(() -> scenario.awaitResult(client.abort(id)))
        .hasMessageContaining("correct the clocks");
    assertThat(scenario.awaitResult(client.readOutcome(id))).isEmpty();
  }

  @Test
  void acceptsAnOldImplicitIdFromACallerWithACorrectClock() {
    moveClocksAhead(0, false, 0);
    FencelineClient client = scenario.cluster.getCoordinator(0).getClient();
    DecisionId committedId = client.createDecisionId(ClusterPlan.getZone(0), "committed");
    DecisionId abortedId = client.createDecisionId(ClusterPlan.getZone(0), "aborted");
    runWithCommits(60);

    assertThat(commitCommand(committedId)).isEqualTo(committedId);
    assertThat(scenario.awaitResult(client.abort(abortedId)))
        .isInstanceOfSatisfying(
            Outcome.Aborted.class, aborted -> assertThat(aborted.isReplay()).isFalse());
  }

  @Test
  void keepsACommitOfVersion3AfterTheSwitchAlthoughTheLeaderCensorsAndADiskIsLost() {
    scenario =
        new Scenario(
            ClusterPlan.createDefault(2)
                .withInitialVersion(ProtocolVersion.V3)
                .withSetting(Setting.RETENTION_SECONDS, 10)
                .withSetting(Setting.DATE_GRANULARITY_SECONDS, 1)
                .withLiar(Principal.ofReplica(1, 0), FaultyBehavior.of(Behavior.CENSOR)));
    SimulatedCluster cluster = scenario.cluster;
    FencelineClient client = cluster.getCoordinator(0).getClient();
    Outcome.Committed booking =
        scenario.awaitCommit(
            client.commit(
                createImplicitId("booking"), List.of(Scenario.createLease("vessel", 0, 1))));

    new MembershipOperator(cluster)
        .submitChange(MembershipChanges.createVersionChange(ProtocolVersion.V4));
    ReplicaNode wiped = cluster.getReplica(1, 3);
    wiped.kill();
    wiped.wipeDisk();
    wiped.start();
    for (int second = 0; second < 40; second++) {
      String name = "filler-" + second;
      Branch branch =
          Branch.of(new Effect.ExternalCommand(ClusterPlan.getZone(1) + "/crane", name));
      scenario.awaitCommit(client.commit(createImplicitId(name), List.of(branch)));
      cluster.runFor(Duration.ofSeconds(1));
    }

    for (int group = 0; group < 2; group++) {
      assertThat(
              scenario.awaitResult(client.readHistory(Scenario.getBerth(group), 1, 1)).isPruned())
          .isTrue();
    }
    assertThat(scenario.awaitResult(client.abort(createImplicitId("booking"))).decision())
        .isEqualTo(booking.decision());
    assertThat(scenario.awaitResult(client.compensate(createImplicitId("booking"))).status())
        .isEqualTo(Compensation.Status.REVERSED);
    assertThat(scenario.readHolders(0, 1)).isEmpty();
  }

  @Test
  void refusesALookupWhoseDecisionIsPrunedBeforeItsCertificate() {
    scenario =
        new Scenario(
            ClusterPlan.createDefault(1)
                .withSetting(Setting.RETENTION_SECONDS, 2)
                .withSetting(Setting.DATE_GRANULARITY_SECONDS, 1));
    scenario
        .cluster
        .getCoordinator(1)
        .changeOptions(options -> options.withTimeout(Duration.ofMinutes(2)));
    runWithCommits(5);
    DecisionId id = commitExplicitName("old");
    Runnable stopDropping =
        scenario.dropFrames(
            (sender, _, frame) -> sender.equals(Principal.ofCoordinator(1)) && frame.hasSubmit());
    var lookup = scenario.cluster.getCoordinator(1).getClient().readOutcome(id);
    FencelineClient observer = scenario.cluster.getCoordinator(0).getClient();
    while (scenario.awaitResult(observer.readOutcome(id).handle((_, failure) -> failure == null))) {
      assertThat(lookup).isNotDone();
      runWithCommits(1);
    }
    stopDropping.run();

    assertThatThrownBy(() -> scenario.awaitResult(lookup))
        .hasMessageContaining("pruned during the lookup");
  }

  /** The leader would refuse a batch with all the copies, and its follower would suspect it. */
  @Test
  void ordersOneWatermarkOfAReplyThatRepeatsIt() {
    scenario =
        new Scenario(
            ClusterPlan.createDefault(2)
                .withSetting(Setting.RETENTION_SECONDS, 20)
                .withSetting(Setting.DATE_GRANULARITY_SECONDS, 1));
    SimulatedCluster cluster = scenario.cluster;
    List<Scenario.HeldFrame> replies = new ArrayList<>();
    Runnable stopHolding =
        scenario.holdFrames(
            replies,
            (sender, receiver, frame) ->
                sender.isReplicaOf(1)
                    && receiver.isReplicaOf(0)
                    && frame.getSubmitReply().hasProof());
    var id =
        new DecisionId(ClusterPlan.getZone(0), SimulatedProcess.START_WALL_CLOCK_MS / 1000, "both");
    scenario.awaitCommit(
        cluster
            .getCoordinator(0)
            .launch(id, List.of(Scenario.createLease("vessel", 0, 1)))
            .commit(Scenario.TIMEOUT));
    for (int second = 0;
        replies.stream().allMatch(held -> held.receiver().index() == 0);
        second++) {
      assertThat(second).isLessThan(120);
      commitImplicitName("filler-" + second);
      cluster.runFor(Duration.ofSeconds(1));
    }
    stopHolding.run();
    Scenario.HeldFrame reply =
        replies.stream().filter(held -> held.receiver().index() != 0).findFirst().orElseThrow();
    Frame.Builder frame = reply.frame().toBuilder();
    frame
        .getSubmitReplyBuilder()
        .addAllResults(Collections.nCopies(7, frame.getSubmitReply().getResults(0)));
    List<Scenario.HeldFrame> forwarded = new ArrayList<>();
    cluster
        .getNetwork()
        .addFilter(
            (sender, receiver, sent) -> {
              if (sender.equals(reply.receiver()) && receiver.isReplicaOf(0) && sent.hasSubmit()) {
                forwarded.add(new Scenario.HeldFrame(sender, receiver, sent));
              }
              return true;
            });

    scenario.sendFrame(
        cluster.getReplica(1, reply.sender().index()),
        List.of(cluster.getReplica(0, reply.receiver().index())),
        frame.build());
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(forwarded.stream().flatMap(held -> Scenario.listRequests(held.frame()).stream()))
        .filteredOn(Request::hasReportWatermark)
        .hasSize(1);
  }

  /** Every request stores a block in the participant, which prunes nothing during its pause. */
  @Test
  void backsOffFromAPausedParticipantsWatermark() {
    scenario =
        new Scenario(
            ClusterPlan.createDefault(2)
                .withSetting(Setting.RETENTION_SECONDS, 200)
                .withSetting(Setting.CLOCK_JUMP_THRESHOLD_SECONDS, 150)
                .withSetting(Setting.DATE_GRANULARITY_SECONDS, 1));
    SimulatedCluster cluster = scenario.cluster;
    var id =
        new DecisionId(ClusterPlan.getZone(0), SimulatedProcess.START_WALL_CLOCK_MS / 1000, "both");
    scenario.awaitCommit(
        cluster
            .getCoordinator(0)
            .launch(id, List.of(Scenario.createLease("vessel", 0, 1)))
            .commit(Scenario.TIMEOUT));
    List<Request> requests = new ArrayList<>();
    scenario.dropFrames(
        (sender, _, frame) -> {
          if (sender.isReplicaOf(0)) {
            requests.addAll(Scenario.listRequests(frame));
          }
          return false;
        });
    for (int index = 0; index < 8; index++) {
      cluster.runFor(Duration.ofSeconds(60));
      commitImplicitName("filler-" + index);
    }
    requests.clear();

    cluster.runFor(Duration.ofSeconds(200));

    assertThat(cluster.getLeader(1).getStatus().getPruningPausedAtSequence()).isPositive();
    assertThat(requests.stream().filter(Request::hasGetWatermark).count()).isBetween(7L, 35L);
  }

  private void moveClocksAhead(long offsetMs, boolean isRestarted, int secondsBeforeCommit) {
    scenario =
        new Scenario(
            ClusterPlan.createDefault(1)
                .withSetting(Setting.RETENTION_SECONDS, 210)
                .withSetting(Setting.DATE_GRANULARITY_SECONDS, 1));
    commitImplicitName("first");
    moveAllClocks(offsetMs, isRestarted);
    runWithCommits(secondsBeforeCommit);
  }

  private void checkImplicitDate() {
    SimulatedCluster cluster = scenario.cluster;
    long expectedDate = commitImplicitName("fee");
    long endNanos = cluster.getQueue().getNowNanos() + Duration.ofSeconds(208).toNanos();

    while (cluster.getQueue().getNowNanos() < endNanos) {
      assertThat(commitImplicitName("fee")).isEqualTo(expectedDate);
      runWithCommits(1);
    }

    runWithCommits(45);
    assertThat(commitImplicitName("fee")).isGreaterThan(expectedDate);
  }

  /**
   * The idle periods add up to more than the threshold, and each restart starts from a past time.
   */
  @Test
  void keepsPruningWhenThreeReplicasRestartAfterEachIdlePeriod() {
    scenario =
        new Scenario(
            ClusterPlan.createDefault(1).withSetting(Setting.CLOCK_JUMP_THRESHOLD_SECONDS, 320));
    for (int period = 0; period < 3; period++) {
      scenario.commitCommands(0, 5, Duration.ofSeconds(1));
      scenario.cluster.runFor(Duration.ofSeconds(200));
      for (ReplicaNode replica : scenario.cluster.listReplicas(0).subList(1, 4)) {
        replica.kill();
        replica.start();
      }
    }
    scenario.commitCommands(0, 5, Duration.ofSeconds(1));

    assertThat(scenario.cluster.getLeader(0).getStatus().getPruningPausedAtSequence()).isZero();
  }

  private void moveAllClocks(long offsetMs, boolean isRestarted) {
    List<ReplicaNode> replicas = scenario.cluster.listReplicas(0);
    if (isRestarted) {
      replicas.forEach(Node::kill);
    }
    replicas.forEach(node -> node.getHost().moveClock(offsetMs));
    if (isRestarted) {
      replicas.forEach(Node::start);
    }
  }

  private void runWithCommits(int seconds) {
    for (int second = 0; second < seconds; second++) {
      commitExplicitName("other-" + scenario.cluster.getQueue().getNowNanos());
      scenario.cluster.runFor(Duration.ofSeconds(1));
    }
  }

  /** Returns the date of the outcome. */
  private long commitImplicitName(String name) {
    return commitCommand(createImplicitId(name)).date();
  }

  private DecisionId commitExplicitName(String name) {
    DecisionId id = createImplicitId(name);
    return commitCommand(id.withDate(id.date()));
  }

  private DecisionId createImplicitId(String name) {
    return scenario
        .cluster
        .getCoordinator(0)
        .getClient()
        .createDecisionId(ClusterPlan.getZone(0), name);
  }

  private DecisionId commitCommand(DecisionId id) {
    FencelineClient client = scenario.cluster.getCoordinator(0).getClient();
    Branch branch = Branch.of(new Effect.ExternalCommand(id.home() + "/crane", id.name()));
    return scenario.awaitCommit(client.launch(id, List.of(branch)).commit()).decision();
  }

  private boolean isFirstVersionPruned() {
    String resource = ClusterPlan.getZone(0) + "/crane";
    return scenario
        .awaitResult(scenario.cluster.getCoordinator(0).getClient().readHistory(resource, 1, 1))
        .isPruned();
  }
}
