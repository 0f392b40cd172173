package dev.fenceline.client.internal.group;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;

/**
 * Limits the pages of snapshots that a client has in flight in one group. Replicas pace pages, so
 * further ones would time out in their queues, and then cost the work of all replicas instead of 3.
 */
public final class ScanWindow {
  private static final int MAX_PAGE_COUNT = 4;

  private final Set<Runnable> sentPages = new HashSet<>();
  private final Deque<Runnable> waitingPages = new ArrayDeque<>();
  private boolean isSending;

  /** Runs {@code sender} now, or once earlier pages have been removed. */
  public void addPage(Runnable sender) {
    waitingPages.add(sender);
    sendPages();
  }

  /** Removes a page, whether or not it was sent or removed before. */
  public void removePage(Runnable sender) {
    if (sentPages.remove(sender)) {
      sendPages();
    } else {
      waitingPages.remove(sender);
    }
  }

  /** A sender can fail its page at once, which must not recurse through the queue. */
  private void sendPages() {
    if (isSending) {
      return;
    }
    isSending = true;
    while (sentPages.size() < MAX_PAGE_COUNT && !waitingPages.isEmpty()) {
      Runnable sender = waitingPages.remove();
      sentPages.add(sender);
      sender.run();
    }
    isSending = false;
  }
}
