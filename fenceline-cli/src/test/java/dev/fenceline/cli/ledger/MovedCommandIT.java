package dev.fenceline.cli.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.ClusterOperations;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.delivery.ClaimedCommand;
import dev.fenceline.client.delivery.CommandExecutor;
import dev.fenceline.client.delivery.CommandId;
import dev.fenceline.client.delivery.ExecutorOptions;
import dev.fenceline.client.delivery.FencingToken;
import dev.fenceline.client.delivery.StateCopy;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.CommandAnswer;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.ResourceQuery;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Command lookups and the equipment's check across zone moves. Each test moves its own zone. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class MovedCommandIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Principal PLANNER = Principal.ofCoordinator(0);
  private static final int EXECUTOR_INDEX = 1;

  /** The check that docs/commands.md prescribes for equipment. */
  private static final class Equipment {
    private final Map<Integer, FencingToken> tokens = new HashMap<>();
    private final Map<String, Long> timestamps = new HashMap<>();

    boolean acceptCommand(ClaimedCommand command) {
      CommandId id = command.id();
      if (command.token().compareTo(tokens.getOrDefault(id.group(), command.token())) < 0
          || id.commitTimestamp() < timestamps.getOrDefault(command.resource(), 0L)) {
        return false;
      }
      tokens.put(id.group(), command.token());
      timestamps.put(command.resource(), id.commitTimestamp());
      return true;
    }
  }

  /** By text. The handler throws for each, so each is UNKNOWN. */
  private final Map<String, ClaimedCommand> claimedCommands = new ConcurrentHashMap<>();

  private Path root;
  private LocalCluster cluster;
  private ClusterDirectory initialDirectory;
  private FencelineClient planner;
  private CommandExecutor executor;

  @BeforeAll
  void startCluster(@TempDir Path directory, @TempDir Path copies) throws Exception {
    root = directory;
    runCommand(
            "cluster init --groups=2 --terminals=2 --coordinators=2 --grant=1=T01 --consumers=1 --application-consumers=1 --base-port=0 --set=min_free_disk_bytes=0")
        .getOutput();
    // A client of the operator's directory would read each change from its cluster file.
    Path copy = copies.resolve("cluster");
    try (var paths = Files.walk(root)) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.resolve(root.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
    initialDirectory = ClusterDirectory.open(copy);
    cluster = new LocalCluster(ClusterDirectory.open(root));
    cluster.startWithoutGateway();
    planner = FencelineClient.open(root, PLANNER, ClientOptions.DEFAULTS.withTimeout(TIMEOUT));
    startExecutor();
  }

  @AfterAll
  void stopCluster() {
    executor.close();
    planner.close();
    cluster.close();
  }

  @Test
  void keepsACommandsIdAfterAMove() throws Exception {
    String moved = "T01/id-1/crane";
    String other = "T01/id-2/crane";
    Outcome.Committed commit = commitCommands("id", moved, other);
    assertThat(commit.groups()).containsExactly(0, 1);
    CommandId id = awaitClaim("id", moved).id();
    moveZone("T01/id-1");

    String lookup = "decision commands --home=T01/home --name=id --wait-ms=60000 " + moved;
    assertThat(runCommand(lookup).output()).contains(id.toString(), "UNKNOWN");
    try (var ledger = new LedgerClient(initialDirectory, PLANNER, TIMEOUT)) {
      CommandAnswer answer = ledger.awaitCommandState(commit, moved, TIMEOUT).join();
      executor
          .reportResult(
              CommandId.fromReport(answer.getGroup(), answer.getReports(0)),
              dev.fenceline.client.delivery.CommandResult.ofExecuted("lifted"))
          .join();

      assertThat(readState(ledger, commit, moved)).isEqualTo(CommandState.COMMAND_EXECUTED);
      assertThat(readState(ledger, commit, other)).isEqualTo(CommandState.COMMAND_UNKNOWN);
    }
  }

  @Test
  void findsCommandAfterUnseenMoves() {
    String crane = "T01/stale-1/crane";
    try (var ledger = new LedgerClient(initialDirectory, PLANNER, TIMEOUT, hideChanges())) {
      moveZone("T01/stale-1");
      Outcome.Committed commit = commitCommands("stale", crane);
      int group = awaitClaim("stale", crane).id().group();
      assertThat(group).isNotEqualTo(initialDirectory.getConfig().getGroup(crane));
      moveZone("T01/stale-1");

      CommandAnswer answer = ledger.awaitCommandState(commit, crane, TIMEOUT).join();
      assertThat(answer.getState()).isEqualTo(CommandState.COMMAND_UNKNOWN);
      assertThat(answer.getGroup()).isEqualTo(group);
      assertThat(answer.getReports(0).getCommand()).isEqualTo("stale " + crane);
      assertThat(readState(ledger, commit, crane + "-2")).isEqualTo(CommandState.COMMAND_NOT_FOUND);
    }
  }

  @Test
  void refusesALateCommandOfTheSourceAndAcceptsAnUnmovedResource() {
    String moved = "T01/late-1/crane";
    String unmoved = "T01/late-3/crane";
    commitCommands("first", moved);
    ClaimedCommand late = awaitClaim("first", moved);
    executor.close();
    startExecutor();
    commitCommands("unmoved", unmoved);
    ClaimedCommand current = awaitClaim("unmoved", unmoved);
    moveZone("T01/late-1");
    commitCommands("second", moved);
    var equipment = new Equipment();

    assertThat(equipment.acceptCommand(awaitClaim("second", moved))).isTrue();
    assertThat(equipment.acceptCommand(late)).isFalse();
    assertThat(equipment.acceptCommand(current)).isTrue();
  }

  @Test
  void saysThatNoCommandHasRunOnlyAfterARejectionOrAnAbort() {
    String decision = " --home=T01/home --name=aborted";
    String lookup = "decision commands" + decision + " T01/home/crane";
    assertThat(runCommand(lookup).errors()).contains("covered_dates", "may have run");

    runCommand("decision abort" + decision).getOutput();

    assertThat(runCommand(lookup).errors()).contains("none of its commands has run");
  }

  @Test
  void readsAndCopiesTheLedgerDuringAMove() throws Exception {
    String crane = "T01/open-1/crane";
    commitCommands("open", crane);
    awaitClaim("open", crane);
    int target = 1 - planner.getConfig().getGroup(crane);
    var query = ResourceQuery.newBuilder().setResource(crane).build();
    // The seal waits for this consumer, so the move stays open.
    executor.close();
    commitCommands("unfinished", crane);
    assertThat(runCommand("zone move T01/open-1 --timeout-ms=5000 --to=" + target).exitCode())
        .isOne();
    try (var ledger = new LedgerClient(initialDirectory, Principal.ofCoordinator(1), TIMEOUT)) {
      await().atMost(TIMEOUT).until(() -> ledger.readResource(query).join().getVersion() == 2);
      assertThatThrownBy(() -> StateCopy.readState(root, Principal.OPERATOR, target, TIMEOUT))
          .hasMessageContaining("--cancel");

      Principal shard = Principal.ofConsumer(0);
      cluster.killMember(shard);
      runCommand("external copy-state --index=0 --group=" + target).getOutput();
      cluster.start(List.of(shard));
    } finally {
      startExecutor();
      moveZone("T01/open-1");
    }
    try (var ledger = new LedgerClient(ClusterDirectory.open(root), PLANNER, TIMEOUT)) {
      assertThat(ledger.readResource(query).join().getVersion()).isEqualTo(2);
      assertThat(ledger.readStatus(target).join().getViolationsList()).isEmpty();
    }
  }

  /** Runs last, since the added shard never starts and would block a move. */
  @Test
  @Order(Integer.MAX_VALUE)
  void learnsOfAShardThroughTheClientOfTheReplicas() {
    Principal added =
        Principal.ofConsumer(planner.getConfig().getPrincipals(Principal.Role.CONSUMER).size());
    try (var ledger =
        new LedgerClient(initialDirectory, PLANNER, TIMEOUT, planner.getOperations())) {
      runCommand("member add " + added + " --groups=0 --host=127.0.0.1 --port=1").getOutput();
      await().atMost(TIMEOUT).until(() -> ledger.listShards(0).contains(added));
    }
  }

  /** Returns the planner's operations, which report no membership change. */
  private ClusterOperations hideChanges() {
    return (ClusterOperations)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ClusterOperations.class},
            (_, method, arguments) ->
                method.getName().equals("followConfig")
                    ? (Runnable) () -> {}
                    : method.invoke(planner.getOperations(), arguments));
  }

  private void startExecutor() {
    executor =
        CommandExecutor.start(
            root,
            EXECUTOR_INDEX,
            ExecutorOptions.forSharedConsumer(EXECUTOR_INDEX),
            command -> {
              claimedCommands.put(command.text(), command);
              throw new IllegalStateException("the equipment did not answer");
            });
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                executor.listGroups().stream()
                    .allMatch(group -> executor.getStatus(group).token().isPresent()));
  }

  private Outcome.Committed commitCommands(String name, String... resources) {
    List<Effect> effects =
        Arrays.stream(resources)
            .<Effect>map(resource -> new Effect.ExternalCommand(resource, name + " " + resource))
            .toList();
    return (Outcome.Committed)
        planner
            .commit(planner.createDecisionId("T01/home", name), List.of(new Branch(effects)))
            .join();
  }

  private ClaimedCommand awaitClaim(String name, String resource) {
    await().atMost(TIMEOUT).until(() -> claimedCommands.containsKey(name + " " + resource));
    return claimedCommands.get(name + " " + resource);
  }

  private static CommandState readState(
      LedgerClient ledger, Outcome.Committed commit, String resource) {
    return ledger.awaitCommandState(commit, resource, TIMEOUT).join().getState();
  }

  private void moveZone(String zone) {
    int target = 1 - ClusterDirectory.open(root).getConfig().getGroup(zone);
    runCommand("zone move " + zone + " --to=" + target).getOutput();
  }

  private CommandResult runCommand(String command) {
    return CommandResult.runCommand((Object[]) (command + " --directory " + root).split(" "));
  }
}
