package dev.fenceline.transport;

import io.netty.channel.ConnectTimeoutException;
import io.netty.handler.codec.DecoderException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.SocketTimeoutException;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;

/** Describes why a dialed socket has ended, for an operator. */
final class FailureCauses {
  static final String UNRESOLVED = "its host name does not resolve";
  static final String NO_SOCKET = "this process cannot open another socket";

  static final String EARLIER_RELEASE =
      "the peer runs an earlier release, which lacks the cluster's protocol version";

  private FailureCauses() {}

  /** {@code wasEstablished} says whether the peer had accepted this node's greeting. */
  static String describeClosure(Session session, boolean wasEstablished) {
    Throwable failure = session.getFailure();
    if (failure instanceof DecoderException && failure.getCause() instanceof SSLException cause) {
      failure = cause;
    }
    if (failure instanceof ConnectTimeoutException || failure instanceof SocketTimeoutException) {
      return "timeout, so the network drops packets, the peer is paused, or the address is stale";
    }
    if (failure instanceof ConnectException || failure instanceof NoRouteToHostException) {
      return "connection refused or no route, so the peer is down or the address is stale";
    }
    if (failure instanceof PeerRefusedException || failure instanceof DecoderException) {
      // The message can quote a faulty peer.
      return String.valueOf(failure.getMessage()).replaceAll("\\P{Print}", "?");
    }
    if (wasEstablished) {
      return "the connection was closed or reset";
    }
    if (failure instanceof SSLHandshakeException) {
      return "the TLS handshake failed, so the peer belongs to another cluster or program";
    }
    if (session.getPeerName() == null) {
      return "the peer completed no TLS handshake, so it is stopping or the address belongs to another service";
    }
    return "the peer refused the greeting, because this key is not in its cluster file, it has another wire version, or other processes with this key hold %d connections; its log has the cause"
        .formatted(Acceptor.MAX_CONNECTIONS_PER_PRINCIPAL);
  }
}
