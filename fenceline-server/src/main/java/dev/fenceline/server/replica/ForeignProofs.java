package dev.fenceline.server.replica;

import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Request;
import java.util.function.Predicate;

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

  boolean hasValidProofs(ParsedBatch batch) {
    return testResults(batch, this::hasValidProof);
  }

  /** Returns whether all {@link CertifiedResults} of the batch satisfy {@code condition}. */
  static boolean testResults(ParsedBatch batch, Predicate<CertifiedResults> condition) {
    for (ParsedBatch.ParsedRequest parsed : batch.requests()) {
      if (parsed.getKind() == Request.KindCase.CERTIFIED_RESULTS
          && !condition.test(parsed.request().getCertifiedResults())) {
        return false;
      }
    }
    return true;
  }

  private boolean hasValidProof(CertifiedResults results) {
    try {
      verifyProof(results);
      return true;
    } catch (InvalidCertificateException _) {
      return false;
    }
  }
}
