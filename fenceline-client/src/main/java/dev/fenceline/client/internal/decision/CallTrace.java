package dev.fenceline.client.internal.decision;

import dev.fenceline.client.CommitTrace;
import dev.fenceline.client.internal.group.RoundTrip;
import dev.fenceline.protocol.wire.OrderTimes;

/** The instants of a commit call. {@code queuedNanos} and {@code trip} are its last request's. */
record CallTrace(
    long startNanos, long firstAttemptNanos, long queuedNanos, RoundTrip trip, long endNanos)
    implements CommitTrace {
  @Override
  public long getNanos(Stage stage) {
    OrderTimes leaderTimes = trip.leaderTimes();
    return switch (stage) {
      case LAUNCH_WAIT -> firstAttemptNanos - startNanos;
      case EARLIER_ROUNDS -> queuedNanos - firstAttemptNanos;
      case CLIENT_QUEUE -> trip.sentNanos() - queuedNanos;
      case LEADER_QUEUE -> RoundTrip.toNanos(leaderTimes.getLeaderQueueUs());
      case PREPARE_PHASE -> RoundTrip.toNanos(leaderTimes.getPreparePhaseUs());
      case COMMIT_PHASE -> RoundTrip.toNanos(leaderTimes.getCommitPhaseUs());
      case NETWORK -> trip.getNetworkNanos();
      case VERIFICATION -> endNanos - trip.replyNanos();
    };
  }
}
