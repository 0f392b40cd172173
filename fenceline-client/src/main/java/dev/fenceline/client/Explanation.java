package dev.fenceline.client;

import java.util.List;
import java.util.Optional;

/**
 * Why a decision has its outcome, or what it waits for.
 *
 * @param outcome empty if the decision is undecided, or if {@code isUnknown}
 * @param coveredDates as in {@link DecisionLookup}
 * @param isUnknown true if the home group did not answer, so the decision may have any outcome
 * @param reasons sentences for a person; those from replica status reports have no proof
 */
public record Explanation(
    DecisionId decision,
    Optional<Outcome.Certified> outcome,
    Optional<DateRange> coveredDates,
    boolean isUnknown,
    List<String> reasons) {}
