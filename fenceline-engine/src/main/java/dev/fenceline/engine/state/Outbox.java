package dev.fenceline.engine.state;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Result;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/** The results of every block that is not pruned. */
public final class Outbox {
  private static final int INDEX_BITS = 22;

  private final StateReader reader;
  private final Long2ObjectLinkedOpenHashMap<BlockResults> unstoredBlocks =
      new Long2ObjectLinkedOpenHashMap<>();
  private long capturedSequence;

  public Outbox(StateReader reader, long storedSequence) {
    this.reader = reader;
    this.capturedSequence = storedSequence;
  }

  /** Packs the position of a result into a number that ascends with the log. */
  public static long createLocation(long sequence, int resultIndex) {
    return sequence << INDEX_BITS | resultIndex;
  }

  public static long getSequence(long location) {
    return location >>> INDEX_BITS;
  }

  /** Returns the {@link Applied} result at {@code location}, which is in {@code block}. */
  public static Applied parseApplied(BlockResults block, long location) {
    ByteString result = block.getResults((int) (location & ((1 << INDEX_BITS) - 1)));
    return KeySpace.parseRow(Result.parser(), result.toByteArray()).getApplied();
  }

  /** Adds the next block, or replaces the block under execution. */
  public void putBlock(long sequence, BlockResults results) {
    unstoredBlocks.put(sequence, results);
  }

  /** Requires an executed block that is not pruned. */
  public BlockResults getBlock(long sequence) {
    if (unstoredBlocks.containsKey(sequence)) {
      return unstoredBlocks.get(sequence);
    }
    byte[] row = reader.get(StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, sequence));
    if (row == null) {
      throw new IllegalStateException("the outbox has no row for sequence=" + sequence);
    }
    return KeySpace.parseRow(BlockResults.parser(), row);
  }

  public void captureChanges(Checkpoint checkpoint) {
    while (capturedSequence < checkpoint.getSequence()) {
      byte[] key = StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, ++capturedSequence);
      BlockResults results = unstoredBlocks.get(capturedSequence);
      checkpoint.addChange(writer -> writer.put(key, results.toByteArray()));
    }
  }

  public void onCheckpointStored(long sequence) {
    while (!unstoredBlocks.isEmpty() && unstoredBlocks.firstLongKey() <= sequence) {
      unstoredBlocks.removeFirst();
    }
  }
}
