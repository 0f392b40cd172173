package dev.fenceline.client.internal.group;

import dev.fenceline.protocol.wire.OrderTimes;

/** When a batch was first sent, when its reply arrived, and the leader's stages between the two. */
public record RoundTrip(long sentNanos, long replyNanos, OrderTimes leaderTimes) {
  /** Discards {@code leaderTimes} if they exceed the round trip. */
  public RoundTrip {
    if (sumNanos(leaderTimes) > replyNanos - sentNanos) {
      leaderTimes = OrderTimes.getDefaultInstance();
    }
  }

  /** Converts a field of {@link OrderTimes}. */
  public static long toNanos(int unsignedMicros) {
    return Integer.toUnsignedLong(unsignedMicros) * 1000;
  }

  public long getNetworkNanos() {
    return replyNanos - sentNanos - sumNanos(leaderTimes);
  }

  private static long sumNanos(OrderTimes times) {
    return toNanos(times.getLeaderQueueUs())
        + toNanos(times.getPreparePhaseUs())
        + toNanos(times.getCommitPhaseUs());
  }
}
