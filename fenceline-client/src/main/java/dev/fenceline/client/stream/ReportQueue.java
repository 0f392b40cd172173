package dev.fenceline.client.stream;

import dev.fenceline.client.delivery.CommandId;
import dev.fenceline.client.delivery.CommandResult;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.wire.CommandReport;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.FailoverUpdate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The reports of one group that are not certified yet. Those about inherited commands go last: a
 * long command can leave any number of them, and most change nothing.
 */
final class ReportQueue {
  /** The cursor of a report that no finished cursor waits for. */
  static final long NO_CURSOR = Long.MAX_VALUE;

  private record Entry(long cursor, CommandReport report, CompletableFuture<Void> certification) {}

  private final List<Entry> batch = new ArrayList<>();
  private final Deque<Entry> results = new ArrayDeque<>();
  private final Queue<Entry> inherited =
      new PriorityQueue<>(Comparator.comparingLong(Entry::cursor));

  void addResult(
      long cursor, CommandId id, CommandResult result, CompletableFuture<Void> certification) {
    results.add(new Entry(cursor, createReport(id, result), certification));
  }

  void addInherited(long cursor, CommandId id, CommandResult result) {
    inherited.add(new Entry(cursor, createReport(id, result), new CompletableFuture<>()));
  }

  boolean isEmpty() {
    return batch.isEmpty() && results.isEmpty() && inherited.isEmpty();
  }

  /** Returns whether the next update has room for every report but the inherited ones. */
  boolean hasRoomForResults() {
    return batch.size() + results.size() <= Limits.MAX_REPORTS_PER_UPDATE;
  }

  boolean hasRoomForAll() {
    return batch.size() + results.size() + inherited.size() <= Limits.MAX_REPORTS_PER_UPDATE;
  }

  /** Adds the next batch to {@code update}, which then finishes no command without its report. */
  void fillUpdate(FailoverUpdate.Builder update) {
    for (Queue<Entry> source : List.of(results, inherited)) {
      while (batch.size() < Limits.MAX_REPORTS_PER_UPDATE && !source.isEmpty()) {
        batch.add(source.remove());
      }
    }
    batch.forEach(entry -> update.addReports(entry.report()));
    Stream.concat(results.stream(), Stream.ofNullable(inherited.peek()))
        .forEach(
            entry ->
                update.setFinishedCursor(Math.min(update.getFinishedCursor(), entry.cursor() - 1)));
  }

  /** Call it once the last filled update is certified. Until then each update repeats its batch. */
  void completeBatch() {
    List<Entry> certified = List.copyOf(batch);
    batch.clear();
    certified.forEach(entry -> entry.certification().complete(null));
  }

  void failAll(Throwable failure) {
    Stream.concat(batch.stream(), results.stream())
        .forEach(entry -> entry.certification().completeExceptionally(failure));
  }

  static CommandReport createReport(CommandId id, CommandResult result) {
    return CommandReport.newBuilder()
        .setCommitTimestamp(id.commitTimestamp())
        .setBranchId(id.branchId().bytes())
        .setEffectIndex(id.effectIndex())
        .setState(CommandState.valueOf("COMMAND_" + result.state()))
        .setResult(result.text())
        .build();
  }
}
