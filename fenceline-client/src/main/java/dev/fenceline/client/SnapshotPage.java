package dev.fenceline.client;

import java.util.List;
import java.util.Optional;

/**
 * One page of a query of a {@link ReadSnapshot}.
 *
 * @param items sorted by resource name. The pages themselves are in no order of names.
 * @param nextPageToken present unless this is the last page, even if {@code items} is empty
 */
public record SnapshotPage<T>(List<T> items, Optional<String> nextPageToken) {
  /**
   * A page ends with the resource that reaches this many leases and blocked windows. A lease counts
   * for more if its holder exceeds 16 bytes: up to 3.4 times as much, and more for control
   * characters.
   */
  public static final int TARGET_LEASES = 50_000;

  /** Once a page has read this many, the next one continues its last resource. */
  public static final int MAX_LEASES = 90_000;
}
