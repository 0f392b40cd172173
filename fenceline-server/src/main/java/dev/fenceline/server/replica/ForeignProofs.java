package dev.fenceline.server.replica;

import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Request;

/**
 * Checks the proofs of {@link CertifiedResults} when a frame, a batch or a proposed block arrives.
 * Execution then checks only Merkle paths.
 */
final class ForeignProofs {
  private final CertificateVerifier verifier;

  ForeignProofs(CertificateVerifier verifier) {
    this.verifier = verifier;
  }

  /** Returns the receipt of the block that produced the results. */
  Receipt verifyProof(CertifiedResults results) throws InvalidCertificateException {
    return verifier.verifyProof(results.getProof());
  }

  /** Throws {@link IllegalArgumentException} if a request of the batch has an invalid proof. */
  void checkProofs(ParsedBatch batch) {
    for (ParsedBatch.ParsedRequest parsed : batch.requests()) {
      if (parsed.getKind() == Request.KindCase.CERTIFIED_RESULTS) {
        try {
          verifyProof(parsed.request().getCertifiedResults());
        } catch (InvalidCertificateException exception) {
          throw new IllegalArgumentException(
              "certified_results has an invalid proof: " + exception.getMessage(), exception);
        }
      }
    }
  }

  boolean hasValidProofs(ParsedBatch batch) {
    try {
      checkProofs(batch);
      return true;
    } catch (IllegalArgumentException exception) {
      return false;
    }
  }
}
