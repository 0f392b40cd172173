package dev.fenceline.testkit.bench;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The counts and latencies of one scope: a run, a coordinator or a second. Not thread-safe. */
@JsonAutoDetect(getterVisibility = JsonAutoDetect.Visibility.NONE)
public final class Figures {
  /** The first six are the dispositions of distinct decisions. */
  public enum Counter {
    COMMITTED,
    INFEASIBLE,
    ABORTED,
    ABANDONED,
    UNKNOWN,
    REFUSED,
    /** Commit calls that returned a COMMITTED certificate, at the time of their return. */
    COMPLETED_COMMITS,
    CERTIFIED_CALLS,
    ATTEMPTS,
    FENCED_RERUNS,
    EXPIRED_RERUNS,
    ORDERED_READS
  }

  /** Each commit call is in one of the first two. */
  public enum Series {
    SINGLE_GROUP,
    MULTI_GROUP,
    HOT_RESOURCE,
    NOT_HOT,
    LAUNCH,
    DELIVERY,
    /** The part of DELIVERY that is not for a hot resource, in a run that has one. */
    NOT_HOT_DELIVERY,
    READ,
    HOT_READ,
    /** From a refused call's scheduled time to its refusal. */
    REFUSAL,
    /** From a scheduled choice to the driver's call. */
    DRIVER_LAG
  }

  static final List<Counter> DISPOSITIONS = List.of(Counter.values()).subList(0, 6);

  @JsonProperty private final int significantDigits;
  @JsonProperty private final Map<Counter, Long> counts = new EnumMap<>(Counter.class);
  @JsonProperty private final Map<Series, LatencyHistogram> latencies = new EnumMap<>(Series.class);
  @JsonProperty private final Map<Integer, Long> rankCounts = new TreeMap<>();
  @JsonProperty private int maxAttemptCount;

  @JsonCreator(mode = JsonCreator.Mode.PROPERTIES)
  Figures(@JsonProperty("significantDigits") int significantDigits) {
    this.significantDigits = significantDigits;
  }

  void incrementCount(Counter counter) {
    counts.merge(counter, 1L, Long::sum);
  }

  /** {@code winningRank} counts from 1, and is 0 if there is no known winner. */
  void recordDisposition(Counter disposition, int winningRank) {
    incrementCount(disposition);
    if (winningRank > 0) {
      rankCounts.merge(winningRank, 1L, Long::sum);
    }
  }

  void recordAttempts(int attemptCount) {
    incrementCount(Counter.CERTIFIED_CALLS);
    counts.merge(Counter.ATTEMPTS, (long) attemptCount, Long::sum);
    maxAttemptCount = Math.max(maxAttemptCount, attemptCount);
  }

  void addFigures(Figures other) {
    other.counts.forEach((counter, count) -> counts.merge(counter, count, Long::sum));
    other.rankCounts.forEach((rank, count) -> rankCounts.merge(rank, count, Long::sum));
    other.latencies.forEach((series, histogram) -> openSeries(series).addHistogram(histogram));
    maxAttemptCount = Math.max(maxAttemptCount, other.maxAttemptCount);
  }

  void recordLatency(Series series, long nanos) {
    openSeries(series).recordNanos(nanos);
  }

  public long getCount(Counter counter) {
    return counts.getOrDefault(counter, 0L);
  }

  public long getDecisionCount() {
    return DISPOSITIONS.stream().mapToLong(this::getCount).sum();
  }

  /** Returns a copy that holds the samples of all of {@code series}. */
  public LatencyHistogram getLatency(Series... series) {
    LatencyHistogram sum = new LatencyHistogram(significantDigits);
    Arrays.stream(series).map(latencies::get).filter(Objects::nonNull).forEach(sum::addHistogram);
    return sum;
  }

  public LatencyHistogram getCommitLatency() {
    return getLatency(Series.SINGLE_GROUP, Series.MULTI_GROUP);
  }

  Map<Integer, Long> getRankCounts() {
    return rankCounts;
  }

  int getMaxAttemptCount() {
    return maxAttemptCount;
  }

  private LatencyHistogram openSeries(Series series) {
    LatencyHistogram histogram = latencies.get(series);
    if (histogram == null) {
      histogram = new LatencyHistogram(significantDigits);
      latencies.put(series, histogram);
    }
    return histogram;
  }
}
