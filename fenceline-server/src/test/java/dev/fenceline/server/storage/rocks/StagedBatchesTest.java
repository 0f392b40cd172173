package dev.fenceline.server.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.StorageFixture;
import dev.fenceline.server.storage.backup.BackupManifest;
import dev.fenceline.server.storage.backup.Backups;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

class StagedBatchesTest {
  private static final int ROW_BYTES = 1 << 20;

  @TempDir Path path;

  private final StorageFixture fixture = new StorageFixture();

  /**
   * The memtables are flushed whenever they reach 48 MiB, and closing loses the rest. That flush
   * comes during the application of 40 rows, and during the staging of 70.
   */
  @ParameterizedTest
  @CsvSource({"40, false, 40", "70, true, 0"})
  void keepsALargeCheckpointAtomicAcrossACrashAndInABackup(
      int rowCount, boolean isInterrupted, int expectedRowCount) throws Exception {
    Checkpoint checkpoint = new Checkpoint(7);
    checkpoint.addChange(
        writer -> {
          for (int index = 0; index < rowCount; index++) {
            writer.put(createKey(index), new byte[ROW_BYTES]);
          }
        });
    try (DataDirectory data = StorageFixture.formatDirectory(path.resolve("source"));
        DataDirectory restored = StorageFixture.formatDirectory(path.resolve("restored"))) {
      fixture.openLog(data).close();
      fixture.openStore(data, Long.MAX_VALUE).close();
      writeAndCrash(data, checkpoint, isInterrupted);
      // An online backup sees the same files as a restart does: those of the last flush.
      Path backup = path.resolve("backup");
      BackupManifest manifest =
          Backups.createBackup(
              data.getPath(),
              StorageFixture.CLUSTER_ID,
              StorageFixture.REPLICA,
              backup,
              Duration.ZERO,
              false);
      try (ReadOnlyState state = Backups.openState(backup)) {
        assertThat(
                IntStream.range(0, rowCount).filter(index -> state.get(createKey(index)) != null))
            .hasSize(expectedRowCount);
        assertThat(state.readSequence()).isEqualTo(isInterrupted ? 0 : 7);
        assertThat(StagedBatches.hasBatches(state)).isFalse();
      }
      Backups.restoreBackup(backup, manifest, restored, OptionalLong.empty());
      for (DataDirectory copy : List.of(data, restored)) {
        try (RocksStateStore store = fixture.openStore(copy, Long.MAX_VALUE)) {
          assertThat(
                  IntStream.range(0, rowCount).filter(index -> store.get(createKey(index)) != null))
              .hasSize(expectedRowCount);
          assertThat(store.getDurableSequence()).isEqualTo(isInterrupted ? 0 : 7);
          assertThat(store.get(StateReader.createSequenceKey(StagedBatches.KEY_SPACE, 0))).isNull();
        }
      }
    }
  }

  /** A restart would otherwise apply the batches over the rows that the clone gets later. */
  @Test
  void leavesNoStagedBatchInAClone() throws Exception {
    try (DataDirectory data = StorageFixture.formatDirectory(path.resolve("source"))) {
      fixture.openStore(data, Long.MAX_VALUE).close();
      try (RocksOptions options = new RocksOptions(1 << 20);
          WriteBatch batch = new WriteBatch()) {
        StateDirectory directory = new StateDirectory(data.getStatePath(), options);
        Database database = directory.openDatabase();
        batch.put(createKey(0), new byte[1]);
        new StagedBatches(database).addBatch(batch);
        byte[] batchKey = StateReader.createSequenceKey(StagedBatches.KEY_SPACE, 0);

        Database clone = directory.cloneDatabase(database);

        assertThat(database.get(database.selectLatestRows(batchKey), batchKey)).isNotNull();
        assertThat(clone.get(clone.selectLatestRows(batchKey), batchKey)).isNull();
        clone.releaseReference();
        database.releaseReference();
      }
    }
  }

  private static void writeAndCrash(
      DataDirectory data, Checkpoint checkpoint, boolean isInterrupted) throws IOException {
    try (RocksOptions options = new RocksOptions(1 << 20)) {
      Database database = new StateDirectory(data.getStatePath(), options).openDatabase();
      try (BatchWriter writer = new BatchWriter(database, 4 * ROW_BYTES)) {
        checkpoint.writeTo(writer);
        assertThat(writer.getByteCount()).isLessThan(4 * ROW_BYTES);
        if (!isInterrupted) {
          writer.putSequence(checkpoint.getSequence());
          writer.applyChanges();
        }
      }
      database.releaseReference();
    } catch (RocksDBException exception) {
      throw new IOException(exception);
    }
  }

  private static byte[] createKey(int index) {
    return StateReader.createSequenceKey(index % 2 == 0 ? 1 : StateReader.OUTBOX_SPACE, index);
  }
}
