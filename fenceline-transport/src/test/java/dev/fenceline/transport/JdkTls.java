package dev.fenceline.transport;

import dev.fenceline.protocol.crypto.Pem;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A second TLS implementation, for raw connections to a node. */
final class JdkTls {
  private JdkTls() {}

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
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException | IOException exception) {
      throw new IllegalArgumentException("cannot initialize TLS: " + exception, exception);
    }
  }
}
