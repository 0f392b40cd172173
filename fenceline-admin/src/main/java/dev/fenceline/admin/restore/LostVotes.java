package dev.fenceline.admin.restore;

import dev.fenceline.admin.restore.RestoreSession.Inspection;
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
  private final LossReport report;
  private final int restoredGroup;
  private final Map<Integer, Set<Long>> boundDecisionsByGroup = new HashMap<>();

  LostVotes(RestoreSession session, Inspection restored, LossReport report) {
    this.report = report;
    this.session = session;
    this.restoredGroup = restored.getGroup();
  }

  /**
   * Returns the verdict, or nothing unless the home of {@code commit} was awaiting its votes. A
   * home that fails is reported as unreachable, and is not asked again.
   */
  Optional<Verdict> completeAttempt(WinnerPart commit) {
    int homeGroup = session.config.getGroup(commit.getDecision().getHome());
    try {
      if (homeGroup == restoredGroup
          || !getBoundDecisions(homeGroup)
              .contains(Restores.computeFingerprint(commit.getDecision()))) {
        return Optional.empty();
      }
      Certificate reply =
          RestoreSession.awaitResult(
              session.submitStep(
                  homeGroup, RestoreRequest.newBuilder().setCompleteAttempt(commit)));
      return Optional.of(VoteCertificates.parseAnyFormat(reply).result().getVerdict())
          .filter(Verdict::hasOutcome);
    } catch (IOException exception) {
      report.addUnreachable(LossReport.describeGroup(homeGroup), exception);
      boundDecisionsByGroup.put(homeGroup, Set.of());
      return Optional.empty();
    }
  }

  private Set<Long> getBoundDecisions(int group) throws IOException {
    Set<Long> decisions = boundDecisionsByGroup.get(group);
    if (decisions == null) {
      Inspection inspection = session.inspectGroup(group);
      // A suspended home imports the certificate in its own acceptance.
      decisions =
          inspection.receipt().getIsSuspended()
              ? Set.of()
              : Set.copyOf(inspection.answer().getBoundDecisionsList());
      boundDecisionsByGroup.put(group, decisions);
    }
    return decisions;
  }
}
