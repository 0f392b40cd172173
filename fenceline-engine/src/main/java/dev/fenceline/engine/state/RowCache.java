package dev.fenceline.engine.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The accounting of a write-back cache of decoded rows, with second-chance eviction. An entry stays
 * until the store has its last change, so the content of the cache never affects a result.
 */
public final class RowCache {
  /** One decoded row. */
  public abstract static class Entry {
    private boolean isDirty;
    private boolean isReferenced;
    private long capturedSequence;
    private int byteCount;

    public final void markReferenced() {
      isReferenced = true;
    }

    /** Returns a change that writes the row's current value, and may run on another thread. */
    protected abstract Consumer<Checkpoint.Writer> captureRow();

    /** Removes this entry from its owner, or returns false if it is in use. */
    protected abstract boolean tryEvict();
  }

  private static final int EVICTION_STEPS_PER_GROWTH = 8;

  private final long capacityBytes;
  private final ArrayDeque<Entry> evictionQueue = new ArrayDeque<>();
  private final List<Entry> dirtyEntries = new ArrayList<>();
  private long byteCount;
  private long storedSequence;
  private int growthCount;

  public RowCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public long getByteCount() {
    return byteCount;
  }

  public void addEntry(Entry entry, int entryByteCount) {
    evictionQueue.add(entry);
    resizeEntry(entry, entryByteCount);
  }

  public void resizeEntry(Entry entry, int entryByteCount) {
    if (entryByteCount > entry.byteCount) {
      growthCount++;
    }
    byteCount += entryByteCount - entry.byteCount;
    entry.byteCount = entryByteCount;
  }

  public void markDirty(Entry entry) {
    if (!entry.isDirty) {
      entry.isDirty = true;
      dirtyEntries.add(entry);
    }
  }

  /**
   * Evicts toward the capacity, with work proportional to the growth since the last call. The
   * caller must not hold an entry that {@link Entry#tryEvict} would give up.
   */
  public void evictEntries() {
    int stepCount = Math.min((growthCount + 1) * EVICTION_STEPS_PER_GROWTH, evictionQueue.size());
    growthCount = 0;
    for (; stepCount > 0 && byteCount > capacityBytes; stepCount--) {
      Entry entry = evictionQueue.remove();
      boolean isStored = !entry.isDirty && entry.capturedSequence <= storedSequence;
      if (isStored && !entry.isReferenced && entry.tryEvict()) {
        byteCount -= entry.byteCount;
      } else {
        entry.isReferenced = false;
        evictionQueue.add(entry);
      }
    }
  }

  /** Adds the dirty rows in the order in which they became dirty. */
  public void captureChanges(Checkpoint checkpoint) {
    for (Entry entry : dirtyEntries) {
      entry.isDirty = false;
      entry.capturedSequence = checkpoint.getSequence();
      checkpoint.addChange(entry.captureRow());
    }
    dirtyEntries.clear();
  }

  public void onCheckpointStored(long sequence) {
    storedSequence = Math.max(storedSequence, sequence);
  }
}
