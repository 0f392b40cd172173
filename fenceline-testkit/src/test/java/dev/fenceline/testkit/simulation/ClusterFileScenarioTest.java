package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.AbortRequest;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The changes of the cluster file that docs/configuration.md describes. */
class ClusterFileScenarioTest {
  private static final Principal SECOND = Principal.ofCoordinator(1);

  /** Nearly every block is after the last checkpoint, so a restart executes it again. */
  private final Scenario scenario =
      new Scenario(
          ClusterPlan.createDefault(1).withSetting(Setting.CHECKPOINT_INTERVAL_MS, 60_000));

  private final SimulatedCluster cluster = scenario.cluster;
  private final ClusterConfig original = cluster.getConfig();
  private final List<ReplicaNode> replicas = cluster.listReplicas(0);

  @BeforeEach
  void commitDecisions() {
    scenario.commitCommands(0, 2, Duration.ofMillis(10));
    scenario.awaitCommit(scenario.startCommit(1, "lease", Scenario.createLease("second", 0)));
  }

  @Test
  void replaysBlocksOfARemovedCoordinatorAfterAllReplicasAreKilled() {
    replicas.forEach(Node::kill);
    cluster.setConfig(changeMembers(members -> members.remove(SECOND)));
    replicas.forEach(Node::start);
    scenario.commitCommands(0, 1, Duration.ZERO);
    assertThat(scenario.readHolders(0, 0)).containsExactly("second");
    assertThat(submitAbort("T01/z-0").hasRefused()).isTrue();
    replicas.get(3).wipeDisk();
    replicas.get(3).start();
    scenario.awaitSettlement();
  }

  @Test
  void revokesAndRestoresAGrantByRollingRestarts() {
    restartInTurn(replicas, changeMembers(members -> members.put(SECOND, createCoordinator())));
    assertThat(submitAbort("T01/z-0").getRefused().getRefusal().getCode())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    cluster.setConfig(original);
    replicas.forEach(Node::kill);
    replicas.forEach(Node::start);
    cluster.runFor(Duration.ofSeconds(5));
    // The launch precedes every block with a request, so an idle group has applied the grant.
    scenario.commitCommands(1, 1, Duration.ZERO);
    scenario.awaitSettlement();
  }

  @Test
  void keepsTheGrantsWhileFewerThanFiveFilesDiffer() {
    restartInTurn(
        replicas.subList(0, 4), changeMembers(members -> members.put(SECOND, createCoordinator())));
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      scenario.changeLeader(0);
      scenario.commitCommands(1, 1, Duration.ofMillis(500));
    }
    scenario.awaitSettlement();
  }

  @Test
  void revokesAGrantWithoutRestartsWhileTwoLeadersOmitTheVotes() {
    List<Principal> faultyLeaders = scenario.listPrincipals(0).subList(0, 2);
    scenario.dropFrames(
        (_, receiver, frame) ->
            faultyLeaders.contains(receiver)
                && Scenario.listRequests(frame).stream().anyMatch(Request::hasConfigVote));

    reloadFile(
        replicas.subList(2, 7), changeMembers(members -> members.put(SECOND, createCoordinator())));
    awaitGeneration(1);

    assertThat(cluster.getEpoch(0)).isGreaterThanOrEqualTo(2);
    assertThat(submitAbort("T01/z-0").getRefused().getRefusal().getCode())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void ignoresAnEditedFileThatChangesAReplicasKey() {
    reloadFile(
        replicas.subList(0, 2),
        changeMembers(members -> members.put(Principal.ofReplica(0, 6), createCoordinator())));

    reloadFile(
        replicas.subList(2, 7), changeMembers(members -> members.put(SECOND, createCoordinator())));
    awaitGeneration(1);

    assertThat(replicas).allMatch(Node::isRunning);
    scenario.awaitSettlement();
  }

  @Test
  void ignoresReplaysOfWithdrawnVotes() {
    List<Scenario.HeldFrame> votes = new ArrayList<>();
    scenario.dropFrames(
        (sender, receiver, frame) ->
            Scenario.listRequests(frame).stream()
                    .anyMatch(request -> request.getConfigVote().hasConfig())
                && !votes.add(new Scenario.HeldFrame(sender, receiver, frame)));
    ClusterConfig withoutGrant = changeMembers(members -> members.put(SECOND, createCoordinator()));
    reloadFile(replicas.subList(1, 5), withoutGrant);
    cluster.runFor(Duration.ofSeconds(1));
    reloadFile(replicas.subList(1, 5), original);
    cluster.runFor(Duration.ofSeconds(1));
    List<Scenario.HeldFrame> withdrawnVotes = List.copyOf(votes);
    reloadFile(replicas.subList(5, 7), withoutGrant);

    assertThat(withdrawnVotes).hasSize(4);
    for (Scenario.HeldFrame vote : withdrawnVotes) {
      Frame.Builder replay = vote.frame().toBuilder();
      replay.getSubmitBuilder().setForwardedAtSequence(Long.MAX_VALUE);
      scenario.sendFrame(replicas.get(6), replicas.subList(0, 1), replay.build());
    }
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(replicas).allMatch(replica -> replica.getStatus().getConfigGeneration() == 0);
    assertThat(replicas)
        .filteredOn(replica -> replica.getStatus().getIsConfigChangePending())
        .hasSize(2);
  }

  @Test
  void addsATerminalWithoutChangingEarlierRefusals() {
    assertThat(submitAbort("T02/quay").getRefused().getRefusal().getMessage())
        .contains("unknown terminal");
    Map<String, ClusterConfig.Terminal> terminals = new HashMap<>(original.terminals());
    terminals.put("T02", new ClusterConfig.Terminal(List.of(0), Map.of()));
    Map<Principal, ClusterConfig.Member> members = new HashMap<>(original.members());
    members.put(SECOND, createCoordinator("T01", "T02"));
    replicas.forEach(Node::kill);
    cluster.setConfig(createConfig(members, terminals, original.settings()));
    replicas.forEach(Node::start);
    scenario.commitCommands(0, 1, Duration.ZERO);
    scenario.awaitSettlement();
    replicas.get(2).kill();
    cluster.setConfig(original);
    assertThatThrownBy(replicas.get(2)::start).hasMessageContaining("no entry for terminal T02");
  }

  @Test
  void stopsWaitingForARemovedConsumer() {
    cluster.getConsumer().kill();
    assertThat(replicas.getFirst().getStatus().getConsumersCount()).isEqualTo(1);
    restartInTurn(replicas, changeMembers(members -> members.remove(Principal.ofConsumer(0))));
    assertThat(replicas).allMatch(replica -> replica.getStatus().getConsumersCount() == 0);
  }

  @Test
  void refusesToStartWithAnotherFixedEntry() {
    Map<String, ClusterConfig.Terminal> terminals =
        Map.of("T01", new ClusterConfig.Terminal(List.of(0), Map.of()));
    scenario.awaitSettlement();
    expectStartFailure(
        createConfig(original.members(), terminals, original.settings()), "for terminal T01");
    expectStartFailure(
        createConfig(original.members(), original.terminals(), Map.of()),
        "1000 for setting checkpoint_interval_ms, but the group's state has 60000");
    restartInTurn(replicas.subList(2, 3), original);
    scenario.awaitSettlement();
  }

  private static void reloadFile(List<ReplicaNode> reloaded, ClusterConfig config) {
    reloaded.forEach(replica -> replica.getReplica().onClusterFileChanged(config));
  }

  private void awaitGeneration(long generation) {
    cluster.runUntil(
        Scenario.TIMEOUT,
        "the configuration applies",
        () ->
            replicas.stream()
                .allMatch(replica -> replica.getStatus().getConfigGeneration() == generation));
  }

  private void expectStartFailure(ClusterConfig config, String expectedMessage) {
    replicas.get(2).kill();
    cluster.setConfig(config);
    assertThatThrownBy(replicas.get(2)::start)
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  private void restartInTurn(List<ReplicaNode> restarted, ClusterConfig config) {
    cluster.setConfig(config);
    for (ReplicaNode replica : restarted) {
      replica.kill();
      replica.start();
      scenario.commitCommands(0, 2, Duration.ofSeconds(1));
    }
  }

  private Result submitAbort(String home) {
    DecisionKey.Builder decision =
        DecisionKey.newBuilder()
            .setHome(home)
            .setDate(Scenario.createId("a").date())
            .setName("aborted");
    return scenario.submitRequest(
        cluster.getCoordinator(1),
        0,
        Request.newBuilder().setAbort(AbortRequest.newBuilder().setDecision(decision)).build());
  }

  private ClusterConfig changeMembers(Consumer<Map<Principal, ClusterConfig.Member>> change) {
    Map<Principal, ClusterConfig.Member> members = new HashMap<>(original.members());
    change.accept(members);
    return createConfig(members, original.terminals(), original.settings());
  }

  private ClusterConfig createConfig(
      Map<Principal, ClusterConfig.Member> members,
      Map<String, ClusterConfig.Terminal> terminals,
      Map<Setting, Long> settings) {
    return new ClusterConfig(original.clusterId(), "", 1, members, terminals, settings);
  }

  private static ClusterConfig.Member createCoordinator(String... terminals) {
    return new ClusterConfig.Member(
        ByteString.copyFromUtf8(SECOND.toString()),
        "simulated",
        0,
        0,
        Set.of(terminals),
        List.of());
  }
}
