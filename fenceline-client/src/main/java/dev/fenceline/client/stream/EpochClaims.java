package dev.fenceline.client.stream;

import dev.fenceline.client.delivery.CommandResult;
import dev.fenceline.client.stream.CommandQueue.Entry;
import dev.fenceline.client.stream.CommandQueue.Phase;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.wire.CommandReport;
import dev.fenceline.protocol.wire.CommandScope;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.FailoverUpdate;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which commands the active instance claims, and which the group has granted to it. The
 * claims are the commands through the claimed cursor, except those of a resource from its returned
 * cursor on. So the commands that wait for one resource hold back no other.
 */
final class EpochClaims {
  private static final CommandResult INHERITED =
      CommandResult.ofUnknown("an instance claimed it, and did not report");
  private static final CommandResult RESTORED =
      CommandResult.ofUnknown("it may have run before a restore");

  private final CommandQueue queue;
  private final ReportQueue reports;
  private final FailoverState takeover;
  private final Set<Long> inheritedReturns;

  /** The resources of those {@link #inheritedReturns} that the stream has reached. */
  private final Set<String> inheritedResources = new HashSet<>();

  /** An update for this revision has returned a claim, and may apply at any time. */
  private long returnRevision = -1;

  private long appliedRevision = -1;
  private long appliedCursor = -1;
  private boolean isLimitReached;
  private @Nullable Entry contestedCommand;

  /** {@code takeover} is the first state of the epoch. */
  EpochClaims(CommandQueue queue, ReportQueue reports, FailoverState takeover) {
    this.queue = queue;
    this.reports = reports;
    this.takeover = takeover;
    this.inheritedReturns = Set.copyOf(takeover.getReturnedCursorsList());
  }

  long getEpoch() {
    return takeover.getEpoch();
  }

  /** Returns whether the last selection has left a delivered command beyond the claimed cursor. */
  boolean isLimitReached() {
    return isLimitReached;
  }

  /** Returns the first command that waits for the claim of another shared consumer, or null. */
  @Nullable Entry findContestedCommand() {
    return contestedCommand;
  }

  /** Marks the commands that {@code state} grants, and gives up those that may have started. */
  void applyState(FailoverState state) {
    if (state.getRevision() == appliedRevision && queue.getDeliveredCursor() == appliedCursor) {
      return;
    }
    appliedRevision = state.getRevision();
    contestedCommand = null;
    appliedCursor = queue.getDeliveredCursor();
    Set<Long> returnedCursors = Set.copyOf(state.getReturnedCursorsList());
    Set<String> returnedResources = new HashSet<>();
    for (Entry entry : queue.entries) {
      if (entry.cursor > state.getClaimedCursor()) {
        break;
      }
      String resource = entry.command.resource();
      if (returnedCursors.contains(entry.cursor)) {
        returnedResources.add(resource);
        contestedCommand = contestedCommand == null && entry.isNamed ? entry : contestedCommand;
      }
      if (inheritedReturns.contains(entry.cursor)) {
        inheritedResources.add(resource);
      }
      if (entry.phase != Phase.UNCLAIMED) {
        continue;
      }
      boolean isRestored = entry.id.commitTimestamp() <= state.getMaxRestoredTimestamp();
      if (state.getDeniedCursorsList().contains(entry.cursor)) {
        entry.phase = Phase.DONE;
      } else if (entry.cursor <= takeover.getInheritedCursor()
          && !inheritedResources.contains(resource)) {
        entry.phase = Phase.DONE;
        // An earlier filter may not have selected it. If one did, its name already reads UNKNOWN.
        if (isRestored
            || state.getScope() != CommandScope.SCOPE_FILTERED
            || entry.cursor <= state.getUnnamedCursor()) {
          reports.addInherited(entry.cursor, entry.id, isRestored ? RESTORED : INHERITED);
        }
      } else if (state.getRevision() > returnRevision && !returnedResources.contains(resource)) {
        entry.phase = Phase.CLAIMED;
        if (isRestored) {
          entry.finish(reports, RESTORED);
        }
      }
    }
  }

  /**
   * Claims the first {@code maxCount} unfinished commands, as protocol version 4 requires. Returns
   * whether that needs an update.
   */
  boolean selectPrefix(FailoverUpdate.Builder update, int maxCount) {
    setClaimedCursor(update, queue.findCursorAfter(maxCount));
    return queue.hasUnclaimedThrough(update.getClaimedCursor());
  }

  /**
   * Divides {@code maxCount} claims evenly among the resources that have waited longest, and
   * returns the other claims. Returns whether that needs an update, which the caller must then
   * send.
   */
  boolean selectClaims(FailoverUpdate.Builder update, FailoverState state, int maxCount) {
    Map<String, Deque<Entry>> unselected = new LinkedHashMap<>();
    int remainingCount = maxCount;
    long claimedCursor = queue.getDeliveredCursor();
    for (Entry entry : queue.entries) {
      if (entry.phase == Phase.DONE) {
        continue;
      }
      if (entry.cursor > state.getClaimedCursor()
          && unselected.size() >= maxCount
          && !unselected.containsKey(entry.command.resource())) {
        claimedCursor = entry.cursor - 1;
        break;
      }
      unselected.computeIfAbsent(entry.command.resource(), unused -> new ArrayDeque<>()).add(entry);
    }
    setClaimedCursor(update, claimedCursor);

    Deque<Deque<Entry>> rotation = new ArrayDeque<>();
    Deque<Deque<Entry>> busy = new ArrayDeque<>();
    for (Deque<Entry> entries : unselected.values()) {
      if (entries.getFirst().phase == Phase.RUNNING) {
        entries.removeFirst();
        remainingCount--;
        busy.add(entries);
      } else {
        rotation.add(entries);
      }
    }
    rotation.addAll(busy);
    boolean isChanged = false;
    // The stream may have further returned commands, which the last delivered one must cover.
    int keptCount = queue.getDeliveredCursor() < takeover.getInheritedCursor() ? 1 : 0;
    while (remainingCount > 0 && !rotation.isEmpty()) {
      Deque<Entry> entries = rotation.removeFirst();
      if (entries.size() > keptCount) {
        isChanged |= addClaim(update, entries.removeFirst());
        remainingCount--;
        rotation.addLast(entries);
      }
    }
    for (Deque<Entry> entries : unselected.values()) {
      isChanged |= returnClaims(update, entries);
    }
    state.getReturnedCursorsList().stream()
        .filter(cursor -> cursor > queue.getDeliveredCursor())
        .forEach(update::addReturnedCursors);
    return isChanged;
  }

  /** Returns whether the claim is new. It is not if another executor has held the command. */
  private static boolean addClaim(FailoverUpdate.Builder update, Entry entry) {
    if (entry.phase != Phase.UNCLAIMED) {
      return false;
    }
    boolean isNew = !entry.isNamed;
    entry.isNamed = true;
    update.addClaimsBuilder().setCursor(entry.cursor).setCommand(createName(entry));
    return isNew;
  }

  private static CommandReport createName(Entry entry) {
    return ReportQueue.createReport(entry.id, CommandResult.ofUnknown(""));
  }

  /** The commands become unclaimed before the update is sent, since its result may never arrive. */
  private boolean returnClaims(FailoverUpdate.Builder update, Deque<Entry> entries) {
    if (entries.isEmpty()) {
      return false;
    }
    update.addReturnedCursors(entries.getFirst().cursor);
    if (entries.getFirst().phase != Phase.CLAIMED && !entries.getFirst().isNamed) {
      return false;
    }
    for (Entry entry : entries) {
      if (entry.isNamed && update.getReturnedClaimsCount() < Limits.MAX_REPORTS_PER_UPDATE) {
        update.addReturnedClaims(createName(entry));
      }
      entry.isNamed = false;
      entry.phase = Phase.UNCLAIMED;
    }
    returnRevision = update.getRevision();
    return true;
  }

  private void setClaimedCursor(FailoverUpdate.Builder update, long cursor) {
    update.setClaimedCursor(cursor);
    isLimitReached = cursor < queue.getDeliveredCursor();
  }
}
