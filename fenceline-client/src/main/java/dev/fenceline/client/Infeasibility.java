package dev.fenceline.client;

import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.FailureReason;

/**
 * The effect that makes a branch infeasible.
 *
 * @param effectIndex the index in {@link Branch#effects}
 */
public record Infeasibility(
    BranchId branchId, int effectIndex, Effect effect, FailureReason reason) {

  /** Returns one sentence for a person. */
  public String formatMessage() {
    return "effect %d on %s fails with %s"
        .formatted(effectIndex, Names.quote(effect.resource()), reason);
  }
}
