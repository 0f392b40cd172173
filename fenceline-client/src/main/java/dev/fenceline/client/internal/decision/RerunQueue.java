package dev.fenceline.client.internal.decision;

import dev.fenceline.client.internal.call.Timing;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Spreads over time the reruns of one group's launches that no choice is waiting for. */
final class RerunQueue {
  private static final int RERUN_TICK_COUNT = (int) (Timing.RERUN_SPREAD_NANOS / Timing.TICK_NANOS);

  private static final int MIN_RERUNS_PER_TICK = 16;

  private final ArrayDeque<PartLaunch> deferred = new ArrayDeque<>();
  private int rerunsPerTick = MIN_RERUNS_PER_TICK;

  void addLaunch(PartLaunch launch) {
    launch.state = PartLaunch.State.DEFERRED;
    deferred.add(launch);
    rerunsPerTick = Math.max(rerunsPerTick, deferred.size() / RERUN_TICK_COUNT);
  }

  /** Passes the launches that are due in this tick to {@code runner}. */
  void runDueLaunches(Consumer<PartLaunch> runner) {
    for (int count = 0; count < rerunsPerTick && !deferred.isEmpty(); ) {
      PartLaunch launch = deferred.remove();
      if (launch.state == PartLaunch.State.DEFERRED) {
        runner.accept(launch);
        count++;
      }
    }
    if (deferred.isEmpty()) {
      rerunsPerTick = MIN_RERUNS_PER_TICK;
    }
  }
}
