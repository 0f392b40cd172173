package dev.fenceline.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.fenceline.admin.membership.ChangePublisher;
import dev.fenceline.admin.receipt.ExpiringReceipts;
import dev.fenceline.admin.receipt.LostReceipts;
import dev.fenceline.admin.receipt.ReceiptDownload;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.ScriptedReplicasFixture;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.ReceiptPin;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.testkit.fixture.StreamSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the commands that take a replica out of its group refuse. */
class ReplacementChecksIT extends ScriptedReplicasFixture {
  @BeforeEach
  void grantLocks() {
    setStatuses(sources, _ -> {});
  }

  @Test
  void refusesToReplaceAReplicaWhileTwoOthersFetchTheHistory() throws IOException {
    setStatuses(sources.subList(5, 7), status -> status.setMissingHistoryBlockCount(1));
    String host = directory.getConfig().getMember(Principal.ofReplica(0, 0)).host();
    Files.createDirectory(ClusterDirectory.getBundleRoot(root));

    assertRefused("still fetching", "member", "rotate", "replica-0-0");
    assertRefused("still fetching", "cluster", "replace-host", "--old", host, "--new", "127.0.0.2");
  }

  @Test
  void refusesToMoveARunningReplicaWithoutItsData() {
    assertRefused("copy its data", "member", "rotate", "replica-0-0", "--host", "127.0.0.2");
  }

  @Test
  void refusesToReplaceAKeyOfAForkedGroup() {
    Evidence evidence = forkGroup();
    setStatuses(sources.subList(6, 7), status -> status.addEvidence(evidence));

    assertRefused("has forked", "member", "rotate", "replica-0-0");
  }

  @Test
  void refusesToExpireAKeySetWhoseFirstReceiptIsNotSaved() throws IOException {
    group.appendBlock();
    ByteString parent = group.getBlock(group.appendBlock()).receiptBytes();
    ByteString pinned = group.getBlock(group.appendBlock()).receiptBytes();
    ReceiptPin.Builder pin = createPin(group, 3);
    directory = directory.withConfig(replaceKey(replaceKey(directory.getConfig(), 5, pin), 6, pin));
    directory.saveClusterFile();
    Files.write(
        Files.createDirectory(root.resolve("receipts")).resolve("group-0.txt"),
        List.of(
            "fenceline-receipts 1",
            Base64.getEncoder().encodeToString(parent.toByteArray()),
            Base64.getEncoder().encodeToString(pinned.toByteArray())));

    pruneBlocks(1);
    assertRefused("has a gap after sequence=0", "member", "rotate", "replica-0-0");
  }

  @Test
  void namesTheRecordedLostReceiptsInTheReplacement() throws IOException {
    try (var lostReceipts = new LostReceipts(root, 0)) {
      lostReceipts.addHash(ByteString.copyFrom(new byte[Digests.SIZE]));
    }

    // The scripted replicas report no pin.
    assertThat(runOnCluster("member", "rotate", "replica-0-0", "--timeout-ms=1000").errors())
        .contains("is retired");

    assertThat(directory.reloadFiles().getConfig().log().collectLostReceiptsDigests(0))
        .containsExactly(LostReceipts.publishRecord(root, 0));
  }

  @Test
  void refusesToExpireAKeySetWhoseLostReceiptsAreNotRecorded() throws Exception {
    group.appendBlock();
    group.restoreInPlace(1);
    ReceiptPin.Builder pin = createPin(group, group.getHeadSequence());
    ReceiptDownload.saveReceipts(directory, Principal.OPERATOR, 0, Duration.ofMinutes(1));
    directory = directory.withConfig(replaceKey(replaceKey(directory.getConfig(), 5, pin), 6, pin));
    directory.saveClusterFile();

    assertRefused("has no record of them", "member", "rotate", "replica-0-0", "--timeout-ms=5000");

    try (var lostReceipts = new LostReceipts(root, 0)) {
      lostReceipts.addRestore(group.getBlock(2).receipt().getEpoch());
    }
    ExpiringReceipts.checkLostReceipts(directory, Principal.ofReplica(0, 0));
  }

  @Test
  void advisesAgainstARepetitionIfOnlyTheSaveOfTheReceiptsFails() throws IOException {
    Files.writeString(Files.createDirectory(root.resolve("receipts")).resolve("group-0.txt"), "?");
    reportPin();

    assertThat(runOnCluster("member", "rotate", "replica-0-0", "--timeout-ms=3000").errors())
        .contains("a repetition would replace the key again");
  }

  @Test
  void bundlesNoRetiredKeyWhenItCompletesTheReplacementOfAnotherDirectory() throws IOException {
    Path keyFile = directory.getSigningKeyFile(Principal.ofReplica(0, 0));
    String retiredKey = Files.readString(keyFile);
    // The scripted replicas report no pin.
    assertThat(runOnCluster("member", "rotate", "replica-0-0", "--timeout-ms=1000").errors())
        .contains("is retired");
    Files.writeString(keyFile, retiredKey);
    DurableFiles.deleteRecursively(root.resolve("members"));
    reportPin();

    CommandResult result = runOnCluster("member", "rotate", "replica-0-0", "--timeout-ms=3000");

    assertThat(root.resolve("members")).doesNotExist();
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errors()).contains("lacks the new keys of replica-0-0");
    assertThat(directory.reloadFiles().getConfig().log().findLastReplacement(0).pin()).isNotNull();
  }

  @Test
  void publishesARestoreAfterAnotherCommandReleasesTheDirectory() throws Exception {
    var change = MembershipChanges.createRestoreChange(0, 1_000, 0);
    var publication =
        new FutureTask<>(
            () ->
                ChangePublisher.publishChange(
                    directory, 0, change, _ -> true, Duration.ofMinutes(1)));
    try (var _ = directory.acquireMembershipLock()) {
      Thread thread = Thread.ofPlatform().start(publication);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> publication.isDone() || thread.getState() == Thread.State.TIMED_WAITING);
    }
    assertThat(publication.get().log().getRestartEpoch(0)).isEqualTo(1_000);
  }

  private void reportPin() {
    setStatuses(
        sources,
        status ->
            status
                .getPinBuilder()
                .setStartEpoch(directory.reloadFiles().getConfig().log().getKeyEpoch(0)));
    group.appendBlock();
  }

  private void assertRefused(String expectedError, Object... arguments) {
    CommandResult result = runOnCluster(arguments);
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errors()).contains(expectedError);
    assertThat(directory.reloadFiles().getConfig()).isEqualTo(directory.getConfig());
  }

  private static void setStatuses(
      List<StreamSource> replicas, Consumer<ReplicaStatus.Builder> filter) {
    replicas.forEach(
        source ->
            source.setStatusFilter(status -> filter.accept(status.setHasMembershipLock(true))));
  }
}
