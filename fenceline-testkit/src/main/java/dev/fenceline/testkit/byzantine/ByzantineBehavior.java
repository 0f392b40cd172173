package dev.fenceline.testkit.byzantine;

import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * One misbehavior of a node, as a rewrite of the frames that its unmodified code sends and
 * receives. Connections passed here bypass every rewrite.
 */
interface ByzantineBehavior {
  /** Returns the frame to send in place of {@code frame}, or null to send none. */
  default @Nullable Frame rewriteOutbound(Connection connection, Frame frame) {
    return frame;
  }

  /** Returns the frame to deliver in place of {@code frame}, or null to deliver none. */
  default @Nullable Frame rewriteInbound(Connection connection, Frame frame) {
    return frame;
  }
}
