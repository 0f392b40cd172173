package dev.fenceline.transport;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.crypto.Pem;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * Mutual TLS 1.3 for one principal, trusting only the cluster's certificate authority. It uses
 * BoringSSL, which, unlike the JDK's engine, is fast before the optimizing compiler has run.
 */
final class TlsContext {
  private static final String PROTOCOL = "TLSv1.3";
  private static final String SUBJECT_PREFIX = "CN=";

  /** The ALPN names, highest version first. Release 0.2.0 ignores them, and announces none. */
  private static final List<String> VERSION_NAMES =
      ProtocolVersion.V3.listUpgradesTo(ProtocolVersion.LATEST).stream()
          .sorted(Comparator.reverseOrder())
          .map(TlsContext::formatVersionName)
          .toList();

  private record Contexts(X509Certificate certificate, SslContext client, SslContext server) {}

  private final Contexts contexts;

  TlsContext(ClusterDirectory directory, Principal principal) {
    X509Certificate authority = Pem.parseCertificate(directory.getConfig().certificateAuthority());
    contexts =
        ClusterDirectory.parseKeyFile(
            directory.getTlsFile(principal),
            text -> {
              X509Certificate certificate =
                  Pem.parseCertificate(checkIdentity(text, authority, principal));
              PrivateKey key = Pem.parsePrivateKey(text, "EC");
              return new Contexts(
                  certificate,
                  createContext(
                      SslContextBuilder.forClient().keyManager(key, certificate), authority),
                  createContext(SslContextBuilder.forServer(key, certificate), authority));
            });
  }

  /** The public-key operations of the handshake run on {@code handshakeExecutor}. */
  SslHandler createHandler(boolean isClient, Executor handshakeExecutor) {
    var handler =
        (isClient ? contexts.client() : contexts.server())
            .newHandler(ByteBufAllocator.DEFAULT, handshakeExecutor);
    // Session has one timeout for the handshake and the greeting together.
    handler.setHandshakeTimeoutMillis(0);
    return handler;
  }

  /** Returns the highest version that both sides of a completed handshake support. */
  static ProtocolVersion getSupportedVersion(SslHandler handler) {
    return Stream.of(ProtocolVersion.values())
        .filter(version -> formatVersionName(version).equals(handler.applicationProtocol()))
        .findFirst()
        .orElse(ProtocolVersion.V3);
  }

  private static String formatVersionName(ProtocolVersion version) {
    return "fenceline/" + version.getNumber();
  }

  /** Call it after the handshake. */
  KeyProof createKeyProof(SSLEngine engine) throws SSLPeerUnverifiedException {
    return new KeyProof(
        contexts.certificate(),
        engine.getSession().getPeerCertificates()[0],
        engine.getUseClientMode());
  }

  /** Returns the name in the peer's verified certificate, in the form of Principal.toString. */
  static String getPeerName(SSLEngine engine) throws SSLPeerUnverifiedException {
    String subject = engine.getSession().getPeerPrincipal().getName();
    return subject.startsWith(SUBJECT_PREFIX) ? subject.substring(SUBJECT_PREFIX.length()) : "";
  }

  private static String checkIdentity(
      String identity, X509Certificate authority, Principal principal) {
    X509Certificate certificate = Pem.parseCertificate(identity);
    try {
      certificate.checkValidity();
    } catch (CertificateException exception) {
      throw new IllegalArgumentException(
          "the certificate is valid only from %s to %s"
              .formatted(
                  certificate.getNotBefore().toInstant(), certificate.getNotAfter().toInstant()),
          exception);
    }
    if (!certificate.getSubjectX500Principal().getName().equals(SUBJECT_PREFIX + principal)
        || !certificate.getIssuerX500Principal().equals(authority.getSubjectX500Principal())) {
      throw new IllegalArgumentException(
          "the certificate was not issued to " + principal + " of this cluster");
    }
    return identity;
  }

  private static SslContext createContext(SslContextBuilder builder, X509Certificate authority) {
    try {
      return builder
          .sslProvider(SslProvider.OPENSSL)
          .protocols(PROTOCOL)
          .applicationProtocolConfig(
              new ApplicationProtocolConfig(
                  ApplicationProtocolConfig.Protocol.ALPN,
                  ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                  ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                  VERSION_NAMES))
          // The store exists only in memory. PKCS12 would run PBKDF2 on each access to the key.
          .keyStoreType("JKS")
          .trustManager(authority)
          .clientAuth(ClientAuth.REQUIRE)
          // Callers compare the peer's name with the expected principal; host names play no part.
          .endpointIdentificationAlgorithm(null)
          .build();
    } catch (SSLException exception) {
      throw new IllegalArgumentException("cannot initialize TLS: " + exception, exception);
    }
  }
}
