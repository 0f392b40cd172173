package dev.fenceline.client;

import dev.fenceline.protocol.wire.Certificate;
import java.util.List;
import java.util.OptionalInt;

/** The result of a commit or an abort. Every kind except {@link Unknown} is final and certified. */
public sealed interface Outcome {
  DecisionId decision();

  /** The number of attempts that this call made. */
  int attemptCount();

  /** An outcome that every later request for the decision repeats. */
  sealed interface Certified extends Outcome {
    /** The home group's verdict, signed by 5 replicas. The client has verified it. */
    Certificate certificate();
  }

  /**
   * One branch committed.
   *
   * @param branchIndex the winner's index in this call's ranking; empty if the winner is a branch
   *     of another call
   * @param commitTimestamp hybrid logical time, in microseconds
   * @param epoch the home group's epoch at the commit
   * @param groups the groups that hold the winner's effects, in ascending order
   */
  record Committed(
      DecisionId decision,
      BranchId branchId,
      OptionalInt branchIndex,
      long commitTimestamp,
      long epoch,
      List<Integer> groups,
      Certificate certificate,
      int attemptCount)
      implements Certified {}

  /**
   * No branch was feasible.
   *
   * @param failures one for each branch in rank order; empty if another call caused the rejection
   */
  record Rejected(
      DecisionId decision, List<Infeasibility> failures, Certificate certificate, int attemptCount)
      implements Certified {}

  /** A coordinator aborted the decision. */
  record Aborted(DecisionId decision, Certificate certificate, int attemptCount)
      implements Certified {}

  /**
   * The call timed out, and the decision may have any outcome or none. Repeat the call to learn it.
   *
   * @param reason what the call was waiting for
   */
  record Unknown(DecisionId decision, String reason, int attemptCount) implements Outcome {}
}
