package dev.fenceline.cli.verify;

import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitProof;
import java.io.IOException;

/** Verifies certificates of either format, with the saved receipts if a key set has expired. */
public final class LinkedCertificates {
  private LinkedCertificates() {}

  public static CertificateVerifier.CertifiedResult verifyCertificate(
      ClusterDirectory directory, CertificateVerifier verifier, Certificate certificate)
      throws IOException, InvalidCertificateException {
    CertificateVerifier.CertifiedResult certified =
        verifier.withExpiredKeys().verifyAnyFormat(certificate);
    for (Certificate part : VoteCertificates.splitCertificate(certificate)) {
      CommitProof proof = part.getProof();
      if (verifier.hasExpiredKeys(proof)
          && !new ReceiptFile(
                  directory.withConfig(verifier.getConfig()),
                  verifier.withExpiredKeys().verifyProof(proof).getGroup())
              .linksToPin(proof.getReceiptsList().getLast())) {
        verifier.verifyProof(proof);
      }
    }
    return certified;
  }
}
