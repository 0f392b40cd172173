package dev.fenceline.testkit.bench;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.fenceline.client.CommitTrace;
import dev.fenceline.client.Outcome;
import dev.fenceline.testkit.bench.Figures.Counter;
import dev.fenceline.testkit.bench.Figures.Series;
import dev.fenceline.testkit.workload.PlannedDecision;
import dev.fenceline.testkit.workload.PlannedDecision.Category;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Everything that a run measures. Those of several processes merge. Thread-safe. */
@JsonAutoDetect(getterVisibility = JsonAutoDetect.Visibility.NONE)
public final class Measurements {
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final int MAX_ERROR_KIND_COUNT = 32;

  @JsonProperty final RunDescription description;
  @JsonProperty final long durationNanos;
  @JsonProperty final List<String> hotResources;
  @JsonProperty final long startUnixMicros;

  // These six omit the warm-up. Only `coordinators` includes disruptive decisions.
  @JsonProperty final Figures total = new Figures(3);
  @JsonProperty final Figures hot = new Figures(2);
  @JsonProperty final Map<Integer, Figures> coordinators = new TreeMap<>();
  @JsonProperty final StageBreakdown singleGroupStages = new StageBreakdown();
  @JsonProperty final StageBreakdown multiGroupStages = new StageBreakdown();
  @JsonProperty final Map<String, Long> errorCounts = new TreeMap<>();

  /** By the second of the scheduled choice, except for the counters that say otherwise. */
  @JsonProperty final NavigableMap<Integer, Figures> timeline = new TreeMap<>();

  @JsonProperty long longestCommitGapNanos;
  @JsonProperty long longestStallNanos;

  private final Map<Integer, StallTracker> stallTrackers = new HashMap<>();
  private long lastCommitNanos = -1;

  @JsonCreator
  Measurements(
      @JsonProperty("description") RunDescription description,
      @JsonProperty("durationNanos") long durationNanos,
      @JsonProperty("hotResources") List<String> hotResources,
      @JsonProperty("startUnixMicros") long startUnixMicros) {
    this.description = description;
    this.durationNanos = durationNanos;
    this.hotResources = hotResources;
    this.startUnixMicros = startUnixMicros;
  }

  public RunDescription getDescription() {
    return description;
  }

  public Set<Integer> getCoordinators() {
    return coordinators.keySet();
  }

  /** Throws {@link IllegalArgumentException} unless {@code other} is another share of this run. */
  public synchronized void addMeasurements(Measurements other) {
    if (!description.equals(other.description)) {
      throw new IllegalArgumentException(
          "it describes another run: " + other.description + " instead of " + description);
    }
    if (!Collections.disjoint(getCoordinators(), other.getCoordinators())) {
      throw new IllegalArgumentException("it repeats a coordinator of " + other.getCoordinators());
    }
    total.addFigures(other.total);
    hot.addFigures(other.hot);
    singleGroupStages.addBreakdown(other.singleGroupStages);
    multiGroupStages.addBreakdown(other.multiGroupStages);
    coordinators.putAll(other.coordinators);
    other.errorCounts.forEach((error, count) -> errorCounts.merge(error, count, Long::sum));
    other.timeline.forEach((second, figures) -> openSecond(second).addFigures(figures));
    longestCommitGapNanos = Math.max(longestCommitGapNanos, other.longestCommitGapNanos);
    longestStallNanos = Math.max(longestStallNanos, other.longestStallNanos);
  }

  /** Returns the sum of the timeline over {@code [fromSecond, toSecond)}. */
  public synchronized Figures sumTimeline(int fromSecond, int toSecond) {
    Figures sum = new Figures(1);
    timeline.subMap(fromSecond, toSecond).values().forEach(sum::addFigures);
    return sum;
  }

  synchronized Figures openCoordinator(int coordinator) {
    return coordinators.computeIfAbsent(coordinator, _ -> new Figures(2));
  }

  synchronized void recordDisposition(
      PlannedDecision decision, Counter disposition, int winningRank) {
    updateScopes(decision, true, figures -> figures.recordDisposition(disposition, winningRank));
  }

  synchronized void recordLatency(PlannedDecision decision, Series series, long nanos) {
    updateScopes(decision, false, figures -> figures.recordLatency(series, nanos));
  }

  synchronized void recordDelivery(PlannedDecision decision, long nanos) {
    updateScopes(
        decision,
        true,
        figures -> {
          figures.recordLatency(Series.DELIVERY, nanos);
          if (!hotResources.isEmpty() && decision.category() != Category.HOT) {
            figures.recordLatency(Series.NOT_HOT_DELIVERY, nanos);
          }
        });
  }

  /** Counts an event of {@code decision}, in the timeline at {@code nowNanos}. */
  synchronized void recordEvent(PlannedDecision decision, Counter counter, long nowNanos) {
    updateScopes(decision, false, figures -> figures.incrementCount(counter));
    if (decision.category() != Category.DISRUPTIVE) {
      openSecond(getSecond(nowNanos)).incrementCount(counter);
    }
  }

  synchronized void recordError(PlannedDecision decision, String kind) {
    if (description.isMeasured(decision)) {
      boolean isListed = errorCounts.size() < MAX_ERROR_KIND_COUNT || errorCounts.containsKey(kind);
      errorCounts.merge(isListed ? kind : "other", 1L, Long::sum);
    }
  }

  synchronized void recordChoice(PlannedDecision decision, int homeGroup, long nowNanos) {
    recordLatency(decision, Series.DRIVER_LAG, nowNanos - decision.getChoiceNanos());
    if (isTimed(decision)) {
      openStallTracker(homeGroup).startCall(nowNanos);
    }
  }

  /** {@code outcome} is null if the call was refused. */
  synchronized void recordCommitCall(
      PlannedDecision decision,
      int homeGroup,
      boolean isMultiGroup,
      @Nullable Outcome outcome,
      long nowNanos) {
    boolean isCertified = outcome instanceof Outcome.Certified;
    long nanos = isCertified ? nowNanos - decision.getChoiceNanos() : LatencyHistogram.INFINITE;
    Series series = isMultiGroup ? Series.MULTI_GROUP : Series.SINGLE_GROUP;
    boolean isHot = decision.category() == Category.HOT;
    updateScopes(
        decision,
        true,
        figures -> {
          figures.recordLatency(series, nanos);
          if (!hotResources.isEmpty()) {
            figures.recordLatency(isHot ? Series.HOT_RESOURCE : Series.NOT_HOT, nanos);
          }
        });
    if (outcome instanceof Outcome.Certified certified) {
      updateScopes(decision, false, figures -> figures.recordAttempts(certified.attemptCount()));
    }
    if (outcome instanceof Outcome.Committed) {
      recordEvent(decision, Counter.COMPLETED_COMMITS, nowNanos);
    }
    if (isTimed(decision)) {

      recordProgress(openStallTracker(homeGroup), outcome, nowNanos);
    }
  }

  synchronized void recordTrace(
      PlannedDecision decision, boolean isMultiGroup, CommitTrace trace, long nowNanos) {
    if (description.isMeasured(decision) && decision.category() != Category.DISRUPTIVE) {
      (isMultiGroup ? multiGroupStages : singleGroupStages)
          .recordCommit(nowNanos - decision.getChoiceNanos(), trace);
    }
  }

  private void recordProgress(StallTracker tracker, @Nullable Outcome outcome, long nowNanos) {
    long stallNanos = tracker.endCall(nowNanos, outcome instanceof Outcome.Certified);
    longestStallNanos = Math.max(longestStallNanos, stallNanos);
    if (outcome instanceof Outcome.Committed || outcome instanceof Outcome.Unknown) {
      // After the last launch, commits thin out by design.
      long endNanos = Math.min(nowNanos, durationNanos);
      if (lastCommitNanos >= 0) {
        longestCommitGapNanos = Math.max(longestCommitGapNanos, endNanos - lastCommitNanos);
      }
    }
    if (outcome instanceof Outcome.Committed) {
      lastCommitNanos = Math.max(lastCommitNanos, nowNanos);
    }
  }

  /** Unlike the counts, the gaps include the commits of decisions launched during the warm-up. */
  private boolean isTimed(PlannedDecision decision) {
    return decision.category() != Category.DISRUPTIVE
        && (double) decision.getChoiceNanos() >= description.warmupSeconds() * 1e9;
  }

  private void updateScopes(
      PlannedDecision decision, boolean isInTimeline, Consumer<Figures> update) {
    boolean isDisruptive = decision.category() == Category.DISRUPTIVE;
    if (isInTimeline && !isDisruptive) {
      update.accept(openSecond(getSecond(decision.getChoiceNanos())));
    }
    if (!description.isMeasured(decision)) {
      return;
    }
    update.accept(openCoordinator(decision.coordinator()));
    if (!isDisruptive) {
      update.accept(total);
    }
    if (decision.category() == Category.HOT) {
      update.accept(hot);
    }
  }

  private Figures openSecond(int second) {
    return timeline.computeIfAbsent(second, _ -> new Figures(1));
  }

  private StallTracker openStallTracker(int group) {
    return stallTrackers.computeIfAbsent(group, _ -> new StallTracker());
  }

  private static int getSecond(long nanos) {
    return (int) (nanos / NANOS_PER_SECOND);
  }
}
