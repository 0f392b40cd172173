package dev.fenceline.engine.resource;

import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.ResidentRows;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.WriteBuffer;
import dev.fenceline.protocol.wire.ResourceBacklogRow;
import dev.fenceline.protocol.wire.ResourceBacklogRowOrBuilder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * One resource's queue of the commits in the {@code CommitBacklog}, with running sums. Its entries
 * are a sorted run, and a binary heap of the commits that arrived after a later one. The last
 * commit is always in the run.
 */
public final class ResourceBacklog implements ResidentRows.Source {
  public final Resource resource;
  private final WriteBuffer rows;
  private final ResourceBacklogRow.Builder sums;
  private long firstTimestamp;

  public ResourceBacklog(Resource resource, WriteBuffer rows, ResourceBacklogRow row) {
    this.resource = resource;
    this.rows = rows;
    this.sums = row.toBuilder();
    updateFirstTimestamp();
  }

  /** Measures the work and the memory of reading a commit. */
  public static long computeByteCount(Commit commit) {
    Quotas.Cost cost = Quotas.computeCost(commit.part);
    return Math.max(cost.byteCount(), cost.effectCount() * Quotas.LIMIT_BYTES_PER_EFFECT);
  }

  public static long getTimestamp(RowKey commitKey) {
    return ByteBuffer.wrap(commitKey.getBytes()).getLong(1 + Long.BYTES);
  }

  public ResourceBacklogRowOrBuilder getSums() {
    return sums;
  }

  public long getCommitCount() {
    return sums.getEndIndex() - sums.getFirstIndex() + sums.getLateCount();
  }

  /** Returns the lowest commit timestamp, or {@link Long#MAX_VALUE} if there is no commit. */
  public long getFirstTimestamp() {
    return firstTimestamp;
  }

  /** Returns whether there is a commit, and no reservation can precede the first. */
  public boolean isApplicable() {
    return getCommitCount() > 0
        && firstTimestamp <= resource.getOrCreateContention().getLowestProposal();
  }

  /** Returns a commit's key. The offsets cover the sorted run, and then the heap. */
  public RowKey readCommitKey(long offset) {
    long index = sums.getFirstIndex() + offset;
    return index < sums.getEndIndex()
        ? readEntry(index)
        : readLateEntry(index - sums.getEndIndex());
  }

  /** Returns the key of the commit with the lowest timestamp. Requires a commit. */
  public RowKey readFirstCommitKey() {
    return isFirstLate() ? readLateEntry(0) : readCommitKey(0);
  }

  /** Returns how many commits are above {@code timestamp}. It reads the entry of each. */
  public long countLaterCommits(long timestamp) {
    long count = 0;
    while (hasMoreLaterCommits(timestamp, count)) {
      count++;
    }
    return count;
  }

  /** Returns whether more than {@code count} commits are above {@code timestamp}. */
  public boolean hasMoreLaterCommits(long timestamp, long count) {
    return count < getCommitCount()
        && getTimestamp(readCommitKey(getCommitCount() - 1 - count)) > timestamp;
  }

  /** Restores the timestamp order of the commits from {@code fromOffset} on. */
  public void sortEntries(long fromOffset) {
    List<RowKey> keys = new ArrayList<>();
    for (long offset = fromOffset; offset < getCommitCount(); offset++) {
      keys.add(readCommitKey(offset));
    }
    keys.sort(Comparator.comparingLong(ResourceBacklog::getTimestamp));
    long index = sums.getFirstIndex() + fromOffset;
    for (RowKey key : keys) {
      rows.putRow(createEntryKey(index++), key.getBytes());
    }
  }

  /** Without {@code usesHeap}, {@link #sortEntries} must follow a commit that is not the latest. */
  public void addCommit(Commit commit, ResolvedEffect chain, boolean usesHeap) {
    RowKey key = Objects.requireNonNull(commit.backlogKey);
    if (usesHeap && commit.timestamp < sums.getLastTimestamp()) {
      addLateEntry(key);
    } else {
      rows.putRow(createEntryKey(sums.getEndIndex()), key.getBytes());
      sums.setEndIndex(sums.getEndIndex() + 1);
    }
    sums.setLastTimestamp(Math.max(sums.getLastTimestamp(), commit.timestamp))
        .setOldestAdmittedTimestamp(
            Math.min(sums.getOldestAdmittedTimestamp(), commit.admittedTimestamp));
    firstTimestamp = Math.min(firstTimestamp, commit.timestamp);
    addToSums(commit, chain, 1);
  }

  /** Requires the first commit. */
  public void removeFirst(Commit commit, ResolvedEffect chain) {
    if (isFirstLate()) {
      removeFirstLateEntry();
    } else {
      rows.deleteRow(createEntryKey(sums.getFirstIndex()));
      sums.setFirstIndex(sums.getFirstIndex() + 1);
    }
    updateFirstTimestamp();
    addToSums(commit, chain, -1);
  }

  @Override
  public ResourceBacklogRow createRow() {
    return sums.build();
  }

  private void updateFirstTimestamp() {
    firstTimestamp = getCommitCount() == 0 ? Long.MAX_VALUE : getTimestamp(readFirstCommitKey());
  }

  private boolean isFirstLate() {
    return sums.getLateCount() > 0
        && getTimestamp(readLateEntry(0)) < getTimestamp(readCommitKey(0));
  }

  private void addLateEntry(RowKey key) {
    long heapIndex = sums.getLateCount();
    sums.setLateCount(heapIndex + 1);
    for (; heapIndex > 0; heapIndex = (heapIndex - 1) / 2) {
      RowKey parent = readLateEntry((heapIndex - 1) / 2);
      if (getTimestamp(parent) < getTimestamp(key)) {
        break;
      }
      putLateEntry(heapIndex, parent);
    }
    putLateEntry(heapIndex, key);
  }

  private void removeFirstLateEntry() {
    long count = sums.getLateCount() - 1;
    RowKey last = readLateEntry(count);
    long heapIndex = 0;
    for (long child = 1; child < count; child = 2 * heapIndex + 1) {
      if (child + 1 < count
          && getTimestamp(readLateEntry(child + 1)) < getTimestamp(readLateEntry(child))) {
        child++;
      }
      RowKey lowest = readLateEntry(child);
      if (getTimestamp(last) < getTimestamp(lowest)) {
        break;
      }
      putLateEntry(heapIndex, lowest);
      heapIndex = child;
    }
    putLateEntry(heapIndex, last);
    rows.deleteRow(createEntryKey(-1 - count));
    sums.setLateCount(count);
  }

  private RowKey readLateEntry(long heapIndex) {
    return readEntry(-1 - heapIndex);
  }

  private void putLateEntry(long heapIndex, RowKey commitKey) {
    rows.putRow(createEntryKey(-1 - heapIndex), commitKey.getBytes());
  }

  private RowKey readEntry(long index) {
    return new RowKey(Objects.requireNonNull(rows.getRow(createEntryKey(index)), "backlog entry"));
  }

  private void addToSums(Commit commit, ResolvedEffect chain, int sign) {
    CommitQueue.QueuedChain queued = CommitQueue.QueuedChain.summarizeChain(commit, chain);
    sums.setBalanceChange(sums.getBalanceChange() + sign * queued.balanceChange())
        .setLeaseEffectCount(sums.getLeaseEffectCount() + (long) sign * queued.leaseEffectCount())
        .setByteCount(sums.getByteCount() + sign * computeByteCount(commit));
  }

  private RowKey createEntryKey(long index) {
    return new RowKey(KeySpace.BACKLOG_ENTRY.createKey(resource.name, index));
  }
}
