package dev.fenceline.consensus;

/** A message that no honest peer sends. */
final class InvalidMessageException extends Exception {
  private static final long serialVersionUID = 1;

  InvalidMessageException(String message) {
    super(message, null, false, false);
  }
}
