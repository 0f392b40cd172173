package dev.fenceline.testkit.bench;

import dev.fenceline.testkit.bench.Figures.Counter;
import dev.fenceline.testkit.workload.PlannedDecision;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Counts each distinct decision once, after its last line has ended. Thread-safe. */
final class DispositionRecorder {
  private record Disposition(
      PlannedDecision line, Counter counter, int winningRank, int endedLineCount) {
    /** Certified outcomes outrank failures, and the winner's own line outranks a later one. */
    int getPriority() {
      return switch (counter) {
        case COMMITTED -> winningRank > 0 ? 4 : 3;
        case INFEASIBLE, ABORTED -> 3;
        case UNKNOWN -> 2;
        case REFUSED -> 1;
        default -> 0;
      };
    }
  }

  private final Measurements measurements;
  private final Map<String, Disposition> unfinished = new ConcurrentHashMap<>();

  DispositionRecorder(Measurements measurements) {
    this.measurements = measurements;
  }

  void recordLine(PlannedDecision line, Counter counter, int winningRank) {
    Disposition disposition = new Disposition(line, counter, winningRank, 1);
    if (line.lineCount() > 1) {
      disposition =
          unfinished.merge(line.name(), disposition, DispositionRecorder::combineDispositions);
      if (disposition.endedLineCount() < line.lineCount()) {
        return;
      }
      unfinished.remove(line.name());
    }
    recordDisposition(disposition);
  }

  /** Counts the decisions whose other lines belong to another process. */
  void recordUnfinished() {
    unfinished.values().forEach(this::recordDisposition);
    unfinished.clear();
  }

  private void recordDisposition(Disposition disposition) {
    measurements.recordDisposition(
        disposition.line(), disposition.counter(), disposition.winningRank());
  }

  private static Disposition combineDispositions(Disposition first, Disposition second) {
    Disposition best = second.getPriority() > first.getPriority() ? second : first;
    return new Disposition(
        best.line(), best.counter(), best.winningRank(), first.endedLineCount() + 1);
  }
}
