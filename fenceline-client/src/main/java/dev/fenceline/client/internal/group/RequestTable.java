package dev.fenceline.client.internal.group;

import dev.fenceline.client.internal.call.Ticker;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.Receipt;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One group's unanswered requests, and the one rule that repeats them: after a timeout a request
 * goes directly to all 7 replicas, and its timeout doubles. Of the requests that wait in one queue,
 * only one is repeated, since copies of the others would slow an overloaded group further. See
 * journal/bug-overload-collapse.md.
 */
public final class RequestTable {

  private final Ticker ticker;
  private final GroupView view;
  private final ReplicaHealth health;
  private final Router router;
  private final AdmissionWindow admission;
  private final CommitWindow commitWindow;
  private final Map<Object, PendingRequest> requestsById = new LinkedHashMap<>();
  private int deferredResendMask;
  private @Nullable Long leaderBypassNanos;

  RequestTable(
      Ticker ticker,
      GroupView view,
      ReplicaHealth health,
      Router router,
      AdmissionWindow admission,
      CommitWindow commitWindow) {
    this.ticker = ticker;
    this.view = view;
    this.health = health;
    this.router = router;
    this.admission = admission;
    this.commitWindow = commitWindow;
  }

  /** Sends a request for the replicas' own answers directly, and tracks it. */
  public void sendRequest(long id, PendingRequest request) {
    addRequest(id, request, Route.DIRECT);
    request.sendToAllReplicas();
  }

  /** Tracks a request for the replicas' own answers, which the caller has sent on {@code route}. */
  public void addRequest(Object id, PendingRequest request, Route route) {
    long marginNanos = route == Route.RELAY ? health.getRelayLatencyNanos() : 0;
    addRequest(
        id,
        request,
        route,
        Math.min(Timing.QUORUM_TIMEOUT_NANOS + marginNanos, Timing.MAX_TIMEOUT_NANOS));
  }

  void addRequest(Object id, PendingRequest request, Route route, long timeoutNanos) {
    request.route = route;
    request.relaySequence = router.getLastRelaySequence();
    request.sentAtNanos = ticker.getNowNanos();
    request.timeoutNanos = timeoutNanos;
    request.addedAtNanos = ticker.getResponsiveNanos();
    request.retryAtNanos = request.addedAtNanos + timeoutNanos;
    requestsById.put(id, request);
    ticker.requestTick();
  }

  /** Returns the time since {@code request} was sent, without the client's own lag. */
  public long getAgeNanos(PendingRequest request) {
    return ticker.getResponsiveNanos() - request.addedAtNanos;
  }

  public void removeRequest(Object id) {
    requestsById.remove(id);
  }

  /** Records that the group has answered {@code count} ordered requests. */
  void recordAnswers(int count, long nowNanos) {
    admission.recordAnswers(count);
    health.recordProgress(nowNanos);
  }

  void recordReceipt(Receipt receipt, int resultCount) {
    commitWindow.recordReceipt(receipt, resultCount);
  }

  double getShare() {
    return commitWindow.getShare();
  }

  int countWaitingCommits() {
    return commitWindow.getWaiterCount();
  }

  @Nullable PendingRequest findRequest(Object id) {
    return requestsById.get(id);
  }

  /** Returns a copy, since a request's callback may add or remove requests. */
  List<PendingRequest> listRequests() {
    return new ArrayList<>(requestsById.values());
  }

  /** Waits for a new epoch, which copies sent to the followers would only delay. */
  void onLeaderDisconnected() {
    if (leaderBypassNanos == null) {
      leaderBypassNanos = ticker.getResponsiveNanos() + Timing.LEADER_CHANGE_NANOS;
      ticker.requestTick();
    }
  }

  /**
   * Restarts the timeouts, so that no delay under its predecessor counts against the new leader.
   */
  void onEpochChanged() {
    leaderBypassNanos = null;
    for (PendingRequest request : requestsById.values()) {
      request.addedAtNanos = ticker.getResponsiveNanos();
      request.retryAtNanos = request.addedAtNanos + request.timeoutNanos;
      if (request.route == Route.RELAY) {
        // Each replica's notice causes a direct copy.
        request.route = Route.DIRECT;
      }
    }
  }

  /** Sends to all 7 replicas the requests that depend on {@code failedRoute}. */
  private void bypassRoute(Route failedRoute, long minRelaySequence) {
    for (PendingRequest request : requestsById.values()) {
      if (request.route == failedRoute && request.relaySequence >= minRelaySequence) {
        request.switchToDirectRoute();
        request.retryAtNanos = ticker.getResponsiveNanos() + request.timeoutNanos;
      }
    }
  }

  /**
   * Bypasses the relay for the pending requests from {@code minRelaySequence} on, and for new ones
   * while it is suspected.
   */
  void suspendRelay(long minRelaySequence) {
    if (view.getLeaderIndex() != GroupView.NO_REPLICA) {
      health.suspectReplicas(ReplicaHealth.Duty.RELAY, 1 << view.getLeaderIndex());
    }
    bypassRoute(Route.RELAY, minRelaySequence);
  }

  /** Resends what a replica should hold, since it may have dropped it. */
  void resendRequests(int replicaIndex) {
    for (PendingRequest request : requestsById.values()) {
      if (request.route != Route.LEADER || replicaIndex == view.getLeaderIndex()) {
        request.sendToReplica(replicaIndex);
      }
    }
  }

  void resendRequestsAtNextTick(int replicaIndex) {
    deferredResendMask |= 1 << replicaIndex;
    ticker.requestTick();
  }

  boolean onTick(long nowNanos) {
    requestsById.values().removeIf(request -> !request.isPending());
    for (; deferredResendMask != 0; deferredResendMask &= deferredResendMask - 1) {
      resendRequests(Integer.numberOfTrailingZeros(deferredResendMask));
    }
    if (leaderBypassNanos != null && ticker.getResponsiveNanos() - leaderBypassNanos >= 0) {
      leaderBypassNanos = null;
      bypassRoute(Route.RELAY, 0);
      bypassRoute(Route.LEADER, 0);
    }
    int launchCount = 0;
    long batchAgeNanos = 0;
    long launchAgeNanos = 0;
    long responsiveNanos = ticker.getResponsiveNanos();
    int batchCount = 0;
    for (PendingRequest request : listRequests()) {
      long ageNanos = responsiveNanos - request.addedAtNanos;
      request.onTick(ageNanos);
      int count = request.countUnanswered();
      boolean isQueued;
      if (request instanceof SentBatch batch) {
        isQueued = batch.isQueued(batchCount > 0, ageNanos, nowNanos);
        batchCount++;
        batchAgeNanos = Math.max(batchAgeNanos, count > 0 ? ageNanos : 0);
      } else {
        launchCount += count;
        launchAgeNanos = Math.max(launchAgeNanos, count > 0 ? ageNanos : 0);
        isQueued = request.isPacedByCommits() && health.explainsAge(ageNanos, nowNanos);
      }
      if (isQueued || responsiveNanos - request.retryAtNanos < 0) {
        continue;
      }
      if (request.route == Route.RELAY && count > 0) {
        retransmitRequest(request, nowNanos);
        suspendRelay(0);
      } else if (request.route != Route.RELAY
          // Liars can make a lost request seem answered, so the budget may only delay its copy.
          || ageNanos >= Timing.MAX_TIMEOUT_NANOS
          || router.tryBypassRelay(1)) {
        retransmitRequest(request, nowNanos);
      }
    }
    commitWindow.onTick(batchCount, batchAgeNanos, launchAgeNanos);
    var backlog =
        new AdmissionWindow.Backlog(
            commitWindow.getWaiterCount() + commitWindow.getUnansweredCount(),
            Math.max(batchAgeNanos, commitWindow.getLongestWaitNanos()),
            launchCount,
            launchAgeNanos);
    health.checkProgress(nowNanos, backlog.getCount(), Math.max(batchAgeNanos, launchAgeNanos));
    boolean hasWindow = admission.updateWindow(nowNanos, backlog, health.getDistanceNanos());
    return hasWindow
        || leaderBypassNanos != null
        || !requestsById.isEmpty()
        || backlog.getCount() > 0;
  }

  private void retransmitRequest(PendingRequest request, long nowNanos) {
    request.onTimeout(nowNanos);
    request.hasTimedOut = true;
    request.timeoutNanos = Math.min(2 * request.timeoutNanos, Timing.MAX_TIMEOUT_NANOS);
    request.retryAtNanos = ticker.getResponsiveNanos() + request.timeoutNanos;
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      if (request.route != Route.DIRECT || request.mayBeLost(index)) {
        request.sendToReplica(index);
      }
    }
    request.route = Route.DIRECT;
  }
}
