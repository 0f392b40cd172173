package dev.fenceline.client.internal.decision;

import dev.fenceline.client.DecisionId;
import dev.fenceline.client.internal.call.Timing;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Polls the home group while a commit waits for a participant. An earlier call's outcome needs only
 * the home group.
 */
final class OutcomeProbe {
  private long delayNanos;
  private long dueNanos;
  private boolean isReading;

  void scheduleFirstProbe(long startNanos, long deadlineNanos) {
    delayNanos = Timing.computeOutcomeProbeDelayNanos(deadlineNanos - startNanos);
    dueNanos = startNanos + delayNanos;
  }

  boolean isDue(long nowNanos) {
    return !isReading && nowNanos - dueNanos >= 0;
  }

  /** Passes the id of an outcome to {@code onDecided} if the call still awaits a participant. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void probeOutcome(
      Attempts attempts,
      Verdicts verdicts,
      DecisionId id,
      BooleanSupplier isAwaitingParticipant,
      Consumer<DecisionId> onDecided) {
    isReading = true;
    verdicts
        .readOutcome(id)
        .whenComplete(
            (answer, failure) -> {
              if (failure == null && !answer.hasOutcome()) {
                // Another call can still decide without the participant.
                delayNanos *= 2;
              } else if (failure == null && isAwaitingParticipant.getAsBoolean()) {
                onDecided.accept(Outcomes.getDecidedId(id, answer));
                return;
              }
              isReading = false;
              dueNanos = attempts.getNowNanos() + delayNanos;
            });
  }
}
