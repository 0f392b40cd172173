package dev.fenceline.transport;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Set;

/**
 * Bounds the memory that all clients together hold in a listener, as incomplete frames and unread
 * output. Past the limit, the principal that holds the most loses its largest connection.
 */
final class BufferBudget {
  static final long MAX_BYTES = 96 << 20;

  private final Collection<Set<Session>> sessionsByPeer;
  private long usedBytes;

  /** {@code sessionsByPeer} is a live view with one set for each principal. */
  BufferBudget(Collection<Set<Session>> sessionsByPeer) {
    this.sessionsByPeer = sessionsByPeer;
  }

  void addBytes(long byteCount) {
    usedBytes += byteCount;
    if (byteCount > 0 && usedBytes > MAX_BYTES) {
      Set<Session> largestHolder =
          Collections.max(
              sessionsByPeer,
              Comparator.comparingLong(
                  sessions -> sessions.stream().mapToLong(Session::getChargedBytes).sum()));
      Collections.max(largestHolder, Comparator.comparingLong(Session::getChargedBytes))
          .closeWithFailure(
              new PeerRefusedException(
                  "it holds the largest share of " + MAX_BYTES + " buffered bytes"));
    }
  }
}
