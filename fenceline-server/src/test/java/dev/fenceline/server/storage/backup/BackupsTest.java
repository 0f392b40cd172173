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
import dev.fenceline.consensus.ConsensusEncoding;
import dev.fenceline.engine.retention.StoredHistory;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.RestartMarker;
import dev.fenceline.server.storage.StateStore;
import dev.fenceline.server.storage.StorageFixture;
import dev.fenceline.server.storage.log.FileLog;
import dev.fenceline.server.storage.rocks.RocksStateStore;
import dev.fenceline.server.storage.rocks.StateFiles;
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
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class BackupsTest {
  private static final byte[] KEY = StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, 5);
  private static final byte[] VALUE = {1, 2, 3};

  @TempDir Path path;

  private final StorageFixture fixture = new StorageFixture();
  private Path backup;
  private long emptyStateManifestBytes;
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
      log.append(StorageFixture.createCertificateRecord(2, 8));
      fixture.syncLog(log);
      emptyStateManifestBytes = Files.size(findFile(data.getStatePath(), "MANIFEST-"));
      Checkpoint checkpoint = new Checkpoint(5);
      checkpoint.addChange(writer -> writer.put(KEY, VALUE));
      checkpoint.addChange(StorageFixture::writeBlobRow);
      store.storeCheckpoint(checkpoint, StateStore.View::close);
      store.awaitCheckpoints();
      Backups.createBackup(data.getPath(), CLUSTER_ID, REPLICA, backup, Duration.ZERO, false);
    }
    manifest = BackupManifest.readManifest(backup, CLUSTER_ID);
  }

  @Test
  void restoresTheStateAndALogThatForbidsVoting() throws IOException {
    assertThat(manifest.certifiedSequence()).isEqualTo(8);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(backup)))
        .isEqualTo("rwx------");
    try (DataDirectory data = formatDirectory(path.resolve("target"))) {
      Backups.restoreBackup(backup, manifest, data, OptionalLong.empty());
      try (FileLog log = fixture.openLog(data);
          RocksStateStore store = fixture.openStore(data, 0)) {
        assertThat(log.mayHaveLostRecords()).isTrue();
        assertThat(replayLog(log)).hasSize(4);
        assertThat(RestartMarker.readEpoch(data)).isZero();
        assertThat(store.get(KEY)).isEqualTo(VALUE);
      }
      assertThatThrownBy(() -> Backups.restoreBackup(backup, manifest, data, OptionalLong.empty()))
          .hasMessageContaining("holds data");
    }
  }

  @Test
  void verifiesABackupInPlaceWithoutChangingIt() throws IOException {
    assertThat(Backups.verifyBackup(backup, CLUSTER_ID)).isEqualTo(manifest);
    assertThat(Backups.verifyBackup(backup, CLUSTER_ID)).isEqualTo(manifest);

    DurableFiles.deleteRecursively(backup.resolve(DataDirectory.STATE_DIRECTORY));
    assertThatThrownBy(() -> Backups.verifyBackup(backup, CLUSTER_ID))
        .hasMessageContaining("is missing");
  }

  @Test
  void refusesALoggedBlockWithTheDigestOfAnother() throws Exception {
    LogRecord forged =
        StorageFixture.createBlockRecord(9).toBuilder()
            .setBlockDigest(StorageFixture.createBlockRecord(8).getBlockDigest())
            .build();
    try (DataDirectory data = openDirectory(path.resolve("source"));
        FileLog log = fixture.openLog(data)) {
      log.append(forged);
      fixture.syncLog(log);

      assertThatThrownBy(
              () ->
                  Backups.createBackup(
                      data.getPath(),
                      CLUSTER_ID,
                      REPLICA,
                      path.resolve("forged"),
                      Duration.ZERO,
                      false))
          .hasMessageContaining("block_digest");
    }
  }

  @Test
  void countsNoRestoredDirectoryAsASurvivorBeforeItsFirstCommit() throws IOException {
    Path target = path.resolve("target");
    try (DataDirectory data = openDirectory(target)) {
      Backups.restoreBackup(backup, manifest, data, OptionalLong.of(1000));
    }
    try (FinalBackups survivors = new FinalBackups()) {
      survivors.lockReplica(target, StorageFixture.CLUSTER_ID, StorageFixture.REPLICA);

      assertThat(survivors.retireReplicas(backup, manifest).finalIndexes()).isEmpty();
    }
  }

  @Test
  void permitsVotingOnlyInTheRestartEpoch() throws IOException {
    try (DataDirectory data = openDirectory(path.resolve("target"))) {
      Backups.restoreBackup(backup, manifest, data, OptionalLong.of(1000));
      assertThat(LogSummary.readSummary(data.getLogPath()))
          .isEqualTo(
              new LogSummary(
                  1000,
                  StorageFixture.createCertificateRecord(2, 8).getPrepareCertificate().getBlock(),
                  BlockId.getDefaultInstance(),
                  Restore.getDefaultInstance(),
                  false));
      assertThat(RestartMarker.readEpoch(data)).isEqualTo(1000);
      try (FileLog log = fixture.openLog(data)) {
        assertThat(log.mayHaveLostRecords()).isFalse();
      }
    }
  }

  @Test
  void refusesADirectoryFromBeforeTheLastRestart() throws IOException {
    Path claim = RestartMarker.getClaimPath(path, REPLICA);
    try (DataDirectory source = openDirectory(path.resolve("source"));
        DataDirectory target = openDirectory(path.resolve("target"))) {
      RestartMarker.checkNotSuperseded(source, claim);
      Files.writeString(claim, "1000");
      assertThatThrownBy(() -> RestartMarker.checkNotSuperseded(source, claim))
          .hasMessageContaining("is from before the group's restore with restart_epoch=1000")
          .hasMessageContaining("restore the group from that backup. Keep " + claim);
      Backups.restoreBackup(backup, manifest, target, OptionalLong.of(1000));
      RestartMarker.checkNotSuperseded(target, claim);
      // A replica that has rejoined on an empty directory has the epoch only in its log.
      RestartMarker.writeEpoch(target, 0);
      RestartMarker.checkNotSuperseded(target, claim);
    }
  }

  @Test
  @ExpectedToFail(
      value =
          "A host that reaches no process which knows the restore cannot tell that there was one",
      withExceptions = AssertionError.class)
  void refusesADirectoryFromBeforeARestartOnAnotherHost() throws IOException {
    Path otherHost = Files.createDirectory(path.resolve("other-host"));
    try (DataDirectory source = openDirectory(path.resolve("source"));
        DataDirectory target = openDirectory(otherHost.resolve("target"))) {
      Files.writeString(RestartMarker.getClaimPath(otherHost, REPLICA), "1000");
      Backups.restoreBackup(backup, manifest, target, OptionalLong.of(1000));
      assertThatThrownBy(
              () ->
                  RestartMarker.checkNotSuperseded(
                      source, RestartMarker.getClaimPath(path, REPLICA)))
          .hasMessageContaining("is from before the group's restore");
    }
  }

  @Test
  void rejectsAnAlteredBackupAndLeavesTheTargetEmpty() throws IOException {
    flipBit(findFiles(backup, ".blob").getFirst(), 40);
    try (DataDirectory data = openDirectory(path.resolve("target"))) {
      assertThatThrownBy(() -> Backups.restoreBackup(backup, manifest, data, OptionalLong.empty()))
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
      // Within the record of the flush, which a compaction may have followed.
      channel.truncate(emptyStateManifestBytes + 1);
    }
    assertBackupFails("the log lacks the certified block with sequence=5");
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
  void refusesAReplacedBlockInPlaceOfTheCertifiedOne() throws IOException {
    LogRecord.Builder replaced = LogRecord.newBuilder();
    ByteString block = Block.newBuilder().setSequence(9).build().toByteString();
    replaced
        .setBlockDigest(ConsensusEncoding.computeBlockDigest(block))
        .getBlockBuilder()
        .setBlock(block);
    try (DataDirectory data = openDirectory(path.resolve("source"));
        FileLog log = fixture.openLog(data)) {
      log.append(replaced.build());
      log.append(StorageFixture.createBlockRecord(10));
      log.append(StorageFixture.createCertificateRecord(2, 10));
      fixture.syncLog(log);
    }

    assertBackupFails("the log lacks the certified block with sequence=9");
  }

  @Test
  void backsUpAReplicaWithLostVotesOnlyOnRequest() throws Exception {
    Path source = path.resolve("source");
    try (DataDirectory data = openDirectory(source);
        FileLog log = fixture.openLog(data)) {
      log.setMayHaveLostRecords(true);
    }

    assertBackupFails("has lost data and has not rejoined");
    assertThat(
            Backups.createBackup(
                    source, CLUSTER_ID, REPLICA, path.resolve("b"), Duration.ZERO, true)
                .certifiedSequence())
        .isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAReplicaThatIsDownloadingItsState(boolean allowsLostVotes) throws IOException {
    Path output = path.resolve("second-backup");
    try (DataDirectory data = openDirectory(path.resolve("empty"));
        FileLog _ = fixture.openLog(data);
        RocksStateStore _ = fixture.openStore(data, 0)) {
      assertThatThrownBy(
              () ->
                  Backups.createBackup(
                      data.getPath(), CLUSTER_ID, REPLICA, output, Duration.ZERO, allowsLostVotes))
          .isInstanceOf(IncompleteReplicaException.class);
    }
    assertThat(output).isEmptyDirectory();
  }

  @Test
  void linksOnlyTheChangedFilesInALaterAttempt() throws IOException {
    Path state = path.resolve("source/state");
    Path links = path.resolve("links");
    Path deleted = Files.createFile(state.resolve("generation-1/900.sst"));
    assertThat(StateFiles.linkState(state, links)).isTrue();
    Path kept = findFile(links, ".blob");
    Files.delete(kept);
    Files.writeString(kept, "not linked again");
    Files.delete(deleted);
    Files.createFile(state.resolve("generation-1/901.sst"));

    assertThat(StateFiles.linkState(state, links)).isTrue();

    assertThat(kept).hasContent("not linked again");
    assertThat(links.resolve("generation-1/900.sst")).doesNotExist();
    assertThat(links.resolve("generation-1/901.sst")).exists();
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
                    path.resolve("source"), CLUSTER_ID, REPLICA, output, Duration.ZERO, false))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(expectedMessage);
    assertThat(output).isEmptyDirectory();
  }

  private void assertRestoreFails(BackupManifest restored) throws IOException {
    try (DataDirectory data = openDirectory(path.resolve("target"))) {
      assertThatThrownBy(() -> Backups.restoreBackup(backup, restored, data, OptionalLong.of(1000)))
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
