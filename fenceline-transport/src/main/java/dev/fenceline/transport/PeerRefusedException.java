package dev.fenceline.transport;

/** The reason for closing a socket whose peer has the wrong identity or too many connections. */
final class PeerRefusedException extends Exception {
  private static final long serialVersionUID = 1;

  PeerRefusedException(String message) {
    super(message, null, false, false);
  }
}
