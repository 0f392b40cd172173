package dev.fenceline.protocol.runtime;

import dev.fenceline.protocol.Principal;

/** One node's access to the replicas. */
public interface Network {
  /**
   * Returns the connection to {@code replica}: the same object on each call until it is closed. It
   * connects in the background and reconnects by itself. Two replicas of one group share a single
   * socket, and each receives the other's frames on this object.
   */
  Connection getConnection(Principal replica);
}
