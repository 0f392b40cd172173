package dev.fenceline.protocol.runtime;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.Frame;

/** An authenticated, ordered channel to one process. Frames may be lost when it breaks. */
public interface Connection {
  Principal getPeer();

  /**
   * Queues a frame; the node flushes once its current work is done. Returns false and drops the
   * frame if the connection is down or its bounded queue is full.
   */
  boolean send(Frame frame);

  /** Writes the queued frames now. Call it before slow work that they must not wait for. */
  default void flush() {}

  boolean isConnected();

  /** Returns whether it is connected and its queue is short enough for bulk data. */
  boolean isWritable();

  /** Closes it for good. */
  void close();
}
