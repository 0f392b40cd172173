package dev.fenceline.cli.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.fenceline.admin.zone.NetworkZoneMoveAccess;
import dev.fenceline.admin.zone.ZoneMover;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.Main;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.ledger.storage.SnapshotFile;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import dev.fenceline.protocol.wire.ZoneMoveStart;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A ledger shard that is added after the group has pruned its first blocks. */
class StateCopyIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String ZONE = "T01/quay";
  private static final String BERTH = ZONE + "/berth";
  private static final Principal SHARD = Principal.ofConsumer(0);
  private static final int LEASE_COUNT = 1_200;
  static final Map<Setting, Long> SHORT_RETENTION =
      Map.of(
          Setting.MIN_FREE_DISK_BYTES,
          0L,
          Setting.RETENTION_SECONDS,
          10L,
          Setting.DATE_GRANULARITY_SECONDS,
          1L,
          Setting.MAX_ATTEMPT_LIFETIME_MS,
          5_000L);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  private final AtomicInteger decisionCount = new AtomicInteger();
  private volatile boolean isLoadRunning = true;

  @Test
  void startsFromACopyThatIsTakenUnderLoad() throws Exception {
    try (LocalCluster cluster = LocalCluster.initialize(root, 1, 1, 1, SHORT_RETENTION);
        FencelineClient client =
            FencelineClient.open(
                root, Principal.ofCoordinator(0), ClientOptions.DEFAULTS.withTimeout(TIMEOUT))) {
      ClusterConfig config = cluster.getDirectory().getConfig();
      cluster.startWithoutGateway();

      for (int start = 0; start < LEASE_COUNT; start += 200) {
        commitEffects(
            client,
            IntStream.range(start, start + 200).mapToObj(StateCopyIT::createLease).toList());
      }
      CompletableFuture<Void> load = CompletableFuture.runAsync(() -> moveLeases(client));
      await()
          .atMost(TIMEOUT)
          .until(() -> client.readHistory(BERTH, 1, 1).join().prunedVersion() > 0);
      cluster.killMember(SHARD);
      DurableFiles.deleteRecursively(cluster.getDirectory().getDataDirectory(SHARD));
      CommandResult.runCommand("member", "revoke", SHARD, "--directory", root).getOutput();
      Outcome.Committed command =
          commitEffects(client, List.of(new Effect.ExternalCommand(ZONE + "/crane", "lift")));

      CommandResult.runCommand(
              "member",
              "add",
              SHARD,
              "--directory",
              root,
              "--groups",
              0,
              "--host",
              config.getMember(SHARD).host(),
              "--port",
              config.getMember(SHARD).port())
          .getOutput();
      CommandResult.runCommand(
              "external", "copy-state", "--directory", root, "--index", 0, "--group", 0)
          .getOutput();
      cluster.start(List.of(SHARD));
      isLoadRunning = false;
      load.join();

      try (var ledger =
          new LedgerClient(ClusterDirectory.open(root), Principal.OPERATOR, TIMEOUT)) {
        for (long from : new long[] {0, decisionCount.get() + LEASE_COUNT / 2}) {
          ResourceQuery query =
              ResourceQuery.newBuilder()
                  .setResource(BERTH)
                  .setFrom(from)
                  .setTo(Long.MAX_VALUE)
                  .setLeaseLimit(Limits.MAX_PAGE_SIZE)
                  .build();
          ResourceAnswer expected =
              client
                  .getOperations()
                  .runQuery(0, Query.newBuilder().setResource(query).build())
                  .join()
                  .answer()
                  .getResource();
          await()
              .atMost(TIMEOUT)
              .until(() -> ledger.readResource(query).join().getVersion() == expected.getVersion());
          assertThat(ledger.readResource(query).join()).isEqualTo(expected);
        }
        assertThat(ledger.readStatus(0).join().getViolationCount()).isZero();
        assertThat(
                ledger
                    .readCommandState(
                        ZONE + "/crane", command.decision().toKey(), command.commitTimestamp())
                    .join()
                    .getState())
            .isEqualTo(CommandState.COMMAND_UNKNOWN);
      }
    }
  }

  /** Pins a known issue: the blocks that may have the move's pages are pruned. */
  @Test
  void copiesTheTargetOfAMoveThatIsOpenPastTheRetentionOnlyOnceItIsCancelled() throws Exception {
    try (LocalCluster cluster = LocalCluster.initialize(root, 2, 1, 1, SHORT_RETENTION);
        FencelineClient client =
            FencelineClient.open(
                root, Principal.ofCoordinator(0), ClientOptions.DEFAULTS.withTimeout(TIMEOUT))) {
      cluster.startWithoutGateway();
      int target = client.getConfig().getGroup(ZONE);
      String movingZone =
          IntStream.range(0, 100)
              .mapToObj(index -> ZONE + index)
              .filter(zone -> client.getConfig().getGroup(zone) != target)
              .findFirst()
              .orElseThrow();
      try (var access = new NetworkZoneMoveAccess(cluster.getDirectory(), TIMEOUT)) {
        new ZoneMover(access, new ZoneMover.Options(1 << 20, TIMEOUT, TIMEOUT), (_, _) -> {})
            .startMove(
                ZoneMoveStart.newBuilder()
                    .setSelector(movingZone)
                    .setSource(1 - target)
                    .setTarget(target)
                    .build());
      }
      await()
          .atMost(TIMEOUT)
          .until(
              () -> {
                commitEffects(client, List.of(new Effect.PostLedgerLine(BERTH, 1, 0, "")));
                return client.readHistory(BERTH, 1, 1).join().prunedVersion() > 10;
              });
      cluster.killMember(SHARD);
      Object[] copy = {
        "external", "copy-state", "--directory", root, "--index=0", "--group", target
      };

      assertThat(CommandResult.runCommand(copy).errors()).contains("the copy would lack its pages");

      CommandResult.runCommand("zone", "move", movingZone, "--cancel", "--directory", root);
      CommandResult.runCommand(copy).getOutput();
    }
  }

  @Test
  void startsFromACopyOfAGroupWithoutBlocks() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.initialize(root, 1, 1, 1, Map.of(Setting.MIN_FREE_DISK_BYTES, 0L))) {
      cluster.start(
          cluster.listMembers().stream().filter(member -> member.isReplicaOf(0)).toList());

      CommandResult.runCommand(
              "external", "copy-state", "--directory", root, "--index", 0, "--group", 0)
          .getOutput();

      cluster.start(List.of(SHARD));
      try (FencelineClient client =
              FencelineClient.open(
                  root, Principal.ofCoordinator(0), ClientOptions.DEFAULTS.withTimeout(TIMEOUT));
          var ledger = new LedgerClient(cluster.getDirectory(), Principal.OPERATOR, TIMEOUT)) {
        Outcome.Committed command =
            commitEffects(client, List.of(new Effect.ExternalCommand(BERTH, "clear")));
        var answer =
            ledger.readCommandState(BERTH, command.decision().toKey(), command.commitTimestamp());
        assertThat(answer.join().getState()).isEqualTo(CommandState.COMMAND_EXECUTED);
      }
    }
  }

  @Test
  void copiesAStateThatExceedsTheHeap() throws Exception {
    CommandResult result = copyStateThatExceedsTheHeap();

    assertThat(result.exitCode()).as(result.output()).isZero();
    try (var state = new GroupState()) {
      new SnapshotFile(ClusterDirectory.open(root).getDataDirectory(SHARD).resolve("group-0"))
          .readState(state);
      assertThat(state.getResourceCount()).isEqualTo(30);
      for (int index = 0; index < 30; index++) {
        var query =
            ResourceQuery.newBuilder()
                .setResource(BERTH + index)
                .setTo(Long.MAX_VALUE)
                .setLeaseLimit(10_000);
        assertThat(state.answerQuery(query.build()).getLeasesCount()).isEqualTo(5_000);
      }
    }
  }

  private CommandResult copyStateThatExceedsTheHeap() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.initialize(root, 1, 1, 1, Map.of(Setting.MIN_FREE_DISK_BYTES, 0L));
        FencelineClient client =
            FencelineClient.open(
                root, Principal.ofCoordinator(0), ClientOptions.DEFAULTS.withTimeout(TIMEOUT))) {
      cluster.start(
          cluster.listMembers().stream().filter(member -> member.isReplicaOf(0)).toList());
      String holder = "h".repeat(Limits.MAX_NAME_BYTES);
      for (int index = 0; index < 600; index++) {
        String resource = BERTH + index % 30;
        commitEffects(
            client,
            IntStream.range(index * 250, (index + 1) * 250)
                .<Effect>mapToObj(
                    start -> new Effect.AcquireLease(resource, start, start + 1L, holder))
                .toList());
      }

      Path output = root.resolve("copy-state.log");
      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xmx40m",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Main.class.getName(),
                  "external",
                  "copy-state",
                  "--directory=" + root,
                  "--index=0",
                  "--group=0")
              .redirectErrorStream(true)
              .redirectOutput(output.toFile())
              .start();
      process.waitFor(TIMEOUT);
      process.destroyForcibly();

      return new CommandResult(process.waitFor(), Files.readString(output), "");
    }
  }

  /** Each decision changes the first and the last page of the leases, and the balance. */
  private void moveLeases(FencelineClient client) {
    for (int start = 0; isLoadRunning; start++) {
      commitEffects(
          client,
          List.of(
              new Effect.ReleaseLease(BERTH, start, "ship"),
              createLease(start + LEASE_COUNT),
              new Effect.PostLedgerLine(BERTH, 1, 0, "")));
    }
  }

  private static Effect createLease(int start) {
    return new Effect.AcquireLease(BERTH, start, start + 1L, "ship");
  }

  private Outcome.Committed commitEffects(FencelineClient client, List<Effect> effects) {
    DecisionId id = client.createDecisionId(ZONE, "decision-" + decisionCount.incrementAndGet());
    return (Outcome.Committed) client.commit(id, List.of(new Branch(effects))).join();
  }
}
