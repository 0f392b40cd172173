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
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.StateStore;
import dev.fenceline.server.storage.StorageFixture;
import dev.fenceline.server.storage.log.FileLog;
import dev.fenceline.server.storage.rocks.RocksStateStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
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
              Backups.createBackup(
                  data.getPath(), CLUSTER_ID, REPLICA, backup, Duration.ZERO, false);
          assertThat(manifest.certifiedSequence()).isGreaterThanOrEqualTo(expectedSequence);
          assertRestores(backup, manifest);
        }
      } finally {
        isStopped = true;
        writer.join();
      }
    }
  }

  @Test
  void waitsForALeaderChangeAndEndsWithACommitProof() throws Exception {
    Path backup = path.resolve("backup");
    try (DataDirectory data = formatDirectory(path.resolve("source"));
        FileLog log = fixture.openLog(data);
        RocksStateStore _ = fixture.openStore(data, 0)) {
      appendPreparedBlock(log, 0, 1);
      fixture.syncLog(log);
      FutureTask<BackupManifest> task =
          new FutureTask<>(
              () ->
                  Backups.createBackup(
                      data.getPath(), CLUSTER_ID, REPLICA, backup, Duration.ofMinutes(1), false));
      Thread thread = Thread.ofPlatform().start(task);
      await().until(() -> task.isDone() || thread.getState() == Thread.State.TIMED_WAITING);

      appendPreparedBlock(log, 1, 1);
      appendPreparedBlock(log, 1, 2);
      LogRecord.Builder voting = LogRecord.newBuilder();
      voting.getVotingBuilder().getLockBuilder().setEpoch(1).setSequence(2);
      log.append(voting.build());
      LogRecord.Builder proof = LogRecord.newBuilder();
      proof
          .getCommitProofBuilder()
          .addReceipts(
              Receipt.newBuilder()
                  .setEpoch(1)
                  .setSequence(1)
                  .setBlockHash(StorageFixture.getBlockHash(1))
                  .build()
                  .toByteString());
      log.append(proof.build());
      fixture.syncLog(log);

      BackupManifest manifest = task.get();
      assertThat(manifest.certifiedEpoch()).isEqualTo(1);
      assertThat(manifest.certifiedSequence()).isEqualTo(1);
      assertThat(Backups.readLogSummary(backup, manifest).hasPreparedBlocks()).isFalse();
    }
  }

  private static void appendPreparedBlock(FileLog log, long epoch, long sequence) {
    log.append(StorageFixture.createBlockRecord(sequence));
    log.append(StorageFixture.createCertificateRecord(epoch, sequence));
  }

  private void writeBlocks(FileLog log, StateStore store) {
    Map<Long, Long> positions = new HashMap<>();
    for (long sequence = 1; !isStopped; sequence++) {
      LogRecord.Builder record =
          StorageFixture.createCertificateRecord(0, sequence).toBuilder()
              .setBlockDigest(ByteString.copyFrom(new byte[2000]));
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
