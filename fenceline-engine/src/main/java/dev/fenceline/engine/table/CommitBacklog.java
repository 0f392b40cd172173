package dev.fenceline.engine.table;

import dev.fenceline.engine.access.Authorizer;
import dev.fenceline.engine.resource.Commit;
import dev.fenceline.engine.resource.CommitQueue;
import dev.fenceline.engine.resource.ReservedAttempt;
import dev.fenceline.engine.resource.ResolvedEffect;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.resource.ResourceBacklog;
import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.ResidentRows;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.engine.state.WriteBuffer;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.wire.QueuedCommitRow;
import dev.fenceline.protocol.wire.ResourceBacklogRow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The queued commits that have moved from memory to the store, and so count against no quota. A
 * reservation in doubt can then hold up any number of commits. See journal/commit-backlog.md.
 */
public final class CommitBacklog {
  /** A resource with a backlog cannot be evicted. A commit that needs one more stays in memory. */
  static final int MAX_RESOURCE_COUNT = 4096;

  /** The entries that a checkpoint of rules version 3 or 4 may move, to insert late commits. */
  private static final int MAX_REORDERED_ENTRY_COUNT = 16_384;

  /** The home group of a decision whose terminal the configuration no longer has. */
  private static final int UNKNOWN_GROUP = Integer.MAX_VALUE;

  /** An application stores the part in a result, in its copy for a future date, and in the row. */
  private static final int COPIES_PER_APPLICATION = 3;

  private final StateReader reader;
  private final WriteBuffer rows;
  private final ResourceTable resources;
  private final Authorizer authorizer;
  private final ExecutionRules rules;
  private final ResidentRows resourceRows = new ResidentRows(KeySpace.BACKLOG_RESOURCE);
  private final NavigableMap<Long, ResourceBacklog> backlogsById = new TreeMap<>();

  /** The commits that a scan of the store may not find yet, by the checkpoint that adds them. */
  private final NavigableMap<Long, List<RowKey>> unstoredKeys = new TreeMap<>();

  /**
   * The bytes that {@link #sumResourceByteCounts} counts more than once. It is lower while commits
   * that were added before rules version 3 remain.
   */
  private long duplicateByteCount;

  public CommitBacklog(
      StateReader reader,
      WriteBuffer rows,
      ResourceTable resources,
      Authorizer authorizer,
      ExecutionRules rules,
      long duplicateByteCount) {
    this.rules = rules;
    this.duplicateByteCount = duplicateByteCount;
    this.reader = reader;
    this.rows = rows;
    this.resources = resources;
    this.authorizer = authorizer;
  }

  public void restoreBacklogs() {
    resourceRows.loadRows(reader, ResourceBacklogRow.parser()).forEach(this::attachBacklog);
  }

  public long getDuplicateByteCount() {
    return duplicateByteCount;
  }

  /**
   * Returns an upper bound of the bytes that applying the backlog will store. A commit is applied
   * in at most one step for each of its waiting resources. It also takes at most one step now, and
   * one for each older reservation that settles.
   *
   * @param reservations the group's reservations, oldest first
   */
  public long estimateDrainBytes(Collection<ReservedAttempt> reservations) {
    long lastTimestamp = 0;
    for (ResourceBacklog backlog : listBacklogs()) {
      lastTimestamp = Math.max(lastTimestamp, backlog.getSums().getLastTimestamp());
    }
    long stepCount = 1;
    for (ReservedAttempt reservation : reservations) {
      if (reservation.proposedTimestamp() > lastTimestamp) {
        break;
      }
      stepCount++;
    }
    long byteCount = sumResourceByteCounts();
    return COPIES_PER_APPLICATION
        * Math.min(byteCount, stepCount * (byteCount - duplicateByteCount));
  }

  /** Returns a view of the resources' backlogs, none of which is empty. */
  public Collection<ResourceBacklog> listBacklogs() {
    return backlogsById.values();
  }

  public @Nullable RowKey findCommitKey(RowKey decisionId) {
    byte[] key = backlogsById.isEmpty() ? null : rows.getRow(createDecisionKey(decisionId));
    return key == null ? null : new RowKey(key);
  }

  public QueuedCommitRow readRow(RowKey key) {
    return KeySpace.parseRow(
        QueuedCommitRow.parser(), Objects.requireNonNull(rows.getRow(key), "backlog commit"));
  }

  /** Returns a new object. Its changes count once they pass {@link #updateCommit}. */
  public Commit readCommit(RowKey key) {
    Commit commit = Commit.restoreCommit(readRow(key), resources::resolveTrustedPart);
    commit.backlogKey = key;
    return commit;
  }

  /** Returns the keys of a home's first {@code limit} commits above {@code afterTimestamp}. */
  public List<RowKey> listCommitKeys(int homeGroup, long afterTimestamp, int limit) {
    List<RowKey> keys = new ArrayList<>();
    Predicate<RowKey> isListed =
        key ->
            KeySpace.getNumber(key.getBytes()) == homeGroup
                && ResourceBacklog.getTimestamp(key) > afterTimestamp
                && rows.getRow(key) != null;
    reader.scan(
        createCommitKey(homeGroup, Math.max(0, afterTimestamp)).getBytes(),
        createCommitKey(homeGroup, Long.MAX_VALUE).getBytes(),
        (key, _) -> {
          if (isListed.test(new RowKey(key))) {
            keys.add(new RowKey(key));
          }
          return keys.size() < limit;
        });
    unstoredKeys.values().forEach(added -> added.stream().filter(isListed).forEach(keys::add));
    return keys.stream()
        .distinct()
        .sorted(Comparator.comparingLong(ResourceBacklog::getTimestamp))
        .limit(limit)
        .toList();
  }

  /**
   * Takes commits out of their resources' queues in memory, in the checkpoint at {@code sequence},
   * and returns those that it took.
   *
   * @param commits in ascending order of their timestamps
   */
  public List<Commit> addCommits(List<Commit> commits, long sequence) {
    Reordering reordering = new Reordering(rules.reordersBacklog() ? MAX_REORDERED_ENTRY_COUNT : 0);
    List<Commit> added = new ArrayList<>();
    for (Commit commit : commits) {
      List<ResolvedEffect> chains = commit.listQueuedChains();
      List<ResourceBacklog> backlogs = new ArrayList<>();
      for (ResolvedEffect chain : chains) {
        ResourceBacklog backlog = chain.resource.getOrCreateContention().queue.backlog;
        if (backlog != null) {
          backlogs.add(backlog);
        }
      }
      if (backlogsById.size() + chains.size() - backlogs.size() <= MAX_RESOURCE_COUNT
          && (rules.keepsLateCommitsInHeap()
              || reordering.tryAdmitCommit(commit.timestamp, backlogs))) {
        appendCommit(commit, chains, sequence);
        added.add(commit);
      }
    }
    reordering.unsortedOffsets.forEach(ResourceBacklog::sortEntries);
    return added;
  }

  /** The backlogs to which one checkpoint appends commits out of order. */
  private static final class Reordering {
    /** The offset of the first commit above the lowest appended timestamp. */
    final Map<ResourceBacklog, Long> unsortedOffsets = new LinkedHashMap<>();

    private long remainingEntryCount;

    Reordering(long maxEntryCount) {
      remainingEntryCount = maxEntryCount;
    }

    /**
     * Returns whether the entries above {@code timestamp} may be moved. Those that it reads count
     * against the limit even if it returns false. Requires ascending timestamps.
     */
    boolean tryAdmitCommit(long timestamp, List<ResourceBacklog> backlogs) {
      Map<ResourceBacklog, Long> offsets = new LinkedHashMap<>();
      for (ResourceBacklog backlog : backlogs) {
        if (backlog.getSums().getLastTimestamp() > timestamp
            && !unsortedOffsets.containsKey(backlog)) {
          if (remainingEntryCount == 0) {
            return false;
          }
          if (backlog.hasMoreLaterCommits(timestamp, remainingEntryCount)) {
            remainingEntryCount--;
            return false;
          }
          long laterCount = backlog.countLaterCommits(timestamp);
          remainingEntryCount -= laterCount;
          offsets.put(backlog, backlog.getCommitCount() - laterCount);
        }
      }
      unsortedOffsets.putAll(offsets);
      return true;
    }
  }

  private void appendCommit(Commit commit, List<ResolvedEffect> chains, long sequence) {
    RowKey key = createCommitKey(findHomeGroup(commit), commit.timestamp);
    commit.backlogKey = key;
    if (rules.countsBacklogDuplicates()) {
      duplicateByteCount += (chains.size() - 1) * ResourceBacklog.computeByteCount(commit);
    }
    unstoredKeys.computeIfAbsent(sequence, _ -> new ArrayList<>()).add(key);
    rows.putRow(createDecisionKey(commit.decisionId), key.getBytes());
    updateCommit(commit);
    for (ResolvedEffect chain : chains) {
      CommitQueue queue = chain.resource.getOrCreateContention().queue;
      ResourceBacklog backlog =
          queue.backlog == null ? createBacklog(chain.resource) : queue.backlog;
      queue.removeChain(CommitQueue.QueuedChain.summarizeChain(commit, chain));
      backlog.addCommit(commit, chain, rules.keepsLateCommitsInHeap());
      resourceRows.putRow(backlog.getSums().getId(), backlog);
    }
  }

  /**
   * Removes the first commit of {@code backlog}, whose effects on it are the queued {@code chain}.
   */
  public void removeChain(ResourceBacklog backlog, Commit commit, ResolvedEffect chain) {
    long id = backlog.getSums().getId();
    backlog.removeFirst(commit, chain);
    if (commit.queuedChains.cardinality() > 1) {
      duplicateByteCount =
          Math.max(0, duplicateByteCount - ResourceBacklog.computeByteCount(commit));
    }
    if (backlog.getCommitCount() > 0) {
      resourceRows.putRow(id, backlog);
    } else {
      resourceRows.deleteRow(id);
      backlogsById.remove(id);
      chain.resource.getOrCreateContention().queue.backlog = null;
    }
  }

  /** Writes a commit's row, or deletes it if every resource has applied the commit. */
  public void updateCommit(Commit commit) {
    RowKey key = Objects.requireNonNull(commit.backlogKey);
    if (commit.queuedChains.isEmpty()) {
      rows.deleteRow(key);
      rows.deleteRow(createDecisionKey(commit.decisionId));
    } else {
      rows.putRow(key, commit.createRow().toByteArray());
    }
  }

  public void captureChanges(Checkpoint checkpoint) {
    rows.captureChanges(checkpoint);
    resourceRows.captureChanges(checkpoint);
  }

  public void onCheckpointStored(long sequence) {
    rows.onCheckpointStored(sequence);
    unstoredKeys.headMap(sequence, true).clear();
  }

  /** Counts each commit once for each resource that has not applied it. */
  private long sumResourceByteCounts() {
    return listBacklogs().stream().mapToLong(backlog -> backlog.getSums().getByteCount()).sum();
  }

  private ResourceBacklog createBacklog(Resource resource) {
    return attachBacklog(
        ResourceBacklogRow.newBuilder()
            .setId(backlogsById.isEmpty() ? 0 : backlogsById.lastKey() + 1)
            .setResource(resource.getName())
            .setOldestAdmittedTimestamp(Long.MAX_VALUE)
            .build());
  }

  private ResourceBacklog attachBacklog(ResourceBacklogRow row) {
    ResourceBacklog backlog =
        new ResourceBacklog(resources.getResource(row.getResource()), rows, row);
    backlog.resource.getOrCreateContention().queue.backlog = backlog;
    backlogsById.put(row.getId(), backlog);
    return backlog;
  }

  private int findHomeGroup(Commit commit) {
    try {
      return authorizer.checkDecision(commit.parseDecision());
    } catch (RefusalException _) {
      return UNKNOWN_GROUP;
    }
  }

  private static RowKey createCommitKey(int homeGroup, long timestamp) {
    return new RowKey(
        KeySpace.BACKLOG_COMMIT.startKey(homeGroup, Long.BYTES).putLong(timestamp).array());
  }

  private static RowKey createDecisionKey(RowKey decisionId) {
    byte[] suffix = decisionId.getBytes();
    return new RowKey(KeySpace.BACKLOG_DECISION.startKey(0, suffix.length).put(suffix).array());
  }
}
