package dev.fenceline.cli.ledger;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.ProcessFile;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.ledger.LedgerDirectory;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.evidence.EvidenceFiles;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.ConsumerPosition;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.LedgerRecordQuery;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.testkit.fixture.Forgery;
import dev.fenceline.testkit.fixture.SampleBranch;
import dev.fenceline.testkit.fixture.SigningGroup;
import dev.fenceline.testkit.fixture.StreamSource;
import java.io.InputStream;
import java.net.URI;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The service as a real process, streaming from replicas whose blocks and lies the test chooses.
 */
final class ExternalServiceIT extends ScriptedGroupFixture {
  @Test
  void appliesEachEffectOnceAcrossSigkill() throws Exception {
    for (int killCount = 0; killCount < 3; killCount++) {
      for (int count = 0; count < 200; count++) {
        commitLine(group, 1);
        Thread.sleep(1);
      }
      cluster.killMember(SHARD);
      commitLine(group, 1);
      cluster.start(List.of(SHARD));
    }
    awaitDelivery();
    assertThat(
            runCommand("external", "read", "--directory", root, ACCOUNT)
                .parseOutput()
                .get("balance")
                .asLong())
        .isEqualTo(603);
    assertThat(readRecord())
        .map(line -> line.at("/effects/0/version").asLong())
        .isEqualTo(LongStream.rangeClosed(1, 603).boxed().toList());
    URI metrics =
        URI.create(
            "http://127.0.0.1:"
                + directory.getConfig().getMember(SHARD).metricsPort()
                + "/metrics");
    try (InputStream input = metrics.toURL().openStream()) {
      assertThat(input)
          .asString(StandardCharsets.UTF_8)
          .containsPattern("fenceline_ledger_effects_total\\{cluster_id=\"\\w+\",group=\"0\"} 603");
    }
    List<Long> ages = new ArrayList<>();
    operator
        .readDeliveries(
            0, 0, (_, timeMicros) -> ages.add(System.currentTimeMillis() - timeMicros / 1000))
        .join();
    assertThat(ages).hasSize(603).allMatch(ageMs -> ageMs >= -1_000 && ageMs < 600_000);
  }

  @Test
  void rejectsEachForgeryWithoutAnAlarm() {
    sources.forEach(source -> source.setPageFilter(_ -> null));
    commitLine(group, 1);
    for (Forgery forgery : Forgery.values()) {
      AtomicInteger pageCount = new AtomicInteger();
      for (StreamSource source : sources) {
        source.setPageFilter(
            _ -> {
              pageCount.incrementAndGet();
              return forgery.forgePage(group, 1);
            });
      }
      await().atMost(TIMEOUT).until(() -> pageCount.get() >= 2);
      assertThat(operator.readStatus(0).join())
          .as("%s", forgery)
          .isEqualTo(LedgerStatus.getDefaultInstance());
    }
    sources.forEach(source -> source.setPageFilter(page -> page));
    awaitDelivery();
    assertThat(runCommand("audit", "--directory", root).getOutput()).startsWith("No conflict");
  }

  @Test
  void marksAResourceWithAHomoglyphDownOnlyIfItIsStored() {
    String resource = ACCOUNT + "b\u0435rth";
    assertThat(runCommand("external", "set-down", "--directory", root, resource).errors())
        .contains("U+0435");
    assertThatThrownBy(() -> operator.setOutage(ACCOUNT + "\ud83d", true, ""))
        .hasMessageContaining("unpaired surrogate");

    commitEffect(group, new Effect.ExternalCommand(resource, "move"));
    awaitDelivery();
    assertThat(
            changeOutage(() -> runCommand("external", "set-down", "--directory", root, resource))
                .exitCode())
        .isZero();
  }

  @Test
  void refusesCommandsWhileTheOperatorMarksTheResourceDown() {
    changeOutage(
            () ->
                runCommand(
                    "external",
                    "set-down",
                    "--directory",
                    root,
                    "--reason",
                    "hoist fault",
                    ACCOUNT))
        .getOutput();
    DecisionKey refused = commitEffect(group, new Effect.ExternalCommand(ACCOUNT, "move"));
    awaitDelivery();
    long refusedTimestamp = group.getHeadSequence();
    changeOutage(() -> runCommand("external", "set-up", "--directory", root, ACCOUNT)).getOutput();
    DecisionKey executed = commitEffect(group, new Effect.ExternalCommand(ACCOUNT, "move"));
    long executedTimestamp = group.getHeadSequence();
    awaitDelivery();
    try (LedgerClient planner = new LedgerClient(directory, Principal.ofCoordinator(0), TIMEOUT)) {
      assertThat(
              planner
                  .readCommandState(ACCOUNT, refused, refusedTimestamp)
                  .join()
                  .getRefusals(0)
                  .getReason())
          .isEqualTo("hoist fault");
      assertThat(planner.readCommandState(ACCOUNT, executed, executedTimestamp).join().getState())
          .isEqualTo(CommandState.COMMAND_EXECUTED);
      DecisionKey line = commitEffect(group, new Effect.PostLedgerLine(ACCOUNT, 1, 0, ""));
      awaitDelivery();
      assertThat(
              List.of(
                  planner.readCommandState(ACCOUNT, line, executedTimestamp + 1),
                  planner.readCommandState("T01/quay/other", executed, executedTimestamp),
                  planner.readCommandState(ACCOUNT, line.toBuilder().setName("absent").build(), 1)))
          .map(answer -> answer.join().getState())
          .containsExactly(
              CommandState.COMMAND_NOT_FOUND,
              CommandState.COMMAND_NOT_FOUND,
              CommandState.COMMAND_UNKNOWN);
      assertThatThrownBy(planner.setOutage(ACCOUNT, true, "")::join)
          .hasMessageContaining("has no grant");
    }
    for (List<Object> arguments :
        List.<List<Object>>of(List.of("read", ACCOUNT), List.of("record", "--group=0"))) {
      assertThat(
              runCommand(
                      "external",
                      arguments.get(0),
                      arguments.get(1),
                      "--directory",
                      root,
                      "--coordinator",
                      1)
                  .errors())
          .contains("coordinator-1 has no grant");
    }
  }

  @Test
  void repeatsNoUnconfirmedOutageChangeAfterARestart() throws Exception {
    var replaced = operator.setOutage(ACCOUNT, false, "");
    var latest = operator.setOutage(ACCOUNT, true, "hoist fault");
    await().atMost(TIMEOUT).until(() -> operator.readStatus(0).join().getOutagesCount() == 1);

    cluster.killMember(SHARD);
    cluster.start(List.of(SHARD));
    changeOutage(() -> CompletableFuture.allOf(replaced, latest).exceptionally(_ -> null).join());

    assertThat(readRecord().filter(line -> line.get("type").asText().equals("outage")))
        .map(line -> line.get("is_down").asBoolean())
        .containsExactly(false, true);
    assertThat(latest.join().getOutagesCount()).isOne();
    assertThatThrownBy(replaced::join).hasMessageContaining("no longer in effect");
  }

  @Test
  void failsASetDownWhoseReasonIsNotInEffect() {
    var replaced = operator.setOutage(ACCOUNT, true, "inspection");
    var latest = operator.setOutage(ACCOUNT, true, "hoist fault");
    changeOutage(() -> CompletableFuture.allOf(replaced, latest).exceptionally(_ -> null).join());

    assertThat(latest.join().getOutages(0).getReason()).isEqualTo("hoist fault");
    assertThatThrownBy(replaced::join).hasMessageContaining("no longer in effect");
  }

  @Test
  void repeatsNoCommandAfterItsDiskIsLost() throws Exception {
    DecisionKey earlier = commitEffect(group, new Effect.ExternalCommand(ACCOUNT, "earlier"));
    commitLine(group, 5);
    awaitDelivery();
    cluster.killMember(SHARD);
    DurableFiles.deleteRecursively(directory.getDataDirectory(SHARD));
    assertThatThrownBy(() -> cluster.start(List.of(SHARD)))
        .hasMessageContaining("external recover");
    runCommand(
            "external", "recover", "--directory", root, "--index=0", "--group=0", "--commands=skip")
        .getOutput();
    DecisionKey later = commitEffect(group, new Effect.ExternalCommand(ACCOUNT, "later"));
    cluster.start(List.of(SHARD));
    awaitDelivery();
    assertThat(operator.readCommandState(ACCOUNT, earlier, 1).join().getState())
        .isEqualTo(CommandState.COMMAND_UNKNOWN);
    assertThat(operator.readCommandState(ACCOUNT, later, 3).join().getState())
        .isEqualTo(CommandState.COMMAND_EXECUTED);
    assertThat(readRecord())
        .map(line -> line.get("type").asText() + line.at("/effects/0/version").asText())
        .containsExactly("recovery", "delivery", "skipped_command", "delivery2", "delivery3");
  }

  @Test
  void refusesAnOutdatedDiskWhoseRecoveryIsInProgress() throws Exception {
    commitLine(group, 5);
    cluster.killMember(SHARD);
    runCommand(
            "external", "recover", "--directory", root, "--index=0", "--group=0", "--commands=skip")
        .getOutput();
    // The shard has since run and acknowledged a command, and then returns to this disk.
    commitEffect(group, new Effect.ExternalCommand(ACCOUNT, "already executed"));
    ConsumerPosition acknowledged =
        ConsumerPosition.newBuilder().setAcknowledgedSequence(2).build();
    sources.forEach(source -> source.setStatusFilter(status -> status.addConsumers(acknowledged)));
    cluster.start(List.of(SHARD));
    LedgerStatus status =
        await()
            .atMost(TIMEOUT)
            .until(
                () -> operator.readStatus(0).join(),
                current -> current.getSequence() == 2 || !current.getStreamError().isEmpty());
    assertThat(status.getStreamError()).startsWith("POSITION_ACKNOWLEDGED");
  }

  @Test
  void reportsAnExecutionOnlyOnceAnEarlierCopyOfItsDiskIsDetectable() throws Exception {
    sources.forEach(source -> source.setSubmitFilter(_ -> null));
    DecisionKey decision = commitEffect(group, new Effect.ExternalCommand(ACCOUNT, "lift"));
    awaitDelivery();
    var answer = operator.readCommandState(ACCOUNT, decision, 1);
    // The query can reach the shard after the first read, and then times out during the second.
    for (int count = 0; count < 2; count++) {
      assertThat(readRecord())
          .map(line -> line.get("type").asText())
          .containsExactly("delivery", "unconfirmed_command");
    }
    assertThat(answer).isNotDone();

    ConsumerPosition acknowledged =
        ConsumerPosition.newBuilder().setAcknowledgedSequence(1).build();
    for (StreamSource source : sources) {
      source.setStatusFilter(status -> status.addConsumers(acknowledged));
      source.setSubmitFilter(reply -> reply);
    }
    assertThat(answer.join().getState()).isEqualTo(CommandState.COMMAND_EXECUTED);
    assertThat(readRecord())
        .map(line -> line.at("/effects/0/command").asText())
        .containsExactly("lift");

    cluster.killMember(SHARD);
    DurableFiles.deleteRecursively(directory.getDataDirectory(SHARD));
    new LedgerDirectory(directory, SHARD).format();
    cluster.start(List.of(SHARD));
    assertThat(operator.readCommandState(ACCOUNT, decision, 1).join().getState())
        .isEqualTo(CommandState.COMMAND_UNKNOWN);
  }

  @Test
  void reportsAnUncertainCommandAboveTheResumeTimestampAsUnknown() throws Exception {
    commitLine(group, 1);
    awaitDelivery();
    cluster.killMember(SHARD);
    group.restoreInPlace(1);
    Result.Builder resumption = Result.newBuilder();
    resumption.getRestoreBuilder().setResumeTimestamp(1);
    group.appendBlock(resumption.build());
    cluster.start(List.of(SHARD));
    awaitDelivery();

    long timestamp = group.getHeadSequence() + 1;
    group.setUnboundedCommitTimestamp(timestamp);
    DecisionKey decision = commitEffect(group, new Effect.ExternalCommand(ACCOUNT, "lift"));
    awaitUncertainCommand();

    assertThat(operator.readCommandState(ACCOUNT, decision, timestamp).join().getState())
        .isEqualTo(CommandState.COMMAND_UNKNOWN);
  }

  @Test
  void needsAChoiceForCommandsAfterARestoreThatItHasMissed() throws Exception {
    commitLine(group, 1);
    awaitDelivery();
    cluster.killMember(SHARD);
    DecisionKey decision = commitEffect(group, new Effect.ExternalCommand(ACCOUNT, "lift"));
    SigningGroup lost = group;
    group = lost.createRestoredGroup(1);
    group.reinstateBlocks(lost, 2);
    sources.forEach(source -> source.setGroup(group));
    cluster.start(List.of(SHARD));
    awaitUncertainCommand();
    assertThat(operator.readCommandState(ACCOUNT, decision, 2).join().getState())
        .isEqualTo(CommandState.COMMAND_UNKNOWN);
    cluster.killMember(SHARD);

    // The recovery waits for the head, and meanwhile keeps the shard from starting.
    AtomicInteger pollCount = new AtomicInteger();
    for (StreamSource source : sources) {
      source.setStatusFilter(status -> status.setRequestId(pollCount.incrementAndGet()));
    }
    CompletableFuture<CommandResult> recovery =
        CompletableFuture.supplyAsync(
            () ->
                runCommand(
                    "external",
                    "recover",
                    "--directory",
                    root,
                    "--index=0",
                    "--group=0",
                    "--commands=execute"));
    await().atMost(TIMEOUT).until(() -> pollCount.get() > 2 * sources.size());
    assertThatThrownBy(() -> ProcessFile.lockOwnership(directory, SHARD))
        .isInstanceOf(OverlappingFileLockException.class);
    sources.forEach(source -> source.setStatusFilter(_ -> {}));
    recovery.join().getOutput();
    cluster.start(List.of(SHARD));
    awaitDelivery();
    // A copy from just after the recovery would accept every acknowledgement so far.
    assertThat(readRecord()).map(line -> line.get("type").asText()).contains("unconfirmed_command");
    group.appendBlock();
    awaitDelivery();
    assertThat(operator.readCommandState(ACCOUNT, decision, 2).join().getState())
        .isEqualTo(CommandState.COMMAND_EXECUTED);
  }

  @Test
  void reportsARestoreAndThenAppliesEachEffectOnce() {
    for (int count = 0; count < 5; count++) {
      commitLine(group, 1);
    }
    awaitDelivery();
    SigningGroup lost = group;
    group = lost.createRestoredGroup(2);
    sources.forEach(source -> source.setGroup(group));
    await()
        .atMost(TIMEOUT)
        .until(() -> operator.readStatus(0).join().getStreamError().startsWith("RESTORE_PENDING"));
    group.reinstateBlocks(lost, 5);
    awaitDelivery();
    assertThat(
            runCommand("external", "status", "--directory", root)
                .parseOutput()
                .get("effect_count")
                .asLong())
        .isEqualTo(5);
    assertThat(readRecord())
        .map(line -> line.at("/effects/0/version").asLong())
        .containsExactly(1L, 2L, 3L, 4L, 5L);
  }

  @Test
  void returnsARecordEntryThatExceedsAFragment() {
    DecisionKey decision = SampleBranch.createDecision(directory.getConfig(), 0, "large");
    Effect line = new Effect.PostLedgerLine(ACCOUNT, 1, 0, "m".repeat(1_000));
    SampleBranch branch = new SampleBranch(directory.getConfig(), decision, List.of(line));
    group.appendBlock(
        LongStream.rangeClosed(1, 2_500)
            .mapToObj(version -> branch.createApplied(0, version, version))
            .toArray(Result[]::new));
    awaitDelivery();
    assertThat(
            operator
                .readRecordPage(0, LedgerRecordQuery.getDefaultInstance())
                .join()
                .getEntries(0)
                .getResultsList())
        .isEqualTo(group.getBlock(1).results());
  }

  @Test
  void returnsRefusalsOfReplacedBlocksThatExceedAFrame() {
    int blockCount = 40;
    int branchCount = 5;
    changeOutage(() -> operator.setOutage(ACCOUNT, true, "r".repeat(1_000)).join());
    int lineCount = (int) group.getHeadSequence();
    for (int index = 0; index < blockCount; index++) {
      appendCommands(lineCount + index * branchCount + 1, branchCount, "m".repeat(200));
      awaitDelivery();
    }
    SigningGroup lost = group;
    group = lost.createRestoredGroup(lineCount + 1);
    group.reinstateBlocks(lost, lineCount + blockCount);
    sources.forEach(source -> source.setGroup(group));
    awaitDelivery();
    assertThat(readRecord().filter(line -> line.get("type").asText().equals("refusal")).count())
        .isEqualTo((long) blockCount * branchCount * Limits.MAX_EFFECTS_PER_BRANCH);
  }

  @Test
  void returnsMoreSkippedCommandsOfOneReplacedBlockThanAFrameAllows() throws Exception {
    int branchCount = 300;
    commitLine(group, 1);
    awaitDelivery();
    cluster.killMember(SHARD);
    appendCommands(2, branchCount, "move");
    runCommand(
            "external", "recover", "--directory", root, "--index=0", "--group=0", "--commands=skip")
        .getOutput();
    cluster.start(List.of(SHARD));
    awaitDelivery();
    SigningGroup lost = group;
    group = lost.createRestoredGroup(1);
    group.reinstateBlocks(lost, 2);
    sources.forEach(source -> source.setGroup(group));
    awaitDelivery();
    assertThat(
            operator
                .readRecordPage(0, LedgerRecordQuery.getDefaultInstance())
                .join()
                .getEntriesList()
                .stream()
                .mapToInt(LedgerEntry::getSkippedCommandsCount)
                .sum())
        .isEqualTo(branchCount * Limits.MAX_EFFECTS_PER_BRANCH);
  }

  @Test
  void stopsAtAForkAndStaysStoppedAfterARestart() throws Exception {
    commitLine(group, 1);
    SigningGroup fork = group.createFork(1);
    commitLine(group, 1);
    awaitDelivery();
    commitLine(fork, 1_000);
    sources.get(5).setGroup(fork);
    Path evidenceDirectory =
        directory.getDataDirectory(SHARD).resolve(EvidenceFiles.DIRECTORY_NAME);
    await().atMost(TIMEOUT).until(() -> !EvidenceFiles.listFiles(evidenceDirectory).isEmpty());

    sources.get(5).setGroup(group);
    cluster.killMember(SHARD);
    commitLine(group, 1);
    cluster.start(List.of(SHARD));
    await()
        .during(Duration.ofMillis(500))
        .atMost(TIMEOUT)
        .until(() -> operator.readStatus(0).join().getSequence() == 2);
    assertThat(runCommand("external", "status", "--directory", root).exitCode()).isEqualTo(1);
    CommandResult audit = runCommand("audit", "--directory", root, "--offline");
    assertThat(audit.exitCode()).isEqualTo(1);
    assertThat(audit.output()).contains("sequence=2", "replica-0-0", "replica-0-4");
  }

  @Test
  void auditFindsAForkBetweenReplicasWhoseHeadsAreFarApart() throws Exception {
    cluster.killMember(SHARD);
    SigningGroup fork = group.createFork(0);
    commitLine(fork, 1_000);
    for (int count = 0; count < 300; count++) {
      commitLine(group, 1);
    }
    sources.get(6).setGroup(fork);
    assertThat(runCommand("audit", "--directory", root).output())
        .startsWith("ALARM: fork in group=0");
    Path saved = EvidenceFiles.listFiles(root.resolve(EvidenceFiles.DIRECTORY_NAME)).getFirst();
    Path copy = Files.move(saved, root.resolve("copy.json"));
    assertThat(runCommand("audit", "--directory", root, "--offline").exitCode()).isZero();
    assertThat(runCommand("audit", "--directory", root, "--offline", "--evidence", copy).output())
        .contains("sequence=1");
  }

  /** A change needs a later block, and the scripted group appends none for an acknowledgement. */
  private <T> T changeOutage(Supplier<T> change) {
    CompletableFuture<T> result = CompletableFuture.supplyAsync(change);
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              commitLine(group, 1);
              return result.isDone();
            });
    return result.join();
  }

  private Stream<JsonNode> readRecord() {
    return runCommand("external", "record", "--directory", root, "--group", 0)
        .getOutput()
        .lines()
        .map(line -> Json.parseValue(line.getBytes(StandardCharsets.UTF_8)));
  }

  /** Appends one block whose branches are full of commands. */
  private void appendCommands(int firstVersion, int branchCount, String command) {
    List<Effect> commands =
        Collections.nCopies(
            Limits.MAX_EFFECTS_PER_BRANCH, new Effect.ExternalCommand(ACCOUNT, command));
    Result[] results = new Result[branchCount];
    for (int index = 0; index < branchCount; index++) {
      int version = firstVersion + index;
      long[] versions = new long[commands.size()];
      Arrays.fill(versions, version);
      DecisionKey decision =
          SampleBranch.createDecision(directory.getConfig(), 0, "commands-" + version);
      results[index] =
          new SampleBranch(directory.getConfig(), decision, commands)
              .createApplied(0, version, versions);
    }
    group.appendBlock(results);
  }

  private void awaitUncertainCommand() {
    await()
        .atMost(TIMEOUT)
        .until(
            () -> operator.readStatus(0).join().getStreamError().startsWith("COMMANDS_UNCERTAIN"));
  }
}
