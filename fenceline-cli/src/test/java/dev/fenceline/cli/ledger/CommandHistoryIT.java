package dev.fenceline.cli.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.delivery.DeliveredEffect;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.client.stream.AppliedCursor;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.LedgerRecordPage;
import dev.fenceline.protocol.wire.LedgerRecordQuery;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A crane gets commands while it goes down and up, its zone moves, and both shards lose their
 * disks. Every lookup is compared with the record of every shard that has judged the command.
 */
final class CommandHistoryIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String ZONE = "T01/quay-1";
  private static final String CRANE = ZONE + "/crane";
  private static final List<Integer> GROUPS = List.of(0, 1);

  /** Command N has the name and the text {@code lift-N}, and gives the crane version N. */
  private record Lookup(Outcome.Committed commit, CommandState firstState) {}

  private record Execution(String name, String text, long version, CommandState state) {}

  private final List<Lookup> lookups = new CopyOnWriteArrayList<>();
  private final List<Execution> executions = new ArrayList<>();
  private volatile boolean isStopped;

  @TempDir Path root;
  private LocalCluster cluster;
  private LedgerClient ledger;
  private CompletableFuture<Void> load;

  @Test
  void agreesWithEveryRecordAcrossMovesOutagesAndLostShards() throws Exception {
    runCommand(
        "cluster init --groups=2 --terminals=1 --coordinators=1 --consumers=1 --ledger-standbys --base-port=0 --set=min_free_disk_bytes=0");
    try (var started = new LocalCluster(ClusterDirectory.open(root));
        var client = new LedgerClient(started.getDirectory(), Principal.OPERATOR, TIMEOUT)) {
      cluster = started;
      ledger = client;
      cluster.startWithoutGateway();
      List<Principal> shards = ledger.listShards(0);
      load = CompletableFuture.runAsync(this::commitCommands, Thread::startVirtualThread);
      try {
        setOutage(true);
        moveZone();
        replaceShard(shards.get(0), "recover --commands=skip");
        setOutage(false);
        moveZone();
        setOutage(true);
        replaceShard(shards.get(1), "copy-state");
        setOutage(false);
      } finally {
        isStopped = true;
      }
      load.join();
      shards.forEach(this::collectExecutions);
      cluster.killMember(shards.get(0));
      checkLookups();
    }
  }

  private void checkLookups() {
    assertThat(lookups)
        .extracting(Lookup::firstState)
        .containsOnly(CommandState.COMMAND_EXECUTED, CommandState.COMMAND_REFUSED);
    List<Execution> expected = new ArrayList<>();
    for (Lookup lookup : lookups) {
      String name = lookup.commit().decision().name();
      expected.add(new Execution(name, name, expected.size() + 1, lookup.firstState()));
    }
    assertThat(executions).hasSameElementsAs(expected);
    for (int index = 0; index < lookups.size(); index += 64) {
      List<Lookup> batch = lookups.stream().skip(index).limit(64).toList();
      assertThat(batch.stream().map(lookup -> awaitState(lookup.commit())).toList())
          .map(CompletableFuture::join)
          .isEqualTo(batch.stream().map(Lookup::firstState).toList());
    }
  }

  private void commitCommands() {
    try (var planner =
        FencelineClient.open(
            root, Principal.ofCoordinator(0), ClientOptions.DEFAULTS.withTimeout(TIMEOUT))) {
      while (!isStopped) {
        String name = "lift-" + (lookups.size() + 1);
        List<Branch> branches = List.of(Branch.of(new Effect.ExternalCommand(CRANE, name)));
        var commit =
            (Outcome.Committed)
                planner.commit(planner.createDecisionId(ZONE, name), branches).join();
        lookups.add(new Lookup(commit, awaitState(commit).join()));
      }
    }
  }

  private CompletableFuture<CommandState> awaitState(Outcome.Committed commit) {
    return ledger.awaitCommandState(commit, CRANE, TIMEOUT).thenApply(answer -> answer.getState());
  }

  private void setOutage(boolean isDown) {
    ledger.setOutage(CRANE, isDown, "hoist fault").join();
    awaitMoreCommands();
    assertThat(lookups.getLast().firstState())
        .isEqualTo(isDown ? CommandState.COMMAND_REFUSED : CommandState.COMMAND_EXECUTED);
  }

  private void moveZone() {
    int target = 1 - ClusterDirectory.open(root).getConfig().getGroup(ZONE);
    runCommand("zone move " + ZONE + " --freeze-timeout-ms=5000 --to=" + target);
    awaitMoreCommands();
  }

  private void awaitMoreCommands() {
    int count = lookups.size();
    await().atMost(TIMEOUT).until(() -> load.isDone() || lookups.size() >= count + 3);
    load.getNow(null);
  }

  private void replaceShard(Principal shard, String command) throws Exception {
    collectExecutions(shard);
    cluster.killMember(shard);
    DurableFiles.deleteRecursively(cluster.getDirectory().getDataDirectory(shard));
    runCommand("external " + command + " --group=0,1 --index=" + shard.index());
    cluster.start(List.of(shard));
    for (int group : GROUPS) {
      await().atMost(TIMEOUT).until(() -> ledger.listUnhealthyShards(group).join().isEmpty());
    }
  }

  /** Checks that the shard has judged no command twice, and those of each group in order. */
  private void collectExecutions(Principal shard) {
    List<Execution> judged = new ArrayList<>();
    for (int group : GROUPS) {
      List<Execution> inGroup = new ArrayList<>();
      LedgerRecordQuery.Builder query = LedgerRecordQuery.newBuilder();
      LedgerRecordPage page;
      do {
        page = ledger.readRecordPage(shard, group, query.build()).join();
        page.getEntriesList().forEach(entry -> inGroup.addAll(listExecutions(entry)));
        query.setFromSequence(page.getNextSequence());
      } while (page.getHasMore());
      assertThat(inGroup).isSortedAccordingTo(Comparator.comparingLong(Execution::version));
      assertThat(ledger.readStatus(shard, group).join().getViolationsList()).isEmpty();
      judged.addAll(inGroup);
    }
    assertThat(judged).extracting(Execution::name).doesNotHaveDuplicates();
    executions.addAll(judged);
  }

  private static List<Execution> listExecutions(LedgerEntry entry) {
    List<Execution> judged = new ArrayList<>();
    for (var result : entry.getResultsList()) {
      Applied applied = StreamBlock.parseResult(result).getApplied();
      if (!GroupState.isCommandSkipped(entry, applied)) {
        DeliveredEffect delivered = AppliedCursor.decodeBranch(applied).effects().getFirst();
        boolean isRefused =
            entry.getRefusalsList().stream()
                .anyMatch(refusal -> refusal.getDecision().equals(applied.getDecision()));
        judged.add(
            new Execution(
                applied.getDecision().getName(),
                ((Effect.ExternalCommand) delivered.effect()).command(),
                delivered.version(),
                isRefused ? CommandState.COMMAND_REFUSED : CommandState.COMMAND_EXECUTED));
      }
    }
    return judged;
  }

  private void runCommand(String command) {
    CommandResult.runCommand((Object[]) (command + " --directory " + root).split(" ")).getOutput();
  }
}
