package dev.fenceline.protocol.crypto;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1GeneralizedTime;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.ASN1UTCTime;
import org.bouncycastle.asn1.DERBitString;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.ExtensionsGenerator;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x509.TBSCertificate;
import org.bouncycastle.asn1.x509.Time;
import org.bouncycastle.asn1.x509.V3TBSCertificateGenerator;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;

/**
 * Issues a cluster's P-256 TLS certificates. They never expire, so a wrong clock cannot disconnect
 * a member; removal from the cluster file revokes one.
 */
public final class CertificateAuthority {
  private static final AlgorithmIdentifier SIGNATURE_ALGORITHM =
      new AlgorithmIdentifier(X9ObjectIdentifiers.ecdsa_with_SHA256);
  private static final Time NOT_BEFORE = new Time(new ASN1UTCTime("700101000000Z"));
  private static final Time NOT_AFTER = new Time(new ASN1GeneralizedTime("99991231235959Z"));

  private final SecureRandom random = new SecureRandom();
  private final KeyPair keyPair;
  private final X500Name name;
  private final String certificate;

  public CertificateAuthority(ByteString clusterId) {
    keyPair = generateKeyPair();
    name = new X500Name("CN=fenceline-" + Digests.formatHex(clusterId));
    certificate = signCertificate(name, keyPair.getPublic(), true);
  }

  /** Loads an existing authority from its certificate and private key in PEM. */
  public CertificateAuthority(String certificate, String privateKey) {
    X509Certificate parsed = Pem.parseCertificate(certificate);
    this.certificate = certificate;
    keyPair = new KeyPair(parsed.getPublicKey(), Pem.parsePrivateKey(privateKey, "EC"));
    name = X500Name.getInstance(parsed.getSubjectX500Principal().getEncoded());
  }

  /** Returns the authority's own certificate in PEM. */
  public String getCertificate() {
    return certificate;
  }

  /** Returns the authority's private key in PEM. */
  public String getPrivateKey() {
    return Pem.formatPrivateKey(keyPair.getPrivate());
  }

  /** Returns a new private key and its certificate for {@code principal}, in PEM. */
  public String issueIdentity(Principal principal) {
    KeyPair memberKeyPair = generateKeyPair();
    return Pem.formatPrivateKey(memberKeyPair.getPrivate())
        + signCertificate(new X500Name("CN=" + principal), memberKeyPair.getPublic(), false);
  }

  private String signCertificate(X500Name subject, PublicKey publicKey, boolean isAuthority) {
    try {
      var extensions = new ExtensionsGenerator();
      extensions.addExtension(Extension.basicConstraints, true, new BasicConstraints(isAuthority));
      extensions.addExtension(
          Extension.keyUsage,
          true,
          new KeyUsage(isAuthority ? KeyUsage.keyCertSign : KeyUsage.digitalSignature));
      var generator = new V3TBSCertificateGenerator();
      generator.setSerialNumber(new ASN1Integer(new BigInteger(127, random)));
      generator.setSignature(SIGNATURE_ALGORITHM);
      generator.setIssuer(name);
      generator.setSubject(subject);
      generator.setStartDate(NOT_BEFORE);
      generator.setEndDate(NOT_AFTER);
      generator.setSubjectPublicKeyInfo(SubjectPublicKeyInfo.getInstance(publicKey.getEncoded()));
      generator.setExtensions(extensions.generate());
      TBSCertificate content = generator.generateTBSCertificate();
      Signature signer = Signature.getInstance("SHA256withECDSA", NativeCrypto.getProvider());
      signer.initSign(keyPair.getPrivate());
      signer.update(content.getEncoded());
      ASN1Encodable[] fields = {content, SIGNATURE_ALGORITHM, new DERBitString(signer.sign())};
      return Pem.formatCertificate(new DERSequence(fields).getEncoded());
    } catch (GeneralSecurityException | IOException exception) {
      throw new IllegalStateException("cannot issue a certificate for " + subject, exception);
    }
  }

  private static KeyPair generateKeyPair() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC", NativeCrypto.getProvider());
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("cannot generate a P-256 key", exception);
    }
  }
}
