package dev.fenceline.server.snapshot;

import static dev.fenceline.server.snapshot.SnapshotGroup.SECOND_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.retention.StoredHistory;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.wire.SnapshotChunk;
import dev.fenceline.protocol.wire.SnapshotMessage;
import dev.fenceline.server.storage.MemoryStateStore;
import dev.fenceline.server.storage.StateStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Transfers over a limited inbound link, which the sources' ordered connections share equally. */
class SlowLinkTest {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int CHUNK_COUNT = 70;
  private static final int PACKET_BYTES = 1500;
  private static final SnapshotScope PINNED_SCOPE =
      SnapshotScope.fromMessage(SnapshotMessage.newBuilder().setSequence(1).build());

  private final SnapshotGroup group = new SnapshotGroup(0);
  private final Map<Integer, Deque<Packet>> packetsBySender = new TreeMap<>();
  private BiPredicate<Integer, SnapshotMessage> isDropped = (_, _) -> false;
  private int chunkBytes = CHUNK_BYTES;
  private int chunkCount = CHUNK_COUNT;

  private record Packet(int byteCount, Runnable onDelivered) {}

  @ParameterizedTest
  @CsvSource({"1, 3", "1, 6", "2, 4", "4, 4", "4, 6", "10, 6"})
  void downloadsASnapshotAboutOnce(int rateMbit, int sourceCount) {
    isDropped = (sender, _) -> sender > sourceCount;
    assertInstallsSnapshot(rateMbit);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "4, false", "4, true"})
  void downloadsASnapshotWhileTwoLiarsWithholdChunks(int rateMbit, boolean areProbesAnswered) {
    isDropped =
        (sender, message) ->
            (sender <= 2 && !message.hasOffer() && !message.hasManifest())
                ? message.hasChunk() || !areProbesAnswered
                : sender == 6;
    assertInstallsSnapshot(rateMbit);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void requestsChunksAgainAfterEveryConnectionLosesItsQueue(int rateMbit) {
    long transferNanos = computeTransferNanos(rateMbit, CHUNK_COUNT * CHUNK_BYTES);
    group.scheduler.schedule(
        transferNanos / 2, () -> packetsBySender.values().forEach(Deque::clear));
    assertInstallsSnapshot(rateMbit);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void downloadsTheHistoryAboutOnce(int rateMbit) {
    storeBlocks();
    try (StateStore.RowWriter writer = group.stores.getFirst().openWriter()) {
      StoredHistory.writeBoundary(writer, group.sequence + 1);
    }
    group.transfers.set(0, group.createTransfer(0));

    assertCompletes(rateMbit, () -> group.transfers.getFirst().countMissingHistoryBlocks() == 0);
  }

  @Test
  void keepsItsPinWhileCheckpointsAdvance() {
    assertKeepsPin(200);
  }

  /** The first 6 chunks share the link for 100 s. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 6})
  void downloadsTheLargestChunksWhileCheckpointsAdvance(int sourceCount) {
    chunkBytes = Limits.MAX_FRAGMENT_BYTES - 1024;
    chunkCount = 24;
    isDropped = (sender, _) -> sender > sourceCount;
    assertKeepsPin(600);
  }

  @Test
  void keepsAPinFor256MiBAt1Mbit() {
    assertThat(isPinKept(256, 1000, 0, 100_000)).isTrue();
  }

  @Test
  void keepsAPinFor512MiBAt1Mbit() {
    assertThat(isPinKept(512, 1000, 100_000, 10)).isTrue();
  }

  /** The limit is half of the initial 100,000 MiB, and the 1,024 MiB of min_free_disk_bytes. */
  @ParameterizedTest
  @CsvSource({"1000, 51024, true", "1000, 51023, false", "510, 100000, true", "480, 100000, false"})
  void extendsAPinOnlyWithAmpleSpaceAndTheMinimumRate(int rateKbit, long freeMib, boolean isKept) {
    assertThat(isPinKept(512, rateKbit, freeMib, 10)).isEqualTo(isKept);
  }

  @ParameterizedTest
  @CsvSource({"48, true", "49, false"})
  void holdsAtMost100000BlocksForAnExtendedPin(int blocksPerChunk, boolean isKept) {
    assertThat(runTransfer(512, 1000, 100_000, blocksPerChunk).getOldestSequence() == 1)
        .isEqualTo(isKept);
  }

  @Test
  void keepsAPinFor512MiBAt1MbitInABusyGroup() {
    RetainedCheckpoints checkpoints = runTransfer(512, 1000, 100_000, 100);

    assertThat(checkpoints.getView(Objects.requireNonNull(checkpoints.acquirePin(0, PINNED_SCOPE))))
        .isNotNull();
  }

  @Test
  @ExpectedToFail(
      value = "A pin is extended only with ample space, which bounds the log that a liar can hold",
      withExceptions = AssertionError.class)
  void keepsAPinFor512MiBAt1MbitWithoutAmpleSpace() {
    assertThat(isPinKept(512, 1000, 0, 10)).isTrue();
  }

  /** The conditions of {@link #keepsAPinFor256MiBAt1Mbit}, under which no pin is extended. */
  @Test
  @ExpectedToFail(
      value = "After 128 MiB a pin requires 1 MB/s, which bounds how long a liar holds the log",
      withExceptions = AssertionError.class)
  void keepsAPinFor512MiBAt1MbitInABusyGroupWithoutAmpleSpace() {
    assertThat(isPinKept(512, 1000, 0, 100_000)).isTrue();
  }

  /** A source has 8 recent checkpoints, so it replaces all of them within one round trip. */
  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void pinsAnOfferedCheckpointThatIsNoLongerRecent(int sourceCount) {
    group.filter =
        (sender, recipient, message) -> {
          if (recipient == 0 && sender <= sourceCount) {
            group.scheduler.schedule(
                SECOND_NANOS / 5, () -> group.transfers.getFirst().onMessage(sender, message));
          }
          return recipient == 0 ? null : message;
        };
    group.storeCheckpoint(0);
    group.runSeconds(3);
    group.transfers.getFirst().requestSnapshot(0);

    for (int count = 0; count < 1000 && group.installedSequences.isEmpty(); count++) {
      group.storeCheckpoint(0);
      group.runUntil(() -> false, SECOND_NANOS / 100);
    }

    assertThat(group.installedSequences).hasSize(1);
  }

  /** Beyond the 8 recent checkpoints, repeated offers retain those of 5 s. */
  @Test
  void releasesAnOfferedCheckpointThatNobodyPins() {
    MemoryStateStore store = group.stores.get(1);
    RetainedCheckpoints checkpoints = new RetainedCheckpoints(group.createEnvironment(1), store, 0);
    for (int count = 1; count <= 40; count++) {
      long sequence = count;
      store.storeCheckpoint(
          new Checkpoint(sequence), view -> checkpoints.addCheckpoint(sequence, view));
      group.runSeconds(1);
      assertThat(checkpoints.createOffer().getSequencesCount()).isLessThanOrEqualTo(8);
      assertThat(checkpoints.getOldestSequence()).isGreaterThanOrEqualTo(sequence - 7 - 5);
    }
  }

  @Test
  void creditsTheTimeOfAnExtensionOnlyToTheExtendedCatchUpTimeout() {
    Pin pin = new Pin(PINNED_SCOPE, 0);
    pin.recordExecuted(1, 1000 * SECOND_NANOS);
    pin.recordRequest(3000 * SECOND_NANOS);

    assertThat(pin.isExpired(3000 * SECOND_NANOS, true)).isFalse();
    assertThat(pin.isExpired(3061 * SECOND_NANOS, true)).isTrue();
    assertThat(pin.isExpired(1000 * SECOND_NANOS, false)).isTrue();
  }

  private boolean isPinKept(int sizeMib, int rateKbit, long freeMib, int blocksPerChunk) {
    return runTransfer(sizeMib, rateKbit, freeMib, blocksPerChunk).getOldestSequence() == 1;
  }

  /** The source has 100,000 MiB free at the pin's start, and {@code freeMib} afterwards. */
  private RetainedCheckpoints runTransfer(
      int sizeMib, int rateKbit, long freeMib, int blocksPerChunk) {
    MemoryStateStore store = group.stores.get(1);
    RetainedCheckpoints checkpoints = new RetainedCheckpoints(group.createEnvironment(1), store, 0);
    LongConsumer addCheckpoint =
        sequence -> {
          store.storeCheckpoint(
              new Checkpoint(sequence), view -> checkpoints.addCheckpoint(sequence, view));
          group.runUntil(() -> false, computeTransferNanos(1, CHUNK_BYTES) * 1000 / rateKbit);
        };
    store.setFreeDiskBytes(100_000L << 20);
    addCheckpoint.accept(1);
    Pin pin = Objects.requireNonNull(checkpoints.acquirePin(0, PINNED_SCOPE));
    store.setFreeDiskBytes(freeMib << 20);
    SnapshotChunk.Builder chunk =
        SnapshotChunk.newBuilder().setRows(ByteString.copyFrom(new byte[CHUNK_BYTES]));
    ByteString fromKey = ChunkCodec.FIRST_KEY;
    for (int index = 1; index <= (sizeMib << 20) / CHUNK_BYTES; index++) {
      ByteString nextKey = ByteString.copyFromUtf8("key-%05d".formatted(index));
      pin.addToManifest(
          new ChunkCodec.EncodedChunk(chunk.setFromKey(fromKey).build(), nextKey), nextKey);
      fromKey = nextKey;
      pin.recordRequest(group.scheduler.getMonotonicNanos());
      addCheckpoint.accept(1 + (long) index * blocksPerChunk);
    }
    return checkpoints;
  }

  private void assertKeepsPin(int advancingSeconds) {
    storeBlocks();
    long expectedSequence = group.sequence;
    for (int second = 1; second < advancingSeconds; second++) {
      group.scheduler.schedule(second * SECOND_NANOS, () -> group.storeCheckpoint(0));
    }
    group.transfers.getFirst().requestSnapshot(0);

    assertCompletes(1, () -> !group.installedSequences.isEmpty());
    assertThat(group.installedSequences).containsExactly(expectedSequence);
  }

  private void assertInstallsSnapshot(int rateMbit) {
    storeBlocks();
    group.transfers.getFirst().requestSnapshot(0);

    assertCompletes(rateMbit, () -> !group.installedSequences.isEmpty());
    assertThat(group.listRows(0).equals(group.listRows(3))).isTrue();
  }

  private void storeBlocks() {
    for (int count = 0; count < chunkCount; count++) {
      group.storeCheckpoint(0, ByteString.copyFrom(new byte[chunkBytes]));
    }
    group.runSeconds(3);
  }

  /** Requires completion within 130% of the time in which the link carries each chunk once. */
  private void assertCompletes(int rateMbit, BooleanSupplier isComplete) {
    group.filter =
        (sender, recipient, message) -> {
          if (recipient == 0 && !isDropped.test(sender, message)) {
            enqueueMessage(sender, message);
          }
          return recipient == 0 ? null : message;
        };
    transmitPackets(rateMbit);
    long timeoutNanos = computeTransferNanos(rateMbit, (long) chunkCount * chunkBytes) * 13 / 10;

    group.runUntil(isComplete, timeoutNanos);

    assertThat(isComplete.getAsBoolean()).isTrue();
  }

  private void enqueueMessage(int sender, SnapshotMessage message) {
    Deque<Packet> packets = packetsBySender.computeIfAbsent(sender, _ -> new ArrayDeque<>());
    int byteCount = message.getSerializedSize();
    for (; byteCount > PACKET_BYTES; byteCount -= PACKET_BYTES) {
      packets.add(new Packet(PACKET_BYTES, () -> {}));
    }
    packets.add(new Packet(byteCount, () -> group.transfers.getFirst().onMessage(sender, message)));
  }

  private void transmitPackets(int rateMbit) {
    long delayNanos = 0;
    for (Deque<Packet> packets : packetsBySender.values()) {
      Packet packet = packets.poll();
      if (packet != null) {
        delayNanos += computeTransferNanos(rateMbit, packet.byteCount);
        group.scheduler.schedule(delayNanos, packet.onDelivered);
      }
    }
    group.scheduler.schedule(
        delayNanos == 0 ? SECOND_NANOS / 1000 : delayNanos, () -> transmitPackets(rateMbit));
  }

  private static long computeTransferNanos(int rateMbit, long byteCount) {
    return byteCount * 8_000 / rateMbit;
  }
}
