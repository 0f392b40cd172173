package dev.fenceline.admin.restore;

import java.io.IOException;

/**
 * A shard has answered, and its record lacks blocks or may lack them. Unlike a failure to read the
 * record, the operator can waive it.
 */
final class IncompleteRecordException extends IOException {
  private static final long serialVersionUID = 1;

  IncompleteRecordException(String message) {
    super(message);
  }
}
