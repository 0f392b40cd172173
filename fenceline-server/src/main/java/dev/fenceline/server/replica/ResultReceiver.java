package dev.fenceline.server.replica;

import dev.fenceline.consensus.Consensus;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.Receipt;

/** As leader, verifies the results that other groups send, and has their verdicts ordered. */
final class ResultReceiver {
  private final Consensus consensus;
  private final ForeignProofs foreignProofs;
  private final ForkDetector forkDetector;
  private final SubmitService submitService;

  ResultReceiver(
      Consensus consensus,
      ForeignProofs foreignProofs,
      ForkDetector forkDetector,
      SubmitService submitService) {
    this.consensus = consensus;
    this.foreignProofs = foreignProofs;
    this.forkDetector = forkDetector;
    this.submitService = submitService;
  }

  /** Returns whether one more request or result fits in a batch that has {@code count} of them. */
  static boolean hasRoom(int count, int byteCount) {
    return count < Limits.MAX_REQUESTS_PER_BATCH && byteCount < Limits.MAX_BATCH_BYTES / 2;
  }

  /** A follower ignores them, so they start no request timer and cannot depose a leader. */
  void onResults(Principal sender, CertifiedResults results) {
    if (!consensus.isLeader()) {
      return;
    }
    try {
      Receipt receipt = foreignProofs.verifyProof(results);
      forkDetector.observeProof(results.getProof(), receipt);
      if (!sender.isReplicaOf(receipt.getGroup()) || forkDetector.isForked(receipt.getGroup())) {
        return;
      }
      if (results.getVerdictsCount() > 0) {
        submitService.submitVerdicts(sender, results.toBuilder().clearVotes().build());
      }
    } catch (InvalidCertificateException _) {
      // An invalid frame has the effect of a lost one.
    }
  }
}
