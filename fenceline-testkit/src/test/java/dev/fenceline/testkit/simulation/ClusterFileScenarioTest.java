package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.AbortRequest;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.SignedChange;
import dev.fenceline.protocol.wire.Submit;
import dev.fenceline.protocol.wire.TerminalAddition;
import dev.fenceline.testkit.simulation.invariant.ViolationException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Changes of coordinators, consumers and terminals, and cluster files that contradict the state.
 */
class ClusterFileScenarioTest {
  private static final Principal SECOND = Principal.ofCoordinator(1);

  /** Nearly every block is after the last checkpoint, so a restart executes it again. */
  private final Scenario scenario =
      new Scenario(
          ClusterPlan.createDefault(1).withSetting(Setting.CHECKPOINT_INTERVAL_MS, 60_000));

  private final SimulatedCluster cluster = scenario.cluster;
  private final MembershipOperator operator = new MembershipOperator(cluster);
  private final ClusterConfig original = cluster.getConfig();
  private final List<ReplicaNode> replicas = cluster.listReplicas(0);

  @BeforeEach
  void commitDecisions() {
    scenario.commitCommands(0, 2, Duration.ofMillis(10));
    scenario.awaitCommit(scenario.startCommit(1, "lease", Scenario.createLease("second", 0)));
  }

  @Test
  void replaysBlocksUnderARevokedGrantAfterAllReplicasAreKilled() {
    replicas.forEach(Node::kill);
    setGrants();
    cluster.setConfig(cluster.getMembership().getConfig());
    replicas.forEach(Node::start);
    scenario.commitCommands(0, 1, Duration.ZERO);
    assertThat(scenario.readHolders(0, 0)).containsExactly("second");
    assertThat(submitAbort("T01/z-0").hasRefused()).isTrue();
    replicas.get(3).wipeDisk();
    replicas.get(3).start();
    scenario.awaitSettlement();
  }

  @Test
  void revokesAndRestoresAGrant() {
    setGrants();
    awaitGeneration(1);
    assertPermissionDenied();

    setGrants("T01");
    awaitGeneration(2);
    cluster.runFor(Duration.ofMillis(100));
    scenario.commitCommands(1, 1, Duration.ZERO);
    scenario.awaitSettlement();
  }

  @Test
  void refusesAtAdmissionAGrantThatOnlyTheFileWithdraws() {
    restartInTurn(replicas, withdrawGrantInFile());
    long epoch = cluster.getEpoch(0);

    FencelineClient client = cluster.getCoordinator(1).getClient();
    DecisionId id = Scenario.createId("withdrawn");
    assertDenied(client.commit(id, List.of(Scenario.createLease("third", 100))));
    // A refusal without a certificate leaves a signed request in doubt.
    assertThat(scenario.awaitResult(client.abort(id)))
        .isInstanceOf(Outcome.Unknown.class)
        .asString()
        .contains("cluster file withdraws");
    assertDenied(client.readOutcome(id));
    assertThat(cluster.getEpoch(0)).isEqualTo(epoch);

    setGrants();
    awaitGeneration(1);
    assertPermissionDenied();
    scenario.awaitSettlement();
  }

  @Test
  void keepsALeaderWhoseFileAloneWithdrawsAGrant() {
    cluster.setConfig(withdrawGrantInFile());
    replicas.forEach(Node::kill);
    replicas.subList(0, 2).forEach(Node::start);
    cluster.setConfig(original);
    replicas.subList(2, 7).forEach(Node::start);
    scenario.commitCommands(0, 2, Duration.ofSeconds(1));
    assertThat(cluster.getLeader(0).getPrincipal().index()).isLessThan(2);
    long epoch = cluster.getEpoch(0);

    scenario.commitCommands(1, 2, Duration.ofSeconds(1));

    assertThat(cluster.getEpoch(0)).isEqualTo(epoch);
  }

  @Test
  void keepsWaitingForAConsumerThatOnlyTheFileRemoves() {
    Map<Principal, ClusterConfig.Member> members = new HashMap<>(original.members());
    members.remove(Principal.ofConsumer(0));
    cluster.getConsumer().kill();

    restartInTurn(replicas, original.withMembers(members));

    assertThat(replicas).allMatch(replica -> replica.getStatus().getConsumersCount() == 1);
  }

  @Test
  void ignoresAGrantThatIsAddedInEveryFile() {
    setGrants();
    awaitGeneration(1);

    restartInTurn(replicas, cluster.getMembership().getConfig().withMembers(original.members()));

    assertPermissionDenied();
    scenario.awaitSettlement();
  }

  @Test
  void revokesAGrantWhileTwoLeadersOmitTheChange() {
    List<Principal> faultyLeaders = scenario.listPrincipals(0).subList(0, 2);
    scenario.dropFrames(
        (sender, _, frame) -> faultyLeaders.contains(sender) && frame.getConsensus().hasProposal());

    setGrants();
    awaitGeneration(1);

    assertThat(cluster.getEpoch(0)).isGreaterThanOrEqualTo(2);
    assertPermissionDenied();
  }

  @Test
  void refusesAChangeThatAReplicaHasSigned() {
    Keyring faulty = cluster.createKeyring(replicas.get(6).getPrincipal());
    SignedChange forged =
        MembershipChanges.signChange(
            original, faulty, MembershipChanges.createMemberChange(original, SECOND, null));
    Request request = Request.newBuilder().setMembershipChange(forged).build();
    Submit.Builder submit =
        Submit.newBuilder().setBatch(Batches.signBatch(faulty, 0, List.of(request)).batch());

    scenario.sendFrame(
        replicas.get(6),
        replicas.subList(0, 6),
        Frame.newBuilder().setMembershipChange(forged).build());
    scenario.sendFrame(
        replicas.get(6), replicas.subList(0, 6), Frame.newBuilder().setSubmit(submit).build());
    scenario.commitCommands(1, 2, Duration.ofSeconds(1));

    assertThat(replicas).allMatch(replica -> replica.getStatus().getConfigGeneration() == 0);
  }

  @Test
  void revokesAKeyAgainAfterEveryReplicaReturnsToAnOlderDiskAndFile() {
    Keyring revoked = cluster.createKeyring(SECOND);
    cluster.getConsumer().kill();
    cluster.getCoordinator(1).kill();
    cluster.runFor(Duration.ofSeconds(1));
    // No block commits in between, so the monitor sees one history.
    Runnable resumeBlocks =
        scenario.dropFrames((_, _, frame) -> frame.getConsensus().hasProposal());
    changeMember(SECOND, null);
    cluster.runUntil(
        Scenario.TIMEOUT,
        "a client learns the change",
        () -> cluster.getCoordinator(0).getLearnedGeneration() == 1);
    operator.stopPolling();
    replicas.forEach(Node::kill);
    replicas.forEach(Node::forgetLearnedChanges);
    resumeBlocks.run();
    replicas.forEach(Node::start);

    awaitGeneration(1);

    long sequence = cluster.getLeader(0).getStatus().getCommittedSequence();
    Submit.Builder submit =
        Submit.newBuilder()
            .setBatch(Batches.signBatch(revoked, 0, List.of(createAbort("T01/z-0"))).batch());
    scenario.sendFrame(
        replicas.get(6), replicas.subList(0, 6), Frame.newBuilder().setSubmit(submit).build());
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.getLeader(0).getStatus().getCommittedSequence()).isEqualTo(sequence);
  }

  @Test
  void rotatesTheKeysOfACoordinatorAndOfTheOperator() {
    changeMember(Principal.OPERATOR, operator.createRotatedMember(Principal.OPERATOR));
    changeMember(SECOND, operator.createRotatedMember(SECOND));
    cluster.getCoordinator(1).kill();
    cluster.getCoordinator(1).start();

    scenario.commitCommands(1, 1, Duration.ZERO);

    awaitGeneration(2);
    assertThat(cluster.getEpoch(0)).isZero();
  }

  @Test
  void addsATerminalWithoutChangingEarlierRefusals() {
    assertThat(Reason.fromRefusal(submitAbort("T02/quay").getRefused().getRefusal()).formatText())
        .contains("unknown terminal");

    operator.submitChange(
        MembershipChange.newBuilder()
            .setTerminal(
                TerminalAddition.newBuilder().setName("T02").addGroups(0).addCoordinators(1)));
    awaitGeneration(1);
    assertThat(submitAbort("T02/yard").getVerdict().getOutcome().getKind())
        .isEqualTo(OutcomeKind.ABORTED);

    replicas.get(2).kill();
    replicas.get(2).forgetLearnedChanges();
    replicas.get(3).wipeDisk();
    replicas.forEach(Node::start);
    scenario.awaitSettlement();
  }

  @Test
  @ExpectedToFail(
      value = "A replica stops at a change that contradicts one that it has learned",
      withExceptions = ViolationException.class)
  void rejoinsWithAChangeOfAnotherDirectoryThatOnlyItHasLearned() {
    ReplicaNode isolated = replicas.getLast();
    Runnable reconnect =
        cluster
            .getNetwork()
            .partitionHosts(
                List.of(isolated.getPrincipal()),
                cluster.listNodes().stream()
                    .filter(node -> !node.equals(isolated))
                    .map(Node::getPrincipal)
                    .toList());
    isolated
        .getProcess()
        .receiveChanges(
            List.of(
                MembershipChanges.signChange(
                    original,
                    cluster.createKeyring(Principal.OPERATOR),
                    MembershipChanges.createMemberChange(original, SECOND, null))));
    cluster.runFor(Duration.ofMillis(100));
    isolated.kill();
    assertThat(replicas)
        .filteredOn(node -> node.getLearnedGeneration() == 1)
        .containsExactly(isolated);
    setGrants();
    scenario.commitCommands(0, 2, Duration.ofSeconds(1));
    assertThat(cluster.getLeader(0).getStatus().getConfigGeneration()).isOne();

    reconnect.run();
    isolated.start();

    awaitGeneration(1);
  }

  @Test
  void stopsWaitingForARemovedConsumer() {
    cluster.getConsumer().kill();
    assertThat(replicas.getFirst().getStatus().getConsumersCount()).isEqualTo(1);

    changeMember(Principal.ofConsumer(0), null);
    awaitGeneration(1);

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

  private ClusterConfig withdrawGrantInFile() {
    Map<Principal, ClusterConfig.Member> members = new HashMap<>(original.members());
    members.put(SECOND, original.getMember(SECOND).withAccess(Set.of(), List.of()));
    return original.withMembers(members);
  }

  private void assertDenied(CompletableFuture<?> call) {
    cluster.runUntil(Scenario.TIMEOUT, "the call ends", call::isDone);
    assertThatThrownBy(call::join).hasMessageContaining("cluster file withdraws");
  }

  private void setGrants(String... terminals) {
    changeMember(SECOND, original.getMember(SECOND).withAccess(Set.of(terminals), List.of()));
  }

  private void changeMember(Principal principal, ClusterConfig.@Nullable Member member) {
    operator.submitChange(
        MembershipChanges.createMemberChange(
            cluster.getMembership().getConfig(), principal, member));
  }

  private void assertPermissionDenied() {
    assertThat(submitAbort("T01/z-0").getRefused().getRefusal().getCode())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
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
    return scenario.submitRequest(cluster.getCoordinator(1), 0, createAbort(home));
  }

  private static Request createAbort(String home) {
    DecisionKey.Builder decision =
        DecisionKey.newBuilder()
            .setHome(home)
            .setDate(Scenario.createId("a").date())
            .setName("aborted");
    return Request.newBuilder().setAbort(AbortRequest.newBuilder().setDecision(decision)).build();
  }

  private ClusterConfig createConfig(
      Map<Principal, ClusterConfig.Member> members,
      Map<String, ClusterConfig.Terminal> terminals,
      Map<Setting, Long> settings) {
    return new ClusterConfig(original.clusterId(), "", 1, members, terminals, settings);
  }
}
