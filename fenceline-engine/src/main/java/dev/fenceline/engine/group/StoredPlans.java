package dev.fenceline.engine.group;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.WriteBuffer;
import dev.fenceline.protocol.wire.PlanChunk;
import dev.fenceline.protocol.wire.RecoveryRecord;
import java.util.stream.IntStream;

/** The serialized recovery plans. Their readers check them against the membership log. */
public final class StoredPlans {
  final WriteBuffer rows;

  StoredPlans(WriteBuffer rows) {
    this.rows = rows;
  }

  public void putChunk(PlanChunk chunk) {
    rows.putRow(
        createKey(chunk.getStartGeneration(), chunk.getIndex()), chunk.getContent().toByteArray());
  }

  /** Returns no bytes if the chunk is not stored. */
  public ByteString getChunk(int startGeneration, int index) {
    byte[] content = rows.getRow(createKey(startGeneration, index));
    return content == null ? ByteString.EMPTY : ByteString.copyFrom(content);
  }

  public boolean containsPlan(RecoveryRecord recovery) {
    return IntStream.range(0, recovery.getChunkCount())
        .noneMatch(index -> getChunk(recovery.getStartGeneration(), index).isEmpty());
  }

  private static RowKey createKey(int startGeneration, int index) {
    return new RowKey(
        KeySpace.RECOVERY_PLAN
            .startKey(Integer.toUnsignedLong(startGeneration), Integer.BYTES)
            .putInt(index)
            .array());
  }
}
