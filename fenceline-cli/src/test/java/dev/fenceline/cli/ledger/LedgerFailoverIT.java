package dev.fenceline.cli.ledger;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.delivery.CommandExecutor;
import dev.fenceline.client.delivery.ExecutorOptions;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.ledger.GroupLedger;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.LedgerRole;
import dev.fenceline.protocol.wire.Outage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real shards and a real group. The active shard is destroyed with its disk. */
final class LedgerFailoverIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String ZONE = "T01/test";
  private static final String CRANE = ZONE + "/crane";
  private static final String BROKEN_CRANE = ZONE + "/broken-crane";

  @TempDir Path root;
  private ClusterDirectory directory;
  private LocalCluster cluster;
  private FencelineClient planner;
  private LedgerClient ledger;
  private int decisionCount;

  @AfterEach
  void stopCluster() {
    ledger.close();
    planner.close();
    cluster.close();
  }

  @Test
  void resumesDeliveryWithinTenSecondsUnderLoad() throws Exception {
    startCluster("--ledger-standbys");
    ledger.setOutage(BROKEN_CRANE, true, "hoist fault").join();
    Path history = root.resolve("history.jsonl");
    CompletableFuture<CommandResult> load =
        CompletableFuture.supplyAsync(
            () ->
                runCommand(
                    "bench",
                    "--directory",
                    root,
                    "--profile=port",
                    "--rate=50",
                    "--seconds=15",
                    "--history",
                    history));
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                ledger.readStatus(0).join().getEffectCount() > 500
                    && ledger.readStatus(0).join().getRole().getIsActive());
    Outcome.Committed earlier = commitCommand(CRANE);
    assertThat(awaitState(earlier, CRANE)).isEqualTo(CommandState.COMMAND_EXECUTED);
    LedgerRole active = ledger.readStatus(0).join().getRole();
    Principal lost = Principal.ofConsumer(active.getConsumer());

    destroyShard(lost);
    long startNanos = System.nanoTime();
    assertThat(awaitState(commitCommand(CRANE), CRANE)).isEqualTo(CommandState.COMMAND_EXECUTED);
    Duration gap = Duration.ofNanos(System.nanoTime() - startNanos);

    System.out.println("Delivery resumed after " + gap);
    assertThat(gap).isLessThan(Duration.ofSeconds(10));
    assertThat(awaitState(earlier, CRANE)).isEqualTo(CommandState.COMMAND_EXECUTED);
    assertThat(awaitState(commitCommand(BROKEN_CRANE), BROKEN_CRANE))
        .isEqualTo(CommandState.COMMAND_REFUSED);
    assertThat(ledger.readStatus(0).join().getRole().getConsumerEpoch())
        .isGreaterThan(active.getConsumerEpoch());
    assertThat(ledger.listUnhealthyShards(0).join()).containsExactly(lost);
    load.join().getOutput();
    runCommand("check", "--directory", root, "--history", history).getOutput();

    recoverShard(lost);
    await().atMost(TIMEOUT).until(() -> ledger.listUnhealthyShards(0).join().isEmpty());
    Principal survivor = Principal.ofConsumer(1 - lost.index());
    cluster.stopMember(survivor);
    assertThat(awaitState(commitCommand(CRANE), CRANE)).isEqualTo(CommandState.COMMAND_EXECUTED);
    cluster.start(List.of(survivor));
    await()
        .atMost(TIMEOUT)
        .until(() -> awaitState(earlier, CRANE) == CommandState.COMMAND_EXECUTED);
    destroyShard(survivor);
    assertThat(awaitState(commitCommand(BROKEN_CRANE), BROKEN_CRANE))
        .isEqualTo(CommandState.COMMAND_REFUSED);
  }

  @Test
  void keepsAnOutageThatASoleShardReceivesBeforeItsPositionIsVerified() throws Exception {
    startCluster("--no-ledger-standbys");
    Principal shard = Principal.ofConsumer(0);
    List<Principal> stopped =
        List.of(Principal.ofReplica(0, 4), Principal.ofReplica(0, 5), Principal.ofReplica(0, 6));
    cluster.killMember(shard);
    cluster.kill(stopped);
    cluster.start(List.of(shard));
    var change = ledger.setOutage(BROKEN_CRANE, true, "hoist fault");
    await().atMost(TIMEOUT).until(() -> ledger.readStatus(0).join().getOutagesCount() == 1);
    for (Principal replica : stopped) {
      cluster.startMember(replica);
    }
    // If the replicas start slowly, the first change times out, and is not confirmed.
    if (change.handle((_, failure) -> failure != null).join()) {
      cluster.start(stopped);
      ledger.setOutage(BROKEN_CRANE, true, "hoist fault").join();
    }

    destroyShard(shard);
    recoverShard(shard);

    assertThat(awaitState(commitCommand(BROKEN_CRANE), BROKEN_CRANE))
        .isEqualTo(CommandState.COMMAND_REFUSED);
  }

  @Test
  void recoversASoleShardAndPrefersTheReportsOfAnApplication() throws Exception {
    startCluster("--no-ledger-standbys");
    ledger.setOutage(BROKEN_CRANE, true, "hoist fault").join();
    Outcome.Committed claimed = commitCommand(CRANE);
    assertThat(awaitState(claimed, CRANE)).isEqualTo(CommandState.COMMAND_EXECUTED);
    destroyShard(Principal.ofConsumer(0));
    Outcome.Committed unclaimed = commitCommand(CRANE);
    Outcome.Committed refused = commitCommand(BROKEN_CRANE);

    recoverShard(Principal.ofConsumer(0));

    assertThat(awaitState(unclaimed, CRANE)).isEqualTo(CommandState.COMMAND_EXECUTED);
    assertThat(awaitState(refused, BROKEN_CRANE)).isEqualTo(CommandState.COMMAND_REFUSED);
    assertThat(awaitState(claimed, CRANE)).isEqualTo(CommandState.COMMAND_UNKNOWN);

    // Lookups would await the executor of an application that had joined earlier.
    runCommand("member", "add", "--directory", root, "consumer-1", "--groups=0").getOutput();
    try (var executor =
        CommandExecutor.start(
            root,
            1,
            ExecutorOptions.forSharedConsumer(1).withResourceFilter(CRANE::equals),
            _ -> dev.fenceline.client.delivery.CommandResult.ofRefused("wind too strong"))) {
      await().atMost(TIMEOUT).until(() -> executor.getStatus(0).token().isPresent());
      String name = commitCommand(CRANE).decision().name();
      CommandResult lookup =
          runCommand(
              "decision",
              "commands",
              "--directory",
              root,
              "--home",
              ZONE,
              "--name",
              name,
              "--wait-ms=60000",
              CRANE);
      assertThat(lookup.exitCode()).isOne();
      assertThat(lookup.output()).contains("\"REFUSED\"", "\"application\"", "wind too strong");
      assertThat(awaitState(commitCommand(BROKEN_CRANE), BROKEN_CRANE))
          .isEqualTo(CommandState.COMMAND_UNKNOWN);
      assertThat(
              ledger
                  .awaitCommandState(refused, BROKEN_CRANE, TIMEOUT)
                  .join()
                  .getRefusals(0)
                  .getReason())
          .isEqualTo("hoist fault");
    }
  }

  @Test
  void confirmsOnlyOutagesThatTheGroupCanStore() throws Exception {
    startCluster("--no-ledger-standbys");
    Principal shard = Principal.ofConsumer(0);
    String reason = "x".repeat(Limits.MAX_TEXT_BYTES);
    // Release 0.3.0 has let a sole shard's outages exceed the limit.
    int outageCount = Limits.MAX_OUTAGE_LIST_BYTES / reason.length() + 1;
    cluster.stopMember(shard);
    Path journal = directory.getDataDirectory(shard).resolve("group-0");
    try (var offline =
        new GroupLedger(journal, 0, new GroupLedger.Options(TIMEOUT), Runnable::run)) {
      for (int index = 0; index < outageCount; index++) {
        offline.setOutage(
            Outage.newBuilder()
                .setResource(CRANE + index)
                .setIsDown(true)
                .setReason(reason)
                .build());
      }
    }
    cluster.start(List.of(shard));
    assertThatThrownBy(ledger.setOutage(BROKEN_CRANE, true, "hoist fault")::join)
        .hasMessageContaining("would exceed");
    ledger.setOutage(CRANE + --outageCount, false, "").join();

    cluster.killMember(shard);
    Path saved = Files.move(journal, root.resolve("saved"));
    ReplacedShard.writeMarker(directory, shard);
    assertThatThrownBy(() -> ReplacedShard.recoverIfMarked(directory, shard))
        .hasMessageContaining("has no list of the resources that are down");
    Files.move(saved, journal);
    cluster.start(List.of(shard));

    runCommand("member", "add", "consumer-1", "--directory", root, "--groups=0", "--port=1")
        .getOutput();
    await().atMost(TIMEOUT).until(() -> ledger.readStatus(shard, 0).join().hasRole());
    while (ledger.readStatus(shard, 0).join().getSerializedSize()
        > Limits.MAX_OUTAGE_LIST_BYTES - reason.length()) {
      ledger.setOutage(CRANE + --outageCount, false, "").join();
    }
    ledger.setOutage(BROKEN_CRANE, true, "hoist fault").join();
    destroyShard(shard);
    recoverShard(shard);
    assertThat(ledger.readStatus(shard, 0).join().getOutagesList()).hasSize(outageCount + 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--ledger-standbys", "--no-ledger-standbys"})
  void ignoresASetUpThatArrivesAfterALaterSetDown(String option) throws Exception {
    startCluster(option);
    ledger.setOutage(CRANE, true, "hoist fault").join();
    try (var sender = new DelayedOutageSender(directory, Principal.ofConsumer(0))) {
      ledger.setOutage(CRANE, true, "hoist fault").join();

      assertThat(sender.sendSetUp(CRANE).getIsRoleOutdated()).isTrue();
    }
    assertThat(awaitState(commitCommand(CRANE), CRANE)).isEqualTo(CommandState.COMMAND_REFUSED);
  }

  private void startCluster(String option) throws IOException, InterruptedException {
    runCommand(
            "cluster",
            "init",
            "--directory",
            root,
            "--groups=1",
            "--terminals=1",
            "--coordinators=2",
            "--base-port=0",
            option)
        .getOutput();
    directory = ClusterDirectory.open(root);
    cluster = new LocalCluster(directory);
    cluster.startWithoutGateway();
    planner = FencelineClient.open(root, Principal.ofCoordinator(0), ClientOptions.DEFAULTS);
    ledger = new LedgerClient(directory, Principal.OPERATOR, TIMEOUT);
  }

  private void destroyShard(Principal shard) throws IOException, InterruptedException {
    cluster.killMember(shard);
    DurableFiles.deleteRecursively(directory.getDataDirectory(shard));
  }

  private void recoverShard(Principal shard) throws IOException, InterruptedException {
    runCommand(
            "external",
            "recover",
            "--directory",
            root,
            "--index",
            shard.index(),
            "--group=0",
            "--commands=skip")
        .getOutput();
    cluster.start(List.of(shard));
  }

  private Outcome.Committed commitCommand(String resource) {
    DecisionId id = planner.createDecisionId(ZONE, "lift-" + decisionCount++);
    return (Outcome.Committed)
        planner.commit(id, List.of(Branch.of(new Effect.ExternalCommand(resource, "lift")))).join();
  }

  private CommandState awaitState(Outcome.Committed commit, String resource) {
    return ledger.awaitCommandState(commit, resource, TIMEOUT).join().getState();
  }
}
