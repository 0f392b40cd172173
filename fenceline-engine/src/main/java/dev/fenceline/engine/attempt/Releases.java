package dev.fenceline.engine.attempt;

import dev.fenceline.engine.block.Results;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;

/** Builds the releases that depend on the state of the group. */
final class Releases {
  private Releases() {}

  static Release createStaleEpochRelease(GroupState state, GroupFence fence) {
    return Results.createRelease(
        state.rules,
        ReleaseReason.STALE_EPOCH,
        Reason.create(
            ReasonCode.FENCE_EPOCH_STALE, fence.getEpoch(), fence.getGroup(), state.epoch));
  }

  /** Returns the release of an attempt that is invalid, or that a zone move stops. */
  static Release createInvalidRelease(GroupState state, RefusalException cause) {
    if (cause.getZoneMoveId() != 0) {
      ReleaseReason reason =
          cause.getCode() == ErrorCode.ZONE_MOVED
              ? ReleaseReason.MOVED_ZONE
              : ReleaseReason.MOVING_ZONE;
      return Results.createRelease(state.rules, reason, cause.getReason()).toBuilder()
          .setZoneMoveId(cause.getZoneMoveId())
          .build();
    }
    Release release =
        Results.createRelease(state.rules, ReleaseReason.INVALID_ATTEMPT, cause.getReason());
    return state.groupConfig != null && state.rules.hasMembershipLog()
        ? release.toBuilder().setGeneration(state.groupConfig.getGeneration()).build()
        : release;
  }
}
