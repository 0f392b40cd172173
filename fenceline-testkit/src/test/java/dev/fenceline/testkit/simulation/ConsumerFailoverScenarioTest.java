package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.delivery.ClaimedCommand;
import dev.fenceline.client.delivery.CommandResult;
import dev.fenceline.client.delivery.ExecutorOptions;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.CommandReport;
import dev.fenceline.protocol.wire.CommandScope;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.FailoverResult;
import dev.fenceline.protocol.wire.FailoverUpdate;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.testkit.byzantine.Behavior;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import dev.fenceline.testkit.simulation.invariant.CommandOracle;
import dev.fenceline.testkit.simulation.invariant.CommandOracle.ChainCommand;
import dev.fenceline.testkit.simulation.invariant.RestoreOracle;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two instances of a shared consumer, and equipment whose commands a test completes. */
final class ConsumerFailoverScenarioTest {
  private static final Duration TAKEOVER_LIMIT = Duration.ofSeconds(10);
  private static final ExecutorOptions OPTIONS =
      ExecutorOptions.forSharedConsumer(1).withMaxClaimedCommands(2);

  private Scenario scenario;
  private SimulatedCluster cluster;
  private ExecutorNode first;
  private ExecutorNode second;
  private RestoreOracle restoreOracle;
  private final List<ClaimedCommand> started = new ArrayList<>();
  private final List<CompletableFuture<CommandResult>> heldCommands = new ArrayList<>();
  private boolean holdsCommands;

  @Test
  void runsEveryUnclaimedCommandAfterAPowerLoss() {
    startInstances(ClusterPlan.createDefault(1));
    holdsCommands = true;
    scenario.commitCommands(0, 5, Duration.ofMillis(50));
    first.cutPower();
    holdsCommands = false;

    cluster.runUntil(TAKEOVER_LIMIT, "the standby runs the rest", () -> started.size() == 4);
    assertThat(started)
        .map(ClaimedCommand::text)
        .containsExactly("command-0", "command-2", "command-3", "command-4");
    assertThat(started.get(1).token()).isGreaterThan(started.get(0).token());
    assertThat(readFinalStates())
        .containsExactly("UNKNOWN", "UNKNOWN", "EXECUTED", "EXECUTED", "EXECUTED");
  }

  @Test
  void replacesUnknownByTheReportsOfAnInstanceThatReturns() {
    startInstances(ClusterPlan.createDefault(1));
    holdsCommands = true;
    scenario.commitCommands(0, 3, Duration.ofMillis(50));
    first.getProcess().pause();
    holdsCommands = false;
    assertThat(readFinalStates()).containsExactly("UNKNOWN", "UNKNOWN", "EXECUTED");

    first.getProcess().resume();
    cluster.runFor(Duration.ofSeconds(2));
    heldCommands.getFirst().complete(CommandResult.ofFailed("hoist fault"));
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(readFinalStates()).containsExactly("FAILED", "REFUSED", "EXECUTED");
    assertThat(started).hasSize(2);
    assertThat(first.isActive(0)).isFalse();
  }

  @Test
  void keepsTheFirstDefiniteReport() {
    startInstances(ClusterPlan.createDefault(1));
    scenario.commitCommands(0, 1, Duration.ofMillis(200));
    for (CommandResult later :
        List.of(CommandResult.ofUnknown(""), CommandResult.ofRefused("no"))) {
      scenario.awaitResult(second.getExecutor().reportResult(started.getFirst().id(), later));
    }

    CommandReport report = readReport(listCommands().getFirst());
    assertThat(report.getState()).isEqualTo(CommandState.COMMAND_EXECUTED);
    assertThat(report.getResult()).isEqualTo("done");
    assertThat(report.getConsumer()).isOne();
  }

  @Test
  void keepsItsEpochDuringALongCommandAndAnOutageOfTheGroup() {
    startInstances(ClusterPlan.createDefault(1));
    holdsCommands = true;
    scenario.commitCommands(0, 1, Duration.ofSeconds(15));
    assertThat(readReport(listCommands().getFirst()).getState())
        .isEqualTo(CommandState.COMMAND_PENDING);
    List<ReplicaNode> lost = cluster.listReplicas(0).subList(0, 3);
    lost.forEach(Node::kill);
    cluster.runFor(Duration.ofSeconds(12));
    lost.forEach(Node::start);
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(first.isActive(0)).isTrue();
    assertThat(second.isActive(0)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value =
          "The stall alarms watch the acknowledgement, which must keep a running command's block",
      withExceptions = IllegalStateException.class)
  void acknowledgesNewCommitsBesideALongCommand() {
    startInstances(ClusterPlan.createDefault(1));
    holdsCommands = true;
    scenario.commitCommands(0, 1, Duration.ofSeconds(1));
    holdsCommands = false;
    long longCommandSequence = getChain().size();
    Branch branch = Branch.of(new Effect.ExternalCommand(ClusterPlan.getZone(0) + "/gate", "open"));
    scenario.awaitCommit(scenario.startCommit(0, "open", branch));
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(started).map(ClaimedCommand::text).containsExactly("command-0", "open");

    FailoverUpdate read =
        FailoverUpdate.newBuilder().setSharedConsumer(1).setScope(CommandScope.SCOPE_ALL).build();
    FailoverResult result = scenario.awaitResult(first.getConsumer().submitFailoverUpdate(0, read));

    // A failure of the setup is an AssertionError, which is not expected.
    if (result.getAcknowledgedSequence() <= longCommandSequence) {
      throw new IllegalStateException("the acknowledgement has stalled");
    }
  }

  @Test
  void acknowledgesMaintenanceBlocksLikeASubscriber() {
    startInstances(ClusterPlan.createDefault(1));
    scenario.commitCommands(0, 1, Duration.ofSeconds(10));
    long startSequence = getChain().size();
    FailoverUpdate read =
        FailoverUpdate.newBuilder().setSharedConsumer(1).setScope(CommandScope.SCOPE_ALL).build();
    while (getChain().size() < startSequence + 1_024) {
      scenario.awaitResult(second.getConsumer().submitFailoverUpdate(0, read));
    }

    cluster.runFor(TAKEOVER_LIMIT);

    for (ExecutorNode node : List.of(first, second)) {
      FailoverResult result =
          scenario.awaitResult(node.getConsumer().submitFailoverUpdate(0, read));
      assertThat(result.getAcknowledgedSequence()).isGreaterThan(startSequence + 1_000);
    }
    assertThat(first.isActive(0)).isTrue();
  }

  @Test
  void handsOverAtOnceWhenItIsClosed() {
    startInstances(ClusterPlan.createDefault(1));
    scenario.commitCommands(0, 2, Duration.ZERO);
    scenario.awaitResult(first.getExecutor().startClosing());
    scenario.commitCommands(0, 2, Duration.ZERO);

    cluster.runUntil(
        Duration.ofMillis(500), "the standby runs the rest", () -> started.size() == 4);
    assertThat(readFinalStates()).containsOnly("EXECUTED");
  }

  @Test
  void takesOverInTimeAlthoughTheLeaderLies() {
    var liar =
        new FaultyBehavior(Set.of(Behavior.FALSE_REPLIES, Behavior.REPLAY), Set.of(), 50_000);
    startInstances(
        ClusterPlan.createDefault(1)
            .withLiar(Principal.ofReplica(0, 0), liar)
            .withLiar(Principal.ofReplica(0, 1), liar));
    scenario.commitCommands(0, 3, Duration.ofMillis(100));
    readFinalStates();
    first.kill();
    scenario.commitCommands(0, 3, Duration.ZERO);

    cluster.runUntil(TAKEOVER_LIMIT, "the standby runs the rest", () -> started.size() == 6);
    assertThat(started).map(ClaimedCommand::id).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsInAGroupThatIsAddedLater(boolean isFirstRevoked) {
    startInstances(ClusterPlan.createDefault(1));
    var operator = new MembershipOperator(cluster);
    if (isFirstRevoked) {
      first.kill();
      operator.submitChange(
          MembershipChanges.createMemberChange(cluster.getConfig(), first.getPrincipal(), null));
    }
    scenario.awaitResult(operator.addGroup());

    cluster.runUntil(
        Scenario.TIMEOUT,
        "an instance is active in the added group",
        () ->
            Stream.of(first, second)
                .anyMatch(node -> node.getExecutor().listGroups().contains(1) && node.isActive(1)));
  }

  /** The first page of the stream then has only blocks from before the restart epoch. */
  @Test
  void resumesFarBelowARestorePoint(@TempDir Path directory) {
    createInstances(ClusterPlan.createDefault(1));
    var oracle = new RestoreOracle(cluster.getMembership(), cluster.getMonitor().getViolations());
    cluster.getMonitor().setRestoreOracle(oracle);
    var sampler = new RandomSampler(new SplittableRandom(1));
    var membership = new MembershipOperator(cluster);
    var workload = new RestoreWorkload(cluster, sampler, oracle, /* movesZones= */ false, _ -> {});
    var operator = new RecoveryOperator(cluster, oracle, workload, membership, _ -> {});
    var backups = new SimulatedBackups(cluster, sampler, oracle, 0);
    RestoreSimulation.declareLedgerShard(cluster, membership);
    String crane = ClusterPlan.getZone(0) + "/crane";
    for (int index = 0; index < 50; index++) {
      String prefix = "x".repeat(1_000) + index;
      Effect[] commands = new Effect[50];
      Arrays.setAll(commands, suffix -> new Effect.ExternalCommand(crane, prefix + "-" + suffix));
      scenario.awaitResult(
          cluster
              .getCoordinator(0)
              .getClient()
              .commit(Scenario.createId("large-" + index), List.of(Branch.of(commands))));
    }
    cluster.runFor(Duration.ofSeconds(2));
    backups.createBackup();
    backups.restartGroup();
    do {
      backups.startAcceptance();
    } while (!operator.acceptRestores(directory, Set.of(0)));
    reconcileCommands(membership);

    ExecutorOptions options = OPTIONS.withMaxClaimedCommands(256);
    new ExecutorNode(cluster, Principal.ofConsumer(1), options, this::startCommand).start();

    cluster.runUntil(
        Scenario.TIMEOUT,
        "the commands are finished",
        () -> CommandOracle.isFinished(oracle.getChain(0)));
    assertThat(started).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void runsNoRetryOfALostCommandBeforeTheReconciliation(
      boolean isRestarted, boolean isRecordLost, @TempDir Path directory) {
    MembershipOperator membership = loseExecutedCommand(isRecordLost, directory);
    List<ExecutorNode> nodes = List.of(first, second);
    if (isRestarted) {
      nodes.forEach(Node::kill);
      nodes.forEach(Node::start);
    }
    cluster.runFor(Duration.ofSeconds(10));
    Branch retry = Branch.of(new Effect.ExternalCommand(ClusterPlan.getZone(0) + "/crane", "lost"));
    scenario.awaitResult(
        cluster.getCoordinator(0).getClient().commit(Scenario.createId("lost"), List.of(retry)));
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(first.getExecutor().getStatus(0).stallCause().orElseThrow())
        .contains("--group 0 --commands-reconciled");

    reconcileCommands(membership);
    commitCommand("new");

    assertThat(started).map(ClaimedCommand::text).containsExactly("kept", "lost", "new");
    assertThat(
            readReport(CommandOracle.listCommands(0, restoreOracle.getChain(0)).get(1)).getState())
        .isEqualTo(CommandState.COMMAND_UNKNOWN);
  }

  @Test
  @ExpectedToFail(
      value = "The restored group has no trace of the lost command",
      withExceptions = IllegalStateException.class)
  void runsNoRetryOfALostCommandAfterTheReconciliation(@TempDir Path directory) {
    MembershipOperator membership = loseExecutedCommand(/* isRecordLost= */ true, directory);
    cluster.runFor(Duration.ofSeconds(10));
    reconcileCommands(membership);

    Branch retry = Branch.of(new Effect.ExternalCommand(ClusterPlan.getZone(0) + "/crane", "lost"));
    scenario.awaitCommit(
        cluster.getCoordinator(0).getClient().commit(Scenario.createId("lost"), List.of(retry)));
    commitCommand("new");

    // A failure of the setup is an AssertionError, which is not expected.
    if (started.stream().filter(command -> command.text().equals("lost")).count() > 1) {
      throw new IllegalStateException("the command has run twice");
    }
  }

  /** Runs the commands "kept" and "lost", and restores the group from a backup between them. */
  private MembershipOperator loseExecutedCommand(boolean isRecordLost, Path directory) {
    createInstances(ClusterPlan.createDefault(1));
    var oracle = new RestoreOracle(cluster.getMembership(), cluster.getMonitor().getViolations());
    cluster.getMonitor().setRestoreOracle(oracle);
    var sampler = new RandomSampler(new SplittableRandom(1));
    var membership = new MembershipOperator(cluster);
    var workload = new RestoreWorkload(cluster, sampler, oracle, /* movesZones= */ false, _ -> {});
    var operator = new RecoveryOperator(cluster, oracle, workload, membership, _ -> {});
    var backups = new SimulatedBackups(cluster, sampler, oracle, 0);
    RestoreSimulation.declareLedgerShard(cluster, membership);
    List.of(first, second).forEach(Node::start);
    commitCommand("kept");
    backups.createBackup();
    if (isRecordLost) {
      operator.loseExternalService();
    }
    commitCommand("lost");
    backups.restartFromLastBackup();
    assertThat(CommandOracle.listCommands(0, oracle.getChain(0))).hasSize(1);
    do {
      backups.startAcceptance();
    } while (!operator.acceptRestores(directory, Set.of(0)));
    restoreOracle = oracle;
    return membership;
  }

  private void reconcileCommands(MembershipOperator membership) {
    MembershipChange.Builder change = MembershipChange.newBuilder();
    change
        .getCommandReconciliationBuilder()
        .setRestartEpoch(cluster.getMembership().getConfig().log().getRestartEpoch(0));
    membership.submitChange(change);
    cluster.runFor(Duration.ofSeconds(1));
  }

  @Test
  void continuesAfterARestoreThatPrecedesOneWithoutAnImport(@TempDir Path directory) {
    createInstances(ClusterPlan.createDefault(1));
    var oracle = new RestoreOracle(cluster.getMembership(), cluster.getMonitor().getViolations());
    cluster.getMonitor().setRestoreOracle(oracle);
    var sampler = new RandomSampler(new SplittableRandom(1));
    var membership = new MembershipOperator(cluster);
    var workload = new RestoreWorkload(cluster, sampler, oracle, /* movesZones= */ false, _ -> {});
    var operator = new RecoveryOperator(cluster, oracle, workload, membership, _ -> {});
    var older = new SimulatedBackups(cluster, sampler, oracle, 0);
    var newer = new SimulatedBackups(cluster, sampler, oracle, 0);
    RestoreSimulation.declareLedgerShard(cluster, membership);
    first.start();
    CompletableFuture<Void> termination = first.getExecutor().getTermination();
    older.createBackup();
    commitCommand("kept");
    cluster.runFor(Duration.ofSeconds(10));
    // The record then ends at or below the first restore point.
    cluster.getConsumer().kill();
    cluster.runFor(Duration.ofSeconds(2));
    newer.createBackup();
    cluster.getConsumer().start();

    int amount = 0;
    for (SimulatedBackups backups : List.of(newer, older)) {
      amount++;
      backups.restartFromLastBackup();
      do {
        backups.startAcceptance();
      } while (!operator.acceptRestores(directory, Set.of(0)));
      Branch line =
          Branch.of(new Effect.PostLedgerLine(ClusterPlan.getZone(0) + "/fees", amount, 0, ""));
      cluster.runFor(Duration.ofSeconds(5));
      scenario.awaitResult(
          cluster
              .getCoordinator(0)
              .getClient()
              .commit(Scenario.createId("fee-" + amount), List.of(line)));
      cluster.runFor(Duration.ofSeconds(10));
    }

    assertThat(termination).isNotDone();
  }

  /** Returns once the command has run, and every process has had time to receive it. */
  private void commitCommand(String name) {
    Branch branch = Branch.of(new Effect.ExternalCommand(ClusterPlan.getZone(0) + "/crane", name));
    scenario.awaitResult(
        cluster.getCoordinator(0).getClient().commit(Scenario.createId(name), List.of(branch)));
    cluster.runUntil(
        Scenario.TIMEOUT,
        "the command starts",
        () -> started.stream().anyMatch(command -> command.text().equals(name)));
    cluster.runFor(Duration.ofSeconds(2));
  }

  @Test
  void runsMoreCommandsThanItsQueueHoldsBesideALongOne() {
    createInstances(ClusterPlan.createDefault(1));
    ExecutorOptions options = OPTIONS.withMaxClaimedCommands(256);
    new ExecutorNode(cluster, Principal.ofConsumer(1), options, this::startCommand).start();
    holdsCommands = true;
    scenario.commitCommands(0, 1, Duration.ZERO);
    cluster.runUntil(Scenario.TIMEOUT, "the long command starts", () -> started.size() == 1);
    holdsCommands = false;

    for (int index = 0; index < 18; index++) {
      String name = "short-" + index;
      Effect[] commands = new Effect[250];
      Arrays.setAll(
          commands,
          crane ->
              new Effect.ExternalCommand(
                  ClusterPlan.getZone(0) + "/crane-" + crane, name + "-" + crane));
      scenario.awaitCommit(scenario.startCommit(0, name, Branch.of(commands)));
      cluster.runFor(Duration.ofMillis(300));
    }

    cluster.runUntil(Scenario.TIMEOUT, "every command starts", () -> started.size() == 4_501);
    heldCommands.getFirst().complete(CommandResult.ofExecuted("done"));
    assertThat(readFinalStates()).containsOnly("EXECUTED");
  }

  @Test
  void reportsAStallWhileEveryClaimWaitsForALongCommand() {
    startInstances(ClusterPlan.createDefault(1).withInitialVersion(ProtocolVersion.V4));
    holdsCommands = true;
    scenario.commitCommands(0, 3, Duration.ofMillis(50));

    cluster.runUntil(
        Scenario.TIMEOUT,
        "the stall is reported",
        () -> first.getExecutor().getStatus(0).stallCause().isPresent());

    assertThat(first.getExecutor().getStatus(0).stallCause().orElseThrow())
        .contains("maxClaimedCommands=2", ClusterPlan.getZone(0) + "/crane");
  }

  @Test
  @ExpectedToFail(
      value = "An idle group has no heartbeats",
      withExceptions = IllegalStateException.class)
  void takesOverInAnIdleGroup() {
    startInstances(ClusterPlan.createDefault(1));
    scenario.commitCommands(0, 1, Duration.ofSeconds(10));

    first.kill();
    cluster.runFor(TAKEOVER_LIMIT);

    // A failure of the setup is an AssertionError, which is not expected.
    if (!second.isActive(0)) {
      throw new IllegalStateException("the standby is not active");
    }
  }

  @Test
  void addsNoBlockToAnIdleGroup() {
    startInstances(ClusterPlan.createDefault(1));
    scenario.commitCommands(0, 1, Duration.ofSeconds(10));
    int blockCount = getChain().size();
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(getChain()).hasSize(blockCount);
  }

  @Test
  void waitsForTheSwitchToVersion4() {
    createInstances(ClusterPlan.createDefault(1).withInitialVersion(ProtocolVersion.V3));
    first.start();
    scenario.commitCommands(0, 1, Duration.ofSeconds(1));
    assertThat(first.getExecutor().getStatus(0).stallCause())
        .get()
        .asString()
        .contains("finalize-upgrade");
    assertThat(started).isEmpty();

    new MembershipOperator(cluster)
        .submitChange(MembershipChanges.createVersionChange(ProtocolVersion.V4));
    cluster.runUntil(Scenario.TIMEOUT, "the command starts", () -> started.size() == 1);
  }

  @Test
  void sharesTheBlocksOfCommitsAtTheDesignLoad() {
    createInstances(ClusterPlan.createDefault(1));
    first.start();
    second.start();
    cluster.runFor(Duration.ofSeconds(1));
    int firstIndex = getChain().size();
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 750; count++) {
      var _ = scenario.startCommand(count % 3);
      cluster.runFor(Duration.ofNanos((long) (random.nextExponential() * 1e9 / 150)));
    }
    List<BlockResults> blocks = getChain().subList(firstIndex, getChain().size());

    assertThat(blocks.stream().filter(ConsumerFailoverScenarioTest::hasOnlyUpdates).count())
        .isLessThan(blocks.size() / 100);
  }

  private static boolean hasOnlyUpdates(BlockResults block) {
    return block.getResultsCount() > 0
        && block.getResultsList().stream()
            .allMatch(result -> StreamBlock.getKind(result) == Result.KindCase.FAILOVER);
  }

  private void createInstances(ClusterPlan plan) {
    scenario = new Scenario(plan, 2);
    cluster = scenario.cluster;
    first = new ExecutorNode(cluster, Principal.ofConsumer(1), OPTIONS, this::startCommand);
    second = new ExecutorNode(cluster, Principal.ofConsumer(2), OPTIONS, this::startCommand);
  }

  private void startInstances(ClusterPlan plan) {
    createInstances(plan);
    first.start();
    cluster.runUntil(Scenario.TIMEOUT, "the first instance is active", () -> first.isActive(0));
    second.start();
  }

  private CompletableFuture<CommandResult> startCommand(
      Scheduler scheduler, ClaimedCommand command) {
    started.add(command);
    if (!holdsCommands) {
      return CompletableFuture.completedFuture(CommandResult.ofExecuted("done"));
    }
    heldCommands.add(new CompletableFuture<>());
    return heldCommands.getLast();
  }

  private List<BlockResults> getChain() {
    return cluster.getMonitor().getState().getChain(0);
  }

  private List<ChainCommand> listCommands() {
    return CommandOracle.listCommands(0, getChain());
  }

  private CommandReport readReport(ChainCommand command) {
    return ExecutorWorkload.readReport(cluster, command);
  }

  private List<String> readFinalStates() {
    return scenario.readFinalCommandStates(TAKEOVER_LIMIT);
  }
}
