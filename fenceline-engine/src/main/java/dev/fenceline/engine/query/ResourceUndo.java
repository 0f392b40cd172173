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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The difference between a resource's committed state and its state at an earlier timestamp. */
final class ResourceUndo {
  /** By start: each lease that a later commit has touched, or empty if it did not exist. */
  private final Map<Long, Optional<LeaseRecord>> earlierLeases = new HashMap<>();

  private final BlockedWindows.Undo windows = new BlockedWindows.Undo();
  private final String name;
  private final long timestamp;

  /** The last version that is at most {@code timestamp}, among those that were added. */
  private long version;

  private long lastAddedVersion;
  private long balanceChange;

  /** Requires that no commit through {@code version} is above {@code timestamp}. */
  ResourceUndo(String name, long timestamp, long version) {
    this.name = name;
    this.timestamp = timestamp;
    this.version = version;
    this.lastAddedVersion = version;
  }

  long getLastAddedVersion() {
    return lastAddedVersion;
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
        windows.addEffect(
            cursor.getOperation(), cursor.getFirstOperand(), cursor.getSecondOperand());
        addLeaseEffect(
            cursor.getOperation(), cursor.getFirstOperand(), releasedEnd, cursor.getText());
      }
    }
  }

  /**
   * Returns the state at the timestamp. Requires that every version was added, and that each queued
   * commit is above the timestamp.
   */
  ResourceAnswer readState(Resource resource, ResourceQuery query, GroupState state) {
    for (ResolvedEffect effect : VisibleState.listQueuedEffects(resource, state.backlog)) {
      windows.addEffect(effect.operation, effect.first, effect.second);
      addLeaseEffect(effect.operation, effect.first, effect.releasedLeaseEnd, effect.getText());
    }
    int limit = query.getLeaseLimit();
    List<LeaseRecord> leases = new ArrayList<>();
    if (resource.calendar != null) {
      resource.calendar.visitLeases(
          query.getFrom(),
          state.resources.readAhead,
          (start, end, holder) -> {
            if (start < query.getTo() && !earlierLeases.containsKey(start)) {
              leases.add(VisibleState.createLease(start, end, holder));
            }
            // One more than the limit shows whether the page is the last.
            return end < query.getTo() && leases.size() <= limit;
          });
    }
    if (!earlierLeases.isEmpty()) {
      earlierLeases.values().stream()
          .flatMap(Optional::stream)
          .filter(lease -> BlockedWindows.isSelected(query, lease.getStart(), lease.getEnd()))
          .forEach(leases::add);
      leases.sort(Comparator.comparingLong(LeaseRecord::getStart));
    }
    return ResourceAnswer.newBuilder()
        .setVersion(version)
        .setBalance(VisibleState.readBalance(resource) - balanceChange)
        .addAllLeases(leases.subList(0, Math.min(leases.size(), limit)))
        .addAllBlockedWindows(windows.listWindows(resource.blockedWindows, query))
        .setHasMoreLeases(leases.size() > limit)
        .build();
  }

  /** The first effect on a start shows what was there before. */
  private void addLeaseEffect(int operation, long start, long releasedEnd, String holder) {
    if (operation == EffectCursor.ACQUIRE_LEASE) {
      earlierLeases.putIfAbsent(start, Optional.empty());
    } else if (operation == EffectCursor.RELEASE_LEASE) {
      earlierLeases.putIfAbsent(
          start, Optional.of(VisibleState.createLease(start, releasedEnd, holder)));
    }
  }
}
