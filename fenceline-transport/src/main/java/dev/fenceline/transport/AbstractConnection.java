package dev.fenceline.transport;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.InputFailures;
import dev.fenceline.protocol.wire.Frame;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link Connection} that is carried by at most one established session at a time. */
abstract class AbstractConnection implements Connection, Session.Owner {
  final NodeContext context;
  final Principal peer;
  private @Nullable Session session;

  AbstractConnection(NodeContext context, Principal peer) {
    this.context = context;
    this.peer = peer;
  }

  @Override
  public Principal getPeer() {
    return peer;
  }

  @Override
  public boolean send(Frame frame) {
    return session != null && session.send(frame);
  }

  @Override
  public boolean sendDeferred(Frame frame) {
    return session != null && session.sendDeferred(frame);
  }

  @Override
  public void flush() {
    if (session != null) {
      session.flush();
    }
  }

  @Override
  public boolean isConnected() {
    return session != null && session.isOpen();
  }

  @Override
  public ProtocolVersion getSupportedVersion() {
    return session == null ? ProtocolVersion.V3 : session.getSupportedVersion();
  }

  @Override
  public boolean isWritable() {
    return session != null && session.isWritable();
  }

  @Override
  public void disconnectPeer(RuntimeException cause) {
    if (session != null) {
      session.closeWithFailure(new PeerRefusedException(cause));
    }
  }

  @Override
  public void onFrame(Session source, Frame frame) {
    if (isHidden(source) && !frame.hasStatus()) {
      source.closeWithFailure(
          new PeerRefusedException("an auxiliary session may not send " + frame.getKindCase()));
    } else {
      runFrameAction(source, connection -> context.getEndpoint().onFrame(connection, frame));
    }
  }

  void runFrameAction(Session source, Consumer<Connection> action) {
    try {
      InputFailures.runFrameHandler(this, () -> action.accept(this));
    } catch (Throwable failure) {
      source.close();
      context.loop.reportFailure(failure);
    }
  }

  @Nullable Session getSession() {
    return session;
  }

  /** Returns whether this node dials the peer. */
  boolean isPeerServer() {
    return true;
  }

  void attachSession(Session newSession) {
    session = newSession;
    context.limitSession(newSession, peer, isPeerServer());
    if (isHidden(newSession)) {
      return;
    }
    if (context.worker != null) {
      newSession.setInputQueue(new InputQueue(this, newSession, context.worker));
    }
    context.loop.runCallback(() -> context.getEndpoint().onConnected(this));
  }

  /** Closes the current session, if any, and tells the endpoint that the peer is unreachable. */
  void detachSession() {
    boolean wasHidden = session != null && isHidden(session);
    closeSession();
    session = null;
    if (!wasHidden) {
      context.loop.runCallback(() -> context.getEndpoint().onDisconnected(this));
    }
  }

  /** The endpoint is not told of an accepted auxiliary session, which may share a peer's name. */
  private boolean isHidden(Session source) {
    return source.isAuxiliary() && !isPeerServer();
  }

  void closeSession() {
    if (session != null) {
      session.close();
    }
  }

  @Override
  public String toString() {
    return "connection to " + peer;
  }
}
