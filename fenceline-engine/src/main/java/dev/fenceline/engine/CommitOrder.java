package dev.fenceline.engine;

import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.Outbox;
import dev.fenceline.engine.state.ResidentRows;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.wire.QueuedCommitRow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Applies commits to each resource in timestamp order. A commit changes the committed state at
 * once. It gets the resource's next version, and becomes visible, once no reservation on that
 * resource has a lower proposal (Skeen's rule).
 */
final class CommitOrder {
  private static final Comparator<Commit> BY_TIMESTAMP =
      Comparator.comparingLong(commit -> commit.timestamp);

  private final ResourceTable resources;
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

  CommitOrder(
      ResourceTable resources,
      DecisionIndex decisions,
      Quotas quotas,
      Claims claims,
      ResourceRedoLog redoLog) {
    this.resources = resources;
    this.decisions = decisions;
    this.quotas = quotas;
    this.claims = claims;
    this.redoLog = redoLog;
  }

  void restoreCommits(StateReader reader) {
    for (QueuedCommitRow row : rows.loadRows(reader, QueuedCommitRow.parser())) {
      Commit commit = Commit.restoreCommit(row, resources);
      commit.queuedChains.stream()
          .forEach(index -> queueChain(commit, commit.part.effects.get(index)));
      trackCommit(commit);
    }
  }

  boolean isQueued(RowKey decisionId) {
    return queuedCommits.containsKey(decisionId);
  }

  /** Returns the queued commits in timestamp order. */
  List<Commit> listQueuedCommits() {
    return queuedCommits.values().stream().sorted(BY_TIMESTAMP).toList();
  }

  /**
   * Commits an admitted part. The caller then drains each resource from which it removed a hold.
   */
  void addCommit(Commit commit) {
    addCommit(commit, commit);
  }

  /**
   * Commits only the chains of {@code commit} whose writes are the effects of {@code remainder}.
   */
  void addCommit(Commit commit, Commit remainder) {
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

  /** Applies the queued commits that no reservation on {@code resource} can precede. */
  void drainQueue(Resource resource) {
    Contention contention = resource.contention;
    while (contention != null
        && !contention.queue.isEmpty()
        && contention.queue.getLowestTimestamp() <= contention.getLowestProposal()) {
      applyFirstQueued(resource);
    }
    resource.dropContentionIfEmpty();
  }

  /** Drains every resource that has a queued commit. */
  void drainQueues() {
    for (Commit commit : listQueuedCommits()) {
      for (int index : commit.queuedChains.stream().toArray()) {
        drainQueue(commit.part.effects.get(index).resource);
      }
    }
  }

  /** Applies the first commit in the queue of {@code resource}, and returns it. */
  Commit applyFirstQueued(Resource resource) {
    CommitQueue.QueuedChain queued = resource.getOrCreateContention().queue.removeFirst();
    queued.commit().queuedChains.clear(queued.chain().index);
    applyChain(queued.commit(), queued.chain());
    return queued.commit();
  }

  /**
   * Appends the new {@link Applied} results in timestamp order, and indexes them. It ends a block,
   * and may also run earlier, while the group has no reservation.
   */
  void appendApplied(long sequence, long prunedSequence, ResultList results) {
    if (visibleCommits.isEmpty() && addedCommits.isEmpty()) {
      return;
    }

    visibleCommits.sort(BY_TIMESTAMP);
    for (Commit commit : visibleCommits) {
      byte[] result = commit.takeResult(writer);
      commit.lastLocation = Outbox.createLocation(sequence, results.addApplied(result));
      decisions.copyAppliedIfNeeded(commit, result);
      commit.appliedLocations.add(commit.lastLocation);

      if (commit.queuedChains.isEmpty()) {
        completeCommit(commit);
      } else {
        rows.putRow(commit.timestamp, commit);
      }
    }
    historyAppends.appendVersions(prunedSequence);
    redoLog.recordCommits(sequence, results.getFirstAppliedIndex(), addedCommits);
    addedCommits.clear();
    visibleCommits.clear();
  }

  void captureChanges(Checkpoint checkpoint) {
    rows.captureChanges(checkpoint);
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

  private void trackCommit(Commit commit) {
    commit.isTracked = true;
    queuedCommits.put(commit.decisionId, commit);
    quotas.addUsage(commit.coordinator, Quotas.computeCost(commit.part));
  }

  private void completeCommit(Commit commit) {
    decisions.recordApplied(commit);
    if (commit.isTracked) {
      queuedCommits.remove(commit.decisionId);
      quotas.removeUsage(commit.coordinator, Quotas.computeCost(commit.part));
      rows.deleteRow(commit.timestamp);
    }
  }
}
