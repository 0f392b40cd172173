package dev.fenceline.server.replica;

import dev.fenceline.consensus.Consensus;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.EpochNotice;
import dev.fenceline.protocol.wire.Frame;
import java.util.LinkedHashSet;
import java.util.Set;

/** The open connections of clients, which are told of each new epoch and each fork. */
final class ClientConnections {
  private final Consensus consensus;
  private final ForkDetector forkDetector;
  private final Set<Connection> connections = new LinkedHashSet<>();
  private boolean isStalled;

  ClientConnections(Consensus consensus, ForkDetector forkDetector) {
    this.consensus = consensus;
    this.forkDetector = forkDetector;
  }

  void addConnection(Connection connection) {
    connections.add(connection);
    forkDetector.listForks().forEach(fork -> sendEvidence(connection, fork));
    sendEpochNotice(connection);
  }

  void removeConnection(Connection connection) {
    connections.remove(connection);
  }

  void onTick() {
    if (isStalled == consensus.getStallCause().isEmpty()) {
      broadcastEpoch();
    }
  }

  void broadcastEpoch() {
    isStalled = !consensus.getStallCause().isEmpty();
    connections.forEach(this::sendEpochNotice);
  }

  /**
   * A client on one side of a fork sees no conflict by itself, and would go on trusting the group.
   */
  void broadcastEvidence(Fork fork) {
    connections.forEach(connection -> sendEvidence(connection, fork));
  }

  private void sendEpochNotice(Connection connection) {
    if (consensus.isActive()) {
      connection.send(
          Frame.newBuilder()
              .setEpochNotice(
                  EpochNotice.newBuilder().setEpoch(consensus.getEpoch()).setIsStalled(isStalled))
              .build());
    }
  }

  private static void sendEvidence(Connection connection, Fork fork) {
    connection.send(Frame.newBuilder().setEvidence(fork.evidence()).build());
  }
}
