package dev.fenceline.client.internal.decision;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Paces the reruns of one group's launches that no choice is waiting for, oldest first. A window
 * limits the unanswered ones, so they wait for a new leader's first answers, and slow down with a
 * busy group. See journal/failover-latency.md.
 */
final class RerunQueue {
  private static final int INITIAL_WINDOW = 4;
  private static final int MIN_FULL_WINDOW = 96;

  /** A long queue takes this many full windows. */
  private static final int WINDOWS_PER_QUEUE = 12;

  private final ArrayDeque<PartLaunch> deferred = new ArrayDeque<>();
  private final List<PartLaunch> unanswered = new ArrayList<>();
  private int window = INITIAL_WINDOW;
  private int fullWindow = MIN_FULL_WINDOW;

  void addLaunch(PartLaunch launch) {
    launch.state = PartLaunch.State.DEFERRED;
    deferred.add(launch);
    fullWindow = Math.max(fullWindow, deferred.size() / WINDOWS_PER_QUEUE);
  }

  void onEpochChanged() {
    window = INITIAL_WINDOW;
    fullWindow = MIN_FULL_WINDOW;
  }

  /** Widens the window by the number of new answers, and fills it through {@code runner}. */
  void runDueLaunches(Consumer<PartLaunch> runner) {
    int previousCount = unanswered.size();
    unanswered.removeIf(launch -> !launch.isAwaitingAnswers());
    window = Math.min(fullWindow, window + previousCount - unanswered.size());
    while (unanswered.size() < window && !deferred.isEmpty()) {
      PartLaunch launch = deferred.remove();
      if (launch.state == PartLaunch.State.DEFERRED) {
        runner.accept(launch);
        unanswered.add(launch);
      }
    }
  }
}
