package dev.fenceline.engine.query;

/** The common barrier of several launches. A hash collision can add a reservation to it. */
public interface LaunchBarrier extends Barrier {
  int MAX_LAUNCH_COUNT = Long.SIZE;

  /**
   * Returns a mask with bit n set if launch n must still wait.
   *
   * @param isExact whether to decode the parts of the blocked launches, which rules out collisions
   */
  long findBlockedLaunches(boolean isExact);
}
