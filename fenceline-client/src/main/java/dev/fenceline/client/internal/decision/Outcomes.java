package dev.fenceline.client.internal.decision;

import dev.fenceline.client.BranchId;
import dev.fenceline.client.DateRange;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Infeasibility;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.RetentionPolicy;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.OutcomeAnswer;
import dev.fenceline.protocol.wire.TimestampProof;
import dev.fenceline.protocol.wire.Verdict;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** Converts and forwards certified outcomes. */
public final class Outcomes {
  private Outcomes() {}

  static Outcome.Certified createOutcome(
      RetentionPolicy retention,
      DecisionId id,
      Verdict verdict,
      Certificate certificate,
      boolean isReplay,
      List<Infeasibility> failures,
      int attemptCount) {
    DecisionOutcome outcome = verdict.getOutcome();
    Instant retainedUntil = Instant.ofEpochSecond(retention.computeRetainedUntil(verdict));
    return switch (outcome.getKind()) {
      case COMMITTED ->
          new Outcome.Committed(
              id,
              new BranchId(outcome.getBranchId()),
              OptionalInt.empty(),
              outcome.getCommitTimestamp(),
              outcome.getEpoch(),
              listGroups(outcome),
              certificate,
              isReplay,
              retainedUntil,
              attemptCount);
      case REJECTED ->
          new Outcome.Rejected(
              id, List.copyOf(failures), certificate, isReplay, retainedUntil, attemptCount);
      default -> new Outcome.Aborted(id, certificate, isReplay, retainedUntil, attemptCount);
    };
  }

  /** Returns the id under which the outcome in {@code answer} is recorded. */
  public static DecisionId getDecidedId(DecisionId requested, OutcomeAnswer answer) {
    return requested.isDateImplicit() ? requested.withDate(answer.getDate()) : requested;
  }

  /** Returns the dates for which {@code answer} rules out an outcome, unless it has one. */
  public static Optional<DateRange> findCoveredDates(DecisionId requested, OutcomeAnswer answer) {
    long firstDate = answer.hasFirstCoveredDate() ? answer.getFirstCoveredDate() : requested.date();
    return answer.hasOutcome()
        ? Optional.empty()
        : Optional.of(new DateRange(firstDate, requested.date()));
  }

  /** Returns the outcome inside a certificate that the client has verified. */
  public static DecisionOutcome parseOutcome(Outcome.Certified outcome) {
    return VoteCertificates.parseAnyFormat(outcome.certificate())
        .result()
        .getVerdict()
        .getOutcome();
  }

  /**
   * Orders this client's next requests to the winner's groups after the commit, since its verdict
   * may reach them later. {@code certificate} shows that the clock of {@code issuerGroup} has the
   * commit timestamp.
   */
  static void requireTimestamp(
      GroupSessions sessions, int issuerGroup, Verdict verdict, Certificate certificate) {
    for (int group : listGroups(verdict.getOutcome())) {
      if (group != issuerGroup) {
        sessions
            .getSession(group)
            .submitter
            .requireTimestamp(
                TimestampProof.newBuilder()
                    .setTimestamp(verdict.getOutcome().getCommitTimestamp())
                    .setVerdict(certificate)
                    .build());
      }
    }
  }

  private static List<Integer> listGroups(DecisionOutcome outcome) {
    List<Integer> groups = new ArrayList<>(outcome.getBranch().getPartsCount());
    outcome.getBranch().getPartsList().forEach(part -> groups.add(part.getGroup()));
    return Collections.unmodifiableList(groups);
  }
}
