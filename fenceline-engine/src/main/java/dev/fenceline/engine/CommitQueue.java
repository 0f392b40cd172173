package dev.fenceline.engine;

import dev.fenceline.protocol.effect.EffectCursor;
import java.util.Collection;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The commits on one resource that wait for a hold with a lower proposal, with running sums. */
final class CommitQueue {
  /** A commit's effects on the resource. It copies what the queue reads, to save cache misses. */
  record QueuedChain(
      Commit commit,
      ResolvedEffect chain,
      long timestamp,
      long balanceChange,
      int effectCount,
      int leaseEffectCount)
      implements Comparable<QueuedChain> {
    static QueuedChain summarizeChain(Commit commit, ResolvedEffect chain) {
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
  private static final PriorityQueue<QueuedChain> NO_CHAINS = new PriorityQueue<>(1);

  private PriorityQueue<QueuedChain> chains = NO_CHAINS;

  /** Only claims need it, so it is null until {@link #findOldestAdmission} finds a commit. */
  private @Nullable NavigableSet<Long> admittedTimestamps;

  private long balanceChange;
  private int effectCount;
  private int leaseEffectCount;

  boolean isEmpty() {
    return chains.isEmpty();
  }

  /** Returns a view, in no particular order. */
  Collection<QueuedChain> listChains() {
    return chains;
  }

  /** Requires a queue that is not empty. */
  long getLowestTimestamp() {
    return chains.element().timestamp();
  }

  /** Returns the sum of the queued ledger lines, which may wrap. */
  long getBalanceChange() {
    return balanceChange;
  }

  int getEffectCount() {
    return effectCount;
  }

  int getLeaseEffectCount() {
    return leaseEffectCount;
  }

  void addChain(Commit commit, ResolvedEffect chain) {
    if (chains.isEmpty()) {
      chains = new PriorityQueue<>(4);
    }
    QueuedChain queued = QueuedChain.summarizeChain(commit, chain);
    chains.add(queued);
    addToSums(queued, 1);
    if (admittedTimestamps != null) {
      admittedTimestamps.add(commit.admittedTimestamp);
    }
  }

  /** Removes the chain with the lowest commit timestamp. */
  QueuedChain removeFirst() {
    QueuedChain removed = chains.remove();
    addToSums(removed, -1);
    if (admittedTimestamps != null) {
      admittedTimestamps.remove(removed.commit().admittedTimestamp);
    }
    return removed;
  }

  long findOldestAdmission() {
    if (chains.isEmpty()) {
      return Long.MAX_VALUE;
    }
    if (admittedTimestamps == null) {
      admittedTimestamps = new TreeSet<>();
      for (QueuedChain queued : chains) {
        admittedTimestamps.add(queued.commit().admittedTimestamp);
      }
    }
    return admittedTimestamps.first();
  }

  private void addToSums(QueuedChain queued, int sign) {
    balanceChange += sign * queued.balanceChange;
    effectCount += sign * queued.effectCount;
    leaseEffectCount += sign * queued.leaseEffectCount;
  }
}
