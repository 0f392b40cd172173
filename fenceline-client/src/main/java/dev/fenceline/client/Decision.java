package dev.fenceline.client;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A decision whose branches are running early. It is thread-safe. End it with one commit, abort or
 * close; to retry after {@link Outcome.Unknown}, commit again.
 */
public interface Decision extends AutoCloseable {
  DecisionId getId();

  /** Returns the ids of the branches that are not withdrawn, in launch order. */
  List<BranchId> getBranchIds();

  /**
   * Returns a branch, which decodes its effects on each access. A planner with many live decisions
   * can drop its own {@link Branch} objects after the launch, and so shorten garbage collections.
   */
  Branch getBranch(BranchId branchId);

  /**
   * Completes, in the order of {@link #getBranchIds}, once 5 replicas of each group have
   * acknowledged every branch. It fails with {@link FencelineException} if they refuse, on timeout,
   * and if the decision ends first.
   */
  CompletableFuture<List<Speculation>> awaitSpeculations();

  /**
   * Launches one more branch, ranked last. An equal branch keeps its rank, and is not added again.
   */
  BranchId addBranch(Branch branch);

  /** Removes every branch with this id, and its provisional effects. */
  void withdrawBranch(BranchId branchId);

  /** Commits the first feasible branch in launch order. */
  default CompletableFuture<Outcome> commit() {
    return commit(getBranchIds());
  }

  /** Commits the first feasible branch of {@code ranking}, and discards the unlisted ones. */
  CompletableFuture<Outcome> commit(List<BranchId> ranking);

  CompletableFuture<Outcome> commit(List<BranchId> ranking, Duration timeout);

  /**
   * With {@link CertificateFormat#VERDICT}, a winner in several groups takes two rounds, not one.
   */
  CompletableFuture<Outcome> commit(
      List<BranchId> ranking, Duration timeout, CertificateFormat format);

  /**
   * Commits under {@code id}, which equals {@link #getId} but may differ in {@link
   * DecisionId#isDateImplicit}.
   */
  CompletableFuture<Outcome> commit(
      DecisionId id, List<BranchId> ranking, Duration timeout, CertificateFormat format);

  /** Records {@link Outcome.Aborted}, unless the decision already has an outcome. */
  CompletableFuture<Outcome> abort();

  /**
   * Stops all work and sends nothing more, as a crashed planner does. The provisional effects
   * remain until they expire. A running commit continues.
   */
  void abandon();

  /** Withdraws the branches and leaves the decision undecided. A running commit continues. */
  @Override
  void close();
}
