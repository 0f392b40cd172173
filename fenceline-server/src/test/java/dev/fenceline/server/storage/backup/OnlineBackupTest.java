package dev.fenceline.server.storage.backup;

import static dev.fenceline.server.storage.StorageFixture.CLUSTER_ID;
import static dev.fenceline.server.storage.StorageFixture.REPLICA;
import static dev.fenceline.server.storage.StorageFixture.formatDirectory;
import static dev.fenceline.server.storage.StorageFixture.openDirectory;
import static dev.fenceline.server.storage.StorageFixture.replayLog;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.StateStore;
import dev.fenceline.server.storage.StorageFixture;
import dev.fenceline.server.storage.log.FileLog;
import dev.fenceline.server.storage.rocks.RocksStateStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Takes backups while the source appends, flushes, compacts and recycles segments. */
class OnlineBackupTest {
  private static final byte[] FROM_KEY = {StateReader.OUTBOX_SPACE};
  private static final byte[] TO_KEY = {StateReader.OUTBOX_SPACE, 1};

  @TempDir Path path;

  private final StorageFixture fixture = new StorageFixture();
  private volatile long syncedSequence;
  private volatile boolean isStopped;

  @Test
  void capturesALogThatContinuesTheStateAndHoldsEverySyncedBlock() throws Exception {
    try (DataDirectory data = formatDirectory(path.resolve("source"));
        FileLog log = fixture.openLog(data);
        RocksStateStore store = fixture.openStore(data, 100)) {
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> writeBlocks(log, store), task -> new Thread(task).start());
      try {
        for (int index = 0; index < 8; index++) {
          long previousSequence = store.getDurableSequence();
          await().until(() -> store.getDurableSequence() > previousSequence);
          long expectedSequence = syncedSequence;
          Path backup = path.resolve("backup-" + index);
          BackupManifest manifest =
              Backups.createBackup(data.getPath(), CLUSTER_ID, REPLICA, backup);
          assertThat(manifest.certifiedSequence()).isGreaterThanOrEqualTo(expectedSequence);
          assertRestores(backup, manifest);
        }
      } finally {
        isStopped = true;
        writer.join();
      }
    }
  }

  private void writeBlocks(FileLog log, StateStore store) {
    Map<Long, Long> positions = new HashMap<>();
    for (long sequence = 1; !isStopped; sequence++) {
      LogRecord.Builder record =
          LogRecord.newBuilder().setBlockDigest(ByteString.copyFrom(new byte[2000]));
      record.getPrepareCertificateBuilder().getBlockBuilder().setSequence(sequence);
      positions.put(sequence, log.append(StorageFixture.createBlockRecord(sequence)));
      log.append(record.build());
      fixture.syncLog(log);
      syncedSequence = sequence;
      Checkpoint checkpoint = new Checkpoint(sequence);
      byte[] key = StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, sequence);
      checkpoint.addChange(writer -> writer.put(key, key));
      store.storeCheckpoint(checkpoint, StateStore.View::close);
      log.discardBefore(positions.getOrDefault(store.getDurableSequence(), 0L));
    }
  }

  private static void assertRestores(Path backup, BackupManifest manifest) throws IOException {
    StorageFixture restored = new StorageFixture();
    try (DataDirectory data =
        openDirectory(backup.resolveSibling(backup.getFileName() + "-restored"))) {
      Backups.restoreBackup(backup, manifest, data, OptionalLong.empty());
      try (FileLog log = restored.openLog(data);
          RocksStateStore store = restored.openStore(data, 0)) {
        Set<Long> sequences = new TreeSet<>();
        store.scan(
            FROM_KEY, TO_KEY, (_, value) -> sequences.add(ByteBuffer.wrap(value).getLong(1)));
        assertThat(sequences).isNotEmpty().hasSize((int) store.getDurableSequence());
        for (ByteString record : replayLog(log).values()) {
          LogRecord parsed = LogRecord.parseFrom(record);
          if (parsed.hasPrepareCertificate()) {
            sequences.add(parsed.getPrepareCertificate().getBlock().getSequence());
          }
        }
        assertThat(sequences)
            .containsExactlyElementsOf(
                LongStream.rangeClosed(1, manifest.certifiedSequence()).boxed().toList());
      }
    }
  }
}
