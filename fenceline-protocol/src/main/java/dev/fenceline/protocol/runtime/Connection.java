package dev.fenceline.protocol.runtime;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.wire.Frame;
import org.jspecify.annotations.Nullable;

/** An authenticated, ordered channel to one process. Frames may be lost when it breaks. */
public interface Connection {
  /** The longest wait of a deferred frame. A busy connection has other output before that. */
  long MAX_DEFERRAL_NANOS = 15_000_000;

  Principal getPeer();

  /**
   * Queues a frame; the node flushes once its current work is done. Returns false and drops the
   * frame if the connection is down or its bounded queue is full.
   */
  boolean send(Frame frame);

  /**
   * Like {@link #send}, but the frame may wait a few milliseconds for a later one, and then follows
   * it in the same packet. Deferred frames keep their order among themselves.
   */
  default boolean sendDeferred(Frame frame) {
    return send(frame);
  }

  /** Writes the queued frames now. Call it before slow work that they must not wait for. */
  default void flush() {}

  boolean isConnected();

  /** Returns the highest version that the connected peer has announced. It gates nothing. */
  default ProtocolVersion getSupportedVersion() {
    return ProtocolVersion.LATEST;
  }

  /**
   * Returns why the last socket failed, or null while it is connected or makes its first attempt.
   * The text has no address, so that equal causes of several peers compare equal.
   */
  default @Nullable String getFailureCause() {
    return null;
  }

  /** Returns whether it is connected and its queue is short enough for bulk data. */
  boolean isWritable();

  /**
   * Ends the current socket, because handling a frame of the peer threw {@code cause}. A connection
   * without a socket rethrows {@code cause}, so that it fails a test or a simulation.
   */
  default void disconnectPeer(RuntimeException cause) {
    throw cause;
  }

  /** Closes it for good. */
  void close();
}
