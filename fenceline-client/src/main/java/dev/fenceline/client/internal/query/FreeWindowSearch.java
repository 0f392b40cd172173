package dev.fenceline.client.internal.query;

import dev.fenceline.client.FreeWindowPage;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.TimeWindow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Collects one {@link FreeWindowPage} from consecutive pages of leases. */
final class FreeWindowSearch {
  private final Function<TimeWindow, CompletableFuture<ResourceState>> leaseReader;
  private final BooleanSupplier mayReadMore;
  private final long minimumSeconds;
  private final int limit;
  private final List<TimeWindow> gaps = new ArrayList<>();
  private int leaseCount;

  FreeWindowSearch(
      Function<TimeWindow, CompletableFuture<ResourceState>> leaseReader,
      BooleanSupplier mayReadMore,
      long minimumSeconds,
      int limit) {
    this.leaseReader = leaseReader;
    this.minimumSeconds = minimumSeconds;
    this.mayReadMore = mayReadMore;
    this.limit = limit;
  }

  /** Requires every lease that overlaps {@code window}, and fewer than a page may read. */
  static List<TimeWindow> listGaps(ResourceState state, TimeWindow window, long minimumSeconds) {
    return new FreeWindowSearch(
            rest -> CompletableFuture.completedFuture(state),
            () -> true,
            minimumSeconds,
            Integer.MAX_VALUE)
        .searchWindow(window)
        .join()
        .windows();
  }

  CompletableFuture<FreeWindowPage> searchWindow(TimeWindow window) {
    return leaseReader.apply(window).thenCompose(state -> scanLeases(window, state));
  }

  private CompletableFuture<FreeWindowPage> scanLeases(TimeWindow window, ResourceState state) {
    long start = window.start();
    for (TimeWindow occupied : listOccupiedWindows(window, state)) {
      addGap(start, occupied.start());
      start = Math.max(start, occupied.end());
      if (start >= window.end()) {
        return completePage(state, OptionalLong.empty());
      }
      if (gaps.size() == limit || ++leaseCount == FreeWindowPage.MAX_SCANNED_LEASES) {
        return completePage(state, OptionalLong.of(start));
      }
    }
    if (state.hasMoreLeases()) {
      return mayReadMore.getAsBoolean()
          ? searchWindow(new TimeWindow(start, window.end()))
          : completePage(state, OptionalLong.of(start));
    }
    addGap(start, window.end());
    return completePage(state, OptionalLong.empty());
  }

  /** Merges the leases with the blocked windows that start before the page of leases ends. */
  private static List<TimeWindow> listOccupiedWindows(TimeWindow window, ResourceState state) {
    List<TimeWindow> occupied = new ArrayList<>();
    state.leases().forEach(lease -> occupied.add(new TimeWindow(lease.start(), lease.end())));
    long pageEnd = state.hasMoreLeases() ? occupied.get(occupied.size() - 1).end() : window.end();
    for (TimeWindow blocked : state.blockedWindows()) {
      if (blocked.start() < pageEnd) {
        occupied.add(blocked);
      }
    }
    occupied.sort(Comparator.comparingLong(TimeWindow::start));
    return occupied;
  }

  private void addGap(long start, long end) {
    if (start < end && Long.compareUnsigned(end - start, minimumSeconds) >= 0) {
      gaps.add(new TimeWindow(start, end));
    }
  }

  private CompletableFuture<FreeWindowPage> completePage(
      ResourceState state, OptionalLong nextStart) {
    return CompletableFuture.completedFuture(
        new FreeWindowPage(state.resource(), List.copyOf(gaps), nextStart));
  }
}
