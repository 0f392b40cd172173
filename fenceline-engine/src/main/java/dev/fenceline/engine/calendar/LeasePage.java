package dev.fenceline.engine.calendar;

import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.RowCache;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The cache entry of one row of a calendar. */
final class LeasePage extends RowCache.Entry {
  private static final int OVERHEAD_BYTES = 112;

  /**
   * The page's row in one flush. It reads the live content, and gets a copy only if the page
   * changes between the flush and the write. That copy is short-lived, and the live array never
   * moves.
   */
  private final class RowWrite implements Consumer<Checkpoint.Writer> {
    /** Null once the row is written. */
    private byte @Nullable [] source = content;

    private boolean isDeletion;

    synchronized void detachSource() {
      source = source == null ? null : source.clone();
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
          LeaseArrays.encodeRow(Objects.requireNonNull(source, "the row is already written"));
      source = null;
      return row;
    }
  }

  final long highestEnd;
  private final Calendar calendar;
  private byte[] content;
  private @Nullable RowWrite lastWrite;

  LeasePage(Calendar calendar, long highestEnd, byte[] content) {
    this.calendar = calendar;
    this.highestEnd = highestEnd;
    this.content = content;
  }

  int getByteCount() {
    return OVERHEAD_BYTES + content.length;
  }

  /** Adds the page to the next flush. It must precede every change of the content. */
  void startChange(RowCache cache) {
    if (!cache.isDirty(this)) {
      if (!cache.isStored(this)) {
        Objects.requireNonNull(lastWrite).detachSource();
      }
      lastWrite = new RowWrite();
      cache.markDirty(this);
      cache.addChange(lastWrite);
    }
  }

  /** Requires {@link #startChange}. */
  void replaceContent(byte[] replacement) {
    content = replacement;
    Objects.requireNonNull(lastWrite).source = replacement;
  }

  /** Requires {@link #startChange}. */
  void markDeleted() {
    Objects.requireNonNull(lastWrite).isDeletion = true;
  }

  @Override
  protected boolean tryEvict() {
    if (LeaseArrays.clearReferenced(content)) {
      return false;
    }
    if (lastWrite == null || !lastWrite.isDeletion) {
      calendar.forgetPage(this);
    }
    return true;
  }
}
