package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.admin.restore.RestoreSession.Inspection;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.InspectedReservation;
import dev.fenceline.protocol.wire.OutcomeKind;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The backup's reservations whose dates have left the retention. The lost blocks may have let their
 * homes prune the outcomes, which then survive only in blocks.
 */
final class ExpiredReservations {
  private final Set<ByteString> attemptIds = new HashSet<>();
  private final Map<ByteString, DecisionOutcome> commitsByAttemptId = new HashMap<>();

  void readReservations(RestoreSession session, Inspection restored) throws IOException {
    long maxExpiredDate =
        TimeUnit.MILLISECONDS.toSeconds(restored.getRestore().getRestartEpoch())
            - session.config.getSetting(Setting.RETENTION_SECONDS);
    for (InspectedReservation reservation : session.listReservations(restored.getGroup())) {
      ParsedAttempt attempt = ParsedAttempt.parseAttempt(session.config, reservation.getAttempt());
      if (attempt.getDate() <= maxExpiredDate && attempt.homeGroup() != restored.getGroup()) {
        attemptIds.add(attempt.id());
      }
    }
  }

  /** Takes any outcome that another home has recorded. */
  void addOutcome(DecisionOutcome outcome) {
    if (outcome.getKind() == OutcomeKind.COMMITTED && attemptIds.contains(outcome.getAttemptId())) {
      commitsByAttemptId.put(outcome.getAttemptId(), outcome);
    }
  }

  Map<ByteString, DecisionOutcome> getCommitsByAttemptId() {
    return commitsByAttemptId;
  }
}
