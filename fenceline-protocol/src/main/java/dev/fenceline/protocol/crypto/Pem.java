package dev.fenceline.protocol.crypto;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;

/** The PEM text of keys and certificates. Bad text causes an {@link IllegalArgumentException}. */
public final class Pem {
  private static final String PRIVATE_KEY = "PRIVATE KEY";
  private static final String CERTIFICATE = "CERTIFICATE";

  private Pem() {}

  public static String formatPrivateKey(PrivateKey key) {
    return formatBlock(PRIVATE_KEY, key.getEncoded());
  }

  public static String formatCertificate(byte[] der) {
    return formatBlock(CERTIFICATE, der);
  }

  public static PrivateKey parsePrivateKey(String text, String algorithm) {
    try {
      return KeyFactory.getInstance(algorithm)
          .generatePrivate(new PKCS8EncodedKeySpec(parseBlock(PRIVATE_KEY, text)));
    } catch (GeneralSecurityException exception) {
      throw new IllegalArgumentException("invalid " + algorithm + " private key", exception);
    }
  }

  public static X509Certificate parseCertificate(String text) {
    try {
      return (X509Certificate)
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(parseBlock(CERTIFICATE, text)));
    } catch (CertificateException exception) {
      throw new IllegalArgumentException("invalid X.509 certificate", exception);
    }
  }

  private static String formatBlock(String label, byte[] der) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }

  private static byte[] parseBlock(String label, String text) {
    String header = "-----BEGIN " + label + "-----";
    int start = text.indexOf(header);
    int end = text.indexOf("-----END " + label + "-----", start);
    if (start < 0 || end < start + header.length()) {
      throw new IllegalArgumentException("no PEM block with the label " + label);
    }
    return Base64.getMimeDecoder().decode(text.substring(start + header.length(), end));
  }
}
