package dev.fenceline.server.snapshot;

import com.google.protobuf.ByteString;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.doubles.ManualScheduler;
import dev.fenceline.doubles.RecordingConnection;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Network;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.SnapshotMessage;
import dev.fenceline.server.storage.MemoryStateStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Seven {@link SnapshotTransfer}s on simulated time. Replica 0 is the recipient. */
final class SnapshotGroup {
  static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final ByteString CLUSTER_ID = ByteString.copyFromUtf8("cluster");

  /** Returns the message to deliver, or null to drop it. */
  interface Filter {
    @Nullable SnapshotMessage filterMessage(int sender, int recipient, SnapshotMessage message);
  }

  final List<MemoryStateStore> stores = new ArrayList<>();
  final List<SnapshotTransfer> transfers = new ArrayList<>();
  final List<Long> installedSequences = new ArrayList<>();
  final BitSet crashedIndexes = new BitSet();
  final Random random;
  Filter filter = (_, _, message) -> message;
  boolean isWritable = true;
  long sequence;

  private final ClusterConfig config =
      new ClusterConfig(
          CLUSTER_ID, "", 1, Map.of(), Map.of(), Map.of(Setting.SNAPSHOT_CHUNK_BYTES, 256L));
  final ManualScheduler scheduler = new ManualScheduler();

  SnapshotGroup(long seed) {
    random = new Random(seed);
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      stores.add(new MemoryStateStore(scheduler, random));
      transfers.add(createTransfer(index));
    }
  }

  Environment createEnvironment(int index) {
    Network network = peer -> new Link(index, peer);
    return new Environment(
        config, new DigestKeyring(Principal.ofReplica(0, index)), scheduler, network, random);
  }

  SnapshotTransfer createTransfer(int index) {
    return new SnapshotTransfer(
        createEnvironment(index), stores.get(index), () -> {}, installedSequences::add);
  }

  /** Stores the next checkpoint on replicas 1 to 6: random rows, one block and its proof. */
  void storeCheckpoint(int rowCount, ByteString... results) {
    long stored = ++sequence;
    Checkpoint checkpoint = new Checkpoint(stored);
    for (int row = 0; row < rowCount; row++) {
      // A source parses the first redo row, so the random values stay in higher key spaces.
      byte[] key =
          StateReader.createSequenceKey((byte) random.nextInt(0x10, 0xf0), random.nextLong());
      byte[] value = new byte[random.nextInt(100)];
      random.nextBytes(value);
      checkpoint.addChange(writer -> writer.put(key, value));
    }
    CommitProof proof = createProof(stored, 0);
    byte[] block =
        BlockResults.newBuilder()
            .setReceipt(proof.getReceipts(0))
            .addAllResults(List.of(results))
            .build()
            .toByteArray();
    checkpoint.addChange(
        writer -> {
          writer.put(StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, stored), block);
          writer.put(
              StateReader.createSequenceKey(StateReader.PROOF_SPACE, stored), proof.toByteArray());
        });
    for (int index = 1; index < Quorums.GROUP_SIZE; index++) {
      SnapshotTransfer transfer = transfers.get(index);
      stores
          .get(index)
          .storeCheckpoint(checkpoint, view -> transfer.onCheckpointStored(stored, view));
    }
  }

  static CommitProof createProof(long sequence, int group) {
    ByteString receipt =
        Receipt.newBuilder()
            .setClusterId(CLUSTER_ID)
            .setGroup(group)
            .setSequence(sequence)
            .build()
            .toByteString();
    CommitProof.Builder proof = CommitProof.newBuilder().addReceipts(receipt);
    for (int index = 0; index < Quorums.QUORUM; index++) {
      proof
          .addSignaturesBuilder()
          .setReplicaIndex(index)
          .setSignature(
              new DigestKeyring(Principal.ofReplica(0, index))
                  .sign(Keyring.Domain.COMMIT, receipt));
    }
    return proof.build();
  }

  List<ByteString> listRows(int index) {
    List<ByteString> rows = new ArrayList<>();
    stores
        .get(index)
        .scan(
            new byte[] {0},
            new byte[] {-1, 1},
            (key, value) -> rows.add(ByteString.copyFrom(key).concat(ByteString.copyFrom(value))));
    return rows;
  }

  /** Runs until {@code condition} holds or {@code durationNanos} have passed. */
  void runUntil(BooleanSupplier condition, long durationNanos) {
    scheduler.runUntil(condition, durationNanos);
  }

  void runSeconds(int secondCount) {
    runUntil(() -> false, secondCount * SECOND_NANOS);
  }

  private final class Link extends RecordingConnection {
    private final int sender;

    Link(int sender, Principal peer) {
      this.sender = sender;
      super(peer);
    }

    @Override
    public boolean send(Frame frame) {
      SnapshotMessage message =
          filter.filterMessage(sender, getPeer().index(), frame.getSnapshot());
      if (message != null && isConnected()) {
        scheduler.schedule(
            random.nextLong(2_000_000),
            () -> transfers.get(getPeer().index()).onMessage(sender, message));
      }
      return isConnected();
    }

    @Override
    public boolean isConnected() {
      return !crashedIndexes.get(sender) && !crashedIndexes.get(getPeer().index());
    }

    @Override
    public boolean isWritable() {
      return isWritable;
    }
  }
}
