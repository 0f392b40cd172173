package dev.fenceline.engine.block;

import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.wire.Candidate;

/**
 * A vote or a verdict that the other groups of {@code attempt} need.
 *
 * @param votedWinner the candidate that forwarded votes have committed, or one without parts
 */
public record OutboundResult(
    int resultIndex,
    ParsedAttempt attempt,
    boolean isVote,
    boolean isContended,
    Candidate votedWinner) {}
