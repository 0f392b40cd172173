package dev.fenceline.testkit.bench;

import dev.fenceline.testkit.bench.Figures.Counter;
import dev.fenceline.testkit.workload.PlannedDecision;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Counts each distinct decision once, after its last line has ended. Thread-safe. */
final class FateRecorder {
  private record Fate(PlannedDecision line, Counter counter, int winningRank, int endedLineCount) {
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
  private final Map<String, Fate> unfinished = new ConcurrentHashMap<>();

  FateRecorder(Measurements measurements) {
    this.measurements = measurements;
  }

  void recordLine(PlannedDecision line, Counter counter, int winningRank) {
    Fate fate = new Fate(line, counter, winningRank, 1);
    if (line.lineCount() > 1) {
      fate = unfinished.merge(line.name(), fate, FateRecorder::combineFates);
      if (fate.endedLineCount() < line.lineCount()) {
        return;
      }
      unfinished.remove(line.name());
    }
    recordFate(fate);
  }

  /** Counts the decisions whose other lines belong to another process. */
  void recordUnfinished() {
    unfinished.values().forEach(this::recordFate);
    unfinished.clear();
  }

  private void recordFate(Fate fate) {
    measurements.recordFate(fate.line(), fate.counter(), fate.winningRank());
  }

  private static Fate combineFates(Fate first, Fate second) {
    Fate best = second.getPriority() > first.getPriority() ? second : first;
    return new Fate(best.line(), best.counter(), best.winningRank(), first.endedLineCount() + 1);
  }
}
