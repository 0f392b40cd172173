package dev.fenceline.engine.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The accounting of a write-back cache of decoded rows, with second-chance eviction. The changes
 * between two flushes form a generation. An entry stays until the store has the generation of its
 * last change, so the content of the cache never affects a result.
 */
public final class RowCache {
  /** One decoded row. */
  public abstract static class Entry {
    private boolean isReferenced;
    private int changedGeneration;
    private int byteCount;

    public final void markReferenced() {
      isReferenced = true;
    }

    public final boolean isReferenced() {
      return isReferenced;
    }

    /** Removes this entry from its owner, or returns false if it is in use. */
    protected abstract boolean tryEvict();
  }

  private static final int EVICTION_STEPS_PER_GROWTH = 8;

  private final long capacityBytes;
  private final ArrayDeque<Entry> evictionQueue = new ArrayDeque<>();

  /** The checkpoint of each flushed generation that the store does not have yet. */
  private final ArrayDeque<Long> unstoredSequences = new ArrayDeque<>();

  private List<Consumer<Checkpoint.Writer>> changes = new ArrayList<>();
  private int generation = 1;
  private long byteCount;
  private int growthCount;

  public RowCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Returns a positive number that changes at each flush. */
  public int getGeneration() {
    return generation;
  }

  public int getChangeCount() {
    return changes.size();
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

  /** Returns whether the entry has changed since the last flush. */
  public boolean isDirty(Entry entry) {
    return entry.changedGeneration == generation;
  }

  /** Returns whether the store has every change of the entry. */
  public boolean isStored(Entry entry) {
    return entry.changedGeneration < generation - unstoredSequences.size();
  }

  public void markDirty(Entry entry) {
    entry.changedGeneration = generation;
  }

  /**
   * Adds a change to the next flush. What it reads must not change from then until it is stored.
   */
  public void addChange(Consumer<Checkpoint.Writer> change) {
    changes.add(change);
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
      if (isStored(entry) && !entry.isReferenced && entry.tryEvict()) {
        byteCount -= entry.byteCount;
      } else {
        entry.isReferenced = false;
        evictionQueue.add(entry);
      }
    }
  }

  /** Evicts only if the cache has grown, so that a caller that always hits does no work. */
  public void evictAfterGrowth() {
    if (growthCount > 0) {
      evictEntries();
    }
  }

  /** Ends the generation, in constant time. */
  public void flushChanges(Checkpoint checkpoint) {
    List<Consumer<Checkpoint.Writer>> flushed = changes;
    checkpoint.addChange(writer -> flushed.forEach(change -> change.accept(writer)));
    changes = new ArrayList<>();
    generation++;
    unstoredSequences.add(checkpoint.getSequence());
  }

  public void onCheckpointStored(long sequence) {
    unstoredSequences.removeIf(unstored -> unstored <= sequence);
  }
}
