package dev.fenceline.server.storage.backup;

import java.io.IOException;

/** An undamaged replica lacks data that it is still fetching from its peers. */
public final class IncompleteReplicaException extends IOException {
  private static final long serialVersionUID = 1;

  IncompleteReplicaException(String message) {
    super(message);
  }
}
