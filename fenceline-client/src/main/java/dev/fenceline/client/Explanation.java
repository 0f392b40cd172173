package dev.fenceline.client;

import java.util.List;
import java.util.Optional;

/**
 * Why a decision has its outcome, or what it waits for.
 *
 * @param outcome empty if the decision is undecided or its home group did not answer
 * @param reasons sentences for a person; those from replica status reports have no proof
 */
public record Explanation(
    DecisionId decision, Optional<Outcome.Certified> outcome, List<String> reasons) {}
