package dev.fenceline.testkit.workload;

import java.util.List;

/**
 * The offered load over time, as a multiple of the base rate. Times are seconds from the start.
 *
 * @param burstShare the share of the coordinators that send the burst's whole excess
 * @param ramps in order of time; each starts from the factor of the previous one
 */
public record RateSchedule(Change burst, double burstShare, List<Change> ramps) {
  /**
   * A burst adds factor - 1 base rates for a period. A ramp reaches the factor linearly and stays.
   */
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

  public static final RateSchedule STEADY = new RateSchedule(Change.NONE, 1, List.of());

  public RateSchedule {
    if (!(burstShare > 0 && burstShare <= 1)) {
      throw new IllegalArgumentException("burst share=" + burstShare + " is outside (0, 1]");
    }
    for (int index = 1; index < ramps.size(); index++) {
      Change previous = ramps.get(index - 1);
      double endSeconds = previous.startSeconds() + previous.lengthSeconds();
      if (ramps.get(index).startSeconds() < endSeconds) {
        throw new IllegalArgumentException(
            "ramp start=%s is before the previous ramp's end=%s"
                .formatted(ramps.get(index).startSeconds(), endSeconds));
      }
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
    double factor = 1 + (isInBurst ? (burst.factor() - 1) * burstWeight : 0);
    for (int index = 0; index < ramps.size(); index++) {
      Change ramp = ramps.get(index);
      factor += getIncrease(index) * ramp.getElapsedSeconds(seconds) / ramp.lengthSeconds();
    }
    return factor;
  }

  /** Returns the integral of {@link #getFactor} from 0 to {@code seconds}. */
  double integrateFactor(double seconds, double burstWeight) {
    double integral =
        seconds + (burst.factor() - 1) * burstWeight * burst.getElapsedSeconds(seconds);
    for (int index = 0; index < ramps.size(); index++) {
      Change ramp = ramps.get(index);
      double inRamp = ramp.getElapsedSeconds(seconds);
      double afterRamp = Math.max(0, seconds - ramp.startSeconds() - ramp.lengthSeconds());
      integral += getIncrease(index) * (inRamp * inRamp / (2 * ramp.lengthSeconds()) + afterRamp);
    }
    return integral;
  }

  private double getIncrease(int rampIndex) {
    return ramps.get(rampIndex).factor() - (rampIndex == 0 ? 1 : ramps.get(rampIndex - 1).factor());
  }
}
