package dev.fenceline.client.internal.group;

import dev.fenceline.client.internal.call.Ticker;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Request;
import java.util.LinkedHashMap;

/**
 * Keeps new commits in the client while a group has enough of its requests to stay busy. In the
 * group's queue they would lengthen every reservation, whose conflicts and timeouts then lower the
 * group's capacity. The limit is a credit plus what the group has answered in the target delay, so
 * a saturated group's latency settles at that delay plus the time for all credits. See
 * journal/overload-control.md.
 */
public final class CommitWindow {
  /** A commit that has sent no request yet. */
  public interface Waiter {
    void onWindowOpen();
  }

  /**
   * In cost units. A prompt group gives each client this credit, and the clients of any other
   * divide it.
   */
  public static final int CREDIT = 64;

  /** A small share gets more than its proportion, so that the shares converge. */
  private static final int CONCAVE_CREDIT = 16;

  /** A batch costs a leader far more than a request, so a late group gets few, large ones. */
  private static final int MAX_LATE_BATCH_COUNT = 2;

  /** Beyond this cost a queue adds no throughput, so only a part of the answers counts. */
  private static final int FULL_BLOCKS_COST = 192;

  private static final double LARGE_WINDOW_SHARE = 0.25;

  /** The client's share of the group is averaged over this many blocks with its results. */
  private static final int SHARE_BLOCK_COUNT = 4;

  private static final int MAX_SKIPPED_BLOCKS = 8;

  /** A request costs 1, and 1 more for each this many bytes of its parts. */
  private static final int PART_BYTES_PER_COST = 1024;

  private final Scheduler scheduler;
  private final Ticker ticker;
  private final ReplicaHealth health;

  /** The waiting commits and their arrival times, oldest first. */
  private final LinkedHashMap<Waiter, Long> waiters = new LinkedHashMap<>();

  private int unansweredCost;
  private int unansweredCount;
  private int batchCount;
  private long batchAgeNanos;

  /** The end of the time after a late request in which the group does not count as prompt. */
  private long promptAtNanos;

  /** This client's and the whole group's results, over the blocks of the last replies. */
  private double ownResultCount;

  private double groupResultCount;
  private long lastSequence;

  /** The cost that the group answers in the target delay, at its recent rate. */
  private double recentCost;

  private long decayNanos;
  private long lastPassNanos;
  private boolean isResumeScheduled;

  CommitWindow(Scheduler scheduler, Ticker ticker, ReplicaHealth health) {
    this.health = health;
    this.scheduler = scheduler;
    this.ticker = ticker;
    decayNanos = ticker.getNowNanos();
    promptAtNanos = decayNanos;
    lastPassNanos = decayNanos;
  }

  /** Returns whether a commit may start now. Otherwise it queues {@code waiter}. */
  public boolean passOrWait(Waiter waiter) {
    if (hasRoom()) {
      lastPassNanos = ticker.getNowNanos();
      return true;
    }
    waiters.put(waiter, ticker.getResponsiveNanos());
    return false;
  }

  public boolean hasRoom() {
    return waiters.isEmpty() && !awaitsBatches() && computeRoom() > 0;
  }

  public void removeWaiter(Waiter waiter) {
    waiters.remove(waiter);
  }

  /** Returns how long the group will probably take for a new request. */
  public long estimateLatencyNanos() {
    return Math.max(batchAgeNanos, health.getRecentLatencyNanos());
  }

  /** Returns this client's share of the group's recent results. */
  double getShare() {
    return Math.min(1, (ownResultCount + 1) / (groupResultCount + 1));
  }

  int getWaiterCount() {
    return waiters.size();
  }

  int getUnansweredCount() {
    return unansweredCount;
  }

  /** The ages are those of the oldest unanswered batch and launch. */
  void onTick(int newBatchCount, long newBatchAgeNanos, long launchAgeNanos) {
    batchCount = newBatchCount;
    batchAgeNanos = newBatchAgeNanos;
    if (Math.max(batchAgeNanos, launchAgeNanos / 2) > health.getTargetDelayNanos()) {
      promptAtNanos = ticker.getNowNanos() + Timing.STALL_NANOS;
    }
    scheduleResume();
  }

  /** Records a reply with {@code resultCount} results. The blocks before it count as its equals. */
  void recordReceipt(Receipt receipt, int resultCount) {
    long blockCount =
        Math.min(Math.max(0, receipt.getSequence() - lastSequence), MAX_SKIPPED_BLOCKS);
    if (blockCount > 0) {
      ownResultCount -= ownResultCount / SHARE_BLOCK_COUNT;
      groupResultCount -= groupResultCount / SHARE_BLOCK_COUNT;
    }
    lastSequence = receipt.getSequence();
    ownResultCount += resultCount;
    groupResultCount += (double) blockCount * receipt.getResultCount();
  }

  long getLongestWaitNanos() {
    return waiters.isEmpty() ? 0 : ticker.getResponsiveNanos() - waiters.values().iterator().next();
  }

  /**
   * Returns the request's cost, for {@link #removeRequest}. A read or an abort has none, since no
   * window limits them and they could otherwise take all the room.
   */
  int addRequest(Request request, int partByteCount) {
    int cost =
        request.hasRead() || request.hasAbort() ? 0 : 1 + partByteCount / PART_BYTES_PER_COST;
    unansweredCost += cost;
    unansweredCount++;
    return cost;
  }

  void removeRequest(int cost, boolean isAnswered) {
    unansweredCost -= cost;
    unansweredCount--;
    decayRecentCost();
    recentCost +=
        isAnswered ? (double) cost * health.getTargetDelayNanos() / getAveragingNanos() : 0;
    scheduleResume();
  }

  private void scheduleResume() {
    if (!waiters.isEmpty() && !isResumeScheduled) {
      isResumeScheduled = true;
      scheduler.execute(this::resumeWaiters);
    }
  }

  private void resumeWaiters() {
    isResumeScheduled = false;
    if (awaitsBatches()) {
      return;
    }
    // A resumed commit may send its request later, so the room is also counted down here.
    for (double room = computeRoom();
        room > 0 && !waiters.isEmpty();
        room = Math.min(room - 1, computeRoom())) {
      Waiter oldest = waiters.keySet().iterator().next();
      waiters.remove(oldest);
      lastPassNanos = ticker.getNowNanos();
      oldest.onWindowOpen();
    }
  }

  /** Requests that never wait here also form batches, so those delay a commit by one latency. */
  private boolean awaitsBatches() {
    long delayNanos = estimateLatencyNanos();
    return delayNanos > health.getTargetDelayNanos()
        && batchCount >= MAX_LATE_BATCH_COUNT
        && ticker.getNowNanos() - lastPassNanos < delayNanos;
  }

  private double computeRoom() {
    decayRecentCost();
    long targetNanos = health.getTargetDelayNanos();
    long delayNanos = estimateLatencyNanos();
    boolean isPrompt = delayNanos < targetNanos / 2 && ticker.getNowNanos() - promptAtNanos >= 0;
    double share = isPrompt ? 1 : getShare();
    double distanceShare = (double) health.getDistanceNanos() / targetNanos;
    double answeredCost =
        Math.min(recentCost, FULL_BLOCKS_COST + recentCost * (LARGE_WINDOW_SHARE + distanceShare));
    double credit = Math.max(share * CREDIT, Math.sqrt(share) * CONCAVE_CREDIT);
    return Math.ceil(credit + answeredCost) - unansweredCost;
  }

  private void decayRecentCost() {
    long nowNanos = ticker.getNowNanos();
    recentCost *= Math.exp(-(double) (nowNanos - decayNanos) / getAveragingNanos());
    decayNanos = nowNanos;
  }

  /** A block answers many requests at once, so their rate is averaged over several latencies. */
  private long getAveragingNanos() {
    return Math.max(health.getTargetDelayNanos(), 3 * health.getRecentLatencyNanos());
  }
}
