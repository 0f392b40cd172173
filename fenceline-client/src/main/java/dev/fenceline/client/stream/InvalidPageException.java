package dev.fenceline.client.stream;

/** A stream page that its source must have altered. */
public final class InvalidPageException extends Exception {
  private static final long serialVersionUID = 1;

  InvalidPageException(String message) {
    super(message, null, false, false);
  }
}
