package dev.fenceline.server.snapshot;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Network;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.SnapshotMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The other replicas of this replica's group. */
final class SnapshotPeers {
  private final Network network;
  private final Principal self;
  private final List<Integer> indexes = new ArrayList<>();

  SnapshotPeers(Environment environment) {
    network = environment.network();
    self = environment.keyring().getPrincipal();
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      if (index != self.index()) {
        indexes.add(index);
      }
    }
  }

  List<Integer> listIndexes() {
    return indexes;
  }

  BitSet findDisconnected() {
    BitSet disconnected = new BitSet();
    indexes.forEach(index -> disconnected.set(index, !getConnection(index).isConnected()));
    return disconnected;
  }

  boolean isWritable(int index) {
    return getConnection(index).isWritable();
  }

  void sendMessage(int index, SnapshotMessage.Builder message) {
    getConnection(index).send(Frame.newBuilder().setSnapshot(message).build());
  }

  void broadcastMessage(SnapshotMessage.Builder message) {
    indexes.forEach(index -> sendMessage(index, message));
  }

  private Connection getConnection(int index) {
    return network.getConnection(Principal.ofReplica(self.group(), index));
  }
}
