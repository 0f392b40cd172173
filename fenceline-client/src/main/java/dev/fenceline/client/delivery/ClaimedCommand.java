package dev.fenceline.client.delivery;

import dev.fenceline.client.DecisionId;

/** A command that this instance has claimed. No instance is given it a second time. */
public record ClaimedCommand(
    CommandId id, DecisionId decision, String resource, String text, FencingToken token) {}
