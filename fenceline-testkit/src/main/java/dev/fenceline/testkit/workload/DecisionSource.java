package dev.fenceline.testkit.workload;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Decisions in launch order. */
@FunctionalInterface
public interface DecisionSource {
  /** Returns the next decision, or null at the end. */
  @Nullable PlannedDecision readDecision();

  /** Interleaves {@code sources} by launch time. */
  static DecisionSource mergeSources(List<DecisionSource> sources) {
    if (sources.size() == 1) {
      return sources.getFirst();
    }
    record Head(PlannedDecision decision, int sourceIndex) {}
    PriorityQueue<Head> heads =
        new PriorityQueue<>(
            Comparator.comparingLong((Head head) -> head.decision().launchNanos())
                .thenComparingInt(Head::sourceIndex));
    IntConsumer advanceSource =
        index -> {
          PlannedDecision decision = sources.get(index).readDecision();
          if (decision != null) {
            heads.add(new Head(decision, index));
          }
        };
    for (int index = 0; index < sources.size(); index++) {
      advanceSource.accept(index);
    }
    return () -> {
      Head head = heads.poll();
      if (head == null) {
        return null;
      }
      advanceSource.accept(head.sourceIndex());
      return head.decision();
    };
  }
}
