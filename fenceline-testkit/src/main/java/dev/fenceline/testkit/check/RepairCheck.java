package dev.fenceline.testkit.check;

import com.google.protobuf.ByteString;
import dev.fenceline.ledger.state.CommitPosition;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.RepairIds;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.MissingPart;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts a missing part of one group as applied once its repair has committed. The repair's own
 * part must then be applied like any other.
 */
final class RepairCheck {
  private final int group;
  private final GroupHistory history;
  private final GroupParts parts;
  private final CheckReport report;

  /** Both by the repair. An acceptance imports a repair's outcome before it marks the original. */
  private final Map<DecisionKey, MissingPart> missingParts = new HashMap<>();

  private final Map<DecisionKey, DecisionOutcome> commits = new HashMap<>();

  /** By repair, the zones whose effects it must omit. */
  private final Map<DecisionKey, List<String>> movedSelectors = new HashMap<>();

  RepairCheck(int group, GroupHistory history, GroupParts parts, CheckReport report) {
    this.group = group;
    this.history = history;
    this.parts = parts;
    this.report = report;
  }

  /** A later plan marks a part again, and may be the first to know its digest. */
  void addMissingPart(MissingPart missing) {
    if (missing.getMovedSelectorsCount() > 0 && missing.hasRepair()) {
      movedSelectors.put(missing.getRepair(), missing.getMovedSelectorsList());
    }
    if (missing.hasRepair()
        && Restores.findPart(missing.getOutcome(), group).isPresent()
        && missingParts.putIfAbsent(missing.getRepair(), missing) == null) {
      matchRepair(missing.getRepair());
    }
  }

  /** Takes each commit of the group once. */
  void addCommit(DecisionKey decision, DecisionOutcome outcome) {
    if (RepairIds.isRepair(decision)) {
      commits.put(decision, outcome);
      matchRepair(decision);
    }
  }

  void addApplied(Applied applied) {
    for (String selector : movedSelectors.getOrDefault(applied.getDecision(), List.of())) {
      if (PartCodec.decodePart(applied.getPart().toByteArray()).stream()
          .anyMatch(effect -> ZoneMove.matchesName(selector, effect.resource()))) {
        report.addViolation(
            Promise.P3,
            "the repair %s in group=%d repeats an effect that the move of %s has copied"
                .formatted(CommitPosition.formatDecision(applied.getDecision()), group, selector));
      }
    }
  }

  private void matchRepair(DecisionKey repair) {
    MissingPart missing = missingParts.get(repair);
    DecisionOutcome commit = commits.get(repair);
    if (missing == null || commit == null) {
      return;
    }
    DecisionOutcome original = missing.getOutcome();
    ByteString originalBranchId =
        RepairIds.isRepair(missing.getDecision())
            ? original.getAttemptId()
            : original.getBranchId();
    if (!commit.getAttemptId().equals(originalBranchId)) {
      // A planner has committed under the repair's name.
      return;
    }
    ByteString partDigest = Restores.findPart(original, group).orElseThrow().getDigest();
    if (Restores.findPart(commit, group)
        // The history's digest covers the effects that a zone move has copied too.
        .filter(
            part ->
                missing.getMovedSelectorsCount() > 0
                    || history.mayBeRepairOf(part.getDigest(), partDigest))
        .isEmpty()) {
      report.addViolation(
          Promise.P3,
          "the repair of %s in group=%d has other effects than its part without commands"
              .formatted(CommitPosition.formatDecision(missing.getDecision()), group));
    }
    parts.addRepaired(missing.getDecision(), original, partDigest);
    report.addNote("a restore has lost parts that repairs have applied, without their commands");
  }
}
