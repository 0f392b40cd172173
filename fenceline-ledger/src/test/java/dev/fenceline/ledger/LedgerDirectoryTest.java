package dev.fenceline.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.StateCopy;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.wire.LedgerRecovery;
import dev.fenceline.protocol.wire.Outage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LedgerDirectoryTest {
  private static final LedgerRecovery RECOVERY =
      LedgerRecovery.newBuilder().setThroughSequence(9).setEndEpoch(1).build();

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
    ledgerDirectory.recoverGroup(
        0, LedgerRecovery.newBuilder().setThroughSequence(9).build(), true);
    assertThat(recoverGroup(true).getHasLostEntries()).isTrue();
  }

  @Test
  void refusesToExecuteTheCommandsOfAnUnfinishedSkip() throws IOException {
    LedgerRecovery skip = RECOVERY.toBuilder().setSkipsCommands(true).build();
    ledgerDirectory.recoverGroup(0, skip, true);
    String[] fileNames = groupDirectory.resolve("..").toFile().list();

    assertThatThrownBy(() -> recoverGroup(true))
        .hasMessageContaining("unfinished `--commands skip` through sequence=9");
    assertThat(readLastRecovery()).isEqualTo(skip);
    assertThat(groupDirectory.resolve("..").toFile().list()).containsExactlyInAnyOrder(fileNames);

    ledgerDirectory.recoverGroup(0, skip, true);
    assertThat(recoverGroup(false).getSkipsCommands()).isFalse();
  }

  @Test
  void refusesToShortenAnUnfinishedSkip() throws IOException {
    LedgerRecovery skip = RECOVERY.toBuilder().setSkipsCommands(true).build();
    LedgerRecovery shorter = skip.toBuilder().setThroughSequence(8).build();
    ledgerDirectory.recoverGroup(0, skip, true);

    assertThatThrownBy(() -> ledgerDirectory.recoverGroup(0, shorter, true, true))
        .hasMessageContaining("unfinished `--commands skip` through sequence=9");
    ledgerDirectory.recoverGroup(0, skip, true, true);
    // The head of a restored group can be lower.
    ledgerDirectory.recoverGroup(0, shorter, true, false);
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
    ledgerDirectory.installCopy(new StateCopy(new Position(0, 9, 0, ""), List.of(), 1, 0, 0));
    try (GroupLedger ledger = openLedger()) {
      assertThat(ledger.getDurableState().getStatus().getOutagesList()).containsExactly(outage);
    }
  }

  private LedgerRecovery recoverGroup(boolean keepsIntactPrefix) throws IOException {
    ledgerDirectory.recoverGroup(0, RECOVERY, keepsIntactPrefix);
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
}
