package dev.fenceline.testkit.bench;

import dev.fenceline.testkit.bench.Figures.Counter;
import dev.fenceline.testkit.workload.PlannedDecision;
import dev.fenceline.testkit.workload.SerialReference;
import dev.fenceline.testkit.workload.Workload;
import java.util.Set;

/** The serial reference's counts for the decisions that a report counts. */
public record ReferenceFigures(Figures total, Figures hot) {
  /** Applies the whole workload, and counts the decisions of {@code coordinators}. */
  public static ReferenceFigures computeFigures(
      RunDescription description, Workload workload, Set<Integer> coordinators) {
    ReferenceFigures reference = new ReferenceFigures(new Figures(1), new Figures(1));
    new SerialReference()
        .applyAll(
            workload.openAllSources(0),
            (decision, fate, winningRank) -> {
              if (description.isMeasured(decision)
                  && coordinators.contains(decision.coordinator())) {
                reference.recordFate(decision, Counter.valueOf(fate.name()), winningRank);
              }
            });
    return reference;
  }

  private void recordFate(PlannedDecision decision, Counter fate, int winningRank) {
    if (decision.category() != PlannedDecision.Category.DISRUPTIVE) {
      total.recordFate(fate, winningRank);
    }
    if (decision.category() == PlannedDecision.Category.HOT) {
      hot.recordFate(fate, winningRank);
    }
  }
}
