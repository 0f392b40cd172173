package dev.fenceline.client.delivery;

import dev.fenceline.protocol.effect.Effect;

/**
 * One committed effect. Its branch id, resource and {@code index} identify it.
 *
 * @param version the version that the branch gives the resource. The effects of one branch on one
 *     resource share it.
 * @param index its index among the branch's effects in this group
 */
public record DeliveredEffect(Effect effect, long version, int index) {}
