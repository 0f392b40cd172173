package dev.fenceline.server.replica;

import dev.fenceline.consensus.ConsensusObserver;
import dev.fenceline.consensus.FallbackCause;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.evidence.EvidenceVerifier;
import dev.fenceline.protocol.wire.CommitProof;
import java.util.List;

/** Passes the events of agreement to the replica's services. */
record ConsensusListener(ReplicaServices services) implements ConsensusObserver {
  @Override
  public void onBlockPrepared(long sequence, long proposalNanos) {
    services.orderTimer.recordPreparedBlock(sequence, proposalNanos);
  }

  @Override
  public void onStatusChanged() {
    services.synchronizeEpoch();
    if (services.consensus.isActive()) {
      services.environment.scheduler().execute(services::resumeWaiters);
      // A restarted replica orders pending changes before it serves clients.
      services.environment.scheduler().execute(services::advanceMembership);
      services.scheduleResolution();
    } else {
      services.readBarrier.suspendWaiters();
    }
    services.clients.broadcastEpoch();
  }

  @Override
  public void onEnteringEpoch(long newEpoch, String cause) {
    services.observer.onEnteringEpoch(newEpoch, cause);
  }

  @Override
  public void onConfirmationFallback(FallbackCause cause) {
    services.observer.onConfirmationFallback(cause);
  }

  @Override
  public void onConflictingProof(CommitProof proof) {
    try {
      CommitProof own =
          services.chain.findProof(services.verifier.verifyProof(proof).getSequence());
      if (own != null) {
        services.forkDetector.observeEvidence(
            EvidenceVerifier.createEvidence(own, List.of(), proof));
      }
    } catch (InvalidCertificateException exception) {
      throw new IllegalStateException("consensus reported an unverified proof", exception);
    }
  }
}
