package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.client.Branch;
import dev.fenceline.client.delivery.CommandResult;
import dev.fenceline.client.delivery.ExecutorOptions;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.CommandReport;
import dev.fenceline.protocol.wire.CommandScope;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.FailoverUpdate;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.testkit.simulation.invariant.CommandOracle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Which commands an executor claims and returns. A command's text is its crane's name and a number,
 * and the handler of {@code slow-0} returns only when the test says so.
 */
final class CommandClaimScenarioTest {
  private static final Duration CLAIM_TIMEOUT = Duration.ofMillis(500);
  private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(10);
  private static final ExecutorOptions OPTIONS =
      ExecutorOptions.forSharedConsumer(1).withMaxClaimedCommands(3);

  private final List<String> started = new ArrayList<>();
  private final Map<String, Integer> commandCounts = new HashMap<>();
  private final CompletableFuture<CommandResult> slowResult = new CompletableFuture<>();
  private final List<CompletableFuture<CommandResult>> heldResults = new ArrayList<>();
  private Scenario scenario;
  private SimulatedCluster cluster;
  private ExecutorNode first;

  @Test
  void runsOtherCranesBesideTheBacklogOfABlockedOne() {
    startInstances(ProtocolVersion.LATEST);
    commitCommands("slow", 10);
    commitCommands("idle", 1);
    waitUntilStarted("idle-0", CLAIM_TIMEOUT);

    finishSlowCommand();

    assertThat(readFinalStates()).containsOnly("EXECUTED");
    assertThat(listStarted("slow")).isEqualTo(listTexts("slow", 10));
  }

  @Test
  void returnsClaimsOnceTheGroupHasSwitchedToVersion5() {
    startInstances(ProtocolVersion.V4);
    commitCommands("slow", 4);
    commitCommands("idle", 1);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(started).containsExactly("slow-0");

    new MembershipOperator(cluster)
        .submitChange(MembershipChanges.createVersionChange(ProtocolVersion.V5));

    waitUntilStarted("idle-0", TAKEOVER_TIMEOUT);
    finishSlowCommand();
    assertThat(readFinalStates()).containsOnly("EXECUTED");
    assertThat(first.isActive(0)).isTrue();
  }

  @Test
  void reportsAStallWhileEachClaimIsOnAnotherBlockedCrane() {
    createCluster(1, ProtocolVersion.LATEST);
    first = startInstance(1, OPTIONS.withMaxClaimedCommands(1));
    commitCommands("slow", 1);
    commitCommands("idle", 1);

    cluster.runUntil(
        Scenario.TIMEOUT, "the stall is reported", () -> !readStall(first, 0).isEmpty());

    assertThat(readStall(first, 0)).contains("maxClaimedCommands=1", "/slow");
  }

  @Test
  void handsItsQueuedCommandsToTheStandbyWhenItIsClosed() {
    startInstances(ProtocolVersion.LATEST);
    commitCommands("slow", 3);
    cluster.runFor(CLAIM_TIMEOUT);
    CompletableFuture<Void> closure = first.getExecutor().startClosing();
    cluster.runFor(CLAIM_TIMEOUT);
    finishSlowCommand();

    scenario.awaitResult(closure);

    assertThat(started).containsExactly("slow-0");
    waitUntilStarted("slow-2", CLAIM_TIMEOUT);
    assertThat(readFinalStates()).containsOnly("EXECUTED");
  }

  @Test
  void handsOverItsQueuedCommandsAlthoughTheGroupRefusesTheirReturn() {
    startInstances(ProtocolVersion.LATEST);
    commitCommands("slow", 3);
    cluster.runFor(CLAIM_TIMEOUT);

    // Reports without a commit use up the sender's share of the next block's budget.
    CommandReport report =
        CommandReport.newBuilder()
            .setCommitTimestamp(Long.MAX_VALUE)
            .setBranchId(ByteString.copyFrom(new byte[32]))
            .setState(CommandState.COMMAND_UNKNOWN)
            .build();
    FailoverUpdate read =
        FailoverUpdate.newBuilder()
            .setSharedConsumer(1)
            .setScope(CommandScope.SCOPE_ALL)
            .addAllReports(Collections.nCopies(Limits.MAX_REPORTS_PER_UPDATE, report))
            .build();
    for (int count = 0; count < 60; count++) {
      var _ = first.getConsumer().submitFailoverUpdate(0, read);
    }
    CompletableFuture<Void> closure = first.getExecutor().startClosing();
    cluster.runUntil(CLAIM_TIMEOUT, "the return is refused", () -> !readStall(first, 0).isEmpty());
    finishSlowCommand();
    scenario.awaitResult(closure);

    assertThat(readFinalStates()).containsExactly("EXECUTED", "EXECUTED", "EXECUTED");
    assertThat(started).isEqualTo(listTexts("slow", 3));
  }

  @Test
  void continuesInItsOtherGroupsAfterItLosesOne() {
    createCluster(2, ProtocolVersion.LATEST);
    first = startInstance(1, OPTIONS);
    cluster.runUntil(
        Scenario.TIMEOUT, "it is active", () -> first.isActive(0) && first.isActive(1));

    assignGroups(first, List.of(0));
    cluster.runUntil(TAKEOVER_TIMEOUT, "it has left group 1", () -> !first.isActive(1));
    commitCommands("idle", 1);

    waitUntilStarted("idle-0", TAKEOVER_TIMEOUT);
    assertThat(first.getExecutor().listGroups()).containsExactly(0);
    scenario.awaitResult(first.getExecutor().startClosing());
  }

  @Test
  void resumesInAGroupThatItLosesAndRegains() {
    createCluster(2, ProtocolVersion.LATEST);
    first = startInstance(1, OPTIONS);
    commitCommands("slow", 4);
    waitUntilStarted("slow-0", TAKEOVER_TIMEOUT);
    assignGroups(first, List.of(1));
    cluster.runUntil(TAKEOVER_TIMEOUT, "it has left group 0", () -> !first.isActive(0));
    finishSlowCommand();
    commitCommands("slow", 1);
    cluster.runFor(TAKEOVER_TIMEOUT);
    assertThat(started).containsExactly("slow-0");

    assignGroups(first, List.of(0, 1));

    assertThat(readFinalStates())
        .containsExactly("EXECUTED", "REFUSED", "REFUSED", "EXECUTED", "EXECUTED");
    assertThat(started).containsExactly("slow-0", "slow-3", "slow-4");
  }

  @Test
  void followsEditsThatSwapItsOnlyGroup() {
    createCluster(2, ProtocolVersion.LATEST);
    first = startInstance(1, OPTIONS);
    cluster.runUntil(
        Scenario.TIMEOUT, "it is active", () -> first.isActive(0) && first.isActive(1));

    for (int index = 0; index < 20; index++) {
      int group = index % 2;
      assignGroups(first, List.of(group));
      cluster.runUntil(
          TAKEOVER_TIMEOUT,
          "it is active only in group " + group,
          () -> first.isActive(group) && !first.isActive(1 - group));
    }

    assertThat(first.getExecutor().getTermination()).isNotDone();
  }

  @Test
  void endsIfEveryGroupKeepsDenyingIt() {
    createCluster(2, ProtocolVersion.LATEST);
    RestoreSimulation.declareLedgerShard(cluster, new MembershipOperator(cluster));
    cluster.runFor(TAKEOVER_TIMEOUT);
    cluster.getConsumer().kill();

    ExecutorNode shard = startInstance(0, OPTIONS);

    assertThatThrownBy(() -> cluster.runFor(TAKEOVER_TIMEOUT))
        .hasMessageContaining("the executor of " + shard.getPrincipal() + " failed");
  }

  @Test
  void keepsCommandsForANewConsumerAfterAStandbyHasMissedTheLossOfItsGroup() {
    scenario = new Scenario(ClusterPlan.createDefault(2), 4);
    cluster = scenario.cluster;
    assignGroups(Principal.ofConsumer(4), List.of(1));
    ExecutorOptions options = createOptions(1).withResourceFilter(name -> name.endsWith("busy"));
    first = startInstance(1, options);
    cluster.runUntil(Scenario.TIMEOUT, "it is active", () -> first.isActive(0));
    ExecutorNode standby = startInstance(2, options);
    assignGroups(Principal.ofConsumer(3), List.of(1));
    cluster.runFor(TAKEOVER_TIMEOUT);
    standby.getProcess().pause();
    for (List<Integer> groups : List.of(List.of(1), List.of(0, 1))) {
      assignGroups(standby, groups);
      cluster.runFor(Duration.ofSeconds(1));
    }
    standby.getProcess().resume();
    cluster.runFor(TAKEOVER_TIMEOUT);

    assignGroups(Principal.ofConsumer(4), List.of(0, 1));
    cluster.runFor(Duration.ofSeconds(1));
    commitCommands("idle", 1);
    cluster.runFor(TAKEOVER_TIMEOUT);
    startInstance(4, createOptions(4).withResourceFilter(name -> name.endsWith("idle")));

    waitUntilStarted("idle-0", TAKEOVER_TIMEOUT);
  }

  private void assignGroups(ExecutorNode node, List<Integer> groups) {
    assignGroups(node.getPrincipal(), groups);
  }

  private void assignGroups(Principal consumer, List<Integer> groups) {
    MembershipChange.Builder change =
        MembershipChanges.createMemberChange(
            cluster.getConfig(), consumer, cluster.getConfig().getMember(consumer));
    change.getMemberBuilder().getEntryBuilder().clearGroups().addAllGroups(groups);
    new MembershipOperator(cluster).submitChange(change);
  }

  @Test
  void neverStartsReturnedCommand() {
    startInstances(ProtocolVersion.LATEST);
    commitCommands("slow", 3);
    cluster.runFor(CLAIM_TIMEOUT);
    // The group orders the return of slow-2, and the instance receives nothing after that.
    scenario.dropFrames(
        (sender, receiver, frame) -> receiver.equals(first.getPrincipal()) && hasReturn());
    commitCommands("idle", 1);
    cluster.runUntil(CLAIM_TIMEOUT, "a claim is returned", this::hasReturn);
    finishSlowCommand();

    assertThat(readFinalStates()).containsExactly("UNKNOWN", "UNKNOWN", "EXECUTED", "UNKNOWN");
    assertThat(listStarted("slow")).isEqualTo(listTexts("slow", 3));
  }

  /** The queue of the standby fills up before its stream reaches the last returned command. */
  @Test
  void takesOverInTimeAfterManyCommandsBesideALongOne() {
    createCluster(1, ProtocolVersion.LATEST);
    ExecutorOptions options = OPTIONS.withMaxClaimedCommands(256);
    first = startInstance(1, options);
    commitCommands("slow", 300);
    for (int round = 0; round < 120; round++) {
      commitCommands("busy", 250);
      waitUntilStarted("busy-" + (round * 250 + 249), TAKEOVER_TIMEOUT);
    }
    commitCommands("slow", 5);
    cluster.runFor(CLAIM_TIMEOUT);
    startInstance(2, options);
    first.kill();
    commitCommands("idle", 1);

    waitUntilStarted("idle-0", TAKEOVER_TIMEOUT);
    waitUntilStarted("slow-304", TAKEOVER_TIMEOUT);

    assertThat(listStarted("slow").subList(1, 50))
        .isEqualTo(listTexts("slow", 305).subList(256, 305));
    assertThat(started).doesNotHaveDuplicates();
  }

  @Test
  void runsACommandOnceAlthoughEachExecutorNamesItself() {
    createCluster(1, ProtocolVersion.LATEST);
    startInstance(1, ExecutorOptions.forSharedConsumer(1));
    startInstance(2, ExecutorOptions.forSharedConsumer(2));
    commitCommands("idle", 3);
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(started).isEqualTo(listTexts("idle", 3));
  }

  @Test
  void runsACommandOnceAlthoughTwoFiltersSelectIt() {
    createCluster(1, ProtocolVersion.LATEST);
    for (int consumer = 1; consumer <= 2; consumer++) {
      startInstance(
          consumer, ExecutorOptions.forSharedConsumer(consumer).withResourceFilter(_ -> true));
    }
    commitCommands("idle", 3);
    commitCommands("slow", 1);
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(started).containsExactlyInAnyOrder("idle-0", "idle-1", "idle-2", "slow-0");
    finishSlowCommand();
    cluster.runFor(CLAIM_TIMEOUT);
    assertThat(readFinalStates()).containsOnly("EXECUTED");
  }

  @Test
  void keepsTheOrderOfACraneThatTwoFiltersSelect() {
    createCluster(1, ProtocolVersion.LATEST);
    startInstance(1, OPTIONS.withMaxClaimedCommands(1).withResourceFilter(_ -> true));
    commitCommands("slow", 2);
    waitUntilStarted("slow-0", TAKEOVER_TIMEOUT);
    startInstance(2, ExecutorOptions.forSharedConsumer(2).withResourceFilter(_ -> true));
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(started).containsExactly("slow-0");
    finishSlowCommand();
    assertThat(readFinalStates()).containsExactly("EXECUTED", "EXECUTED");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 256})
  void runsABacklogInOrderAlthoughTwoFiltersSelectIt(int maxClaimedCommands) {
    createCluster(1, ProtocolVersion.LATEST);
    for (int consumer = 1; consumer <= 2; consumer++) {
      startInstance(
          consumer,
          ExecutorOptions.forSharedConsumer(consumer)
              .withMaxClaimedCommands(maxClaimedCommands)
              .withResourceFilter(_ -> true));
    }
    commitCommands("slow", 300);
    commitCommands("idle", 20);
    waitUntilStarted("idle-19", TAKEOVER_TIMEOUT);
    assertThat(listStarted("slow")).containsExactly("slow-0");

    finishSlowCommand();

    waitUntilStarted("slow-299", Duration.ofMinutes(1));
    assertThat(listStarted("slow")).isEqualTo(listTexts("slow", 300));
    assertThat(listStarted("idle")).isEqualTo(listTexts("idle", 20));
    assertThat(readFinalStates()).containsOnly("EXECUTED");
  }

  @Test
  void runsTheCommandsThatAFilteredExecutorHasReturnedAfterItsFilterIsDropped() {
    createCluster(1, ProtocolVersion.LATEST);
    first = startInstance(1, OPTIONS.withResourceFilter(_ -> true));
    commitCommands("slow", 3);
    waitUntilStarted("slow-0", TAKEOVER_TIMEOUT);
    closeAfterSlowCommand(first);

    startInstance(1, OPTIONS);

    assertThat(readFinalStates()).containsExactly("EXECUTED", "EXECUTED", "EXECUTED");
    assertThat(started).isEqualTo(listTexts("slow", 3));
  }

  @Test
  void runsTheBacklogOfAnExecutorThatGainsAFilterAndDropsIt() {
    createCluster(1, ProtocolVersion.LATEST);
    first = startInstance(1, OPTIONS);
    commitCommands("slow", 3);
    closeAfterSlowCommand(first);
    ExecutorNode narrowed = startInstance(1, OPTIONS.withResourceFilter(_ -> true), false);
    cluster.runUntil(TAKEOVER_TIMEOUT, "the filter applies", () -> started.contains("slow-1"));
    closeAfterSlowCommand(narrowed);

    startInstance(1, OPTIONS);

    assertThat(readFinalStates()).containsExactly("EXECUTED", "EXECUTED", "EXECUTED");
    assertThat(started).isEqualTo(listTexts("slow", 3));
  }

  @Test
  void leavesTheBacklogOfAnotherExecutorAloneAfterItsFilterIsWidened() {
    createCluster(1, ProtocolVersion.LATEST);
    first = startInstance(1, OPTIONS.withResourceFilter(name -> name.endsWith("/own")), false);
    startInstance(2, createOptions(2).withResourceFilter(name -> name.endsWith("/slow")));
    commitCommands("own", 1);
    commitCommands("slow", 8);
    cluster.runFor(Duration.ofSeconds(2));
    first.kill();
    startInstance(1, OPTIONS.withResourceFilter(_ -> true));
    cluster.runFor(Duration.ofSeconds(2));

    finishSlowCommand();

    assertThat(readFinalStates()).containsOnlyOnce("UNKNOWN");
    assertThat(listStarted("slow")).isEqualTo(listTexts("slow", 8));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAStallBehindTheClaimOfALostExecutor(boolean isBusy) {
    createCluster(1, ProtocolVersion.LATEST);
    ExecutorNode lost = startInstance(2, createOptions(2).withResourceFilter(_ -> true));
    commitCommands("slow", 1);
    waitUntilStarted("slow-0", TAKEOVER_TIMEOUT);
    lost.kill();
    first = startInstance(1, OPTIONS.withResourceFilter(_ -> true));

    for (int count = 0; count < 5; count++) {
      commitCommands("idle", isBusy ? 1 : 0);
      cluster.runFor(Duration.ofSeconds(2));
    }

    assertThat(readStall(first, 0)).contains("another shared consumer", "/slow");
    long blockCount = cluster.getMonitor().getState().getBlockCount();
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getMonitor().getState().getBlockCount() - blockCount).isLessThan(20);
  }

  @Test
  @ExpectedToFail(
      value = "A restarted executor does not read the commands that it has passed again",
      withExceptions = AssertionError.class)
  void keepsTheOrderOfABacklogThatAWidenedFilterSelects() {
    createCluster(1, ProtocolVersion.LATEST);
    first = startInstance(1, OPTIONS.withResourceFilter(_ -> false));
    startInstance(2, createOptions(2).withResourceFilter(_ -> true));
    commitCommands("slow", 8);
    cluster.runFor(Duration.ofSeconds(2));
    first.kill();
    startInstance(1, OPTIONS.withResourceFilter(_ -> true));
    commitCommands("slow", 1);
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(started).containsExactly("slow-0");
  }

  @Test
  void repeatsNoClaimOfAnExecutorThatHasSinceGotAFilter() {
    createCluster(1, ProtocolVersion.LATEST);
    first = startInstance(1, OPTIONS);
    commitCommands("slow", 1);
    waitUntilStarted("slow-0", TAKEOVER_TIMEOUT);
    first.kill();
    ExecutorNode narrowed =
        startInstance(1, OPTIONS.withResourceFilter(resource -> resource.endsWith("/idle")));
    cluster.runUntil(TAKEOVER_TIMEOUT, "the filter applies", () -> narrowed.isActive(0));
    commitCommands("slow", 1);

    startInstance(
        2,
        ExecutorOptions.forSharedConsumer(2)
            .withResourceFilter(resource -> resource.endsWith("/slow")));

    waitUntilStarted("slow-1", TAKEOVER_TIMEOUT);
    assertThat(started).containsExactly("slow-0", "slow-1");
  }

  @Test
  @ExpectedToFail(
      value = "The stream pauses once 4,096 commands wait",
      withExceptions = AssertionError.class)
  void runsOtherCranesBesideABacklogThatFillsTheQueue() {
    startInstances(ProtocolVersion.LATEST);
    commitCommands("slow", 4_500);
    cluster.runFor(Duration.ofSeconds(1));
    commitCommands("idle", 1);
    cluster.runFor(TAKEOVER_TIMEOUT);

    assertThat(started).contains("idle-0");
  }

  @Test
  void holdsOverlappingExecutorInOneGroup() {
    createCluster(2, ProtocolVersion.LATEST);
    scenario.dropFrames(
        (sender, receiver, _) -> sender.equals(Principal.ofConsumer(1)) && receiver.isReplicaOf(1));
    first = startInstance(1, OPTIONS);
    cluster.runUntil(Scenario.TIMEOUT, "the first instance is active", () -> first.isActive(0));

    ExecutorNode filtered =
        startInstance(2, ExecutorOptions.forSharedConsumer(2).withResourceFilter(_ -> true));
    commitCommands("idle", 1);
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(started).containsExactly("idle-0");
    assertThat(readStall(filtered, 0))
        .contains("consumer=1 last ran an executor without a resource filter");
    assertThat(filtered.isActive(1)).isTrue();
  }

  private void createCluster(int groupCount, ProtocolVersion version) {
    scenario = new Scenario(ClusterPlan.createDefault(groupCount).withInitialVersion(version), 2);
    cluster = scenario.cluster;
  }

  private void startInstances(ProtocolVersion version) {
    createCluster(1, version);
    first = startInstance(1, OPTIONS);
    cluster.runUntil(Scenario.TIMEOUT, "the first instance is active", () -> first.isActive(0));
    startInstance(2, OPTIONS);
  }

  private static ExecutorOptions createOptions(int sharedConsumer) {
    return ExecutorOptions.forSharedConsumer(sharedConsumer).withMaxClaimedCommands(3);
  }

  private void closeAfterSlowCommand(ExecutorNode node) {
    cluster.runFor(CLAIM_TIMEOUT);
    CompletableFuture<Void> closure = node.getExecutor().startClosing();
    cluster.runFor(CLAIM_TIMEOUT);
    finishSlowCommand();
    List.copyOf(heldResults).forEach(result -> result.complete(CommandResult.ofExecuted("")));
    scenario.awaitResult(closure);
    node.kill();
  }

  private ExecutorNode startInstance(int consumer, ExecutorOptions options) {
    return startInstance(consumer, options, true);
  }

  /** Unless {@code returnsAtOnce}, every handler waits for {@link #closeAfterSlowCommand}. */
  private ExecutorNode startInstance(int consumer, ExecutorOptions options, boolean returnsAtOnce) {
    var node =
        new ExecutorNode(
            cluster,
            Principal.ofConsumer(consumer),
            options,
            (_, command) -> {
              started.add(command.text());
              if (!returnsAtOnce) {
                heldResults.add(new CompletableFuture<>());
                return heldResults.getLast();
              }
              return command.text().equals("slow-0")
                  ? slowResult
                  : CompletableFuture.completedFuture(CommandResult.ofExecuted(""));
            });
    node.start();
    return node;
  }

  private void commitCommands(String crane, int count) {
    int endNumber = commandCounts.merge(crane, count, Integer::sum);
    List<String> texts = listTexts(crane, endNumber).subList(endNumber - count, endNumber);
    for (int offset = 0; offset < count; offset += 250) {
      Effect[] commands = new Effect[Math.min(250, count - offset)];
      int firstIndex = offset;
      Arrays.setAll(
          commands,
          index ->
              new Effect.ExternalCommand(
                  ClusterPlan.getZone(0) + "/" + crane, texts.get(firstIndex + index)));
      scenario.awaitCommit(scenario.startCommit(0, texts.get(offset), Branch.of(commands)));
    }
  }

  private void finishSlowCommand() {
    slowResult.complete(CommandResult.ofExecuted(""));
  }

  private void waitUntilStarted(String text, Duration timeout) {
    cluster.runUntil(timeout, text + " starts", () -> started.lastIndexOf(text) >= 0);
  }

  private static List<String> listTexts(String crane, int count) {
    return IntStream.range(0, count).mapToObj(number -> crane + "-" + number).toList();
  }

  private List<String> listStarted(String crane) {
    return started.stream().filter(text -> text.startsWith(crane)).toList();
  }

  private static String readStall(ExecutorNode node, int group) {
    return node.getExecutor().getStatus(group).stallCause().orElse("");
  }

  private boolean hasReturn() {
    return CommandOracle.listStates(cluster.getMonitor().getState().getChain(0)).stream()
        .anyMatch(state -> state.getReturnedCursorsCount() > 0);
  }

  private List<String> readFinalStates() {
    return scenario.readFinalCommandStates(TAKEOVER_TIMEOUT);
  }
}
