package dev.fenceline.client.internal.group;

import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.runtime.TokenBucket;

/**
 * Decides which overdue requests of one kind are retransmitted to one group. Connections and
 * replicas keep requests in order, so a request is probably lost if a later one has been answered,
 * and probably queued otherwise. Copies of queued requests would slow an overloaded group further,
 * so only a few are sent, as probes. See journal/bug-overload-collapse.md.
 */
public final class LossDetector {
  private static final int PROBE_REQUESTS_PER_SECOND = 32;
  private static final int PROBE_BURST_REQUESTS = 64;

  /** So frames of any size get 4 probes a second, from which followers time a faulty leader. */
  private static final int MAX_PROBE_COST = 8;

  private final TokenBucket probes;

  /** When the latest of the answered requests was first sent. */
  private long answeredSendNanos;

  LossDetector(Scheduler clock) {
    probes = new TokenBucket(clock, PROBE_REQUESTS_PER_SECOND, PROBE_BURST_REQUESTS);
    answeredSendNanos = clock.getMonotonicNanos();
  }

  public void recordAnswer(long sentAtNanos) {
    answeredSendNanos += Math.max(0, sentAtNanos - answeredSendNanos);
  }

  /** Returns whether a request that was sent after {@code sentAtNanos} has been answered. */
  boolean isOvertaken(long sentAtNanos) {
    return answeredSendNanos - sentAtNanos > 0;
  }

  /** Returns whether {@code request} is lost, or else takes a probe for it if one is available. */
  public boolean tryRetransmit(PendingRequest request) {
    int unansweredCount = request.countUnanswered();
    return (unansweredCount > 0 && isOvertaken(request.lastCopyNanos))
        || probes.tryTakeTokens(Math.max(1, Math.min(unansweredCount, MAX_PROBE_COST)));
  }
}
