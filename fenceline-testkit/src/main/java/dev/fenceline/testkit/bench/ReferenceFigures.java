package dev.fenceline.testkit.bench;

import dev.fenceline.testkit.bench.Figures.Counter;
import dev.fenceline.testkit.workload.DecisionSource;
import dev.fenceline.testkit.workload.PlannedDecision;
import dev.fenceline.testkit.workload.SerialReference;
import dev.fenceline.testkit.workload.Workload;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The serial reference's counts.
 *
 * @param sampleSeconds null if they cover the decisions that the report counts
 */
public record ReferenceFigures(Figures total, Figures hot, @Nullable Double sampleSeconds) {
  /** Applies the whole workload, and counts the decisions of {@code coordinators}. */
  public static ReferenceFigures computeFigures(
      RunDescription description, Workload workload, Set<Integer> coordinators) {
    ReferenceFigures reference = new ReferenceFigures(new Figures(1), new Figures(1), null);
    new SerialReference()
        .applyAll(
            workload.openAllSources(0),
            (decision, disposition, winningRank) -> {
              if (description.isMeasured(decision)
                  && coordinators.contains(decision.coordinator())) {
                reference.recordDisposition(decision, disposition, winningRank);
              }
            });
    return reference;
  }

  /**
   * Counts the decisions of the first {@code seconds} after the warm-up, and applies no later one.
   */
  public static ReferenceFigures computeSample(
      RunDescription description, Workload workload, double seconds) {
    double endNanos = (description.warmupSeconds() + seconds) * 1e9;
    ReferenceFigures reference = new ReferenceFigures(new Figures(1), new Figures(1), seconds);
    DecisionSource source = workload.openAllSources(0);
    DecisionSource prefix =
        () -> {
          PlannedDecision next = source.readDecision();
          return next == null || (double) next.launchNanos() >= endNanos ? null : next;
        };
    new SerialReference()
        .applyAll(
            prefix,
            (decision, disposition, winningRank) -> {
              if (description.isMeasured(decision)) {
                reference.recordDisposition(decision, disposition, winningRank);
              }
            });
    return reference;
  }

  private void recordDisposition(
      PlannedDecision decision, SerialReference.Disposition disposition, int winningRank) {
    Counter counter = Counter.valueOf(disposition.name());
    if (decision.category() != PlannedDecision.Category.DISRUPTIVE) {
      total.recordDisposition(counter, winningRank);
    }
    if (decision.category() == PlannedDecision.Category.HOT) {
      hot.recordDisposition(counter, winningRank);
    }
  }
}
