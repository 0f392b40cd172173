package dev.fenceline.cli.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.fenceline.admin.receipt.LostReceipts;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.FreePorts;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.Compensation;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.Subscription;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateJson;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.config.LockFile;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.server.storage.backup.BackupManifest;
import dev.fenceline.testkit.fixture.SampleBranch;
import dev.fenceline.testkit.history.Call;
import dev.fenceline.testkit.history.HistoryHeader;
import dev.fenceline.testkit.history.HistoryWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Restores groups of real processes from old backups, as docs/restore.md describes. */
class RestoreIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Principal LEDGER = Principal.ofConsumer(0);
  private static final Principal APPLICATION = Principal.ofConsumer(1);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  private final List<Long> deliveredVersions = new CopyOnWriteArrayList<>();
  private LocalCluster cluster;
  private FencelineClient client;
  private EffectConsumer consumer;
  private Subscription subscription;

  /** The subscription's final position, or an earlier one if it has passed the running shard. */
  private Position resumePosition;

  private List<String> zones;
  private int transferCount;

  @Test
  void reportsImportsAndDeliversTheLossOfRepeatedRestores() throws Exception {
    int basePort = FreePorts.findRange(new ClusterLayout.Size(2, 1, 1, 1).getLocalPortCount());
    ClusterLayout layout =
        ClusterLayout.createLocal(2, 1, 1, 1, basePort).withApplicationConsumers(1, 1);
    try (LocalCluster started =
        LocalCluster.initialize(
            root.resolve("cluster"), layout, Map.of(Setting.MIN_FREE_DISK_BYTES, 0L))) {
      cluster = started;
      cluster.startWithoutGateway();
      Path directory = cluster.getDirectory().getRoot();
      zones =
          IntStream.range(0, 2)
              .mapToObj(group -> SampleBranch.findZone(cluster.getDirectory().getConfig(), group))
              .toList();
      try (FencelineClient opened =
              FencelineClient.open(
                  directory,
                  Principal.ofCoordinator(0),
                  ClientOptions.DEFAULTS.withTimeout(TIMEOUT));
          EffectConsumer openedConsumer = EffectConsumer.open(directory, APPLICATION)) {
        client = opened;
        consumer = openedConsumer;
        subscription = consumer.subscribe(Position.createStart(0), this::recordVersions);
        commitTransfers(4);
        runCommand("backup", "--group=0", "--output", getBackup(0)).getOutput();
        importFromTheExternalService();
        waitForAnotherAcceptance(directory);

        resumeAnIntactShardWithoutADeclaration();
        importFromAnotherGroupAndFiles();
        saveReceiptsAfterAFailingGroup();
      }
    }
  }

  private void importFromTheExternalService() throws Exception {
    Outcome.Committed first = commitBranch(0, "rival", createLease(0), createCommand(1, "first"));
    Outcome.Committed replaced = commitBranch(0, "replaced", createLease(300));
    Outcome.Committed replacement =
        commitBranch(
            0,
            "replacement",
            new Effect.ReleaseLease(zones.get(0) + "/berth", 300, "vessel"),
            createLease(300));
    DecisionId aborted = client.createDecisionId(zones.get(0), "aborted");
    client.abort(aborted).join();
    commitTransfers(40);
    awaitDelivery();
    restoreGroup(0, /* isLedgerRunning= */ true);

    CommandResult audit = runCommand("audit");
    assertThat(audit.exitCode()).isEqualTo(1);
    assertThat(audit.output())
        .contains(
            "ALARM: group=0 was restored",
            "the external service holds 24 outcomes and 43 parts",
            "group=1 holds 20 outcomes and 21 parts")
        .doesNotContain("fork", "MISSING", "UNREACHABLE");
    assertThat(runCommand("group", "repair", "--group=0").errors()).contains("accept-restore");
    assertThat(runCommand("cluster", "status").output()).contains("ALARM: group=0 was restored");
    await().atMost(TIMEOUT).until(() -> runCommand("external", "status").exitCode() == 1);
    assertThatThrownBy(() -> commitBranch(0, "rival", createCommand(0, "second")))
        .hasMessageContaining("RESTORE_PENDING");
    assertThatThrownBy(() -> client.readOutcome(first.decision()).join())
        .hasMessageContaining("RESTORE_PENDING");

    cluster.stopMember(LEDGER);
    CommandResult refused = runCommand("group", "accept-restore", "--group=0", "--timeout-ms=3000");
    assertThat(refused.exitCode()).isEqualTo(1);
    assertThat(refused.output()).contains("UNREACHABLE: the external service");
    assertLogEndsOriginalHistory();
    cluster.start(List.of(LEDGER));
    CommandResult unverified = runCommand("group", "accept-restore", "--group=0");
    assertThat(unverified.exitCode()).isEqualTo(1);
    assertThat(unverified.output()).contains("its data may be an old copy");
    cluster.stopMember(LEDGER);
    runCommand("member", "edit", LEDGER, "--groups=1").getOutput();
    CommandResult unassigned = runCommand("group", "accept-restore", "--group=0");
    assertThat(unassigned.exitCode()).isEqualTo(1);
    assertThat(unassigned.output())
        .contains("UNREACHABLE: the external service: group=0 has no shard");
    runCommand("member", "edit", LEDGER, "--groups=0,1").getOutput();
    startLedgerWithCurrentData();
    assertThat(runCommand("group", "accept-restore", "--group=0").getOutput())
        .contains("NOT ASKED: " + APPLICATION, "Accepted");
    assertThat(runCommand("group", "accept-restore", "--group=0").getOutput())
        .contains("already accepted");
    subscribeAgain();

    assertKeepsWinner(first);
    assertThat(client.readOutcome(aborted).join()).containsInstanceOf(Outcome.Aborted.class);
    assertThat(
            client
                .commit(
                    client.createDecisionId(zones.get(0), "double-booking"),
                    List.of(Branch.of(createLease(0))))
                .join())
        .isInstanceOf(Outcome.Rejected.class);
    assertThat(client.compensate(first.decision()).join().status())
        .isEqualTo(Compensation.Status.REVERSED);
    // The two leases differ only in their imported origins.
    assertThat(List.of(replaced, replacement, replaced))
        .map(outcome -> client.compensate(outcome.decision()).join().status())
        .containsExactly(
            Compensation.Status.INFEASIBLE,
            Compensation.Status.REVERSED,
            Compensation.Status.REVERSED);
    commitTransfers(40);
    assertHealthy();
    assertEachVersionIsDelivered();
  }

  private static void waitForAnotherAcceptance(Path directory) throws IOException {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    CommandLine command = new CommandLine(new AcceptRestoreCommand()).setOut(writer).setErr(writer);
    CompletableFuture<Integer> exitCode;
    try (LockFile _ = LockFile.tryAcquire(directory, "restore.lock")) {
      exitCode =
          CompletableFuture.supplyAsync(
              () -> command.execute("--group=0", "--directory=" + directory));
      await()
          .atMost(TIMEOUT)
          .until(() -> exitCode.isDone() || output.toString().contains("Waiting for another"));
      assertThat(exitCode).isNotDone();
    }
    assertThat(exitCode).succeedsWithin(TIMEOUT).isEqualTo(0);
  }

  /** A restarted shard that has run every lost command stops only at a new one. */
  private void resumeAnIntactShardWithoutADeclaration() throws Exception {
    commitBranch(0, "delivered", createCommand(0, "before the restore"));
    commitTransfers(1);
    awaitDelivery();
    restoreGroup(0, /* isLedgerRunning= */ true);
    cluster.stopMember(LEDGER);
    cluster.start(List.of(LEDGER));

    assertThat(
            runCommand("group", "accept-restore", "--group=0", "--accept-loss=0:consumer-0")
                .getOutput())
        .contains("its data may be an old copy")
        .doesNotContain("MISSING");
    subscribeAgain();
    commitTransfers(1);
    assertHealthy();
    commitBranch(0, "new", createCommand(0, "after the restore"));
    await()
        .atMost(TIMEOUT)
        .until(() -> runCommand("external", "status").output().contains("COMMANDS_UNCERTAIN"));
    cluster.stopMember(LEDGER);
    startLedgerWithCurrentData();
    commitTransfers(1);
    assertHealthy();
    assertThat(runCommand("external", "record", "--group=0").getOutput())
        .containsOnlyOnce("before the restore")
        .containsOnlyOnce("after the restore");
    assertEachVersionIsDelivered();
  }

  /** Afterward the subscription's position is in the new history, so its sequence is comparable. */
  private void assertEachVersionIsDelivered() {
    await()
        .atMost(TIMEOUT)
        .failFast(() -> assertThat(subscription.getTermination()).isNotDone())
        .until(() -> deliveredVersions.contains((long) transferCount));
    assertThat(deliveredVersions)
        .isEqualTo(LongStream.rangeClosed(1, transferCount).boxed().toList());
  }

  /** The same backup again, after commits that the external service has not received. */
  private void importFromAnotherGroupAndFiles() throws Exception {
    Outcome.Committed reversed = commitBranch(0, "reversed", createLease(200));
    commitTransfers(1);
    awaitDelivery();
    cluster.stopMember(LEDGER);
    Outcome reversal = client.compensate(reversed.decision()).join().outcome().orElseThrow();
    Outcome.Committed remote = commitBranch(0, "remote", createCommand(1, "first"));
    Outcome.Committed certified =
        commitBranch(
            0,
            "certified",
            createCommand(0, "first"),
            new Effect.PostLedgerLine(zones.get(1) + "/fees", 5, 0, ""));
    Outcome.Committed recorded = commitBranch(1, "recorded", createLease(100));
    Effect[] lateEffects = {
      new Effect.PostLedgerLine(zones.get(0) + "/late", 7, 0, ""), createCommand(0, "late")
    };
    Outcome.Committed late = commitBranch(1, "late", lateEffects);
    client.awaitApplied(remote).join();
    var withheld =
        (Outcome.Certified) client.abort(client.createDecisionId(zones.get(0), "withheld")).join();

    Path history = writeHistory(recorded, createLease(100));
    restoreGroup(0, /* isLedgerRunning= */ false);
    startLedgerWithCurrentData();

    assertThat(
            runCommand(
                    "group",
                    "accept-restore",
                    "--group=0",
                    "--certificate",
                    writeCertificate(certified),
                    writeCertificate((Outcome.Certified) reversal),
                    "--history",
                    history)
                .getOutput())
        .doesNotContain("name=\"remote\"")
        .containsPattern("REPAIRED: .* name=\"recorded\"")
        .containsOnlyOnce("MISSING EFFECTS: the compensation of")
        .containsPattern("(?s)(MISSING EFFECTS: the decision.*){2}")
        .doesNotContainPattern("(?s)(MISSING EFFECTS: the decision.*){3}")
        .contains(
            "name=\"certified\" has committed, but a restore has lost its effects in group=0");
    assertKeepsWinner(remote);
    assertKeepsWinner(certified);
    assertThat(client.readResource(zones.get(0) + "/berth").join().leases()).hasSize(2);
    assertThatThrownBy(() -> client.awaitApplied(certified).join())
        .hasMessageContaining("EFFECTS_LOST");
    assertThatThrownBy(() -> client.compensate(reversed.decision()).join())
        .hasMessageContaining("EFFECTS_LOST");
    assertThat(client.explainDecision(certified.decision()).join().reasons())
        .anyMatch(reason -> reason.startsWith("A restore of group 0 has lost effects"));
    assertThat(client.compensate(recorded.decision()).join().status())
        .isEqualTo(Compensation.Status.REVERSED);
    assertThat(client.compensate(certified.decision()).join().status())
        .isEqualTo(Compensation.Status.REVERSED);
    assertThat(client.readResource(zones.get(1) + "/fees").join().balance()).isZero();
    assertThat(client.readResource(zones.get(0) + "/berth").join().leases()).hasSize(1);
    repairAfterResumption(late, lateEffects);
    subscribeAgain();
    assertSubscriptionFails("does not cover this consumer's position");
    commitTransfers(4);
    assertHealthy();
    recordLostCertificateAfterResumption(withheld);
    checkReconstructedOutcome(
        remote, createCommand(1, "first"), List.of(certified, (Outcome.Committed) reversal));
  }

  private void repairAfterResumption(Outcome.Committed late, Effect... effects) throws IOException {
    CommandResult withoutHistory = runCommand("group", "repair", "--group=0");
    assertThat(withoutHistory.exitCode()).isEqualTo(1);
    assertThat(withoutHistory.output()).containsPattern("name=\"late\".* no history");

    for (int runCount = 0; runCount < 2; runCount++) {
      assertThat(
              runCommand("group", "repair", "--group=0", "--history", writeHistory(late, effects))
                  .getOutput())
          .contains("name 4 lost parts, of which 2 are repaired");
      assertThat(client.readResource(effects[0].resource()).join().balance()).isEqualTo(7);
    }
    try (var ledger = new LedgerClient(cluster.getDirectory(), Principal.OPERATOR, TIMEOUT)) {
      assertThat(
              ledger
                  .readCommandState(
                      effects[1].resource(), late.decision().toKey(), late.commitTimestamp())
                  .join()
                  .getState())
          .isEqualTo(CommandState.COMMAND_UNKNOWN);
    }
    for (int callCount = 0; callCount < 2; callCount++) {
      assertThat(client.compensate(late.decision()).join().status())
          .isEqualTo(Compensation.Status.REVERSED);
      assertThat(client.readResource(effects[0].resource()).join().balance()).isZero();
    }
  }

  /** The missing parts of {@code incompleteCommits} must be the only violations. */
  private void checkReconstructedOutcome(
      Outcome.Committed original, Effect effect, List<Outcome.Committed> incompleteCommits)
      throws IOException {
    var reconstructed =
        (Outcome.Committed) client.readOutcome(original.decision()).join().orElseThrow();
    CommandResult check =
        runCommand(
            "check",
            "--history",
            writeHistory(original, effect),
            writeHistory(reconstructed, effect));
    assertThat(check.output().lines()).filteredOn(line -> line.matches("P[2-6] .*: ok")).hasSize(5);
    assertThat(check.output())
        .containsOnlyOnce("VIOLATED")
        .contains("VIOLATED, count=" + incompleteCommits.size() + "\n");
    for (Outcome.Committed commit : incompleteCommits) {
      assertThat(check.output())
          .contains(
              "commit_timestamp=" + commit.commitTimestamp() + ", which group=0 has not applied");
    }
  }

  /** Group 1 now refuses the new blocks of that history, although no loss is accepted. */
  private void assertLogEndsOriginalHistory() {
    await().atMost(TIMEOUT).until(() -> client.getConfig().log().getRestartEpoch(0) > 0);
    assertThat(client.getConfig().log().listRestores(0)).isEmpty();
  }

  private void recordLostCertificateAfterResumption(Outcome.Certified lost) throws IOException {
    ByteString receipt = lost.certificate().getProof().getReceipts(0);
    String hash = Digests.formatHex(Digests.computeDigest(Digests.Domain.RECEIPT, receipt));
    assertThat(readPublishedLostReceipts()).doesNotContain(hash);
    assertThat(
            runCommand(
                    "group", "accept-restore", "--group=0", "--certificate", writeCertificate(lost))
                .getOutput())
        .contains("IMPORTED LATE", "already accepted");
    assertThat(client.readOutcome(lost.decision()).join())
        .containsInstanceOf(Outcome.Aborted.class);
    assertThat(readPublishedLostReceipts()).contains(hash);
  }

  /** Returns the list that the next key replacement in group 0 would name. */
  private List<String> readPublishedLostReceipts() throws IOException {
    Path directory = cluster.getDirectory().getRoot();
    String digest = Digests.formatHex(LostReceipts.publishRecord(directory, 0));
    return Files.readAllLines(directory.resolve("receipts/lost-" + digest + ".txt"));
  }

  private void saveReceiptsAfterAFailingGroup() throws IOException {
    Path receipts = Files.createDirectories(cluster.getDirectory().getRoot().resolve("receipts"));
    Files.writeString(receipts.resolve("group-0.txt"), "another format\n");

    CommandResult save = runCommand("certificate", "save-receipts");

    assertThat(save.exitCode()).isEqualTo(1);
    assertThat(save.errors()).contains("group-0.txt does not start with", "groups [0]");
    assertThat(save.output()).contains("group-1.txt has the receipts through");
  }

  private void restoreGroup(int group, boolean isLedgerRunning) throws Exception {
    List<Principal> replicas =
        cluster.listMembers().stream().filter(member -> member.isReplicaOf(group)).toList();
    long headSequence = consumer.readHead(group, TIMEOUT).join().getSequence();
    await().atMost(TIMEOUT).until(() -> subscription.getPosition().getSequence() >= headSequence);
    resumePosition = subscription.getPosition();
    if (isLedgerRunning) {
      await()
          .atMost(TIMEOUT)
          .until(() -> readLedgerSequence(group) >= resumePosition.getSequence());
    }
    cluster.kill(replicas);
    for (Principal replica : replicas) {
      DurableFiles.deleteRecursively(cluster.getDirectory().getDataDirectory(replica));
    }
    long sequence =
        BackupManifest.readManifest(getBackup(group), client.getConfig().clusterId())
            .certifiedSequence();
    runCommand(
            "restore",
            "--group",
            group,
            "--input",
            getBackup(group),
            "--restart-group",
            "--accept-loss-after",
            sequence)
        .getOutput();
    cluster.start(replicas);
    assertSubscriptionFails("RESTORE_PENDING");
    Position finalPosition = subscription.getPosition();
    if (!isLedgerRunning || readLedgerSequence(group) >= finalPosition.getSequence()) {
      resumePosition = finalPosition;
    }
  }

  /** An import covers no consumer position beyond the shard's record. */
  private long readLedgerSequence(int group) {
    try (var ledger = new LedgerClient(cluster.getDirectory(), Principal.OPERATOR, TIMEOUT)) {
      return ledger.readStatus(group).join().getSequence();
    }
  }

  private void startLedgerWithCurrentData() throws Exception {
    runCommand("external", "recover", "--index=0", "--group=0", "--commands=execute").getOutput();
    cluster.start(List.of(LEDGER));
  }

  private void subscribeAgain() {
    subscription = consumer.subscribe(resumePosition, this::recordVersions);
  }

  private void assertSubscriptionFails(String expectedMessage) {
    assertThatThrownBy(
            () -> subscription.getTermination().get(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
        .hasMessageContaining(expectedMessage);
  }

  private void assertKeepsWinner(Outcome.Committed expected) {
    Outcome rival =
        client.commit(expected.decision(), List.of(Branch.of(createCommand(0, "second")))).join();
    assertThat(rival)
        .isInstanceOfSatisfying(
            Outcome.Certified.class,
            outcome ->
                assertThat(
                        StreamBlock.parseResult(outcome.certificate().getIncluded().getResult())
                            .getVerdict()
                            .getOutcome()
                            .getBranchId())
                    .isEqualTo(expected.branchId().bytes()));
  }

  private void assertHealthy() {
    awaitDelivery();
    await().atMost(TIMEOUT).untilAsserted(() -> runCommand("external", "status").getOutput());
    assertThat(runCommand("audit").getOutput()).contains("Accepted: group=0", "No conflict");
  }

  private void awaitDelivery() {
    for (String zone : zones) {
      assertThat(client.readResource(zone + "/account").join().balance()).isEqualTo(transferCount);
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  runCommand("external", "read", zone + "/account")
                          .parseOutput()
                          .path("balance")
                          .asInt()
                      == transferCount);
    }
  }

  /** Commits decisions that post to both groups, with alternating homes. */
  private void commitTransfers(int commitCount) {
    for (int index = 0; index < commitCount; index++) {
      commitBranch(
          index % 2,
          "transfer-" + transferCount++,
          zones.stream()
              .map(zone -> new Effect.PostLedgerLine(zone + "/account", 1, 0, ""))
              .toArray(Effect[]::new));
    }
  }

  private Outcome.Committed commitBranch(int homeGroup, String name, Effect... effects) {
    Outcome outcome =
        client
            .commit(
                client.createDecisionId(zones.get(homeGroup), name), List.of(Branch.of(effects)))
            .join();
    assertThat(outcome).isInstanceOf(Outcome.Committed.class);
    return (Outcome.Committed) outcome;
  }

  private Path writeCertificate(Outcome.Certified outcome) throws IOException {
    return Files.writeString(
        Files.createTempFile(root, "certificate", ".json"),
        CertificateJson.formatCertificate(outcome.certificate()).toString());
  }

  private Path writeHistory(Outcome.Committed committed, Effect... effects) throws IOException {
    Path file = Files.createTempDirectory(root, "history").resolve("history.jsonl");
    ByteString branchId = committed.branchId().bytes();
    try (HistoryWriter writer = new HistoryWriter(file, new HistoryHeader("run", 0, 0, false))) {
      writer.writeCall(
          new Call.Commit(
              new Call.Span(0, 1, 2),
              committed.decision().toKey(),
              1,
              List.of(new Call.Branch(branchId, List.of(effects))),
              new Call.Outcome(
                  Call.Status.COMMITTED,
                  branchId,
                  committed.commitTimestamp(),
                  committed.certificate(),
                  "")));
    }
    return file;
  }

  private void recordVersions(Delivery delivery) {
    delivery.listBranches().stream()
        .flatMap(branch -> branch.effects().stream())
        .filter(delivered -> delivered.effect() instanceof Effect.PostLedgerLine)
        .forEach(delivered -> deliveredVersions.add(delivered.version()));
    consumer.acknowledge(delivery.position());
  }

  private Effect createLease(long start) {
    return new Effect.AcquireLease(zones.get(0) + "/berth", start, start + 10, "vessel");
  }

  private Effect createCommand(int group, String command) {
    return new Effect.ExternalCommand(zones.get(group) + "/crane", command);
  }

  private Path getBackup(int group) {
    return root.resolve("backup-" + group);
  }

  private CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(arguments), Stream.of("--directory", cluster.getDirectory().getRoot()))
            .toArray());
  }
}
