package dev.fenceline.engine.commit;

import dev.fenceline.engine.admission.Claims;
import dev.fenceline.engine.block.MessageWriter;
import dev.fenceline.engine.block.ResultList;
import dev.fenceline.engine.decision.DecisionIndex;
import dev.fenceline.engine.resource.Commit;
import dev.fenceline.engine.resource.CommitQueue;
import dev.fenceline.engine.resource.Contention;
import dev.fenceline.engine.resource.Quotas;
import dev.fenceline.engine.resource.ResolvedEffect;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.resource.ResourceBacklog;
import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.engine.rules.GroupClock;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.Outbox;
import dev.fenceline.engine.state.ResidentRows;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.engine.table.CommitBacklog;
import dev.fenceline.engine.table.ResourceRedoLog;
import dev.fenceline.engine.table.ResourceTable;
import dev.fenceline.protocol.wire.QueuedCommitRow;
import dev.fenceline.protocol.wire.ResultOrigin;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Applies commits to each resource in timestamp order. A commit changes the committed state at
 * once. It gets the resource's next version, and becomes visible, once no reservation on that
 * resource has a lower proposal (Skeen's rule).
 */
public final class CommitOrder {
  private static final Comparator<Commit> BY_TIMESTAMP =
      Comparator.comparingLong(commit -> commit.timestamp);

  /** A checkpoint moves a commit to the backlog once its timestamp is this far in the past. */
  private static final long BACKLOG_AGE_MS = 1_000;

  /** A block applies commits from the backlog until it has read this much. */
  private static final long BACKLOG_BYTES_PER_BLOCK = 1 << 20;

  private final ResourceTable resources;
  private final CommitBacklog backlog;
  private final DecisionIndex decisions;
  private final Quotas quotas;
  private final Claims claims;
  private final ResourceRedoLog redoLog;
  private final ResidentRows rows = new ResidentRows(KeySpace.QUEUED_COMMIT);
  private final MessageWriter writer = new MessageWriter();
  private final HistoryAppends historyAppends = new HistoryAppends();
  private final Map<RowKey, Commit> queuedCommits = new HashMap<>();

  /** The commits since the last {@link #appendApplied}, in execution order. */
  private final List<Commit> addedCommits = new ArrayList<>();

  /** The commits that got a version since then. */
  private final List<Commit> visibleCommits = new ArrayList<>();

  public CommitOrder(
      ResourceTable resources,
      DecisionIndex decisions,
      Quotas quotas,
      Claims claims,
      ResourceRedoLog redoLog,
      CommitBacklog backlog) {
    this.backlog = backlog;
    this.resources = resources;
    this.decisions = decisions;
    this.quotas = quotas;
    this.claims = claims;
    this.redoLog = redoLog;
  }

  public void restoreCommits(StateReader reader) {
    backlog.restoreBacklogs();
    for (QueuedCommitRow row : rows.loadRows(reader, QueuedCommitRow.parser())) {
      Commit commit = Commit.restoreCommit(row, resources::resolveTrustedPart);
      commit.listQueuedChains().forEach(chain -> queueChain(commit, chain));
      trackCommit(commit);
    }
  }

  public boolean isQueued(RowKey decisionId) {
    return queuedCommits.containsKey(decisionId) || backlog.findCommitKey(decisionId) != null;
  }

  /** Returns the results that a queued commit has so far; none if the decision is not queued. */
  public List<Long> listAppliedLocations(RowKey decisionId) {
    RowKey backlogKey = backlog.findCommitKey(decisionId);
    if (backlogKey != null) {
      return backlog.readRow(backlogKey).getAppliedLocationsList();
    }
    Commit commit = queuedCommits.get(decisionId);
    return commit == null ? List.of() : commit.appliedLocations;
  }

  /** Returns {@code Long.MAX_VALUE} if no commit is queued. */
  public long findLowestQueuedTimestamp() {
    return LongStream.concat(
            queuedCommits.values().stream().mapToLong(commit -> commit.timestamp),
            backlog.listBacklogs().stream().mapToLong(ResourceBacklog::getFirstTimestamp))
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Returns the queued commits that are in memory, in timestamp order. */
  public List<Commit> listQueuedCommits() {
    return queuedCommits.values().stream().sorted(BY_TIMESTAMP).toList();
  }

  /**
   * Commits an admitted part. The caller then drains each resource from which it removed a hold.
   */
  public void addCommit(Commit commit) {
    addCommit(commit, commit);
  }

  /**
   * Commits only the chains of {@code commit} whose writes are the effects of {@code remainder}.
   */
  public void addCommit(Commit commit, Commit remainder) {
    addedCommits.add(remainder);
    resources.commitPart(remainder.part);
    boolean isWhole = remainder.part.effects.size() == commit.part.effects.size();
    for (ResolvedEffect effect : commit.part.effects) {
      if (effect.isChainStart()
          && effect.hasWriteInChain()
          && (isWhole || remainder.hasEffectOn(effect.resource))) {
        Contention contention = effect.resource.contention;
        if (contention == null
            || !commit.origins.isEmpty()
            || (contention.queue.isEmpty() && commit.timestamp <= contention.getLowestProposal())) {
          applyChain(commit, effect);
        } else {
          commit.queuedChains.set(effect.index);
          queueChain(commit, effect);
        }
        if (contention != null) {
          contention.holds.onCommitted(effect);
        }
      }
    }
    if (!commit.queuedChains.isEmpty()) {
      trackCommit(commit);
      rows.putRow(commit.timestamp, commit);
      return;
    }
    if (commit.versions == null) {
      // A part without writes has a result too, so that every group's stream shows the commit.
      startResult(commit);
    }
  }

  /** Applies the commits in memory that nothing else on {@code resource} can precede. */
  public void drainQueue(Resource resource) {
    Contention contention = resource.contention;
    while (contention != null
        && contention.queue.isFirstInMemory()
        && contention.queue.getLowestTimestamp() <= contention.getLowestProposal()) {
      applyFirstQueued(resource);
    }
    resource.dropContentionIfEmpty();
  }

  /** Drains every resource that has a queued commit. */
  public void drainQueues() {
    for (Commit commit : listQueuedCommits()) {
      commit.listQueuedChains().forEach(chain -> drainQueue(chain.resource));
    }
  }

  /** Applies the next commits of the backlog in timestamp order, before a block's requests. */
  public void drainBacklog() {
    NavigableMap<Long, ResourceBacklog> applicable = new TreeMap<>();
    backlog.listBacklogs().forEach(candidate -> addIfApplicable(candidate, applicable));
    for (long byteCount = 0; !applicable.isEmpty() && byteCount < BACKLOG_BYTES_PER_BLOCK; ) {
      Commit commit =
          backlog.readCommit(applicable.pollFirstEntry().getValue().readFirstCommitKey());
      byteCount += ResourceBacklog.computeByteCount(commit);
      for (ResolvedEffect chain : commit.listQueuedChains()) {
        ResourceBacklog queue =
            Objects.requireNonNull(chain.resource.getOrCreateContention().queue.backlog);
        if (queue.getFirstTimestamp() == commit.timestamp && queue.isApplicable()) {
          applyBacklogChain(queue, commit, chain);
          drainQueue(chain.resource);
          addIfApplicable(queue, applicable);
        }
      }
    }
  }

  private static void addIfApplicable(
      ResourceBacklog queue, Map<Long, ResourceBacklog> byFirstTimestamp) {
    if (queue.isApplicable()) {
      byFirstTimestamp.put(queue.getFirstTimestamp(), queue);
    }
  }

  private void applyBacklogChain(ResourceBacklog queue, Commit commit, ResolvedEffect chain) {
    backlog.removeChain(queue, commit, chain);
    commit.queuedChains.clear(chain.index);
    applyChain(commit, chain);
  }

  /**
   * Repeats a lost result of the one commit that is first in the queues of {@code queuedResources}.
   */
  public void reinstateFirstQueued(List<Resource> queuedResources, List<ResultOrigin> origins) {
    Commit commit = null;
    for (Resource resource : queuedResources) {
      CommitQueue queue = resource.getOrCreateContention().queue;
      if (queue.isFirstInMemory()) {
        commit = applyFirstQueued(resource);
      } else {
        ResourceBacklog stored = Objects.requireNonNull(queue.backlog);
        commit = commit == null ? backlog.readCommit(stored.readFirstCommitKey()) : commit;
        applyBacklogChain(stored, commit, commit.findQueuedChain(resource));
      }
      commit.origins = origins;
      resource.dropContentionIfEmpty();
    }
  }

  private Commit applyFirstQueued(Resource resource) {
    CommitQueue.QueuedChain queued = resource.getOrCreateContention().queue.removeFirst();
    queued.commit().queuedChains.clear(queued.chain().index);
    applyChain(queued.commit(), queued.chain());
    return queued.commit();
  }

  /**
   * Appends the new {@link Applied} results in timestamp order, and indexes them. It ends a block,
   * and may also run earlier, while the group has no reservation.
   */
  public void appendApplied(long sequence, long prunedSequence, ResultList results) {
    if (visibleCommits.isEmpty() && addedCommits.isEmpty()) {
      return;
    }

    visibleCommits.sort(BY_TIMESTAMP);
    for (Commit commit : visibleCommits) {
      byte[] result = commit.encodeResult(writer);
      commit.lastLocation = Outbox.createLocation(sequence, results.appendResult(result));
      decisions.copyAppliedIfNeeded(commit, result);
      commit.versions = null;
      commit.appliedLocations.add(commit.lastLocation);

      if (commit.backlogKey != null) {
        backlog.updateCommit(commit);
      }
      if (commit.queuedChains.isEmpty()) {
        completeCommit(commit);
      } else if (commit.isTracked) {
        rows.putRow(commit.timestamp, commit);
      }
    }
    historyAppends.appendVersions(prunedSequence);
    redoLog.recordCommits(sequence, results.getFirstAppliedIndex(), addedCommits);
    addedCommits.clear();
    visibleCommits.clear();
  }

  /** Returns the commits for which the next {@link #appendApplied} appends a result. */
  public List<Commit> getVisibleCommits() {
    return visibleCommits;
  }

  /** Moves the old commits to the backlog, in the checkpoint at {@code sequence}. */
  public void moveOldCommits(GroupClock clock, ExecutionRules rules, long sequence) {
    long maxTimestamp = clock.getTimestamp() - BACKLOG_AGE_MS * 1000;
    if (rules.agesCommitsOnGroupClock()) {
      maxTimestamp = Math.max(maxTimestamp, clock.takeSampleOlderThan(BACKLOG_AGE_MS));
    }
    List<Commit> oldCommits = new ArrayList<>();
    for (Commit commit : listQueuedCommits()) {
      if (commit.timestamp <= maxTimestamp) {
        oldCommits.add(commit);
      }
    }
    backlog.addCommits(oldCommits, sequence).forEach(this::untrackCommit);
  }

  public void captureChanges(Checkpoint checkpoint) {
    rows.captureChanges(checkpoint);
    backlog.captureChanges(checkpoint);
  }

  private static void queueChain(Commit commit, ResolvedEffect chain) {
    chain.resource.getOrCreateContention().queue.addChain(commit, chain);
  }

  private void applyChain(Commit commit, ResolvedEffect chain) {
    long[] versions = commit.versions == null ? startResult(commit) : commit.versions;
    long version = resources.incrementVersion(chain.resource);
    for (ResolvedEffect effect = chain; effect != null; effect = effect.next) {
      versions[effect.index] = effect.isWrite() ? version : 0;
    }
    historyAppends.addVersion(chain.resource.history, commit);
    claims.observeBalance(chain.resource);
  }

  private long[] startResult(Commit commit) {
    commit.versions = new long[commit.part.effects.size()];
    visibleCommits.add(commit);
    return commit.versions;
  }

  /** Returns false only if no queued commit has a result yet. */
  public boolean mayHavePartlyAppliedCommit() {
    return !backlog.listBacklogs().isEmpty()
        || queuedCommits.values().stream().anyMatch(commit -> !commit.appliedLocations.isEmpty());
  }

  private void trackCommit(Commit commit) {
    commit.isTracked = true;
    queuedCommits.put(commit.decisionId, commit);
    quotas.addUsage(commit.coordinator, Quotas.computeCost(commit.part));
  }

  private void completeCommit(Commit commit) {
    decisions.recordApplied(commit);
    if (commit.isTracked) {
      untrackCommit(commit);
    }
  }

  private void untrackCommit(Commit commit) {
    queuedCommits.remove(commit.decisionId);
    quotas.removeUsage(commit.coordinator, Quotas.computeCost(commit.part));
    rows.deleteRow(commit.timestamp);
  }
}
