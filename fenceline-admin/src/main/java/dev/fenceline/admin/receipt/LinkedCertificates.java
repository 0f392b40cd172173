package dev.fenceline.admin.receipt;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Receipt;
import java.io.IOException;

/** Verifies certificates of either format, with the saved receipts if a key set has expired. */
public final class LinkedCertificates {
  private LinkedCertificates() {}

  public static CertificateVerifier.CertifiedResult verifyCertificate(
      ClusterDirectory directory, CertificateVerifier verifier, Certificate certificate)
      throws IOException, InvalidCertificateException {
    CertificateVerifier.CertifiedResult certified =
        verifier.withoutPins().verifyAnyFormat(certificate);
    ClusterDirectory current = directory.withConfig(verifier.getConfig());
    for (Certificate part : VoteCertificates.splitCertificate(certificate)) {
      CommitProof proof = part.getProof();
      verifier.withExpiredKeys().verifyProof(proof);
      if (verifier.hasExpiredKeys(proof)) {
        int group = Restores.parseSignedReceipt(proof).getGroup();
        if (!LostReceipts.isListed(current, group, proof.getReceipts(0))
            && !new ReceiptFile(current, group).linksToPin(proof.getReceiptsList().getLast())) {
          verifier.verifyProof(proof);
        }
      }
    }
    return certified;
  }

  /**
   * Rejects a verified certificate that a retired key has completed for a dropped block, if the
   * saved receipts show that. It reads the whole file.
   */
  public static void checkNotDropped(ClusterDirectory directory, Certificate certificate)
      throws IOException, InvalidCertificateException {
    for (Certificate part : VoteCertificates.splitCertificate(certificate)) {
      ByteString signed = part.getProof().getReceiptsList().getLast();
      Receipt receipt = Receipt.parseFrom(signed);
      if (receipt.getEpoch() < directory.getConfig().log().getKeyEpoch(receipt.getGroup())
          && new ReceiptFile(directory, receipt.getGroup()).hasPinnedRival(signed)) {
        throw new InvalidCertificateException(
            "the pinned history of group=%d has another receipt at sequence=%d"
                .formatted(receipt.getGroup(), receipt.getSequence()));
      }
    }
  }
}
