package dev.fenceline.client;

import dev.fenceline.protocol.effect.Effect;
import java.util.List;
import java.util.Optional;

/**
 * The result of reversing a committed decision.
 *
 * @param outcome the outcome of the compensating decision, if one was attempted and not infeasible
 * @param reversingEffects the effects of the compensating decision, without {@code VoidWindow}
 * @param skippedEffects the reversing effects that the compensation of a remainder has left out
 * @param irreversibleCommands the original's commands, which no decision can undo
 * @param failure present if {@code status} is {@link Status#INFEASIBLE}
 * @param coveredDates present if the original has no outcome: the dates that this answer covers
 */
public record Compensation(
    Status status,
    Optional<Outcome> outcome,
    List<Effect> reversingEffects,
    List<Effect> skippedEffects,
    List<Effect.ExternalCommand> irreversibleCommands,
    Optional<Infeasibility> failure,
    Optional<DateRange> coveredDates) {

  /** How the call ended. */
  public enum Status {
    /** This call or an earlier one has reversed all but the {@code skippedEffects}. */
    REVERSED,
    /**
     * A reversing effect fails now, and no compensation is recorded. The decision can be
     * compensated later.
     */
    INFEASIBLE,
    /** The original is undecided, rejected or aborted. */
    NOT_COMMITTED,
    /** The original has no reversible effect, or a remainder has none. Nothing is recorded. */
    NOTHING_TO_REVERSE,
    /** A coordinator aborted the compensating decision, so the original is permanent. */
    ABORTED,
    /** The call timed out. Repeat it. */
    UNKNOWN
  }
}
