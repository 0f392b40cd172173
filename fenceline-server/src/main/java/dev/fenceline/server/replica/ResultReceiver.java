package dev.fenceline.server.replica;

import dev.fenceline.consensus.Consensus;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.IncludedResult;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Vote;

/** Verifies the results that other groups send, and passes them to the request pool. */
record ResultReceiver(
    Scheduler scheduler,
    Consensus consensus,
    CertificateVerifier verifier,
    ForeignProofs foreignProofs,
    ForkDetector forkDetector,
    SubmitService submitService,
    RequestPool pool) {
  /** Returns whether one more request or result fits in a batch that has {@code count} of them. */
  static boolean hasRoom(int count, int byteCount) {
    return count < Limits.MAX_REQUESTS_PER_BATCH && byteCount < Limits.MAX_BATCH_BYTES / 2;
  }

  /** A follower ignores votes. It forwards and times verdicts, like any verified batch. */
  void onResults(Principal sender, CertifiedResults results) {
    if (!consensus.isLeader() && results.getVerdictsCount() == 0) {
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
      if (!consensus.isLeader()) {
        return;
      }
      CertifiedResults header = results.toBuilder().clearVerdicts().clearVotes().build();
      for (IncludedResult included : results.getVotesList()) {
        Vote vote = verifier.verifyResult(receipt, included).getVote();
        pool.addVote(sender, vote.getAttemptId(), header, included, scheduler.getMonotonicNanos());
        submitService.scheduleDispatch();
      }
    } catch (InvalidCertificateException _) {
      // An invalid frame has the effect of a lost one.
    }
  }
}
