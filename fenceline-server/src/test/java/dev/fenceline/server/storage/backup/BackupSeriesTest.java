package dev.fenceline.server.storage.backup;

import static dev.fenceline.server.storage.StorageFixture.CLUSTER_ID;
import static dev.fenceline.server.storage.StorageFixture.REPLICA;
import static dev.fenceline.server.storage.StorageFixture.formatDirectory;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.StateStore;
import dev.fenceline.server.storage.StorageFixture;
import dev.fenceline.server.storage.log.FileLog;
import dev.fenceline.server.storage.rocks.RocksStateStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Collections;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupSeriesTest {
  private static final byte[] KEY = StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, 5);

  @TempDir Path path;

  private final StorageFixture fixture = new StorageFixture();
  private Path source;
  private BackupSeries series;

  @BeforeEach
  void createReplica() throws Exception {
    source = path.resolve("source");
    series = new BackupSeries(path.resolve("repository"), CLUSTER_ID, REPLICA);
    writeReplica(new byte[] {1});
  }

  @Test
  void linksUnchangedTablesAndRestoresWithoutTheEarlierBackup() throws Exception {
    Path first = addBackup(2).directory();
    Path second = addBackup(2).directory();
    for (String suffix : new String[] {".sst", ".blob"}) {
      assertThat(Files.isSameFile(findFile(first, suffix), findFile(second, suffix))).isTrue();
      assertThat(Files.isSameFile(findFile(source, suffix), findFile(second, suffix))).isFalse();
    }

    BackupSeries.Result third = addBackup(1);

    assertThat(third.deleted()).containsExactly(first, second);
    assertThat(first).doesNotExist();
    assertThat(restoreValue(third)).containsExactly(1);
  }

  @Test
  void copiesATableOfARebuiltDatabaseThatRepeatsAName() throws Exception {
    BackupSeries.Result latest = addBackup(2);
    Path earlierName;
    byte value = 1;
    // A compaction races with the store's closing, and can give the table another number.
    do {
      assertThat(++value).isLessThan((byte) 100);
      earlierName = findFile(latest.directory(), ".sst").getFileName();
      DurableFiles.deleteRecursively(source);
      writeReplica(new byte[] {value});
      latest = addBackup(2);
    } while (!findFile(latest.directory(), ".sst").endsWith(earlierName));

    assertThat(restoreValue(latest)).containsExactly(value);
  }

  @Test
  void copiesATableAgainWhoseEarlierCopyIsDamaged() throws Exception {
    damageFile(findFile(addBackup(1).directory(), ".sst"));
    assertThat(restoreValue(addBackup(1))).containsExactly(1);
  }

  @Test
  void keepsTheLastGoodBackupWhenTheNextFails() throws Exception {
    BackupSeries.Result first = addBackup(1);
    Files.delete(findFile(source, ".sst"));

    assertThatThrownBy(() -> addBackup(1)).hasMessageContaining("damaged");
    assertThat(restoreValue(first)).containsExactly(1);
  }

  @Test
  void keepsABackupWhileARestoreReadsIt() throws Exception {
    BackupSeries.Result first = addBackup(1);
    try (DataDirectory data = formatDirectory(path.resolve("target"))) {
      Backups.restoreBackup(
          first.directory(),
          first.manifest(),
          data,
          OptionalLong.empty(),
          first.manifest().certifiedSequence(),
          () ->
              assertThatCode(() -> assertThat(addBackup(1).deleted()).isEmpty())
                  .doesNotThrowAnyException());
    }
    assertThat(addBackup(1).deleted()).hasSize(2).contains(first.directory());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "signature"})
  void deletesNothingWhileTheGroupIsSuspended(String operatorSignature) throws Exception {
    BackupSeries.Result first = addBackup(1);
    Receipt receipt =
        Receipt.newBuilder()
            .setEpoch(1000)
            .setSequence(6)
            .setBlockHash(StorageFixture.getBlockHash(6))
            .addRestores(
                Restore.newBuilder()
                    .setRestartEpoch(1000)
                    .setKeptSequence(5)
                    .setOperatorSignature(ByteString.copyFromUtf8(operatorSignature)))
            .setIsSuspended(true)
            .build();
    try (DataDirectory data = StorageFixture.openDirectory(source);
        FileLog log = fixture.openLog(data)) {
      log.append(
          LogRecord.newBuilder()
              .setCommitProof(CommitProof.newBuilder().addReceipts(receipt.toByteString()))
              .build());
      fixture.syncLog(log);
    }

    assertThat(addBackup(1).deleted()).isEmpty();
    assertThat(restoreValue(first)).containsExactly(1);
  }

  @Test
  void removesAnInterruptedBackupAndNoOtherDirectory() throws Exception {
    Path first = addBackup(1).directory();
    Path renamed = Files.move(first, first.resolveSibling("before-upgrade"));
    Path unreadable = Files.createDirectory(first);
    Path partial = Files.createDirectories(first.resolveSibling("partial/state"));

    assertThat(addBackup(1).directory().getFileName().toString()).startsWith("00000002-");
    assertThat(renamed).isNotEmptyDirectory();
    assertThat(unreadable).exists();
    assertThat(partial).doesNotExist();
  }

  private void writeReplica(byte[] value) throws Exception {
    try (DataDirectory data = formatDirectory(source);
        FileLog log = fixture.openLog(data);
        RocksStateStore store = fixture.openStore(data, 0)) {
      log.append(StorageFixture.createBlockRecord(6));
      fixture.syncLog(log);
      Checkpoint checkpoint = new Checkpoint(5);
      checkpoint.addChange(writer -> writer.put(KEY, value));
      checkpoint.addChange(StorageFixture::writeBlobRow);
      store.storeCheckpoint(checkpoint, StateStore.View::close);
      store.awaitCheckpoints();
    }
  }

  private BackupSeries.Result addBackup(int keepCount) throws IOException, InterruptedException {
    return series.addBackup(source, Duration.ZERO, keepCount);
  }

  private byte[] restoreValue(BackupSeries.Result backup) throws IOException {
    try (DataDirectory data = formatDirectory(path.resolve("target"))) {
      Backups.restoreBackup(backup.directory(), backup.manifest(), data, OptionalLong.empty());
      try (RocksStateStore store = fixture.openStore(data, 0)) {
        return store.get(KEY);
      }
    }
  }

  /** Keeps the size and the modification time. */
  private static void damageFile(Path file) throws IOException {
    FileTime time = Files.getLastModifiedTime(file);
    StorageFixture.flipBit(file, 0);
    Files.setLastModifiedTime(file, time);
  }

  private static Path findFile(Path root, String suffix) throws IOException {
    return Collections.min(StorageFixture.findFiles(root, suffix));
  }
}
