package dev.fenceline.protocol.runtime;

import dev.fenceline.protocol.wire.Frame;

/** The receiver of a node's network events. One principal may have several inbound connections. */
public interface Endpoint {
  void onConnected(Connection connection);

  void onFrame(Connection connection, Frame frame);

  /** Also called after each failed attempt to connect. */
  void onDisconnected(Connection connection);
}
