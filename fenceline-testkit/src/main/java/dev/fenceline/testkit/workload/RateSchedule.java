package dev.fenceline.testkit.workload;

/**
 * The offered load over time, as a multiple of the base rate. Times are seconds from the start.
 *
 * @param burstShare the share of the coordinators that send the burst's whole excess
 */
public record RateSchedule(Change burst, double burstShare, Change ramp) {
  /** A burst multiplies the rate for a period. A ramp reaches the factor linearly and stays. */
  public record Change(double startSeconds, double lengthSeconds, double factor) {
    public static final Change NONE = new Change(0, 1, 1);

    public Change {
      if (!(startSeconds >= 0 && lengthSeconds > 0 && factor >= 1 && factor <= 1000)) {
        throw new IllegalArgumentException(
            "expected start >= 0, length > 0 and a factor from 1 to 1000; found %s:%s:%s"
                .formatted(startSeconds, lengthSeconds, factor));
      }
    }

    double getElapsedSeconds(double seconds) {
      return Math.clamp(seconds - startSeconds, 0, lengthSeconds);
    }
  }

  public static final RateSchedule STEADY = new RateSchedule(Change.NONE, 1, Change.NONE);

  public RateSchedule {
    if (!(burstShare > 0 && burstShare <= 1)) {
      throw new IllegalArgumentException("burst share=" + burstShare + " is outside (0, 1]");
    }
  }

  /** Returns a coordinator's part of the burst's excess; the mean over all coordinators is 1. */
  double getBurstWeight(int coordinator, int coordinatorCount) {
    int burstingCount = Math.max(1, (int) Math.round(coordinatorCount * burstShare));
    return coordinator < burstingCount ? (double) coordinatorCount / burstingCount : 0;
  }

  double getFactor(double seconds, double burstWeight) {
    boolean isInBurst =
        seconds >= burst.startSeconds() && seconds < burst.startSeconds() + burst.lengthSeconds();
    return 1
        + (ramp.factor() - 1) * ramp.getElapsedSeconds(seconds) / ramp.lengthSeconds()
        + (isInBurst ? (burst.factor() - 1) * burstWeight : 0);
  }

  /** Returns the integral of {@link #getFactor} from 0 to {@code seconds}. */
  double integrateFactor(double seconds, double burstWeight) {
    double inRamp = ramp.getElapsedSeconds(seconds);
    double afterRamp = Math.max(0, seconds - ramp.startSeconds() - ramp.lengthSeconds());
    return seconds
        + (ramp.factor() - 1) * (inRamp * inRamp / (2 * ramp.lengthSeconds()) + afterRamp)
        + (burst.factor() - 1) * burstWeight * burst.getElapsedSeconds(seconds);
  }
}
