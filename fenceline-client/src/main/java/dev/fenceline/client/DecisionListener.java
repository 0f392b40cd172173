package dev.fenceline.client;

import java.util.List;

/** Receives a decision's events on the client's thread. It must not block. */
@FunctionalInterface
public interface DecisionListener {
  DecisionListener NONE = rerun -> {};

  /** Why branches run again. */
  enum RerunCause {
    /** The group changed epoch, which fenced its provisional effects. */
    EPOCH_CHANGED,
    /** The provisional effects reached {@code provisional_ttl_ms}. */
    EXPIRED
  }

  /**
   * A completed rerun of the decision's parts in one group.
   *
   * @param speculations the new results of the branches that have a part in {@code group}
   */
  record Rerun(
      DecisionId decision,
      RerunCause cause,
      int group,
      long previousEpoch,
      long epoch,
      List<Speculation> speculations) {}

  void onRerun(Rerun rerun);

  /** Receives the stages of a commit call that has a certified outcome, just before it returns. */
  default void onCommitTraced(CommitTrace trace) {}
}
