package dev.fenceline.client;

import java.util.Optional;

/**
 * Selects one page of a query of a {@link ReadSnapshot}.
 *
 * @param limit the most resources that the page reads
 * @param token {@link SnapshotPage#nextPageToken} of the same query; empty for its first page
 */
public record PageRequest(int limit, Optional<String> token) {
  public static final int MAX_LIMIT = 10_000;
  public static final PageRequest FIRST = new PageRequest(MAX_LIMIT, Optional.empty());

  public PageRequest {
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new IllegalArgumentException("limit=%d; expected 1 to %d".formatted(limit, MAX_LIMIT));
    }
  }

  public PageRequest withToken(String nextPageToken) {
    return new PageRequest(limit, Optional.of(nextPageToken));
  }
}
