package dev.fenceline.server.storage.log;

import java.io.IOException;

/** Signals that the log lacks data that was synced. */
public final class DamagedLogException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedLogException(String message) {
    super(message);
  }
}
