package dev.fenceline.testkit.history;

/**
 * The first line of a history, which one process writes.
 *
 * @param originUnixMicros the wall-clock time of monotonic time 0
 * @param clockToleranceMillis the assumed bound on the offset between two processes' clocks
 * @param isCompact whether the effects of branches that cannot have committed are omitted
 */
public record HistoryHeader(
    String runId, long originUnixMicros, long clockToleranceMillis, boolean isCompact) {
  public static final int FORMAT_VERSION = 1;

  /** Converts a call's time to wall-clock time, for comparison with another process's history. */
  public long convertToUnixMicros(long nanos) {
    return originUnixMicros + nanos / 1000;
  }
}
