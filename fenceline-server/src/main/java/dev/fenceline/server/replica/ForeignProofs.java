package dev.fenceline.server.replica;

import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks the proofs of {@link CertifiedResults} when a frame, a batch or a proposed block arrives.
 * Execution then checks only Merkle paths.
 */
final class ForeignProofs {
  private final CertificateVerifier verifier;
  private final ForkDetector forkDetector;
  private final GroupLinks links;

  ForeignProofs(CertificateVerifier verifier, ForkDetector forkDetector, GroupLinks links) {
    this.links = links;
    this.forkDetector = forkDetector;
    this.verifier = verifier;
  }

  /** Returns the receipt of the block that produced the results. */
  Receipt verifyProof(CertifiedResults results) throws InvalidCertificateException {
    return verifier.verifyProof(results.getProof());
  }

  /**
   * Passes each valid proof to the fork detector. It accepts no MAC in place of a signature,
   * because a proof that the group acts on must be usable as evidence.
   */
  boolean hasValidProofs(ParsedBatch batch) {
    try {
      for (CertifiedResults results : listResults(batch)) {
        Receipt receipt = verifyProof(results);
        forkDetector.observeProof(results.getProof(), receipt);
        links.recordProof(receipt);
      }
      return true;
    } catch (InvalidCertificateException _) {
      return false;
    }
  }

  static List<CertifiedResults> listResults(ParsedBatch batch) {
    List<CertifiedResults> results = new ArrayList<>(0);
    for (ParsedBatch.ParsedRequest parsed : batch.requests()) {
      if (parsed.getKind() == Request.KindCase.CERTIFIED_RESULTS) {
        results.add(parsed.request().getCertifiedResults());
      }
    }
    return results;
  }
}
