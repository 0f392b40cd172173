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
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.DurableFiles;
import dev.fenceline.server.storage.StateStore;
import dev.fenceline.server.storage.StorageFixture;
import dev.fenceline.server.storage.log.FileLog;
import dev.fenceline.server.storage.rocks.RocksStateStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupsTest {
  private static final byte[] KEY = StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, 5);
  private static final byte[] VALUE = {1, 2, 3};

  @TempDir Path path;

  private final StorageFixture fixture = new StorageFixture();
  private Path backup;
  private BackupManifest manifest;

  @BeforeEach
  void backUpAnOpenReplica() throws IOException {
    backup = path.resolve("backup");
    try (DataDirectory data = formatDirectory(path.resolve("source"));
        FileLog log = fixture.openLog(data);
        RocksStateStore store = fixture.openStore(data, 0)) {
      LogRecord.Builder record = LogRecord.newBuilder();
      record.getPrepareCertificateBuilder().getBlockBuilder().setEpoch(2).setSequence(8);
      log.append(record.build());
      fixture.syncLog(log);
      Checkpoint checkpoint = new Checkpoint(5);
      checkpoint.addChange(writer -> writer.put(KEY, VALUE));
      store.storeCheckpoint(checkpoint, StateStore.View::close);
      store.awaitCheckpoints();
      Backups.createBackup(data.getPath(), CLUSTER_ID, REPLICA, backup);
    }
    manifest = BackupManifest.readManifest(backup, CLUSTER_ID);
  }

  @Test
  void restoresTheStateAndALogThatForbidsVoting() throws IOException {
    assertThat(manifest.certifiedSequence()).isEqualTo(8);
    try (DataDirectory data = formatDirectory(path.resolve("target"))) {
      Backups.restoreBackup(backup, manifest, data, OptionalLong.empty());
      try (FileLog log = fixture.openLog(data);
          RocksStateStore store = fixture.openStore(data, 0)) {
        assertThat(log.mayHaveLostRecords()).isTrue();
        assertThat(replayLog(log)).hasSize(1);
        assertThat(store.get(KEY)).isEqualTo(VALUE);
      }
      assertThatThrownBy(() -> Backups.restoreBackup(backup, manifest, data, OptionalLong.empty()))
          .hasMessageContaining("holds data");
    }
  }

  @Test
  void permitsVotingOnlyInTheRestartEpoch() throws IOException {
    try (DataDirectory data = openDirectory(path.resolve("target"))) {
      Backups.restoreBackup(backup, manifest, data, OptionalLong.of(1000));
      assertThat(LogSummary.readSummary(data.getLogPath())).isEqualTo(new LogSummary(1000, 2, 8));
      try (FileLog log = fixture.openLog(data)) {
        assertThat(log.mayHaveLostRecords()).isFalse();
      }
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
}
