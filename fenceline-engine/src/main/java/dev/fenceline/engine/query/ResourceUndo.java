package dev.fenceline.engine.query;

import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.resource.BlockedWindows;
import dev.fenceline.engine.resource.ResolvedEffect;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.table.VisibleState;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The difference between a resource's committed state and its state at an earlier timestamp. */
final class ResourceUndo {
  /** An entry of {@link #laterStarts}, while the set grows. */
  private static final int START_BYTES = 32;

  /** A step ends after this many leases that did not exist at the timestamp. */
  private static final int MAX_SKIPPED_LEASES = 2048;

  /** By start: the window's first leases at the timestamp so far, one more than the limit. */
  private final NavigableMap<Long, LeaseRecord> earlierLeases = new TreeMap<>();

  /** The starts of the leases in the window that later commits have acquired. */
  private final LongSet laterStarts = new LongOpenHashSet(0);

  private final BlockedWindows.Undo windows = new BlockedWindows.Undo();
  private final String name;
  private final long timestamp;
  private final ResourceQuery query;

  /** The last version that is at most {@code timestamp}, among those that were added. */
  private long version;

  private long lastAddedVersion;
  private long balanceChange;

  /** The calendar's leases that end after this time have yet to be read. */
  private long calendarTime;

  private int skippedLeaseCount;

  /** Requires that no commit through {@code version} is above {@code timestamp}. */
  ResourceUndo(String name, long timestamp, long version, ResourceQuery query) {
    this.query = query;
    this.calendarTime = query.getFrom();
    this.name = name;
    this.timestamp = timestamp;
    this.version = version;
    this.lastAddedVersion = version;
  }

  long getLastAddedVersion() {
    return lastAddedVersion;
  }

  int getLeaseCount() {
    return earlierLeases.size();
  }

  /** Returns the heap that grows with the later commits. */
  long getChangeByteCount() {
    return (long) laterStarts.size() * START_BYTES + windows.getByteCount();
  }

  /** Adds the result that gave the resource its next version. */
  void addVersion(Applied applied) {
    lastAddedVersion++;
    if (applied.getCommitTimestamp() <= timestamp) {
      version = lastAddedVersion;
      return;
    }
    int releaseIndex = 0;
    for (var cursor = new EffectCursor(applied.getPart().toByteArray()); cursor.advance(); ) {
      long effectVersion = applied.getVersions(cursor.getIndex());
      long releasedEnd =
          effectVersion != 0 && cursor.getOperation() == EffectCursor.RELEASE_LEASE
              ? applied.getReleasedLeaseEnds(releaseIndex++)
              : 0;
      if (effectVersion == lastAddedVersion && cursor.getResource().equals(name)) {
        if (cursor.getOperation() == EffectCursor.POST_LEDGER_LINE) {
          balanceChange += cursor.getFirstOperand();
        }
        addEffect(
            cursor.getOperation(),
            cursor.getFirstOperand(),
            cursor.getSecondOperand(),
            releasedEnd,
            cursor.getText());
      }
    }
  }

  /**
   * Returns the state at the timestamp, or null if that takes another call. Requires that every
   * version was added, and that each queued commit is above the timestamp.
   */
  @Nullable ResourceAnswer readState(Resource resource, GroupState state) {
    for (ResolvedEffect effect : VisibleState.listQueuedEffects(resource, state.backlog)) {
      addEffect(
          effect.operation, effect.first, effect.second, effect.releasedLeaseEnd, effect.getText());
    }
    skippedLeaseCount = 0;
    if (resource.calendar != null) {
      resource.calendar.visitLeases(calendarTime, state.resources.readAhead, this::visitLease);
    }
    if (skippedLeaseCount == MAX_SKIPPED_LEASES) {
      return null;
    }
    return ResourceAnswer.newBuilder()
        .setVersion(version)
        .setBalance(VisibleState.readBalance(resource) - balanceChange)
        .addAllLeases(earlierLeases.values().stream().limit(query.getLeaseLimit()).toList())
        .addAllBlockedWindows(windows.listWindows(resource.blockedWindows, query))
        .setHasMoreLeases(earlierLeases.size() > query.getLeaseLimit())
        .build();
  }

  private boolean visitLease(long start, long end, String holder) {
    calendarTime = end;
    skippedLeaseCount += laterStarts.contains(start) ? 1 : 0;
    addEarlierLease(start, end, holder);
    return skippedLeaseCount < MAX_SKIPPED_LEASES && mayBeInPage(end, Long.MAX_VALUE);
  }

  /** Adding a queued effect again, or later as part of its version, changes nothing. */
  private void addEffect(int operation, long start, long end, long releasedEnd, String holder) {
    windows.addEffect(operation, start, end);
    if (operation == EffectCursor.ACQUIRE_LEASE && mayBeInPage(start, end)) {
      laterStarts.add(start);
    } else if (operation == EffectCursor.RELEASE_LEASE) {
      addEarlierLease(start, releasedEnd, holder);
    }
  }

  /** Adds a lease that has existed since the timestamp, unless a later commit has acquired it. */
  private void addEarlierLease(long start, long end, String holder) {
    if (mayBeInPage(start, end) && !laterStarts.contains(start)) {
      earlierLeases.put(start, VisibleState.createLease(start, end, holder));
      if (earlierLeases.size() > query.getLeaseLimit() + 1) {
        earlierLeases.pollLastEntry();
      }
    }
  }

  /** Once it is false for a lease, it stays false. */
  private boolean mayBeInPage(long start, long end) {
    return BlockedWindows.isSelected(query, start, end)
        && (earlierLeases.size() <= query.getLeaseLimit() || start < earlierLeases.lastKey());
  }
}
