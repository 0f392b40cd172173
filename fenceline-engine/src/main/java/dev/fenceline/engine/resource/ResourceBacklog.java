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

/** One resource's queue of the commits in the {@code CommitBacklog}, with running sums. */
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
    return sums.getEndIndex() - sums.getFirstIndex();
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

  /** Returns the key of the commit that {@code offset} others precede. */
  public RowKey readCommitKey(long offset) {
    return new RowKey(
        Objects.requireNonNull(
            rows.getRow(createEntryKey(sums.getFirstIndex() + offset)), "backlog entry"));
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

  /** Unless the timestamp is above that of every other commit, {@link #sortEntries} must follow. */
  public void addLast(Commit commit, ResolvedEffect chain) {
    rows.putRow(
        createEntryKey(sums.getEndIndex()), Objects.requireNonNull(commit.backlogKey).getBytes());
    sums.setEndIndex(sums.getEndIndex() + 1)
        .setLastTimestamp(Math.max(sums.getLastTimestamp(), commit.timestamp))
        .setOldestAdmittedTimestamp(
            Math.min(sums.getOldestAdmittedTimestamp(), commit.admittedTimestamp));
    firstTimestamp = Math.min(firstTimestamp, commit.timestamp);
    addToSums(commit, chain, 1);
  }

  /** Requires the first commit. */
  public void removeFirst(Commit commit, ResolvedEffect chain) {
    rows.deleteRow(createEntryKey(sums.getFirstIndex()));
    sums.setFirstIndex(sums.getFirstIndex() + 1);
    updateFirstTimestamp();
    addToSums(commit, chain, -1);
  }

  @Override
  public ResourceBacklogRow createRow() {
    return sums.build();
  }

  private void updateFirstTimestamp() {
    firstTimestamp = getCommitCount() == 0 ? Long.MAX_VALUE : getTimestamp(readCommitKey(0));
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
