package dev.fenceline.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.stream.StateCopier;
import dev.fenceline.ledger.LedgerDirectory.RecoveryRequest;
import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.LedgerRecovery;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.Outage;
import dev.fenceline.protocol.wire.Receipt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class LedgerDirectoryTest {
  private static final LedgerRecovery RECOVERY =
      LedgerRecovery.newBuilder().setThroughSequence(9).setEndEpoch(1).build();

  private static final StateCopier.Copy COPY =
      new StateCopier.Copy(new Position(0, 9, 0, ""), 1, 0, 0, 0, Optional.empty());
  private static final long RESTART_EPOCH = 1_000;

  private LedgerDirectory ledgerDirectory;
  private Path groupDirectory;

  @BeforeEach
  void formatDirectory(@TempDir Path root) throws IOException {
    ClusterDirectory directory =
        new ClusterGenerator(ClusterLayout.createLocal(1, 1, 1, 1, 15_900), Map.of())
            .writeTo(root.resolve("cluster"));
    Principal shard = Principal.ofConsumer(0);
    groupDirectory = directory.getDataDirectory(shard).resolve("group-0");
    ledgerDirectory = new LedgerDirectory(directory, shard);
    ledgerDirectory.format();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksARecoveryThatDiscardsEntriesAndEachOneThatSupersedesIt(boolean isRebuild)
      throws IOException {
    assertThat(recoverGroup(true).getHasLostEntries()).isFalse();
    if (!isRebuild) {
      Path segment = groupDirectory.resolve("00000000000000000001.journal");
      byte[] bytes = Files.readAllBytes(segment);
      bytes[bytes.length - 1] ^= 1;
      Files.write(segment, bytes);
    }
    assertThat(recoverGroup(!isRebuild).getHasLostEntries()).isTrue();
    assertThat(recoverGroup(true).getHasLostEntries()).isTrue();
  }

  @Test
  void marksTheRecoveryOfAMissingDirectory() throws IOException {
    Files.move(groupDirectory, groupDirectory.resolveSibling("moved"));
    assertThat(recoverGroup(true).getHasLostEntries()).isTrue();
  }

  @Test
  void marksARecoveryThatSupersedesAnUnfinishedOneOfAnEarlierRelease() throws IOException {
    ledgerDirectory.recoverGroup(0, new RecoveryRequest(false, 9, null, true, List.of()));
    assertThat(recoverGroup(true).getHasLostEntries()).isTrue();
  }

  @Test
  void refusesToExecuteTheCommandsOfAnUnfinishedSkip() throws IOException {
    LedgerRecovery skip = RECOVERY.toBuilder().setSkipsCommands(true).build();
    skipCommands(9, createHead(9));
    String[] fileNames = groupDirectory.resolve("..").toFile().list();

    assertThatThrownBy(() -> recoverGroup(true))
        .hasMessageContaining("unfinished `--commands skip` through sequence=9");
    assertThat(readLastRecovery()).isEqualTo(skip);
    assertThat(groupDirectory.resolve("..").toFile().list()).containsExactlyInAnyOrder(fileNames);

    skipCommands(9, createHead(9));
    assertThat(recoverGroup(false).getSkipsCommands()).isFalse();
  }

  @Test
  void refusesToShortenAnUnfinishedSkip() throws IOException {
    skipCommands(9, createHead(9));

    assertThatThrownBy(() -> skipCommands(8, createHead(12)))
        .hasMessageContaining("unfinished `--commands skip` through sequence=9");
    skipCommands(9, createHead(12));
    // The head of a restored group can be lower.
    skipCommands(8, createHead(8));
  }

  /** The restore has kept block 2, and blocks 5 and 6 have commands from after its acceptance. */
  @ParameterizedTest
  @CsvSource({"1, 2", "4, 4"})
  void endsASkipBeforeTheNewCommandsOfARestoredGroup(long throughSequence, long expectedSequence)
      throws IOException {
    skipCommands(9, createHead(9));
    Receipt.Builder head = createHead(6).setEpoch(100);
    head.addRestoresBuilder().setRestartEpoch(100).setKeptSequence(2);

    skipCommands(throughSequence, head);

    assertThat(readLastRecovery().getThroughSequence()).isEqualTo(expectedSequence);
  }

  @Test
  void keepsTheOutagesAcrossACopyOfTheState() throws IOException {
    Outage outage =
        Outage.newBuilder()
            .setResource("T01/quay/crane")
            .setIsDown(true)
            .setReason("hoist")
            .build();
    try (GroupLedger ledger = openLedger()) {
      ledger.setOutage(outage);
    }
    installCopy(COPY, List.of());
    try (GroupLedger ledger = openLedger()) {
      assertThat(ledger.getDurableState().getStatus().getOutagesList()).containsExactly(outage);
    }
  }

  @Test
  void appliesOutageChangesInARecoveryAndInACopy() throws IOException {
    Outage crane = Outage.newBuilder().setResource("T01/quay/crane").setIsDown(true).build();
    Outage gate = crane.toBuilder().setResource("T01/quay/gate").build();
    ledgerDirectory.recoverGroup(
        0, new RecoveryRequest(true, 9, createHead(9).build(), true, List.of(crane)));
    try (GroupLedger ledger = openLedger()) {
      assertThat(ledger.getDurableState().getStatus().getOutagesList()).containsExactly(crane);
    }
    installCopy(COPY, List.of(gate, crane.toBuilder().clearIsDown().build()));
    try (GroupLedger ledger = openLedger()) {
      assertThat(ledger.getDurableState().getStatus().getOutagesList()).containsExactly(gate);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1000, 0"})
  void adoptsTheOutagesOfARestoredGroupOnlyIfTheJournalPrecedesThem(
      long journalEpoch, int expectedOutageCount) throws IOException {
    var position = new Position(0, 300, journalEpoch, "");
    installCopy(new StateCopier.Copy(position, 1, 0, 0, 0, Optional.empty()), List.of());
    FailoverState.Builder replicated = FailoverState.newBuilder().setRestartEpoch(RESTART_EPOCH);
    replicated
        .getOutagesBuilder()
        .setSequence(30)
        .addOutagesBuilder()
        .setResource("T01/quay/crane")
        .setIsDown(true);
    Receipt head = createSuspendedHead(310).clearIsSuspended().build();

    LedgerStatus status =
        ledgerDirectory.recoverGroup(
            0, new RecoveryRequest(true, 310, head, true, List.of(), replicated.build()));

    assertThat(status.getOutagesList()).hasSize(expectedOutageCount);
  }

  @Test
  void appliesASkipDuringASuspensionOnlyToThatRestoreOrALaterOne() throws IOException {
    skipCommands(9, createSuspendedHead(9));
    try (GroupLedger ledger = openLedger()) {
      assertThatThrownBy(() -> ledger.onPositionVerified(0))
          .hasMessageStartingWith("COMMANDS_UNCERTAIN");
      ledger.onPositionVerified(RESTART_EPOCH);
      ledger.onPositionVerified(RESTART_EPOCH + 1);
    }
  }

  @Test
  void shortensTheSkipOfAnAbandonedRestoreButNotAnEarlierOne() throws IOException {
    skipCommands(4, createHead(4));
    skipCommands(9, createSuspendedHead(9));

    assertThatThrownBy(() -> recoverGroup(true)).hasMessageContaining("unfinished");
    assertThatThrownBy(() -> skipCommands(3, createHead(12))).hasMessageContaining("unfinished");
    skipCommands(4, createHead(12));
    try (GroupLedger ledger = openLedger()) {
      ledger.onPositionVerified(0);
      assertThat(ledger.getDurableState().getRecoveries().getSkipEndSequence()).isEqualTo(4);
    }
  }

  private void skipCommands(long throughSequence, Receipt.Builder head) throws IOException {
    ledgerDirectory.recoverGroup(
        0, new RecoveryRequest(true, throughSequence, head.build(), true, List.of()));
  }

  private static Receipt.Builder createHead(long sequence) {
    return Receipt.newBuilder().setSequence(sequence);
  }

  private static Receipt.Builder createSuspendedHead(long sequence) {
    Receipt.Builder head = createHead(sequence).setEpoch(RESTART_EPOCH).setIsSuspended(true);
    head.addRestoresBuilder().setRestartEpoch(RESTART_EPOCH);
    return head;
  }

  private LedgerRecovery recoverGroup(boolean keepsIntactPrefix) throws IOException {
    ledgerDirectory.recoverGroup(
        0, new RecoveryRequest(false, 9, createHead(9).build(), keepsIntactPrefix, List.of()));
    return readLastRecovery();
  }

  private GroupLedger openLedger() throws IOException {
    return ledgerDirectory.openGroup(0, new GroupLedger.Options(Duration.ofDays(1)), Runnable::run);
  }

  private LedgerRecovery readLastRecovery() throws IOException {
    try (GroupLedger ledger = openLedger()) {
      return ledger.getDurableState().getStatus().getRecoveriesList().getLast();
    }
  }

  private void installCopy(StateCopier.Copy copy, List<Outage> outageChanges) throws IOException {
    try (GroupState state = ledgerDirectory.createCopyStore(0)) {
      ledgerDirectory.installCopy(copy, state, outageChanges, FailoverState.getDefaultInstance());
    }
  }
}
