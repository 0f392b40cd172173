package dev.fenceline.engine.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Result;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The results of every block that is not pruned. */
public final class Outbox {
  /** A result, and the size of the block that holds it. */
  public record LocatedResult(Applied applied, int blockByteCount) {}

  private static final int INDEX_BITS = 22;

  private final StateReader reader;
  private final Long2ObjectLinkedOpenHashMap<BlockResults> unstoredBlocks =
      new Long2ObjectLinkedOpenHashMap<>();
  private long capturedSequence;
  private long lastReadSequence;
  private byte[] lastReadRow = {};
  private long loadedByteCount;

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
    return parseApplied(block.getResults(getResultIndex(location)));
  }

  /** Reads a result without parsing the others of its block, which is executed and not pruned. */
  public LocatedResult readApplied(long location) {
    long sequence = getSequence(location);
    if (unstoredBlocks.containsKey(sequence)) {
      BlockResults block = unstoredBlocks.get(sequence);
      return new LocatedResult(parseApplied(block, location), block.getSerializedSize());
    }
    if (sequence != lastReadSequence) {
      lastReadRow = readRow(sequence);
      lastReadSequence = sequence;
      loadedByteCount += lastReadRow.length;
    }
    return new LocatedResult(
        parseApplied(findResult(lastReadRow, getResultIndex(location))), lastReadRow.length);
  }

  /** Returns the bytes that {@link #readApplied} has read from the store. It affects no result. */
  public long getLoadedByteCount() {
    return loadedByteCount;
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
    return KeySpace.parseRow(BlockResults.parser(), readRow(sequence));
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

  private byte[] readRow(long sequence) {
    byte[] row = reader.get(StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, sequence));
    if (row == null) {
      throw new IllegalStateException("the outbox has no row for sequence=" + sequence);
    }
    return row;
  }

  private static int getResultIndex(long location) {
    return (int) (location & ((1 << INDEX_BITS) - 1));
  }

  private static Applied parseApplied(ByteString result) {
    return KeySpace.parseRow(Result.parser(), result.toByteArray()).getApplied();
  }

  /** Skips the receipt, which is the row's first field, and the results before the index. */
  private static ByteString findResult(byte[] row, int resultIndex) {
    CodedInputStream input = CodedInputStream.newInstance(row);
    try {
      for (int index = 0; index <= resultIndex; index++) {
        input.skipField(input.readTag());
      }
      input.readTag();
      return input.readBytes();
    } catch (IOException exception) {
      throw new UncheckedIOException("a row of the outbox is corrupt", exception);
    }
  }
}
