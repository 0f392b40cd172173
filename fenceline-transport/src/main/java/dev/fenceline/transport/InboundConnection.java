package dev.fenceline.transport;

import dev.fenceline.protocol.Principal;

/** A connection that a client opened. It ends with its socket. */
final class InboundConnection extends AbstractConnection {
  InboundConnection(NodeContext context, Principal peer) {
    super(context, peer);
  }

  @Override
  public void onHandshake(Session session, String peerName) {}

  @Override
  boolean isPeerServer() {
    return false;
  }

  @Override
  public void onGreeting(Session session) {
    session.sendGreeting();
    attachSession(session);
  }

  @Override
  public void onClosed(Session session) {
    context.logClosure(peer.toString(), session);
    if (getSession() != null) {
      detachSession();
    }
  }

  @Override
  public void close() {
    closeSession();
  }
}
