package dev.fenceline.engine.calendar;

import dev.fenceline.engine.state.RowCache;
import dev.fenceline.engine.state.StateReader;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The cache entry of one row of a calendar. */
final class LeasePage extends RowCache.Entry {
  private static final int OVERHEAD_BYTES = 128;

  /** Stands for content that is not in memory. It covers no time, and is never changed. */
  static final byte[] ABSENT_CONTENT = LeaseArrays.createPage(Long.MAX_VALUE, 0);

  final long highestEnd;
  private final Calendar calendar;
  private byte[] content;
  private @Nullable PageWrite lastWrite;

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
        Objects.requireNonNull(lastWrite).detachSource(cache);
      }
      lastWrite = new PageWrite(calendar, highestEnd, cache);
      cache.markDirty(this);
      cache.addChange(lastWrite);
      cache.addChangedBytes(
          OVERHEAD_BYTES
              + LeaseArrays.sumLeaseBytes(content, 0, LeaseArrays.getLeaseCount(content)));
    }
    Objects.requireNonNull(lastWrite).setSource(content);
  }

  /** Requires {@link #startChange}. */
  void replaceContent(byte[] replacement) {
    content = replacement;
    Objects.requireNonNull(lastWrite).setSource(replacement);
  }

  /** Requires {@link #startChange}. */
  void markDeleted() {
    Objects.requireNonNull(lastWrite).markDeletion();
  }

  /** Reads the content of a spilled page into the cache, and returns it. */
  byte[] restoreContent(RowCache cache, StateReader reader) {
    content = readSpilledContent(cache, reader);
    cache.resizeEntry(this, getByteCount());
    return content;
  }

  byte[] readSpilledContent(RowCache cache, StateReader reader) {
    byte[] row =
        cache.isStored(this)
            ? reader.get(calendar.createPageKey(highestEnd))
            : Objects.requireNonNull(lastWrite).readSpilledRow();
    return LeaseArrays.decodeRow(Objects.requireNonNull(row, "lease page"));
  }

  @Override
  protected boolean tryEvict(boolean isIdle) {
    if (!isAbsent(content) && LeaseArrays.clearReferenced(content)) {
      return false;
    }
    if (!isDeleted()) {
      calendar.forgetPage(this);
    }
    return true;
  }

  @Override
  protected void spillContent(RowCache cache) {
    if (!isAbsent(content) && !LeaseArrays.clearReferenced(content)) {
      Objects.requireNonNull(lastWrite).spillRow(content);
      content = ABSENT_CONTENT;
      cache.resizeEntry(this, getByteCount());
      if (!isDeleted()) {
        calendar.contents[calendar.searchPages(highestEnd)] = content;
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  static boolean isAbsent(byte[] content) {
    return content == ABSENT_CONTENT;
  }

  private boolean isDeleted() {
    return lastWrite != null && lastWrite.isDeletion();
  }
}
