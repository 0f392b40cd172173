package dev.fenceline.transport;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Bounds the memory that all peers outside its group together hold in a node, as incomplete frames
 * and unread output. Past the limit, the principal that holds the most loses its largest
 * connection.
 */
final class BufferBudget {
  private final long maxBytes;
  private final Map<Principal, Set<Session>> sessionsByPeer = new HashMap<>();
  private long usedBytes;

  /** A node other than a replica may receive a large page from each of many groups at once. */
  BufferBudget(Principal owner) {
    maxBytes =
        owner.role() == Principal.Role.REPLICA
            ? Limits.MAX_CLIENT_BUFFER_BYTES
            : Math.max(Limits.MAX_CLIENT_BUFFER_BYTES, Runtime.getRuntime().maxMemory() / 4);
  }

  void addSession(Principal peer, Session session) {
    Set<Session> sessions = sessionsByPeer.computeIfAbsent(peer, key -> new HashSet<>());
    sessions.add(session);
    session.addCloseListener(() -> sessions.remove(session));
  }

  void addBytes(long byteCount) {
    usedBytes += byteCount;
    if (byteCount > 0 && usedBytes > maxBytes) {
      Set<Session> largestHolder =
          Collections.max(
              sessionsByPeer.values(),
              Comparator.comparingLong(
                  sessions -> sessions.stream().mapToLong(Session::getChargedBytes).sum()));
      Collections.max(largestHolder, Comparator.comparingLong(Session::getChargedBytes))
          .closeWithFailure(
              new PeerRefusedException(
                  "it holds the largest share of " + maxBytes + " buffered bytes"));
    }
  }
}
