package dev.fenceline.client.internal.decision;

import dev.fenceline.client.Infeasibility;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link CommitCall} waits for. The call can finish in any state. The transitions are:
 *
 * <pre>
 * Preparing      to Queued          a group's commit window is full (first attempt only)
 *                to Attempting      the launches are acknowledged and the windows are passed
 *                to ReadingOutcome  a group's disks are full, or a group has refused the attempt
 *                to Redirected      the outcome probe has found an outcome
 * Queued         to Preparing       the window has opened
 *                to Redirected      the outcome probe has found an outcome
 * Attempting     to Released        the attempt can never commit
 *                to ReadingConflicts  it has rejected the decision
 *                to Preparing       it has ended otherwise, and the call leaves that state at once
 * Released       to Preparing       the backoff and the read of leases have both ended
 *                to ReadingOutcome  the release is a refusal, and the date is implicit
 *                to Redirected      the name has an outcome on another date
 * ReadingOutcome to Redirected      an earlier call has decided
 * </pre>
 */
sealed interface CommitState {
  /** Waits for the launches that the next attempt needs. */
  enum Preparing implements CommitState {
    INSTANCE
  }

  /** Waits in a group's commit window. */
  enum Queued implements CommitState {
    INSTANCE
  }

  /** Waits for the end of {@code run}. */
  record Attempting(AttemptRun run) implements CommitState {}

  /** Waits for the backoff timer and for a read of leases, which run concurrently. */
  final class Released implements CommitState {
    Scheduler.@Nullable Timer backoffTimer;
    boolean isBackoffElapsed;
    boolean isReadingLeases;
  }

  /** Reads whether an earlier call has decided, since a refusal rules out further attempts. */
  enum ReadingOutcome implements CommitState {
    INSTANCE
  }

  /** Waits briefly for {@code reads}, which add a conflict to each failure of {@code rejected}. */
  record ReadingConflicts(
      Outcome.Rejected rejected, List<CompletableFuture<Infeasibility>> reads, long startNanos)
      implements CommitState {
    Outcome.Rejected createOutcome() {
      return new Outcome.Rejected(
          rejected.decision(),
          IntStream.range(0, reads.size())
              .mapToObj(index -> reads.get(index).getNow(rejected.failures().get(index)))
              .toList(),
          rejected.certificate(),
          rejected.isReplay(),
          rejected.retainedUntil(),
          rejected.attemptCount());
    }
  }

  /** Waits for the certificate of an existing outcome. */
  record Redirected(boolean followsRefusal) implements CommitState {}
}
