package dev.fenceline.client.internal.decision;

import com.google.protobuf.ByteString;
import dev.fenceline.client.internal.call.Ticker;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.client.internal.group.GroupSession;
import dev.fenceline.client.internal.group.ReplicaHealth;
import dev.fenceline.client.internal.group.Route;
import dev.fenceline.client.internal.group.Router;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.runtime.TokenBucket;
import dev.fenceline.protocol.wire.Frame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends one group's launches and withdrawals, and chooses their route and who computes hints. */
final class LaunchSender {
  /** How a frame travels while the relay is available, from the cheapest to the fastest. */
  enum Priority {
    DEFERRED,
    URGENT,
    DIRECT
  }

  private record Withdrawal(ByteString branchId, long dueNanos) {}

  // A leader sends 6 copies of what it relays, so launches above this rate go directly. The burst
  // covers those that accumulate while the client is paused. Both are below the leader's limits.
  private static final int RELAYED_BYTES_PER_SECOND = 2 << 20;
  private static final int RELAYED_BURST_BYTES = 768 << 10;

  /** Direct frames count too, so that a rate above the limit stays off the relay. */
  private final TokenBucket relayBytes;

  private final Ticker ticker;
  private final GroupSession session;
  private final ArrayDeque<Withdrawal> withdrawals = new ArrayDeque<>();

  /**
   * A frame of this many launches asks only 3 followers for hints. Smaller frames come from a load
   * at which hints cost little, and any 5 replies are sooner. See journal/saturation.md.
   */
  private final long assignedHintLaunchCount;

  private @Nullable SentLaunches latestRequest;

  LaunchSender(Scheduler clock, Ticker ticker, GroupSession session, long assignedHintLaunchCount) {
    this.relayBytes = new TokenBucket(clock, RELAYED_BYTES_PER_SECOND, RELAYED_BURST_BYTES);
    this.ticker = ticker;
    this.session = session;
    this.assignedHintLaunchCount = assignedHintLaunchCount;
  }

  boolean canRelay() {
    return relayBytes.hasTokens(0) && session.router.isRelayAvailable();
  }

  boolean hasLaterUnansweredFrame(SentLaunches request) {
    return latestRequest != null
        && !latestRequest.equals(request)
        && latestRequest.countUnanswered() > 0;
  }

  void addWithdrawal(ByteString branchId) {
    withdrawals.add(new Withdrawal(branchId, ticker.getNowNanos() + Timing.WITHDRAWAL_DELAY_NANOS));
    ticker.requestTick();
  }

  /** Returns whether a withdrawal remains. */
  boolean onTick(long nowNanos) {
    // Withdrawals normally share a frame with launches. They get their own after a second delay.
    if (!withdrawals.isEmpty()
        && nowNanos - withdrawals.element().dueNanos() > Timing.WITHDRAWAL_DELAY_NANOS) {
      sendLaunches(List.of(), nowNanos, Priority.DEFERRED);
    }
    return !withdrawals.isEmpty();
  }

  void flushWithdrawals() {
    List<ByteString> ids = pollWithdrawals(ticker.getNowNanos() + Timing.WITHDRAWAL_DELAY_NANOS);
    LaunchFrames.packFrames(List.of(), ids, 0).forEach(session.router::broadcastFrame);
  }

  /** Sends launches to all 7 replicas, with the withdrawals that are due at {@code nowNanos}. */
  void sendLaunches(List<PartLaunch> launches, long nowNanos, Priority priority) {
    List<ByteString> withdrawnIds = pollWithdrawals(nowNanos);
    Router router = session.router;
    int hintMask =
        launches.size() < assignedHintLaunchCount
            ? Router.ALL_REPLICAS
            : router.selectFollowers(ReplicaHealth.Duty.HINTS);
    launches.forEach(launch -> launch.assignHints(hintMask));
    List<Frame> frames =
        LaunchFrames.packFrames(launches, withdrawnIds, Router.ALL_REPLICAS & ~hintMask);
    frames.forEach(frame -> relayBytes.takeTokens(frame.getSerializedSize()));
    boolean isRelayed = false;
    for (Frame frame : frames) {
      if (priority != Priority.DIRECT
          && canRelay()
          && router.relayFrame(Router.ALL_REPLICAS, frame, priority == Priority.URGENT)) {
        isRelayed = true;
      } else {
        router.broadcastFrame(frame);
      }
    }
    if (!launches.isEmpty()) {
      var request = new SentLaunches(session, this, launches);
      latestRequest = request;
      launches.forEach(launch -> launch.request = request);
      session.requests.addRequest(
          /* id= */ request, request, isRelayed ? Route.RELAY : Route.DIRECT);
    }
  }

  private List<ByteString> pollWithdrawals(long nowNanos) {
    List<ByteString> branchIds = new ArrayList<>();
    while (!withdrawals.isEmpty() && nowNanos - withdrawals.element().dueNanos() >= 0) {
      branchIds.add(withdrawals.remove().branchId());
    }
    return branchIds;
  }
}
