package dev.fenceline.engine.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The accounting of a write-back cache of decoded rows, with second-chance eviction. The changes
 * between two flushes form a generation. Until the store has the generation of its last change, an
 * entry stays in memory or in the spill file of that generation, so the content of the cache never
 * affects a result. See journal/replica-memory.md.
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

    /**
     * Removes this stored entry from its owner, or returns false if it is in use.
     *
     * @param isIdle false during a request, which may hold entries that it has not marked
     */
    protected abstract boolean tryEvict(boolean isIdle);

    /** Moves the content of this entry, which is not stored, to a spill file if it can. */
    protected void spillContent(RowCache cache) {}
  }

  /** What the changes between two flushes need until the store has them. */
  public final class Generation {
    private long sequence;
    private long retainedByteCount;
    private @Nullable SpillFile spillFile;

    private Generation() {}

    public SpillFile getSpillFile(StateReader store) {
      if (spillFile == null) {
        spillFile = store.createSpillFile();
      }
      return spillFile;
    }

    /** Counts memory outside any entry against the capacity, until this generation is stored. */
    public void retainBytes(int count) {
      retainedByteCount += count;
      addBytes(count);
    }
  }

  private static final int MIN_EVICTION_STEPS = 8;

  /** Even the smallest cache has room for the changes of a usual commit. */
  private static final int MIN_CHANGED_BYTES = 64 << 10;

  /** Every entry is larger than twice this, so two rounds of eviction outpace the growth. */
  private static final int GROWN_BYTES_PER_EVICTION_STEP = 48;

  private final long capacityBytes;
  private final ArrayDeque<Entry> evictionQueue = new ArrayDeque<>();

  /** The flushed generations that the store does not have yet. */
  private final ArrayDeque<Generation> unstoredGenerations = new ArrayDeque<>();

  private Generation openGeneration = new Generation();
  private List<Consumer<Checkpoint.Writer>> changes = new ArrayList<>();
  private int generation = 1;
  private long byteCount;
  private long changedByteCount;
  private long changedLeaseCount;
  private long pageLoadCount;

  /** The growth since the last eviction, and since the last one between requests. */
  private long grownBytes;

  private long grownBytesSinceIdle;

  public RowCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns the size above which changed entries are spilled. Below it, only stored ones leave. */
  public static long computeSpillThreshold(long capacityBytes) {
    return Math.max(capacityBytes, capacityBytes + Math.max(capacityBytes / 16, MIN_CHANGED_BYTES));
  }

  public boolean isSpilling() {
    return byteCount > computeSpillThreshold(capacityBytes);
  }

  public Generation getOpenGeneration() {
    return openGeneration;
  }

  /** Returns the size of the rows that changed since the last flush, alike on all replicas. */
  public long getChangedByteCount() {
    return changedByteCount;
  }

  /** {@code count} must depend on the replicated state alone. */
  public void addChangedBytes(int count) {
    changedByteCount += count;
  }

  /**
   * Returns the leases that were inserted or removed since the last flush, alike on all replicas.
   */
  public long getChangedLeaseCount() {
    return changedLeaseCount;
  }

  public void recordChangedLease() {
    changedLeaseCount++;
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Returns a positive number that changes at each flush. */
  public int getGeneration() {
    return generation;
  }

  /** Returns the pages that were read from the store or a spill file. It affects no result. */
  public long getPageLoadCount() {
    return pageLoadCount;
  }

  public void addPageLoads(int count) {
    pageLoadCount += count;
  }

  public int getChangeCount() {
    return changes.size();
  }

  public void addEntry(Entry entry, int entryByteCount) {
    evictionQueue.add(entry);
    resizeEntry(entry, entryByteCount);
  }

  public void resizeEntry(Entry entry, int entryByteCount) {
    addBytes(entryByteCount - entry.byteCount);
    entry.byteCount = entryByteCount;
  }

  /** Returns whether the entry has changed since the last flush. */
  public boolean isDirty(Entry entry) {
    return entry.changedGeneration == generation;
  }

  /** Returns whether the store has every change of the entry. */
  public boolean isStored(Entry entry) {
    return entry.changedGeneration < generation - unstoredGenerations.size();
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
    runEviction(grownBytesSinceIdle, true);
    grownBytesSinceIdle = 0;
  }

  /** Evicts only if the cache has grown, so that a caller that always hits does no work. */
  public void evictAfterGrowth() {
    if (grownBytesSinceIdle > 0) {
      evictEntries();
    }
  }

  /** Like {@link #evictEntries}, for a caller in the middle of a request. */
  public void evictDuringRequest() {
    runEviction(grownBytes, false);
  }

  /** Ends the generation, in constant time. */
  public void flushChanges(Checkpoint checkpoint) {
    List<Consumer<Checkpoint.Writer>> flushed = changes;
    checkpoint.addChange(writer -> flushed.forEach(change -> change.accept(writer)));
    changes = new ArrayList<>();
    generation++;
    checkpoint.addFlushedBytes(changedByteCount);
    changedByteCount = 0;
    changedLeaseCount = 0;
    openGeneration.sequence = checkpoint.getSequence();
    unstoredGenerations.add(openGeneration);
    openGeneration = new Generation();
  }

  public void onCheckpointStored(long sequence) {
    while (!unstoredGenerations.isEmpty() && unstoredGenerations.getFirst().sequence <= sequence) {
      Generation stored = unstoredGenerations.removeFirst();
      byteCount -= stored.retainedByteCount;
      if (stored.spillFile != null) {
        stored.spillFile.close();
      }
    }
  }

  private void addBytes(int count) {
    byteCount += count;
    grownBytes += Math.max(count, 0);
    grownBytesSinceIdle += Math.max(count, 0);
  }

  private void runEviction(long growthBytes, boolean isIdle) {
    long stepCount =
        Math.min(
            MIN_EVICTION_STEPS + growthBytes / GROWN_BYTES_PER_EVICTION_STEP, evictionQueue.size());
    grownBytes = 0;
    for (; stepCount > 0 && byteCount > capacityBytes; stepCount--) {
      Entry entry = evictionQueue.remove();
      if (isStored(entry) && !entry.isReferenced && entry.tryEvict(isIdle)) {
        byteCount -= entry.byteCount;
      } else {
        if (!isStored(entry) && isSpilling()) {
          entry.spillContent(this);
        }
        entry.isReferenced = false;
        evictionQueue.add(entry);
      }
    }
  }
}
