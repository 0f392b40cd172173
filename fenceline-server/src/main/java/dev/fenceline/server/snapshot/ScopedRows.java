package dev.fenceline.server.snapshot;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.retention.StoredHistory;
import dev.fenceline.engine.state.ChangeIndex;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The rows that a source sends for one {@link SnapshotScope}. */
final class ScopedRows {
  private final StateReader state;
  private final SnapshotScope scope;

  private ScopedRows(StateReader state, SnapshotScope scope) {
    this.state = state;
    this.scope = scope;
  }

  /**
   * Reads the chunk at {@code fromKey}. Returns null if {@code state} lacks a block of the scope,
   * since two liars would complete an honest peer's vouching for a chunk with a gap.
   */
  static ChunkCodec.@Nullable EncodedChunk readChunk(
      StateReader state, SnapshotScope scope, ByteString fromKey, int chunkBytes) {
    if (!scope.isLiveState() && StoredHistory.readBoundary(state) > scope.firstSequence()) {
      return null;
    }
    if (scope.isHistory() && state.get(createBlockKey(scope.sequence())) == null) {
      return null;
    }
    ChunkCodec.EncodedChunk chunk =
        ChunkCodec.readChunk(new ScopedRows(state, scope), fromKey, chunkBytes);
    // History is read from the current state, which a checkpoint may have pruned during the read.
    return scope.isLiveState() || state.get(createBlockKey(scope.firstSequence())) != null
        ? chunk
        : null;
  }

  /** Like {@link StateReader#scan}. */
  void scan(byte[] fromKey, byte[] toKey, StateReader.RowVisitor visitor) {
    if (fromKey[0] == StateReader.OUTBOX_SPACE) {
      scanBlocks(fromKey, visitor);
    } else if (fromKey[0] == StateReader.PROOF_SPACE || scope.isLiveState()) {
      state.scan(fromKey, toKey, visitor);
    } else if (fromKey[0] == ChangeIndex.SPACE && scope.isChanges()) {
      state.scan(
          selectHigherKey(fromKey, KeySpace.CHANGE_INDEX.createKey(scope.firstSequence())),
          toKey,
          (key, value) -> visitor.visitRow(key, ChangeIndex.readChange(state, key, value)));
    }
  }

  private void scanBlocks(byte[] fromKey, StateReader.RowVisitor visitor) {
    long firstSequence =
        scope.isLiveState() ? StoredHistory.readFirstLiveSequence(state) : scope.firstSequence();
    state.scan(
        selectHigherKey(fromKey, createBlockKey(firstSequence)),
        createBlockKey(scope.sequence() + 1),
        visitor);
  }

  static byte[] createBlockKey(long sequence) {
    return StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, sequence);
  }

  private static byte[] selectHigherKey(byte[] first, byte[] second) {
    return Arrays.compareUnsigned(first, second) >= 0 ? first : second;
  }
}
