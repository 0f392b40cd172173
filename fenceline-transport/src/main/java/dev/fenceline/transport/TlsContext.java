package dev.fenceline.transport;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.crypto.Pem;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.concurrent.Executor;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.TrustManagerFactory;

/** Mutual TLS 1.3 for one principal, trusting only the cluster's certificate authority. */
final class TlsContext {
  private static final String PROTOCOL = "TLSv1.3";
  private static final String CIPHER_SUITE = "TLS_AES_128_GCM_SHA256";
  private static final String SUBJECT_PREFIX = "CN=";

  private final SSLContext context;

  TlsContext(ClusterDirectory directory, Principal principal) {
    X509Certificate authority = Pem.parseCertificate(directory.getConfig().certificateAuthority());
    context =
        ClusterDirectory.parseKeyFile(
            directory.getTlsFile(principal),
            text -> createContext(checkIdentity(text, authority, principal), authority));
  }

  SSLEngine createEngine(boolean isClient) {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(isClient);
    engine.setNeedClientAuth(true);
    engine.setEnabledProtocols(new String[] {PROTOCOL});
    engine.setEnabledCipherSuites(new String[] {CIPHER_SUITE});
    return engine;
  }

  /** The public-key operations of the handshake run on {@code handshakeExecutor}. */
  SslHandler createHandler(boolean isClient, Executor handshakeExecutor) {
    var handler = new SslHandler(createEngine(isClient), handshakeExecutor);
    // Session has one timeout for the handshake and the greeting together.
    handler.setHandshakeTimeoutMillis(0);
    return handler;
  }

  /** Returns the name in the peer's verified certificate, in the form of Principal.toString. */
  static String getPeerName(SSLEngine engine) throws SSLPeerUnverifiedException {
    String subject = engine.getSession().getPeerPrincipal().getName();
    return subject.startsWith(SUBJECT_PREFIX) ? subject.substring(SUBJECT_PREFIX.length()) : "";
  }

  private static String checkIdentity(
      String identity, X509Certificate authority, Principal principal) {
    X509Certificate certificate = Pem.parseCertificate(identity);
    if (!certificate.getSubjectX500Principal().getName().equals(SUBJECT_PREFIX + principal)
        || !certificate.getIssuerX500Principal().equals(authority.getSubjectX500Principal())) {
      throw new IllegalArgumentException(
          "the certificate was not issued to " + principal + " of this cluster");
    }
    return identity;
  }

  static SSLContext createContext(String identity, X509Certificate authority) {
    X509Certificate certificate = Pem.parseCertificate(identity);
    try {
      // In memory only. PKCS12 would spend start-up time on password-based key derivation.
      KeyStore keys = KeyStore.getInstance("JKS");
      char[] password = new char[0];
      keys.load(null, password);
      keys.setKeyEntry(
          "member",
          Pem.parsePrivateKey(identity, "EC"),
          password,
          new X509Certificate[] {certificate});
      KeyStore anchors = KeyStore.getInstance("JKS");
      anchors.load(null, password);
      anchors.setCertificateEntry("authority", authority);
      KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("SunX509");
      keyManagers.init(keys, password);
      TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
      trustManagers.init(anchors);
      SSLContext context = SSLContext.getInstance(PROTOCOL);
      context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException | IOException exception) {
      throw new IllegalArgumentException("cannot initialize TLS: " + exception, exception);
    }
  }
}
