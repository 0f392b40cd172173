package dev.fenceline.client;

/** The half-open window {@code [start, end)}, in Unix seconds. */
public record TimeWindow(long start, long end) {
  public static final TimeWindow ALL = new TimeWindow(Long.MIN_VALUE, Long.MAX_VALUE);

  public TimeWindow {
    if (start >= end) {
      throw new IllegalArgumentException(
          "the window is empty: start=%d is not less than end=%d".formatted(start, end));
    }
  }
}
