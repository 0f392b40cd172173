package dev.fenceline.transport;

import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Scheduler;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A connection that dials its peer and reconnects with backoff.
 *
 * <p>Two members of a group both dial, so a restarted or moved member is connected at once. The
 * member with the lower index is the arbiter: it answers the greeting only on the socket that it
 * chooses, and the other member uses whichever socket gets the answer.
 */
final class PersistentConnection extends AbstractConnection {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The backoff limit when each attempt costs a TLS handshake. */
  private static final long MAX_REFUSAL_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A second socket within this time is a simultaneous dial, not a sign that the first is dead. */
  private static final long STABLE_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int GROUP_PEER_READS_PER_ITERATION = 16;

  private final boolean isGroupPeer;
  private final boolean isArbiter;
  private final Runnable onEnded;
  private @Nullable Session dialedSession;
  private Scheduler.@Nullable Timer redialTimer;
  private @Nullable String failureCause;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private long attachedAtNanos;
  private boolean isResolving;
  private boolean wasDialAuthenticated;
  private boolean isClosed;

  PersistentConnection(NodeContext context, Principal peer, Runnable onEnded) {
    super(context, peer);
    this.onEnded = onEnded;
    isGroupPeer = context.isGroupPeer(peer) && !context.isAuxiliary;
    isArbiter = isGroupPeer && context.principal.index() < peer.index();
    context.loop.execute(this::resolveAddress);
  }

  @Override
  public @Nullable String getFailureCause() {
    return failureCause == null
        ? null
        : Objects.requireNonNullElse(context.describeRetirement(), failureCause);
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      cancelDial();
      closeSession();
      onEnded.run();
    }
  }

  @Override
  public void onHandshake(Session session, String peerName) {
    wasDialAuthenticated |= session.equals(dialedSession);
    if (!peerName.equals(peer.toString())) {
      session.closeWithFailure(
          new PeerRefusedException("the certificate belongs to " + Names.quote(peerName)));
    } else if (!isArbiter) {
      session.sendGreeting();
    }
  }

  @Override
  public void onGreeting(Session session) {
    if (isClosed || (isArbiter && isConnected() && !isStable())) {
      session.close();
      return;
    }
    if (session.equals(dialedSession)) {
      dialedSession = null;
    }
    cancelDial();
    if (getSession() != null) {
      detachSession();
    }
    if (isClosed) {
      session.close();
      return;
    }
    if (isArbiter) {
      session.sendGreeting();
    }
    if (isGroupPeer) {
      session.setReadsPerIteration(GROUP_PEER_READS_PER_ITERATION);
    }
    attachedAtNanos = System.nanoTime();
    failureCause = null;
    attachSession(session);
  }

  @Override
  public void onClosed(Session session) {
    if (isClosed) {
      return;
    }
    if (session.equals(getSession())) {
      if (isStable()) {
        wasDialAuthenticated = false;
        backoffNanos = MIN_BACKOFF_NANOS;
      }
    } else if (session.equals(dialedSession)) {
      dialedSession = null;
    } else {
      return;
    }
    String cause =
        session.lacksProtocolVersion()
            ? FailureCauses.EARLIER_RELEASE
            : FailureCauses.describeClosure(session, session.equals(getSession()));
    if (!cause.equals(failureCause)) {
      failureCause = cause;
      context.logClosure(peer.toString(), session);
    }
    scheduleRedial();
  }

  private boolean isStable() {
    return System.nanoTime() - attachedAtNanos > STABLE_AGE_NANOS;
  }

  private boolean needsDial() {
    return !isClosed && getSession() == null && dialedSession == null;
  }

  private void resolveAddress() {
    if (needsDial() && !isResolving) {
      isResolving = true;
      context.resolveAddress(peer, this::dialAddress);
    }
  }

  private void dialAddress(@Nullable InetSocketAddress address) {
    isResolving = false;
    if (!needsDial()) {
      return;
    }
    wasDialAuthenticated = false;
    dialedSession = address == null ? null : context.connect(address, this);
    if (dialedSession == null) {
      failureCause = address == null ? FailureCauses.UNRESOLVED : FailureCauses.NO_SOCKET;
      scheduleRedial();
    } else if (context.isAuxiliary) {
      dialedSession.markAuxiliary();
    }
  }

  private void scheduleRedial() {
    cancelDial();
    long delayNanos = ThreadLocalRandom.current().nextLong(backoffNanos / 2, backoffNanos);
    backoffNanos =
        Math.min(
            2 * backoffNanos, wasDialAuthenticated ? MAX_REFUSAL_BACKOFF_NANOS : MAX_BACKOFF_NANOS);
    redialTimer = context.loop.schedule(delayNanos, this::resolveAddress);
    detachSession();
  }

  private void cancelDial() {
    if (redialTimer != null) {
      redialTimer.cancel();
      redialTimer = null;
    }
    if (dialedSession != null) {
      dialedSession.close();
      dialedSession = null;
    }
  }
}
