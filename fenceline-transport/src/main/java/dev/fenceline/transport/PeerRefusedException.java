package dev.fenceline.transport;

import dev.fenceline.protocol.Names;
import java.util.Arrays;

/**
 * The reason for closing a socket whose peer has the wrong identity, exceeds a limit or sent an
 * invalid value.
 */
final class PeerRefusedException extends Exception {
  private static final long serialVersionUID = 1;
  private static final int LOGGED_STACK_DEPTH = 8;

  PeerRefusedException(String message) {
    super(message, null, false, false);
  }

  /** Quotes the message of {@code cause}, which can hold the peer's text. */
  PeerRefusedException(RuntimeException cause) {
    this(
        "its frame caused %s at %s"
            .formatted(
                Names.quote(cause.toString()),
                Arrays.stream(cause.getStackTrace()).limit(LOGGED_STACK_DEPTH).toList()));
  }
}
