package dev.fenceline.engine.retention;

import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.wire.EngineRow;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RedoRow;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Tells which blocks' results a store holds. After a snapshot of the live state it lacks those
 * below its <em>backfill boundary</em>, a local row that falls as the replica fetches them.
 */
public final class StoredHistory {
  /** The boundary of a store that has the results of every block that is not pruned. */
  public static final long COMPLETE = 0;

  private StoredHistory() {}

  /** Returns the boundary's key. It is in the space of proofs, where replicas may differ. */
  public static byte[] createBoundaryKey() {
    return StateReader.createSequenceKey(StateReader.PROOF_SPACE, 0);
  }

  /** Returns the sequence below which results may be missing, or {@link #COMPLETE}. */
  public static long readBoundary(StateReader reader) {
    byte[] value = reader.get(createBoundaryKey());
    return value == null ? COMPLETE : ByteBuffer.wrap(value).getLong();
  }

  public static boolean isComplete(StateReader reader) {
    return readBoundary(reader) == COMPLETE;
  }

  /** Returns an upper bound, which is 0 only if the history is complete. */
  public static long countMissingBlocks(StateReader reader) {
    long boundary = readBoundary(reader);
    return boundary == COMPLETE ? 0 : Math.max(1, boundary - readFirstRetainedSequence(reader));
  }

  public static void writeBoundary(Checkpoint.Writer writer, long sequence) {
    if (sequence == COMPLETE) {
      writer.delete(createBoundaryKey());
    } else {
      writer.put(createBoundaryKey(), ByteBuffer.allocate(Long.BYTES).putLong(sequence).array());
    }
  }

  /** Returns the rules of the checkpoint. No later block has earlier ones. */
  public static RulesVersion readRulesVersion(StateReader reader) {
    return ExecutionRules.restoreRules(KeySpace.loadEngineRow(reader).getFormatVersion())
        .getVersion();
  }

  /** Returns the first block that the group has not pruned. */
  public static long readFirstRetainedSequence(StateReader reader) {
    return KeySpace.loadEngineRow(reader).getRetention().getPrunedSequence() + 1;
  }

  /** Returns the first block whose results are live state, because a restart reads them. */
  public static long readFirstLiveSequence(StateReader reader) {
    long[] sequence = {Math.max(1, KeySpace.loadEngineRow(reader).getLastReceipt().getSequence())};
    reader.scan(
        KeySpace.REDO.createKey(0),
        KeySpace.REDO.createKey(Long.MAX_VALUE),
        (_, value) -> {
          sequence[0] = KeySpace.parseRow(RedoRow.parser(), value).getBlocks(0).getSequence();
          return false;
        });
    return sequence[0];
  }

  /** Returns the checkpoint's receipt if every later checkpoint indexes its changes, or null. */
  public static @Nullable Receipt readIndexedBase(StateReader reader) {
    EngineRow row = KeySpace.loadEngineRow(reader);
    return row.hasLastReceipt()
            && ExecutionRules.restoreRules(row.getFormatVersion()).indexesChanges()
        ? row.getLastReceipt()
        : null;
  }
}
