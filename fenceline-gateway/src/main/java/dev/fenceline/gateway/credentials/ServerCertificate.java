package dev.fenceline.gateway.credentials;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.ASN1Primitive;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.jspecify.annotations.Nullable;

/** A certificate chain with its private key, ready for TLS connections. */
record ServerCertificate(SslContext context, Instant expiryTime, boolean hasIntermediate) {
  /** Both texts may hold further PEM blocks, so they can be the same file. */
  static ServerCertificate parsePem(
      String chainText, String keyText, @Nullable ServerCertificate previous) {
    try {
      List<X509Certificate> chain = parseChain(chainText);
      X509Certificate leaf = chain.getFirst();
      checkValidity(leaf);
      if (previous != null && previous.hasIntermediate && chain.size() == 1 && !isRoot(leaf)) {
        throw new IllegalArgumentException(
            "the chain may be incomplete: unlike the one in use, it ends after its first certificate; append the certificate of "
                + leaf.getIssuerX500Principal());
      }
      return new ServerCertificate(
          SslContextBuilder.forServer(parseKey(keyText, leaf.getPublicKey()), chain)
              .sslProvider(SslProvider.OPENSSL)
              .protocols("TLSv1.3", "TLSv1.2")
              .build(),
          leaf.getNotAfter().toInstant(),
          chain.size() > 1 && !isRoot(chain.get(1)));
    } catch (IOException | GeneralSecurityException | DecoderException exception) {
      throw new IllegalArgumentException(
          "the PEM data is incomplete or invalid, or the key does not match the first certificate: "
              + exception.getMessage(),
          exception);
    }
  }

  private static void checkValidity(X509Certificate leaf) {
    try {
      leaf.checkValidity();
    } catch (CertificateExpiredException | CertificateNotYetValidException _) {
      throw new IllegalArgumentException(
          "the first certificate is valid only from %s to %s"
              .formatted(leaf.getNotBefore().toInstant(), leaf.getNotAfter().toInstant()));
    }
  }

  private static boolean isRoot(X509Certificate certificate) {
    return certificate.getIssuerX500Principal().equals(certificate.getSubjectX500Principal());
  }

  private static List<X509Certificate> parseChain(String text)
      throws IOException, GeneralSecurityException {
    var factory = CertificateFactory.getInstance("X.509");
    List<X509Certificate> chain = new ArrayList<>();
    for (PemObject block : readBlocks(text, "CERTIFICATE")) {
      var input = new ByteArrayInputStream(block.getContent());
      chain.add((X509Certificate) factory.generateCertificate(input));
    }
    return chain;
  }

  /** Accepts PKCS #8, PKCS #1 and SEC 1. */
  private static PrivateKey parseKey(String text, PublicKey publicKey)
      throws IOException, GeneralSecurityException {
    String algorithm = publicKey.getAlgorithm();
    if (!algorithm.equals("RSA") && !algorithm.equals("EC")) {
      throw new IllegalArgumentException(
          "the certificate has algorithm=" + algorithm + "; expected RSA or EC");
    }
    PemObject block = readBlocks(text, "PRIVATE KEY").getFirst();
    if (block.getType().startsWith("ENCRYPTED") || !block.getHeaders().isEmpty()) {
      throw new IllegalArgumentException(
          "the private key is encrypted; decrypt it with `openssl pkey`");
    }
    byte[] encoded =
        block.getType().equals("PRIVATE KEY")
            ? block.getContent()
            : new PrivateKeyInfo(
                    SubjectPublicKeyInfo.getInstance(publicKey.getEncoded()).getAlgorithm(),
                    ASN1Primitive.fromByteArray(block.getContent()))
                .getEncoded();
    PrivateKey key =
        KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encoded));
    var signature =
        Signature.getInstance(algorithm.equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA");
    signature.initSign(key);
    byte[] signatureBytes = signature.sign();
    signature.initVerify(publicKey);
    if (!signature.verify(signatureBytes)) {
      throw new SignatureException("the certificate is for another key");
    }
    return key;
  }

  /** Returns at least one block. */
  private static List<PemObject> readBlocks(String text, String typeSuffix) throws IOException {
    List<PemObject> blocks = new ArrayList<>();
    try (var reader = new PemReader(new StringReader(text))) {
      for (PemObject block = reader.readPemObject();
          block != null;
          block = reader.readPemObject()) {
        if (block.getType().endsWith(typeSuffix)) {
          blocks.add(block);
        }
      }
    }
    if (blocks.isEmpty()) {
      throw new IllegalArgumentException("found no PEM block of type " + typeSuffix);
    }
    return blocks;
  }
}
