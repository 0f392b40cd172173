package dev.fenceline.engine.query;

/** The entries that were reserved or queued on some resources at one point. */
public interface Barrier {
  long NO_BLOCKER = 0;
  Barrier CLEARED = () -> NO_BLOCKER;

  /**
   * Returns {@link #NO_BLOCKER} if all are settled, and for a read also visible. Otherwise the
   * barrier holds at least until {@code StateMachine.takeReleasedBlockers} returns the result.
   */
  long findBlocker();
}
