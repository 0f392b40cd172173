package dev.fenceline.server.replica;

import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.ReadReply;

/**
 * Identifies a read or a scan. It is comparable, so that request ids with equal hash codes cannot
 * slow down a lookup.
 */
record ReadKey(Connection connection, long requestId) implements Comparable<ReadKey> {
  void sendReply(ReadReply.Builder reply) {
    connection.send(Frame.newBuilder().setReadReply(reply.setRequestId(requestId)).build());
  }

  @Override
  public int compareTo(ReadKey other) {
    return Long.compare(requestId, other.requestId);
  }
}
