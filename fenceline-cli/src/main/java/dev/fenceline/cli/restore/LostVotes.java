package dev.fenceline.cli.restore;

import dev.fenceline.cli.restore.RestoreSession.Inspection;
import dev.fenceline.protocol.certificate.CertificateVerifier.CertifiedResult;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.RestoreRequest;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Has other homes record the commits that planners' format 2 certificates prove. Such a home would
 * otherwise ask the restored group for its lost vote, and release the attempt.
 */
final class LostVotes {
  private final RestoreSession session;
  private final int restoredGroup;
  private final Map<Integer, Set<Long>> boundDecisionsByGroup = new HashMap<>();

  LostVotes(RestoreSession session, Inspection restored) {
    this.session = session;
    this.restoredGroup = restored.getGroup();
  }

  void completeCommit(String source, Certificate certificate) throws IOException {
    if (certificate.getFormatVersion() != VoteCertificates.FORMAT_VERSION) {
      return;
    }
    CertifiedResult certified = session.verifyCertificate(source, certificate);
    int homeGroup = certified.receipt().getGroup();
    long fingerprint = Restores.computeFingerprint(certified.result().getVerdict().getDecision());
    if (homeGroup != restoredGroup
        && boundDecisionsByGroup
            .computeIfAbsent(homeGroup, this::listBoundDecisions)
            .contains(fingerprint)) {
      List<Certificate> votes = VoteCertificates.splitCertificate(certificate);
      for (Certificate vote : votes.subList(1, votes.size())) {
        RestoreSession.awaitResult(
            session.submitStep(homeGroup, RestoreRequest.newBuilder().setCountVote(vote)));
      }
    }
  }

  private Set<Long> listBoundDecisions(int group) {
    try {
      Inspection inspection = session.inspectGroup(group);
      // A suspended home imports the certificate in its own acceptance.
      return inspection.receipt().getIsSuspended()
          ? Set.of()
          : Set.copyOf(inspection.answer().getBoundDecisionsList());
    } catch (IOException _) {
      // The survey reports the group as unreachable.
      return Set.of();
    }
  }
}
