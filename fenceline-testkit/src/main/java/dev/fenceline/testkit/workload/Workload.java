package dev.fenceline.testkit.workload;

import java.util.List;
import java.util.Set;

/** The decisions of a run. Each coordinator's share can be produced alone, and again. */
public interface Workload {
  /** Returns the coordinators that have decisions, in ascending order. */
  List<Integer> getCoordinators();

  /** Returns the terminals on which {@code coordinator} has most of its decisions. */
  Set<String> getTerminals(int coordinator);

  /** Returns the resources whose decisions have {@link PlannedDecision.Category#HOT}. */
  List<String> getHotResources();

  /** Returns the length of the period in which decisions are launched. */
  long getDurationNanos();

  /** Returns the same decisions on every call with the same arguments. */
  DecisionSource openSource(int coordinator, long startUnixSeconds);

  /** Returns every coordinator's decisions. */
  default DecisionSource openAllSources(long startUnixSeconds) {
    return DecisionSource.mergeSources(
        getCoordinators().stream()
            .map(coordinator -> openSource(coordinator, startUnixSeconds))
            .toList());
  }
}
