package dev.fenceline.engine.resource;

import dev.fenceline.engine.state.LongKeyHeap;
import dev.fenceline.protocol.effect.EffectCursor;
import java.util.Collection;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The commits on one resource that wait for a hold with a lower proposal, with running sums. Those
 * in its {@code backlog} count unless a method says otherwise.
 */
public final class CommitQueue {
  /** A commit's effects on the resource. It copies what the queue reads, to save cache misses. */
  public record QueuedChain(
      Commit commit,
      ResolvedEffect chain,
      long timestamp,
      long balanceChange,
      int effectCount,
      int leaseEffectCount)
      implements Comparable<QueuedChain> {
    public static QueuedChain summarizeChain(Commit commit, ResolvedEffect chain) {
      long balanceChange = 0;
      int effectCount = 0;
      int leaseEffectCount = 0;
      for (ResolvedEffect effect = chain; effect != null; effect = effect.next) {
        balanceChange += effect.operation == EffectCursor.POST_LEDGER_LINE ? effect.first : 0;
        effectCount++;
        leaseEffectCount += effect.isLeaseEffect() ? 1 : 0;
      }
      return new QueuedChain(
          commit, chain, commit.timestamp, balanceChange, effectCount, leaseEffectCount);
    }

    @Override
    public int compareTo(QueuedChain other) {
      return Long.compare(timestamp, other.timestamp);
    }
  }

  /** Most holds never queue a commit, so they share this queue, which stays empty. */
  private static final LongKeyHeap<QueuedChain> NO_CHAINS = new LongKeyHeap<>();

  private LongKeyHeap<QueuedChain> chains = NO_CHAINS;

  /** Only claims need it, so it exists only while {@link #findOldestAdmission} is being called. */
  private @Nullable NavigableSet<Long> admittedTimestamps;

  /** The chains added since then. They pay for creating {@code admittedTimestamps} again. */
  private int unqueriedChainCount;

  private long balanceChange;
  private int effectCount;
  private int leaseEffectCount;

  /** Null if all commits are in memory. */
  public @Nullable ResourceBacklog backlog;

  public boolean isEmpty() {
    return chains.isEmpty() && backlog == null;
  }

  long getCommitCount() {
    return chains.getSize() + (backlog == null ? 0 : backlog.getCommitCount());
  }

  /** Returns whether there is a commit, and the first is in memory. */
  public boolean isFirstInMemory() {
    return !chains.isEmpty() && chains.getLowestKey() == getLowestTimestamp();
  }

  /** Reads the memory that {@link #removeFirst} needs, and returns a meaningless sum of it. */
  public long prefetchFirst() {
    if (chains.isEmpty()) {
      return 0;
    }
    QueuedChain first = chains.getFirst();
    return chains.getLowestKey() + first.chain.index + first.commit.timestamp;
  }

  /** Returns a view of the chains in memory, in no particular order. */
  public Collection<QueuedChain> listChains() {
    return chains.listElements();
  }

  /** Requires a queue that is not empty. */
  public long getLowestTimestamp() {
    return Math.min(
        chains.getLowestKey(), backlog == null ? Long.MAX_VALUE : backlog.getFirstTimestamp());
  }

  /** Returns the sum of the queued ledger lines, which may wrap. */
  public long getBalanceChange() {
    return balanceChange + (backlog == null ? 0 : backlog.getSums().getBalanceChange());
  }

  /** Counts only the effects in memory. */
  public int getEffectCount() {
    return effectCount;
  }

  public boolean hasLeaseEffect() {
    return leaseEffectCount > 0 || (backlog != null && backlog.getSums().getLeaseEffectCount() > 0);
  }

  public void addChain(Commit commit, ResolvedEffect chain) {
    if (chains.isEmpty()) {
      chains = new LongKeyHeap<>();
    }
    QueuedChain queued = QueuedChain.summarizeChain(commit, chain);
    chains.addElement(queued.timestamp, queued);
    addToSums(queued, 1);
    if (admittedTimestamps != null && ++unqueriedChainCount > chains.getSize()) {
      admittedTimestamps = null;
    }
    if (admittedTimestamps != null) {
      admittedTimestamps.add(commit.admittedTimestamp);
    }
  }

  /** Removes the chain with the lowest commit timestamp. Requires {@link #isFirstInMemory}. */
  public QueuedChain removeFirst() {
    QueuedChain removed = chains.removeFirst();
    subtractChain(removed);
    return removed;
  }

  /** Requires a chain in memory. It is fastest for the first one. */
  public void removeChain(QueuedChain removed) {
    chains.removeElement(removed.timestamp, removed);
    subtractChain(removed);
  }

  private void subtractChain(QueuedChain removed) {
    addToSums(removed, -1);
    if (admittedTimestamps != null) {
      admittedTimestamps.remove(removed.commit().admittedTimestamp);
    }
  }

  /** With a backlog, the result is a lower bound. */
  long findOldestAdmission() {
    return Math.min(
        findOldestAdmissionInMemory(),
        backlog == null ? Long.MAX_VALUE : backlog.getSums().getOldestAdmittedTimestamp());
  }

  private long findOldestAdmissionInMemory() {
    if (chains.isEmpty()) {
      return Long.MAX_VALUE;
    }
    if (admittedTimestamps == null) {
      admittedTimestamps = new TreeSet<>();
      for (QueuedChain queued : listChains()) {
        admittedTimestamps.add(queued.commit().admittedTimestamp);
      }
    }
    unqueriedChainCount = 0;
    return admittedTimestamps.first();
  }

  private void addToSums(QueuedChain queued, int sign) {
    balanceChange += sign * queued.balanceChange;
    effectCount += sign * queued.effectCount;
    leaseEffectCount += sign * queued.leaseEffectCount;
  }
}
