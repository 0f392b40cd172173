package dev.fenceline.server.snapshot;

import static dev.fenceline.server.snapshot.SnapshotGroup.SECOND_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.SnapshotChunk;
import dev.fenceline.protocol.wire.SnapshotManifest;
import dev.fenceline.protocol.wire.SnapshotMessage;
import dev.fenceline.protocol.wire.SnapshotRows;
import dev.fenceline.server.storage.StateStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotTransferTest {
  private static final ByteString INVALID_BYTES = ByteString.copyFromUtf8("junk");

  enum Lie {
    SILENCE,
    HUGE_OFFER,
    FALSE_MANIFEST,
    ALTERED_ROWS,
    WITHHELD_CHUNKS,
    WITHHELD_PROOFS,
    HIDDEN_PROOFS,
    INFLATED_PROOF_COUNTS,
    FORGED_PROOFS,
    OTHER_GROUPS_PROOFS
  }

  private SnapshotGroup group = createGroup(0);

  @Test
  void installsEveryRowAndProofOfAStateWithSeveralManifestPages() {
    assertInstallsLatestState(5);
    assertThat(group.listRows(0)).hasSize(1060);
  }

  @ParameterizedTest
  @EnumSource
  void installsTheHonestStateDespiteTwoLiarsAndOneCrash(Lie lie) {
    for (int seed = 0; seed < 5; seed++) {
      group = createGroup(seed);
      group.filter =
          (sender, _, message) ->
              sender == 6 ? null : sender == 1 || sender == 2 ? applyLie(lie, message) : message;
      assertInstallsLatestState(30);
    }
  }

  @Test
  void requestsTheNextManifestPageBeforeAnyChunkArrives() {
    Map<Integer, Set<ByteString>> pageKeys = new TreeMap<>();
    group.filter =
        (sender, recipient, message) -> {
          if (message.hasManifestRequest()) {
            pageKeys
                .computeIfAbsent(recipient, _ -> new HashSet<>())
                .add(message.getManifestRequest());
          }
          return message.hasChunk() || (sender == 6 && message.hasManifest()) ? null : message;
        };
    group.transfers.getFirst().requestSnapshot(0);
    group.runSeconds(2);

    // Peer 6 has not finished the first page, which another request would make it abandon.
    assertThat(pageKeys.values().stream().map(Set::size)).containsExactly(2, 2, 2, 2, 2, 1);
  }

  @Test
  void postponesADownloadThatWouldFillTheDisk() {
    List<SnapshotMessage> chunks = new ArrayList<>();
    group.filter =
        (_, _, message) -> {
          if (message.hasChunk()) {
            chunks.add(message);
          }
          return message;
        };
    group.transfers.getFirst().requestSnapshot(0);
    group.runUntil(() -> chunks.size() > 20, 5 * SECOND_NANOS);
    group.stores.getFirst().setFreeDiskBytes(127 << 20);
    group.runSeconds(1);
    chunks.clear();
    group.runSeconds(20);

    assertThat(group.stores.getFirst().getDurableSequence()).isZero();
    assertThat(chunks).isEmpty();

    group.stores.getFirst().setFreeDiskBytes(129 << 20);
    assertInstallsLatestState(30);
  }

  @Test
  void reclaimsTheDamagedStateOnAFullDiskOnce3PeersHaveVouched() {
    group.stores.getFirst().setFreeDiskBytes(40 << 20);
    group.stores.getFirst().setDamagedStateBytes(200 << 20);
    SnapshotMessage unrequestedChunk =
        SnapshotMessage.newBuilder().setChunk(SnapshotChunk.getDefaultInstance()).build();
    group.filter =
        (sender, _, message) -> sender > 2 && message.hasManifest() ? unrequestedChunk : message;
    group.transfers.getFirst().requestSnapshot(0);
    group.runSeconds(2);
    assertThat(group.stores.getFirst().getFreeDiskBytes()).isEqualTo(40 << 20);

    group.filter = (_, _, message) -> message;

    assertInstallsLatestState(10);
  }

  @Test
  void transfersRowsLargerThanAFrameInFragments() {
    for (int resultBytes : new int[] {Limits.MAX_FRAME_BYTES + 1, Limits.MAX_FRAGMENT_BYTES}) {
      byte[] result = new byte[resultBytes];
      group.random.nextBytes(result);
      group.storeCheckpoint(3, ByteString.copyFrom(result));
    }
    group.runSeconds(1);
    group.filter =
        (sender, _, message) -> {
          assertThat(message.getSerializedSize()).isLessThan(Limits.MAX_FRAGMENT_BYTES + 4096);
          // The chunks that one source withholds arrive after those that follow them.
          return sender == 1 ? applyLie(Lie.WITHHELD_CHUNKS, message) : message;
        };
    assertInstallsLatestState(30);
  }

  @Test
  void requestsAgainTheChunksThatArriveAboveItsMemoryLimit() {
    ByteString result = ByteString.copyFrom(new byte[Limits.MAX_FRAGMENT_BYTES * 12]);
    group = new SnapshotGroup(0);
    group.storeCheckpoint(0, result);
    group.runSeconds(1);
    Map<SnapshotMessage, Integer> sendersByChunk = new LinkedHashMap<>();
    SnapshotTransfer recipient = group.transfers.getFirst();
    group.filter =
        (sender, _, message) -> {
          if (message.hasChunk()) {
            sendersByChunk.put(message, sender);
          }
          return message.hasChunk() ? null : message;
        };
    recipient.requestSnapshot(0);
    int keptCount = SnapshotDownload.MAX_WRITING_BYTES / Limits.MAX_FRAGMENT_BYTES;
    group.runUntil(() -> sendersByChunk.size() == keptCount + 2, 30 * SECOND_NANOS);

    Set<SnapshotMessage> laterMessages = new HashSet<>();
    group.filter =
        (_, _, message) -> {
          laterMessages.add(message);
          return message;
        };
    sendersByChunk.forEach((chunk, sender) -> recipient.onMessage(sender, chunk));
    assertInstallsLatestState(30);
    assertThat(sendersByChunk.keySet().stream().filter(laterMessages::contains).count())
        .isEqualTo(2);
  }

  @Test
  void finishesPromptlyDespiteTwoSlowSourcesThatClaimTheMostProofs() {
    group.filter =
        (sender, _, message) -> {
          if (sender != 1 && sender != 2) {
            return message;
          }
          if (message.hasChunk()) {
            group.scheduler.schedule(
                SECOND_NANOS * 3 / 2, () -> group.transfers.getFirst().onMessage(sender, message));
            return null;
          }
          return message;
        };
    // Only the slow sources keep every proof, so they claim the most for each chunk of blocks.
    for (int count = 0; count < 200; count++) {
      group.storeCheckpoint(0);
    }
    group.runSeconds(3);
    Checkpoint withoutProofs = new Checkpoint(++group.sequence);
    withoutProofs.addChange(
        writer ->
            writer.deleteRange(
                StateReader.createSequenceKey(StateReader.PROOF_SPACE, 1),
                StateReader.createSequenceKey(StateReader.PROOF_SPACE, group.sequence)));
    for (int index = 1; index < Quorums.GROUP_SIZE; index++) {
      SnapshotTransfer source = group.transfers.get(index);
      group
          .stores
          .get(index)
          .storeCheckpoint(
              index <= 2 ? new Checkpoint(group.sequence) : withoutProofs,
              view -> source.onCheckpointStored(group.sequence, view));
    }
    group.runSeconds(1);

    group.transfers.getFirst().requestSnapshot(0);
    group.runUntil(() -> !group.installedSequences.isEmpty(), 6 * SECOND_NANOS);

    assertThat(group.installedSequences).containsExactly(group.sequence);
  }

  @Test
  void endsAChunkOfSmallBlocksBeforeTheirProofsExceedAFrame() {
    Checkpoint checkpoint = new Checkpoint(20_000);
    checkpoint.addChange(
        writer -> {
          for (long sequence = 1; sequence <= checkpoint.getSequence(); sequence++) {
            writer.put(ScopedRows.createBlockKey(sequence), new byte[32]);
            writer.put(
                StateReader.createSequenceKey(StateReader.PROOF_SPACE, sequence),
                SnapshotGroup.createProof(sequence, 0).toByteArray());
          }
        });
    StateStore store = group.stores.getFirst();
    store.storeCheckpoint(checkpoint, StateStore.View::close);
    store.awaitCheckpoints();

    SnapshotChunk chunk =
        ScopedRows.readChunk(
                store, SnapshotScope.ofHistory(1, 20_000), ChunkCodec.FIRST_KEY, 1 << 20)
            .chunk();

    assertThat(chunk.getProofsCount()).isEqualTo(ChunkCodec.MAX_BLOCK_COUNT);
  }

  @Test
  void installsNothingThatOnlyTwoPeersVouchFor() {
    group.filter = (sender, _, message) -> sender > 2 && message.hasManifest() ? null : message;
    group.transfers.getFirst().requestSnapshot(0);
    group.runSeconds(30);
    assertThat(group.installedSequences).isEmpty();
    group.filter = (_, _, message) -> message;
    assertInstallsLatestState(5);
  }

  @Test
  void finishesWhileCheckpointsAdvanceAndMessagesAreLost() {
    group.filter = (_, _, message) -> group.random.nextInt(20) == 0 ? null : message;
    List<ByteString> expected = group.listRows(1);
    long expectedSequence = group.sequence;
    group.transfers.getFirst().requestSnapshot(0);
    group.runUntil(() -> false, SECOND_NANOS / 20);
    advanceCheckpointsUntilInstalled();
    assertThat(group.sequence).isGreaterThan(expectedSequence + 8);
    assertThat(group.installedSequences).containsExactly(expectedSequence);
    assertThat(group.listRows(0)).isEqualTo(expected);
    assertThat(group.transfers.get(1).getOldestRetainedSequence()).isEqualTo(expectedSequence);
  }

  @Test
  void restartsWithALaterCheckpointAfterItsPinsExpire() {
    group.filter = (_, _, message) -> message.hasChunk() ? null : message;
    group.transfers.getFirst().requestSnapshot(0);
    group.runSeconds(1);
    group.filter = (_, _, _) -> null;
    advanceCheckpoints(70);
    assertThat(group.transfers.get(1).getOldestRetainedSequence()).isEqualTo(group.sequence - 7);
    group.filter = (_, _, message) -> message;
    assertInstallsLatestState(5);
  }

  @Test
  void restartsPromptlyAfterOneSourceHasCrashedAndTwoHaveLostTheirPins() {
    long staleSequence = group.sequence;
    group.filter =
        (sender, _, message) ->
            message.getSequence() == staleSequence
                    && (message.hasChunk() || (sender > 3 && message.hasManifest()))
                ? null
                : message;
    group.transfers.getFirst().requestSnapshot(0);
    group.runSeconds(1);
    group.crashedIndexes.set(1);
    group.storeCheckpoint(1);

    assertInstallsLatestState(15);
  }

  @ParameterizedTest
  @CsvSource({"900, 451, true", "900, 449, false", "200, 129, true", "200, 127, false"})
  void keepsAPinOnANearlyFullDiskUntilItsFreeSpaceHasHalved(
      long initialFreeMib, long laterFreeMib, boolean isKept) {
    long pinnedSequence = group.sequence;
    group.stores.get(1).setNearlyFull(true);
    group.stores.get(1).setFreeDiskBytes(initialFreeMib << 20);
    group
        .transfers
        .get(1)
        .onMessage(
            5,
            SnapshotMessage.newBuilder()
                .setSequence(pinnedSequence)
                .setManifestRequest(ChunkCodec.FIRST_KEY)
                .build());
    group.stores.get(1).setFreeDiskBytes(laterFreeMib << 20);

    advanceCheckpoints(20);

    assertThat(group.transfers.get(1).getOldestRetainedSequence())
        .isEqualTo(isKept ? pinnedSequence : group.sequence - 7);
  }

  @Test
  void releasesThePinOfARequesterThatMakesNoProgress() {
    SnapshotMessage request =
        SnapshotMessage.newBuilder()
            .setSequence(group.sequence)
            .setManifestRequest(ChunkCodec.FIRST_KEY)
            .build();
    for (int second = 0; second < 70; second++) {
      group.transfers.get(1).onMessage(5, request);
      group.transfers.get(1).onMessage(6, request);
      group.transfers.get(1).onMessage(6, request.toBuilder().setProbeRequest(1).build());
      advanceCheckpoints(1);
    }
    assertThat(group.transfers.get(1).getOldestRetainedSequence()).isEqualTo(group.sequence - 7);
  }

  @Test
  void limitsTheChunksThatAFloodOfRequestsObtains() {
    List<SnapshotMessage> replies = new ArrayList<>();
    group.filter = (_, _, message) -> replies.add(message) ? null : message;
    for (int index = 0; index < 10_000; index++) {
      ByteString key = ByteString.copyFrom(StateReader.createSequenceKey((byte) 0, index));
      group
          .transfers
          .get(1)
          .onMessage(
              6,
              SnapshotMessage.newBuilder()
                  .setSequence(group.sequence)
                  .setChunkRequest(key)
                  .build());
    }
    group.runSeconds(10);
    assertThat(replies).hasSizeBetween(1, 9);
  }

  @Test
  void sendsNoChunkOnACongestedConnection() {
    List<SnapshotMessage> chunks = new ArrayList<>();
    group.filter =
        (_, _, message) -> {
          group.isWritable &=
              !message.hasChunkRequest() || group.scheduler.getMonotonicNanos() > 4 * SECOND_NANOS;
          if (message.hasChunk()) {
            chunks.add(message);
          }
          return message;
        };
    group.transfers.getFirst().requestSnapshot(0);
    group.runSeconds(2);
    assertThat(chunks).isEmpty();
    group.isWritable = true;
    assertInstallsLatestState(30);
  }

  @Test
  void installsNothingAfterACancellationOrAtTheCommittedSequence() {
    SnapshotTransfer recipient = group.transfers.getFirst();
    recipient.requestSnapshot(0);
    group.runUntil(() -> false, SECOND_NANOS / 3);
    recipient.cancelRequest();
    group.runSeconds(10);
    recipient.requestSnapshot(0);
    group.runUntil(() -> false, SECOND_NANOS / 3);
    recipient.requestSnapshot(group.sequence);
    group.runSeconds(10);
    assertThat(group.installedSequences).isEmpty();
    assertThat(group.listRows(0)).isEmpty();
  }

  @Test
  void finishesWhileSingleBlocksBelowItsCheckpointCommit() {
    SnapshotTransfer recipient = group.transfers.getFirst();
    recipient.requestSnapshot(0);
    recipient.onBlocksCommitted(1);
    group.filter =
        (_, _, message) -> {
          if (message.hasChunk()) {
            recipient.onBlocksCommitted(2);
          }
          return message;
        };

    group.runSeconds(5);

    assertThat(group.installedSequences).containsExactly(group.sequence);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsTheRequestAfterCommitsReachItsCheckpointOrNoOfferArrives(boolean hasOffers) {
    group.filter =
        (_, _, message) -> (hasOffers ? message.hasChunk() : message.hasOffer()) ? null : message;
    SnapshotTransfer recipient = group.transfers.getFirst();
    recipient.requestSnapshot(0);
    group.runSeconds(hasOffers ? 1 : 4);

    recipient.onBlocksCommitted(hasOffers ? group.sequence : 1);
    group.filter = (_, _, message) -> message;
    advanceCheckpoints(10);

    assertThat(group.installedSequences).isEmpty();
  }

  @Test
  void servesTheDurableCheckpointAfterARestart() {
    for (int index = 1; index < Quorums.GROUP_SIZE; index++) {
      group.stores.get(index).crash();
      group.transfers.set(index, group.createTransfer(index));
    }
    assertInstallsLatestState(5);
  }

  private static SnapshotGroup createGroup(int seed) {
    SnapshotGroup created = new SnapshotGroup(seed);
    for (int count = 0; count < 30; count++) {
      created.storeCheckpoint(count < 10 ? 100 : 0);
    }
    created.runSeconds(3);
    return created;
  }

  private void assertInstallsLatestState(int timeoutSeconds) {
    group.transfers.getFirst().requestSnapshot(0);
    group.runUntil(() -> !group.installedSequences.isEmpty(), timeoutSeconds * SECOND_NANOS);
    assertThat(group.installedSequences).containsExactly(group.sequence);
    assertThat(group.listRows(0)).isEqualTo(group.listRows(3));
  }

  private void advanceCheckpoints(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      group.storeCheckpoint(1);
      group.runSeconds(1);
    }
  }

  private void advanceCheckpointsUntilInstalled() {
    for (int count = 0; count < 600 && group.installedSequences.isEmpty(); count++) {
      group.storeCheckpoint(1);
      group.runUntil(() -> false, SECOND_NANOS / 10);
    }
  }

  private static @Nullable SnapshotMessage applyLie(Lie lie, SnapshotMessage message) {
    if (lie == Lie.SILENCE || (lie == Lie.WITHHELD_CHUNKS && message.hasChunk())) {
      return null;
    }
    SnapshotMessage.Builder altered = message.toBuilder();
    if (message.hasOffer() && lie == Lie.HUGE_OFFER) {
      altered.getOfferBuilder().addSequences(Long.MAX_VALUE);
    } else if (message.hasManifest()) {
      alterManifest(lie, altered.getManifestBuilder());
    } else if (message.hasChunk()) {
      alterChunk(lie, altered.getChunkBuilder());
    }
    return altered.build();
  }

  private static void alterManifest(Lie lie, SnapshotManifest.Builder manifest) {
    for (int index = 0; index < manifest.getProofCountsCount(); index++) {
      switch (lie) {
        case FALSE_MANIFEST ->
            manifest.getPageBuilder().setDigests(index, INVALID_BYTES).clearNextKey();
        case HIDDEN_PROOFS -> manifest.setProofCounts(index, 0);
        case INFLATED_PROOF_COUNTS -> manifest.setProofCounts(index, -1);
        default -> {}
      }
    }
  }

  private static void alterChunk(Lie lie, SnapshotChunk.Builder chunk) {
    if (lie == Lie.ALTERED_ROWS) {
      SnapshotRows extraRow =
          SnapshotRows.newBuilder().addKeys(INVALID_BYTES).addValues(INVALID_BYTES).build();
      chunk.setRows(chunk.getRows().concat(extraRow.toByteString()));
    } else if (lie == Lie.WITHHELD_PROOFS || lie == Lie.HIDDEN_PROOFS) {
      chunk.clearProofs();
    } else if (lie == Lie.FORGED_PROOFS && chunk.getProofsCount() > 0) {
      chunk.getProofsBuilder(0).getSignaturesBuilder(0).setSignature(INVALID_BYTES);
    } else if (lie == Lie.OTHER_GROUPS_PROOFS && chunk.getProofsCount() > 0) {
      try {
        long sequence = Receipt.parseFrom(chunk.getProofs(0).getReceipts(0)).getSequence();
        chunk.setProofs(0, SnapshotGroup.createProof(sequence, 1));
      } catch (InvalidProtocolBufferException exception) {
        throw new AssertionError(exception);
      }
    }
  }
}
