package dev.fenceline.client;

import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.wire.Certificate;
import java.time.Instant;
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

    /** Whether an earlier call caused this outcome. It is always true for a lookup. */
    boolean isReplay();

    /**
     * The decision stays known at least until this time, and a commit can be compensated until
     * then. After it, the same home and name can become a new decision.
     */
    Instant retainedUntil();

    /** Returns what a commit of {@code ranking} returns for a decision with this outcome. */
    default Certified applyRanking(List<BranchId> ranking) {
      return this;
    }
  }

  /**
   * One branch committed. A commit returns this only if the winner is in its own ranking.
   *
   * @param branchIndex the winner's index in the ranking of the commit that returned this outcome;
   *     empty for an abort, a lookup and {@link Conflict#winner}
   * @param commitTimestamp hybrid logical time, in microseconds
   * @param epoch the home group's epoch at the commit
   * @param groups the groups that hold the winner's effects, in ascending order. An outcome that a
   *     restore has reconstructed lists only those whose parts were known to it.
   */
  record Committed(
      DecisionId decision,
      BranchId branchId,
      OptionalInt branchIndex,
      long commitTimestamp,
      long epoch,
      List<Integer> groups,
      Certificate certificate,
      boolean isReplay,
      Instant retainedUntil,
      int attemptCount)
      implements Certified {
    @Override
    public Certified applyRanking(List<BranchId> ranking) {
      int index = ranking.indexOf(branchId);
      var committed =
          new Committed(
              decision,
              branchId,
              index < 0 ? OptionalInt.empty() : OptionalInt.of(index),
              commitTimestamp,
              epoch,
              groups,
              certificate,
              isReplay,
              retainedUntil,
              attemptCount);
      return index < 0 ? new Conflict(committed) : committed;
    }
  }

  /**
   * The decision committed a branch that is not in this commit's ranking. None of this call's
   * branches took effect, and none ever will.
   */
  record Conflict(Committed winner) implements Certified {
    @Override
    public DecisionId decision() {
      return winner.decision();
    }

    @Override
    public Certificate certificate() {
      return winner.certificate();
    }

    @Override
    public boolean isReplay() {
      return winner.isReplay();
    }

    @Override
    public Instant retainedUntil() {
      return winner.retainedUntil();
    }

    @Override
    public int attemptCount() {
      return winner.attemptCount();
    }

    @Override
    public Certified applyRanking(List<BranchId> ranking) {
      return winner.applyRanking(ranking);
    }

    /** Returns one sentence for a person. */
    public String formatMessage() {
      return "decision %s with date=%d has already committed branch %s, which is not a branch of this call; none of this call's effects were applied"
          .formatted(Names.quote(decision().name()), decision().date(), winner.branchId());
    }
  }

  /**
   * No branch was feasible.
   *
   * @param failures one for each branch in rank order; empty if another call caused the rejection
   */
  record Rejected(
      DecisionId decision,
      List<Infeasibility> failures,
      Certificate certificate,
      boolean isReplay,
      Instant retainedUntil,
      int attemptCount)
      implements Certified {}

  /** A coordinator aborted the decision. */
  record Aborted(
      DecisionId decision,
      Certificate certificate,
      boolean isReplay,
      Instant retainedUntil,
      int attemptCount)
      implements Certified {}

  /**
   * The call timed out, and the decision may have any outcome or none. Repeat the call to learn it.
   *
   * @param reason what the call was waiting for
   */
  record Unknown(DecisionId decision, String reason, int attemptCount) implements Outcome {}
}
