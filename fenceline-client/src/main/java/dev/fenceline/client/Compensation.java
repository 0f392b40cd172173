package dev.fenceline.client;

import dev.fenceline.protocol.effect.Effect;
import java.util.List;
import java.util.Optional;

/**
 * The result of reversing a committed decision.
 *
 * @param outcome the outcome of the compensating decision, if one was attempted and not infeasible
 * @param reversingEffects the effects of the compensating decision
 * @param irreversibleCommands the original's commands, which no decision can undo
 * @param failure present if {@code status} is {@link Status#INFEASIBLE}
 * @param coveredDates present if the original has no outcome: the dates that this answer covers
 */
public record Compensation(
    Status status,
    Optional<Outcome> outcome,
    List<Effect> reversingEffects,
    List<Effect.ExternalCommand> irreversibleCommands,
    Optional<Infeasibility> failure,
    Optional<DateRange> coveredDates) {

  /** How the call ended. */
  public enum Status {
    /** The leases and ledger lines are reversed, by this call or an earlier one. */
    REVERSED,
    /**
     * A reversing effect fails now, and no compensation is recorded. The decision can be
     * compensated later.
     */
    INFEASIBLE,
    /** The original is undecided, rejected or aborted. */
    NOT_COMMITTED,
    /** The original changed no lease and has no ledger line. */
    NOTHING_TO_REVERSE,
    /** A coordinator aborted the compensating decision, so the original is permanent. */
    ABORTED,
    /** The call timed out. Repeat it. */
    UNKNOWN
  }
}
