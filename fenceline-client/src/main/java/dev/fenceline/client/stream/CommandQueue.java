package dev.fenceline.client.stream;

import dev.fenceline.client.DecisionId;
import dev.fenceline.client.delivery.CommandId;
import dev.fenceline.client.delivery.CommandResult;
import dev.fenceline.client.delivery.DeliveredBranch;
import dev.fenceline.client.delivery.DeliveredEffect;
import dev.fenceline.protocol.CommandCursors;
import dev.fenceline.protocol.effect.Effect;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** The commands of one group that are delivered and not finished, in stream order. */
final class CommandQueue {
  /** The progress of a command in this process. */
  enum Phase {
    UNCLAIMED,
    /** It waits for an earlier command on its resource. */
    CLAIMED,
    RUNNING,
    /** Its report is queued, or it needs none. */
    DONE
  }

  static final class Entry {
    final long cursor;
    final CommandId id;
    final DecisionId decision;
    final Effect.ExternalCommand command;
    Phase phase = Phase.UNCLAIMED;

    /** Whether the group may have a claim of this process under the command's id. */
    boolean isNamed;

    Entry(long cursor, CommandId id, DecisionId decision, Effect.ExternalCommand command) {
      this.cursor = cursor;
      this.id = id;
      this.decision = decision;
      this.command = command;
    }

    void finish(ReportQueue reports, CommandResult result) {
      phase = Phase.DONE;
      reports.addResult(cursor, id, result, new CompletableFuture<>());
    }
  }

  /** The stream pauses at this many commands. */
  private static final int CAPACITY = 4096;

  final Deque<Entry> entries = new ArrayDeque<>();
  private final int group;
  private final Predicate<String> resourceFilter;
  private long deliveredSequence;
  private long significantSequence;
  private long zoneMoveSequence;

  CommandQueue(int group, Predicate<String> resourceFilter, long startSequence) {
    this.group = group;
    this.resourceFilter = resourceFilter;
    this.deliveredSequence = startSequence;
  }

  void addBlock(VerifiedBlock block) {
    int commandIndex = 0;
    for (DeliveredBranch branch : block.listBranches()) {
      for (DeliveredEffect effect : branch.effects()) {
        if (effect.effect() instanceof Effect.ExternalCommand command) {
          long cursor = CommandCursors.createCursor(block.getSequence(), commandIndex++);
          if (resourceFilter.test(command.resource())) {
            var id =
                new CommandId(group, branch.commitTimestamp(), branch.branchId(), effect.index());
            entries.add(new Entry(cursor, id, branch.decision(), command));
          }
        }
      }
    }
    deliveredSequence = block.getSequence();
    if (block.block().hasZoneMoveResult()) {
      zoneMoveSequence = deliveredSequence;
    }
    if (!block.block().isMaintenance()) {
      significantSequence = deliveredSequence;
    }
  }

  void removeThrough(long finishedCursor) {
    while (!entries.isEmpty() && entries.getFirst().cursor <= finishedCursor) {
      entries.removeFirst();
    }
    if (isFull()) {
      // A long command holds the finished cursor back, and must not pause the stream.
      Entry first = entries.removeFirst();
      entries.removeIf(entry -> entry.phase == Phase.DONE);
      entries.addFirst(first);
    }
  }

  boolean isFull() {
    return entries.size() >= CAPACITY;
  }

  /** Blocks without commands count too, since pruning waits until they are finished. */
  boolean hasWorkAfter(long finishedCursor) {
    long finishedSequence = CommandCursors.getCoveredSequence(finishedCursor);
    return !entries.isEmpty()
        || significantSequence > finishedSequence
        || deliveredSequence - finishedSequence >= Acknowledger.MAX_MAINTENANCE_BLOCKS;
  }

  /** A zone move waits for the finished cursor, so no heartbeat interval may delay it. */
  boolean hasZoneMoveAfter(long finishedCursor) {
    return zoneMoveSequence > CommandCursors.getCoveredSequence(finishedCursor);
  }

  /** Returns the cursor before the first command that is not done. */
  long findFinishedCursor() {
    return findCursorAfter(0);
  }

  /** Returns the highest cursor that covers only {@code count} commands that are not done. */
  long findCursorAfter(int count) {
    int remainingCount = count;
    for (Entry entry : entries) {
      if (entry.phase != Phase.DONE && remainingCount-- == 0) {
        return entry.cursor - 1;
      }
    }
    return getDeliveredCursor();
  }

  long getDeliveredCursor() {
    return CommandCursors.createBlockEnd(deliveredSequence);
  }

  boolean hasUnclaimedThrough(long cursor) {
    return entries.stream()
        .takeWhile(entry -> entry.cursor <= cursor)
        .anyMatch(entry -> entry.phase == Phase.UNCLAIMED);
  }
}
