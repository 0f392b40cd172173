package dev.fenceline.client;

import dev.fenceline.client.delivery.SnapshotCursor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A selection of resources after exactly the commits up to one timestamp, so it shows each branch
 * whole or not at all. It is thread-safe, holds nothing on the replicas, and needs no closing. A
 * query fails with {@code SNAPSHOT_EXPIRED} once the replicas cannot rewind that far. See
 * docs/queries.md.
 */
public interface ReadSnapshot {
  /** The gaps of one resource, in time order. */
  record FreeWindows(String resource, long version, List<TimeWindow> windows) {}

  /** A lease of the half-open window {@code [start, end)}, in Unix seconds. */
  record HeldLease(String resource, long start, long end, String holder) {}

  /** Returns the commit timestamp, which is hybrid logical time in microseconds. */
  default long getTimestamp() {
    return getCursor().timestamp();
  }

  /** Returns the cursor from which a watch delivers exactly the later commits. */
  SnapshotCursor getCursor();

  /** Returns the first page of the resources, with all of their leases. */
  default CompletableFuture<SnapshotPage<ResourceState>> listResources() {
    return listResources(TimeWindow.ALL, PageRequest.FIRST);
  }

  /**
   * Returns resources with their leases that overlap {@code window}. If one {@link
   * ResourceState#hasMoreLeases}, the next page repeats it with the others.
   */
  CompletableFuture<SnapshotPage<ResourceState>> listResources(TimeWindow window, PageRequest page);

  /** Returns the first page of the resources that have a gap. */
  default CompletableFuture<SnapshotPage<FreeWindows>> findFreeWindows(
      TimeWindow window, Duration minimumLength) {
    return findFreeWindows(window, minimumLength, PageRequest.FIRST);
  }

  /** Returns the resources that have a gap of at least {@code minimumLength} in {@code window}. */
  CompletableFuture<SnapshotPage<FreeWindows>> findFreeWindows(
      TimeWindow window, Duration minimumLength, PageRequest page);

  /** Returns the first page of the leases of {@code holder}. */
  default CompletableFuture<SnapshotPage<HeldLease>> listLeasesByHolder(String holder) {
    return listLeasesByHolder(holder, TimeWindow.ALL, PageRequest.FIRST);
  }

  /** Returns the leases of {@code holder} that overlap {@code window}. It reads all the others. */
  CompletableFuture<SnapshotPage<HeldLease>> listLeasesByHolder(
      String holder, TimeWindow window, PageRequest page);
}
