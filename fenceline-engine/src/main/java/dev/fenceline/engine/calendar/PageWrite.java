package dev.fenceline.engine.calendar;

import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.RowCache;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A page's row in one flush. It reads the live content, and gets a copy only if the page changes
 * between the flush and the write, or leaves the cache.
 */
final class PageWrite implements Consumer<Checkpoint.Writer> {
  /** The distance between two rows of a spill file, which is sparse. No row is this large. */
  private static final long SPILL_STRIDE_BYTES = 16 << 10;

  private final Calendar calendar;
  private final long highestEnd;
  private final RowCache.Generation generation;
  private final int changeIndex;

  /** Null once the row is spilled or written. */
  private byte @Nullable [] source;

  /** The length of the row in the spill file, or 0 if that lacks the latest change. */
  private int spilledLength;

  private boolean isDeletion;

  /** Creates the next change of the cache's open generation. */
  PageWrite(Calendar calendar, long highestEnd, RowCache cache) {
    this.calendar = calendar;
    this.highestEnd = highestEnd;
    this.generation = cache.getOpenGeneration();
    this.changeIndex = cache.getChangeCount();
  }

  /** Only before the flush. The content may change until then. */
  void setSource(byte[] content) {
    source = content;
    spilledLength = 0;
  }

  /** Only before the flush. */
  void markDeletion() {
    isDeletion = true;
  }

  boolean isDeletion() {
    return isDeletion;
  }

  /** Lets the live content change after the flush. */
  synchronized void detachSource(RowCache cache) {
    if (source != null && cache.isSpilling()) {
      spillRow(source);
    } else if (source != null) {
      source = source.clone();
      generation.retainBytes(source.length);
    }
  }

  /** Requires the live content, unchanged since the flush if there was one. */
  synchronized void spillRow(byte[] content) {
    if (spilledLength == 0) {
      byte[] row = LeaseArrays.encodeRow(content);
      generation.getSpillFile(calendar.reader).writeRow(changeIndex * SPILL_STRIDE_BYTES, row);
      spilledLength = row.length;
    }
    source = null;
  }

  /** Requires {@link #spillRow}, and a generation that is not stored. */
  byte[] readSpilledRow() {
    return generation
        .getSpillFile(calendar.reader)
        .readRow(changeIndex * SPILL_STRIDE_BYTES, spilledLength);
  }

  @Override
  public void accept(Checkpoint.Writer writer) {
    if (isDeletion) {
      writer.delete(calendar.createPageKey(highestEnd));
    } else {
      writer.put(calendar.createPageKey(highestEnd), takeRow());
    }
  }

  private synchronized byte[] takeRow() {
    byte[] row =
        spilledLength > 0
            ? readSpilledRow()
            : LeaseArrays.encodeRow(Objects.requireNonNull(source, "the row is already written"));
    source = null;
    return row;
  }
}
