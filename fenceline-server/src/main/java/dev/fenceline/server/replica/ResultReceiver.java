package dev.fenceline.server.replica;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.Receipt;

/** Verifies the results that other groups send, and passes them to the request pool. */
record ResultReceiver(
    ForeignProofs foreignProofs,
    ForkDetector forkDetector,
    SubmitService submitService,
    DeliveryReporter deliveryReporter,
    GroupLinks links) {
  /** Returns whether one more request or result fits in a batch that has {@code count} of them. */
  static boolean hasRoom(int count, int byteCount) {
    return count < Limits.MAX_REQUESTS_PER_BATCH && byteCount < Limits.MAX_BATCH_BYTES / 2;
  }

  /** A follower forwards and times the results, like any verified batch. */
  void onResults(Connection connection, CertifiedResults results) {
    Principal sender = connection.getPeer();
    links.recordResults(connection);
    if (results.getVerdictsCount() == 0 && results.getVotesCount() == 0) {
      return;
    }
    try {
      Receipt receipt = foreignProofs.verifyProof(results);
      forkDetector.observeProof(results.getProof(), receipt);
      if (!sender.isReplicaOf(receipt.getGroup())) {
        return;
      }
      deliveryReporter.recordDelivery(sender, receipt);
      if (!forkDetector.isForked(receipt.getGroup())) {
        submitService.submitResults(sender, results);
      }
    } catch (InvalidCertificateException _) {
      // An invalid frame has the effect of a lost one.
    }
  }
}
