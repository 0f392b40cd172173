package dev.fenceline.engine.table;

import dev.fenceline.engine.calendar.Calendar;
import dev.fenceline.engine.resource.BlockedWindows;
import dev.fenceline.engine.resource.Commit;
import dev.fenceline.engine.resource.CommitQueue;
import dev.fenceline.engine.resource.Contention;
import dev.fenceline.engine.resource.ResolvedEffect;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.resource.ResourceBacklog;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads a resource at its visible version: the committed state, with queued commits undone. */
public final class VisibleState {
  private VisibleState() {}

  public static ResourceAnswer readResource(
      Resource resource, ResourceQuery query, CommitBacklog commits) {
    List<ResolvedEffect> queued = listQueuedEffects(resource, commits);
    // Each queued effect hides at most one lease, and one more shows whether the page is the last.
    Map<Long, LeaseRecord> leases =
        readLeases(resource.calendar, query, query.getLeaseLimit() + queued.size() + 1);

    for (ResolvedEffect effect : queued.reversed()) {
      if (effect.isAcquire()) {
        leases.remove(effect.first);
      } else if (effect.isRelease()
          && BlockedWindows.isSelected(query, effect.first, effect.releasedLeaseEnd)) {
        leases.put(
            effect.first, createLease(effect.first, effect.releasedLeaseEnd, effect.getText()));
      }
    }
    BlockedWindows.Undo windows = new BlockedWindows.Undo();
    queued.forEach(effect -> windows.addEffect(effect.operation, effect.first, effect.second));
    return ResourceAnswer.newBuilder()
        .addAllBlockedWindows(windows.listWindows(resource.blockedWindows, query))
        .setVersion(resource.version)
        .setBalance(readBalance(resource))
        .addAllLeases(
            new ArrayList<>(leases.values())
                .subList(0, Math.min(leases.size(), query.getLeaseLimit())))
        .setHasMoreLeases(leases.size() > query.getLeaseLimit())
        .build();
  }

  /** Returns the size of the commits in the backlog that {@link #readResource} must read. */
  public static long countBacklogBytes(Resource resource) {
    ResourceBacklog backlog =
        resource.contention == null ? null : resource.contention.queue.backlog;
    return backlog == null || backlog.getSums().getLeaseEffectCount() == 0
        ? 0
        : backlog.getSums().getByteCount();
  }

  public static long readBalance(Resource resource) {
    Contention contention = resource.contention;
    return resource.balance - (contention == null ? 0 : contention.queue.getBalanceChange());
  }

  /** Lists the queued effects in the order of their application, if any of them changes a lease. */
  public static List<ResolvedEffect> listQueuedEffects(Resource resource, CommitBacklog commits) {
    List<ResolvedEffect> effects = new ArrayList<>();
    Contention contention = resource.contention;
    if (contention != null && contention.queue.hasLeaseEffect()) {
      List<CommitQueue.QueuedChain> chains = new ArrayList<>(contention.queue.listChains());
      ResourceBacklog backlog = contention.queue.backlog;
      if (backlog != null && countBacklogBytes(resource) > 0) {
        for (long offset = 0; offset < backlog.getCommitCount(); offset++) {
          Commit commit = commits.readCommit(backlog.readCommitKey(offset));
          chains.add(
              CommitQueue.QueuedChain.summarizeChain(commit, commit.findQueuedChain(resource)));
        }
      }
      Collections.sort(chains);
      for (CommitQueue.QueuedChain queued : chains) {
        for (ResolvedEffect effect = queued.chain(); effect != null; effect = effect.next) {
          effects.add(effect);
        }
      }
    }
    return effects;
  }

  private static Map<Long, LeaseRecord> readLeases(
      @Nullable Calendar calendar, ResourceQuery query, int limit) {
    Map<Long, LeaseRecord> leases = new TreeMap<>();
    long time = query.getFrom();
    while (calendar != null
        && leases.size() < limit
        && calendar.seekLease(time)
        && BlockedWindows.isSelected(query, calendar.getStart(), calendar.getEnd())) {
      time = calendar.getEnd();
      leases.put(calendar.getStart(), createLease(calendar.getStart(), time, calendar.getHolder()));
    }
    return leases;
  }

  public static LeaseRecord createLease(long start, long end, String holder) {
    return LeaseRecord.newBuilder().setStart(start).setEnd(end).setHolder(holder).build();
  }
}
