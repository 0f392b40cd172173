package dev.fenceline.admin.restore;

import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Verdict;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Names the outcomes in the files that the acceptance omits, and that their homes lack. */
final class UnimportedOutcomes {
  /** The fields that a reconstructed outcome shares with the certified one. */
  private record OutcomeKey(long decisionFingerprint, OutcomeKind kind, long commitTimestamp) {
    OutcomeKey(Verdict verdict) {
      this(
          Restores.computeFingerprint(verdict.getDecision()),
          verdict.getOutcome().getKind(),
          verdict.getOutcome().getCommitTimestamp());
    }
  }

  private record SavedOutcome(String source, Verdict verdict, long afterSequence) {}

  private final RestoreSession session;
  private final LossReport report;
  private final Map<Integer, Map<OutcomeKey, SavedOutcome>> outcomesByHome = new HashMap<>();

  UnimportedOutcomes(RestoreSession session, LossReport report) {
    this.session = session;
    this.report = report;
  }

  /**
   * If the home has the outcome, a block after {@code afterSequence} has recorded or imported it.
   */
  void addOutcome(String source, Verdict verdict, long afterSequence) {
    outcomesByHome
        .computeIfAbsent(
            session.config.getGroup(verdict.getDecision().getHome()), _ -> new LinkedHashMap<>())
        .putIfAbsent(new OutcomeKey(verdict), new SavedOutcome(source, verdict, afterSequence));
  }

  void reportOutcomes(int homeGroup) throws IOException {
    Map<OutcomeKey, SavedOutcome> outcomes = outcomesByHome.remove(homeGroup);
    if (outcomes == null) {
      return;
    }
    GroupScanner.scanResults(
        session,
        session.inspectGroup(homeGroup).receipt(),
        outcomes.values().stream().mapToLong(SavedOutcome::afterSequence).min().orElseThrow(),
        Long.MAX_VALUE,
        result -> {
          if (result.getVerdict().hasOutcome()) {
            outcomes.remove(new OutcomeKey(result.getVerdict()));
          }
        });
    for (SavedOutcome saved : outcomes.values()) {
      report.addUnimportedOutcome(
          saved.source(),
          saved.verdict(),
          "group=%d has run since a restore, and none of its retained blocks has that outcome; look the decision up"
              .formatted(homeGroup));
    }
  }
}
