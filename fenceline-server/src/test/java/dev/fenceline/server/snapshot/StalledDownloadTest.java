package dev.fenceline.server.snapshot;

import static dev.fenceline.server.snapshot.SnapshotGroup.SECOND_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.wire.SnapshotChunk;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Exactly 3 sources send the manifest of a checkpoint, and none sends a valid chunk of it. */
class StalledDownloadTest {
  private final SnapshotGroup group = new SnapshotGroup(0);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void restartsOnceEachSourceHasLiedOrLostARequest(int liarCount) {
    group.storeCheckpoint(5);
    group.runSeconds(3);
    long stalledSequence = group.sequence;
    AtomicBoolean isChunkRequested = new AtomicBoolean();
    group.filter =
        (sender, _, message) -> {
          if (message.getSequence() != stalledSequence) {
            return message;
          }
          if (!message.hasChunk()) {
            return message.hasManifest() && sender > 3 ? null : message;
          }
          isChunkRequested.set(true);
          var emptyChunk = SnapshotChunk.newBuilder().setFromKey(message.getChunk().getFromKey());
          return sender <= liarCount ? message.toBuilder().setChunk(emptyChunk).build() : null;
        };
    group.transfers.getFirst().requestSnapshot(0);
    group.runUntil(isChunkRequested::get, 10 * SECOND_NANOS);
    assertThat(isChunkRequested).isTrue();

    group.storeCheckpoint(0);
    group.runUntil(() -> !group.installedSequences.isEmpty(), 15 * SECOND_NANOS);

    assertThat(group.installedSequences).containsExactly(group.sequence);
  }
}
