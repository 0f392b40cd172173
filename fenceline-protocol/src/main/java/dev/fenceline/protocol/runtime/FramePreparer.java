package dev.fenceline.protocol.runtime;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.Frame;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The part of an {@link Endpoint}'s work on a frame that may run early, on a second thread. */
public interface FramePreparer {
  /**
   * Returns whether a frame of {@code kind} gains from {@link #prepareFrame}. The others cost less
   * if the thread that has decrypted them also parses them.
   */
  default boolean isPrepared(Frame.@Nullable KindCase kind) {
    return true;
  }

  /**
   * Returns an action for the node's thread that is equivalent to {@link Endpoint#onFrame} with
   * {@code frame}. The node may discard it and call that method instead. Calls come from one
   * thread, and must not access the node's state.
   */
  Consumer<Connection> prepareFrame(Principal peer, Frame frame);
}
