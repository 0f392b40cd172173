package dev.fenceline.client;

import java.util.Optional;

/**
 * What the home group knows of a decision.
 *
 * @param coveredDates present if there is no outcome: the home and name have none on these dates. A
 *     decision with an earlier date may have passed its {@link Outcome.Certified#retainedUntil}.
 */
public record DecisionLookup(
    Optional<Outcome.Certified> outcome, Optional<DateRange> coveredDates) {}
