package dev.fenceline.client.internal.decision;

import dev.fenceline.client.internal.group.CommitWindow;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Passes a commit's first attempt through its groups' windows, in ascending order of group. */
final class WindowAdmission {
  private @Nullable CommitWindow awaitedWindow;
  private int lastGroup = -1;

  /** Returns whether all windows are passed. Otherwise {@code waiter} is queued in the next one. */
  boolean passWindows(Attempts attempts, BitSet groups, CommitWindow.Waiter waiter) {
    while (awaitedWindow == null && groups.length() > lastGroup + 1) {
      lastGroup = groups.nextSetBit(lastGroup + 1);
      CommitWindow window = attempts.getCommitWindow(lastGroup);
      awaitedWindow = window.passOrWait(waiter) ? null : window;
    }
    return awaitedWindow == null;
  }

  /** A pass is void unless the attempt follows at once. */
  void reset() {
    lastGroup = -1;
  }

  boolean isWaiting() {
    return awaitedWindow != null;
  }

  int getLastGroup() {
    return lastGroup;
  }

  void removeWaiter(CommitWindow.Waiter waiter) {
    if (awaitedWindow != null) {
      awaitedWindow.removeWaiter(waiter);
      awaitedWindow = null;
    }
  }
}
