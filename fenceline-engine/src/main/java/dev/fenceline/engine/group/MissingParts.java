package dev.fenceline.engine.group;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.decision.DecisionIndex;
import dev.fenceline.engine.resource.ResolvedEffect;
import dev.fenceline.engine.resource.ResolvedPart;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionRow;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.ZoneSeal;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Looks up the parts whose effects a restore has lost, and the outcomes of their repairs. */
public final class MissingParts {
  /** {@code outcome} is unspecified while the repair can still commit. */
  public record Repair(DecisionKey decision, OutcomeKind outcome) {}

  private MissingParts() {}

  /**
   * Returns null unless the whole part of {@code original} is missing and has a repair. If a
   * restore has kept the repair's outcome and lost its effects, returns the repair of that repair.
   */
  public static @Nullable Repair findRepair(GroupState state, DecisionKey original) {
    DecisionRow row = getRow(state, original);
    if (!row.hasRepair() || !isPartMissing(state, original)) {
      return null;
    }
    DecisionKey repair = row.getRepair();
    DecisionRow repairRow = getRow(state, repair);
    if (!DecisionIndex.isDecided(repairRow)) {
      return new Repair(repair, OutcomeKind.OUTCOME_KIND_UNSPECIFIED);
    }
    // No attempt has a branch id as its id, so a planner's commit under this name counts as an
    // abort.
    if (!repairRow.getOutcome().getAttemptId().equals(row.getMissingBranchId())) {
      return new Repair(repair, OutcomeKind.ABORTED);
    }
    return isPartMissing(state, repair)
        ? findRepair(state, repair)
        : new Repair(repair, OutcomeKind.COMMITTED);
  }

  /**
   * Refuses a part of {@code compensation} whose caller read the original's effects before a
   * restore lost them.
   */
  public static void checkReversible(GroupState state, DecisionKey compensation, ResolvedPart part)
      throws RefusalException {
    DecisionKey original = compensation.toBuilder().setIsCompensation(false).build();
    if (state.rules.followsRecoveryPlans()
        && isPartMissing(state, original)
        && !reversesOnlyMovedEffects(state, getRow(state, original), part)) {
      Repair repair = findRepair(state, original);
      if (repair == null || repair.outcome() != OutcomeKind.COMMITTED) {
        throw new RefusalException(
            ErrorCode.INVALID_ARGUMENT, ReasonCode.ORIGINAL_EFFECTS_LOST, state.group);
      }
    }
  }

  /**
   * A zone that has returned still has the effects that its move had copied, and one that has
   * arrived since the commit has those of another group's part.
   */
  private static boolean reversesOnlyMovedEffects(
      GroupState state, DecisionRow original, ResolvedPart part) {
    ByteString moved = original.getMovedEffects().getPart();
    Set<String> movedResources =
        moved.isEmpty()
            ? Set.of()
            : PartCodec.decodePart(moved.toByteArray()).stream()
                .map(Effect::resource)
                .collect(Collectors.toSet());
    long timestamp = original.getMissingCommitTimestamp();
    return timestamp != 0
        && part.effects.stream()
            .filter(ResolvedEffect::isWrite)
            .map(effect -> effect.resource.getName())
            .allMatch(
                name -> movedResources.contains(name) || wasInOtherGroup(state, name, timestamp));
  }

  private static boolean wasInOtherGroup(GroupState state, String resource, long timestamp) {
    for (ZoneMove move : state.ownership.getShardMap().listMoves(resource)) {
      ZoneSeal seal = state.ownership.findSeal(move);
      if (seal != null && seal.getTimestamp() >= timestamp) {
        return move.source() != state.group;
      }
    }
    return false;
  }

  private static boolean isPartMissing(GroupState state, DecisionKey decision) {
    DecisionRow row = getRow(state, decision);
    return row.getIsPartMissing()
        && row.getAppliedLocationsCount() == 0
        && !state.commitOrder.isQueued(DecisionIds.createDecisionId(decision));
  }

  public static DecisionRow getRow(GroupState state, DecisionKey decision) {
    return state.decisions.getRow(DecisionIds.createDecisionId(decision));
  }
}
