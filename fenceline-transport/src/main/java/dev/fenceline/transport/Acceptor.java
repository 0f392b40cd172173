package dev.fenceline.transport;

import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.Frame;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Owns accepted sockets until their peer is authenticated, and enforces the connection limits. */
final class Acceptor implements Session.Owner {
  static final int MAX_UNAUTHENTICATED = 256;
  static final int MAX_CONNECTIONS_PER_PRINCIPAL = 32;

  private final NodeContext context;
  private final Function<Principal, PersistentConnection> getGroupConnection;
  private final Map<Session, InetAddress> unauthenticated = new LinkedHashMap<>();
  private final Map<Principal, Set<Session>> sessionsByPeer = new HashMap<>();
  private final Map<Principal, Set<Session>> auxiliarySessionsByPeer = new HashMap<>();

  Acceptor(NodeContext context, Function<Principal, PersistentConnection> getGroupConnection) {
    this.context = context;
    this.getGroupConnection = getGroupConnection;
  }

  void onAccepted(Session session) {
    unauthenticated.put(
        session, ((InetSocketAddress) session.getChannel().remoteAddress()).getAddress());
    if (unauthenticated.size() > MAX_UNAUTHENTICATED) {
      evictUnauthenticated();
    }
  }

  /** A change that follows the greeting may introduce the peer, so only that can refuse it. */
  @Override
  public void onHandshake(Session session, String peerName) {
    Principal peer = Principal.parseName(peerName);
    if (peer == null) {
      refuseSession(session, Names.quote(peerName), "it is not the name of a member");
    } else if (context.findMember(peerName) != null && context.isGroupPeer(peer)) {
      getGroupConnection.apply(peer).onHandshake(session, peerName);
    }
  }

  /** Only now does it count, so that a revoked key cannot use up its successor's connections. */
  @Override
  public void onGreeting(Session session) {
    unauthenticated.remove(session);
    String peerName = Objects.requireNonNull(session.getPeerName());
    Principal peer = context.findMember(peerName);
    if (peer == null) {
      session.close();
      return;
    }
    Set<Session> peerSessions =
        (session.isAuxiliary() ? auxiliarySessionsByPeer : sessionsByPeer)
            .computeIfAbsent(peer, key -> new HashSet<>());
    if (peerSessions.size() >= MAX_CONNECTIONS_PER_PRINCIPAL) {
      refuseSession(
          session, peerName, "it has " + MAX_CONNECTIONS_PER_PRINCIPAL + " connections already");
      return;
    }
    peerSessions.add(session);
    session.addCloseListener(() -> peerSessions.remove(session));

    Session.Owner connection =
        context.isGroupPeer(peer) && !session.isAuxiliary()
            ? getGroupConnection.apply(peer)
            : new InboundConnection(context, peer);
    session.setOwner(connection);
    connection.onGreeting(session);
  }

  @Override
  public void onFrame(Session session, Frame frame) {
    session.close();
  }

  @Override
  public void onClosed(Session session) {
    unauthenticated.remove(session);
    if (session.getPeerName() != null) {
      context.logClosure(session.getPeerName(), session);
    }
  }

  private void refuseSession(Session session, String peerName, String reason) {
    context.logWarning("Refused " + peerName + ": " + reason);
    session.close();
  }

  /**
   * Closes the oldest socket of the address that has the most, so a flood displaces only itself.
   */
  private void evictUnauthenticated() {
    Map<InetAddress, Long> counts =
        unauthenticated.values().stream()
            .collect(Collectors.groupingBy(address -> address, Collectors.counting()));
    InetAddress busiestAddress =
        Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
    Session oldest =
        unauthenticated.entrySet().stream()
            .filter(entry -> entry.getValue().equals(busiestAddress))
            .findFirst()
            .orElseThrow()
            .getKey();
    unauthenticated.remove(oldest);
    refuseSession(
        oldest,
        busiestAddress.getHostAddress(),
        "more than " + MAX_UNAUTHENTICATED + " connections are unauthenticated");
  }
}
