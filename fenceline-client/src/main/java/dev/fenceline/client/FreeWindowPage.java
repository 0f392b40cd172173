package dev.fenceline.client;

import java.util.List;
import java.util.OptionalLong;

/**
 * Gaps between a resource's leases, in time order. No gap is split between two pages.
 *
 * @param nextStart if present, search again with a window that starts here, even if {@code windows}
 *     is empty
 */
public record FreeWindowPage(String resource, List<TimeWindow> windows, OptionalLong nextStart) {
  /** The most gaps in one page. */
  public static final int MAX_WINDOWS = 10_000;

  /** The most leases that are read for one page. */
  public static final int MAX_SCANNED_LEASES = 100_000;

  public boolean hasMore() {
    return nextStart.isPresent();
  }
}
