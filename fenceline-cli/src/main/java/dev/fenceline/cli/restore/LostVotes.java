package dev.fenceline.cli.restore;

import dev.fenceline.cli.restore.RestoreSession.Inspection;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.WinnerPart;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Has other homes record the commits that votes have proved to a planner or to a participant. Such
 * a home would otherwise ask the restored group for its lost vote, and release the attempt.
 */
final class LostVotes {
  private final RestoreSession session;
  private final int restoredGroup;
  private final Map<Integer, Set<Long>> boundDecisionsByGroup = new HashMap<>();

  LostVotes(RestoreSession session, Inspection restored) {
    this.session = session;
    this.restoredGroup = restored.getGroup();
  }

  /** Returns the verdict, or nothing unless the home of {@code commit} was awaiting its votes. */
  Optional<Verdict> completeAttempt(WinnerPart commit) throws IOException {
    int homeGroup = session.config.getGroup(commit.getDecision().getHome());
    if (homeGroup == restoredGroup
        || !boundDecisionsByGroup
            .computeIfAbsent(homeGroup, this::listBoundDecisions)
            .contains(Restores.computeFingerprint(commit.getDecision()))) {
      return Optional.empty();
    }
    Certificate reply =
        RestoreSession.awaitResult(
            session.submitStep(homeGroup, RestoreRequest.newBuilder().setCompleteAttempt(commit)));
    return Optional.of(VoteCertificates.parseAnyFormat(reply).result().getVerdict())
        .filter(Verdict::hasOutcome);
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
