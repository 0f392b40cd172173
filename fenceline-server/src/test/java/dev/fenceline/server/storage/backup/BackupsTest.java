package dev.fenceline.server.storage.backup;

import static dev.fenceline.server.storage.StorageFixture.CLUSTER_ID;
import static dev.fenceline.server.storage.StorageFixture.REPLICA;
import static dev.fenceline.server.storage.StorageFixture.findFiles;
import static dev.fenceline.server.storage.StorageFixture.flipBit;
import static dev.fenceline.server.storage.StorageFixture.formatDirectory;
import static dev.fenceline.server.storage.StorageFixture.openDirectory;
import static dev.fenceline.server.storage.StorageFixture.replayLog;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.StoredHistory;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.DurableFiles;
import dev.fenceline.server.storage.RestartMarker;
import dev.fenceline.server.storage.StateStore;
import dev.fenceline.server.storage.StorageFixture;
import dev.fenceline.server.storage.log.FileLog;
import dev.fenceline.server.storage.rocks.RocksStateStore;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.HexFormat;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupsTest {
  private static final byte[] KEY = StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, 5);
  private static final byte[] VALUE = {1, 2, 3};

  @TempDir Path path;

  private final StorageFixture fixture = new StorageFixture();
  private Path backup;
  private BackupManifest manifest;

  @BeforeEach
  void backUpAnOpenReplica() throws Exception {
    backup = path.resolve("backup");
    try (DataDirectory data = formatDirectory(path.resolve("source"));
        FileLog log = fixture.openLog(data);
        RocksStateStore store = fixture.openStore(data, 0)) {
      for (long sequence = 6; sequence <= 8; sequence++) {
        log.append(StorageFixture.createBlockRecord(sequence));
        fixture.syncLog(log);
      }
      LogRecord.Builder record = LogRecord.newBuilder();
      record.getPrepareCertificateBuilder().getBlockBuilder().setEpoch(2).setSequence(8);
      log.append(record.build());
      fixture.syncLog(log);
      Checkpoint checkpoint = new Checkpoint(5);
      checkpoint.addChange(writer -> writer.put(KEY, VALUE));
      store.storeCheckpoint(checkpoint, StateStore.View::close);
      store.awaitCheckpoints();
      Backups.createBackup(data.getPath(), CLUSTER_ID, REPLICA, backup, Duration.ZERO);
    }
    manifest = BackupManifest.readManifest(backup, CLUSTER_ID);
  }

  @Test
  void restoresTheStateAndALogThatForbidsVoting() throws IOException {
    assertThat(manifest.certifiedSequence()).isEqualTo(8);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(backup)))
        .isEqualTo("rwx------");
    try (DataDirectory data = formatDirectory(path.resolve("target"))) {
      Backups.restoreBackup(backup, manifest, data, OptionalLong.empty(), true);
      try (FileLog log = fixture.openLog(data);
          RocksStateStore store = fixture.openStore(data, 0)) {
        assertThat(log.mayHaveLostRecords()).isTrue();
        assertThat(replayLog(log)).hasSize(4);
        assertThat(RestartMarker.readEpoch(data)).isZero();
        assertThat(store.get(KEY)).isEqualTo(VALUE);
      }
      assertThatThrownBy(
              () -> Backups.restoreBackup(backup, manifest, data, OptionalLong.empty(), true))
          .hasMessageContaining("holds data");
    }
  }

  @Test
  void permitsVotingOnlyInTheRestartEpoch() throws IOException {
    try (DataDirectory data = openDirectory(path.resolve("target"))) {
      Backups.restoreBackup(backup, manifest, data, OptionalLong.of(1000), true);
      assertThat(LogSummary.readSummary(data.getLogPath()))
          .isEqualTo(
              new LogSummary(
                  1000,
                  BlockId.newBuilder().setEpoch(2).setSequence(8).build(),
                  BlockId.getDefaultInstance()));
      assertThat(RestartMarker.readEpoch(data)).isEqualTo(1000);
      try (FileLog log = fixture.openLog(data)) {
        assertThat(log.mayHaveLostRecords()).isFalse();
      }
    }
  }

  @Test
  void rejectsAnAlteredBackupAndLeavesTheTargetEmpty() throws IOException {
    flipBit(findFiles(backup, ".blob").getFirst(), 40);
    try (DataDirectory data = openDirectory(path.resolve("target"))) {
      assertThatThrownBy(
              () -> Backups.restoreBackup(backup, manifest, data, OptionalLong.empty(), true))
          .hasMessageContainingAll("damaged", ".blob");
      assertThat(DurableFiles.listFiles(data.getPath())).hasSize(2);
    }
  }

  @Test
  void rejectsABackupAsADataDirectoryOrForAnotherCluster() {
    assertThatThrownBy(() -> openDirectory(backup)).hasMessageContaining("no identity file");
    assertThatThrownBy(() -> BackupManifest.readManifest(backup, ByteString.copyFromUtf8("x")))
        .hasMessageContaining("cluster_id");
  }

  @ParameterizedTest
  @CsvSource({
    ".sst, 10",
    ".blob, 72",
    ".segment, 34",
    "log/manifest, 9",
    "MANIFEST-, 20",
    "CURRENT, 3",
    "state/current, 2"
  })
  void failsToBackUpADamagedFileAndLeavesTheOutputEmpty(String name, int offset)
      throws IOException {
    flipBit(findFile(path.resolve("source"), name), offset);
    assertBackupFails("is damaged");
  }

  @Test
  void findsLogDamageWithoutTheSyncMark() throws IOException {
    Files.delete(path.resolve("source/log/sync-mark"));
    flipBit(findFile(path.resolve("source"), ".segment"), 34);
    assertBackupFails("a synced log record was invalid");
  }

  @Test
  void failsToBackUpAStateThatTheLogDoesNotContinue() throws IOException {
    try (FileChannel channel =
        FileChannel.open(findFile(path.resolve("source"), "MANIFEST-"), StandardOpenOption.WRITE)) {
      channel.truncate(channel.size() - 1);
    }
    assertBackupFails("the log lacks the certified block with sequence=1");
  }

  @ParameterizedTest
  @CsvSource({".sst, 10", ".blob, 72", ".segment, 34"})
  void rejectsABackupWhoseDigestsWereTakenFromDamagedFiles(String name, int offset)
      throws Exception {
    Path file = findFile(backup, name);
    flipBit(file, offset);
    manifest
        .files()
        .put(
            backup.relativize(file).toString(),
            HexFormat.of()
                .formatHex(MessageDigest.getInstance("SHA-256").digest(Files.readAllBytes(file))));
    assertRestoreFails(manifest);
  }

  @Test
  void refusesAStateThatLacksHistory() throws IOException {
    try (DataDirectory data = openDirectory(path.resolve("source"));
        RocksStateStore store = fixture.openStore(data, 0)) {
      Checkpoint checkpoint = new Checkpoint(5);
      checkpoint.addChange(writer -> StoredHistory.writeBoundary(writer, 5));
      store.storeCheckpoint(checkpoint, StateStore.View::close);
    }

    assertBackupFails("lacks history");
  }

  @Test
  void rejectsAManifestThatDisagreesWithTheLog() throws IOException {
    Path file = backup.resolve("backup.json");
    Files.writeString(file, Files.readString(file).replace("_sequence\" : 8", "_sequence\" : 9"));
    assertRestoreFails(BackupManifest.readManifest(backup, CLUSTER_ID));
  }

  private void assertBackupFails(String expectedMessage) {
    Path output = path.resolve("second-backup");
    assertThatThrownBy(
            () ->
                Backups.createBackup(
                    path.resolve("source"), CLUSTER_ID, REPLICA, output, Duration.ZERO))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(expectedMessage);
    assertThat(output).isEmptyDirectory();
  }

  private void assertRestoreFails(BackupManifest restored) throws IOException {
    try (DataDirectory data = openDirectory(path.resolve("target"))) {
      assertThatThrownBy(
              () -> Backups.restoreBackup(backup, restored, data, OptionalLong.of(1000), true))
          .hasMessageContaining("backup " + backup + " is damaged")
          .hasMessageNotContaining("altered");
      assertThat(DurableFiles.listFiles(data.getPath())).hasSize(2);
    }
  }

  private static Path findFile(Path directory, String name) throws IOException {
    return findFiles(directory, "").stream()
        .filter(file -> file.toString().contains(name))
        .findFirst()
        .orElseThrow();
  }
}
