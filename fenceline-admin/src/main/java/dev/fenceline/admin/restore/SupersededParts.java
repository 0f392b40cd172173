package dev.fenceline.admin.restore;

import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.WinnerPart;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The parts in a restored group without which an earlier acceptance has resumed it. Their effects
 * may have been committed again under new decisions, so no import applies them.
 */
final class SupersededParts {
  /** By decision, the highest timestamp of a superseded commit. A retry can commit above it. */
  private final Map<DecisionKey, Long> maxTimestamps = new HashMap<>();

  private final Set<DecisionKey> supersededCommits = new HashSet<>();
  private final Map<DecisionKey, Long> doubtfulTimestamps = new HashMap<>();
  private final EarlierAcceptances acceptances;

  SupersededParts(EarlierAcceptances acceptances) {
    this.acceptances = acceptances;
  }

  void addDecision(DecisionKey decision) {
    maxTimestamps.put(decision, Long.MAX_VALUE);
  }

  /** Takes the timestamp of a recorded resumption, which no commit marked before it exceeds. */
  void addResumption(long resumeTimestamp) {
    maxTimestamps.replaceAll((_, timestamp) -> Math.min(timestamp, resumeTimestamp));
  }

  /** Takes a decision whose commit its home, the restored group, has resumed without. */
  void addSupersededCommit(DecisionKey decision) {
    supersededCommits.add(decision);
  }

  /** Takes a part that an absent report may give up. */
  void addDoubtfulPart(WinnerPart part) {
    doubtfulTimestamps.put(part.getDecision(), part.getCommitTimestamp());
  }

  boolean isCommitSuperseded(DecisionKey decision) {
    return supersededCommits.contains(decision);
  }

  boolean containsPart(WinnerPart part) {
    return part.getCommitTimestamp() <= maxTimestamps.getOrDefault(part.getDecision(), -1L)
        || isReported(part);
  }

  boolean isReported(WinnerPart part) {
    return isCommitSuperseded(part.getDecision())
        || acceptances.isPartMissing(part)
        || isDoubtful(part);
  }

  boolean isDoubtful(WinnerPart part) {
    return doubtfulTimestamps.getOrDefault(part.getDecision(), -1L) == part.getCommitTimestamp();
  }
}
