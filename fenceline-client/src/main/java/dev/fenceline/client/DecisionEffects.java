package dev.fenceline.client;

import dev.fenceline.protocol.effect.Effect;
import java.util.List;

/**
 * A lookup, with what the decision has committed.
 *
 * @param effects the winner's effects, by group and then in the branch's order; empty unless the
 *     decision has committed
 * @param isCompensated whether the decision's compensation has committed
 */
public record DecisionEffects(DecisionLookup lookup, List<Effect> effects, boolean isCompensated) {}
