package dev.fenceline.testkit.byzantine;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.RelayRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Turns a replica's own share of a relayed request into a frame from the client's connection, so
 * that every {@link ByzantineBehavior} applies to relayed launches and reads too.
 */
final class RelayTerminator {
  private record SessionId(int coordinator, long id) {}

  private final int ownIndex;
  private final BiConsumer<Connection, Frame> receiver;
  private final Map<SessionId, Connection> clients = new HashMap<>();

  RelayTerminator(int ownIndex, BiConsumer<Connection, Frame> receiver) {
    this.ownIndex = ownIndex;
    this.receiver = receiver;
  }

  void onFrame(Connection connection, Frame frame) {
    Principal peer = connection.getPeer();
    if (frame.hasRelayKey()) {
      clients.put(new SessionId(peer.index(), frame.getRelayKey().getSessionId()), connection);
    }
    RelayRequest request = frame.getRelayRequest();
    if (request.getTagsCount() <= ownIndex || request.getTags(ownIndex).isEmpty()) {
      receiver.accept(connection, frame);
      return;
    }
    receiver.accept(
        connection,
        Frame.newBuilder()
            .setRelayRequest(request.toBuilder().setTags(ownIndex, ByteString.EMPTY))
            .build());
    Connection client =
        peer.role() == Principal.Role.COORDINATOR
            ? connection
            : clients.get(new SessionId(request.getCoordinator(), request.getSessionId()));
    Frame relayed = Forgeries.parseOrDefault(Frame.getDefaultInstance(), request.getFrame());
    if (client != null && (relayed.hasLaunch() || relayed.hasRead())) {
      receiver.accept(client, relayed);
    }
  }

  void onDisconnected(Connection connection) {
    clients.values().remove(connection);
  }
}
