package dev.fenceline.client.internal.group;

import com.google.protobuf.ByteString;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.call.CallDeadline;
import dev.fenceline.client.internal.call.Dispatcher;
import dev.fenceline.client.internal.call.PendingCall;
import dev.fenceline.client.internal.call.Ticker;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.ZoneMoveRequest;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Holds the client's {@link ShardMap}, and follows an open zone move for the calls that it has
 * paused. One request at a time asks the source for all of them. A certified seal switches the map
 * before the membership log does.
 */
public final class ZoneRouter {
  private record Routing(ClusterConfig config, int sealedMoveId, ShardMap map) {}

  /** Lets a paused call end at its timeout, or when the client closes. */
  private final class RoutingWait extends PendingCall<Boolean> {
    private final int version;

    RoutingWait(int version) {
      this.version = version;
    }

    @Override
    protected void onStart() {
      awaitRouting(version, () -> complete(true));
    }

    @Override
    protected String describeWait() {
      return "the move of a zone";
    }
  }

  private final Membership membership;
  private final Scheduler scheduler;
  private final Ticker ticker;
  private final Dispatcher dispatcher;
  private final GroupSessions sessions;

  private final List<Runnable> listeners = new ArrayList<>();
  private List<Runnable> waiters = new ArrayList<>();
  private volatile Routing routing;
  private volatile int sealedMoveId;
  private Certificate seal = Certificate.getDefaultInstance();
  private int notifiedVersion;

  /** Set from the first waiter until the waiters resume. */
  private boolean isProbing;

  private @Nullable Submission pendingStep;
  private @Nullable Runnable delayedStep;
  private long stepDueNanos;

  public ZoneRouter(
      Environment environment, Ticker ticker, Dispatcher dispatcher, GroupSessions sessions) {
    this.membership = environment.membership();
    this.scheduler = environment.scheduler();
    this.ticker = ticker;
    this.dispatcher = dispatcher;
    ticker.addListener(this::onTick);
    this.sessions = sessions;

    ClusterConfig config = membership.getConfig();
    routing = new Routing(config, 0, config.getShardMap());
    notifiedVersion = routing.map().getVersion();
    membership.addListener(changed -> dispatcher.executeIfOpen(this::notifyIfChanged));
  }

  /** Returns the same instance until the configuration changes. Any thread may call this. */
  @SuppressWarnings("ReferenceEquality")
  public ShardMap getShardMap() {
    Routing current = routing;
    ClusterConfig config = membership.getConfig();
    int moveId = sealedMoveId;
    if (current.config() != config || current.sealedMoveId() != moveId) {
      current = new Routing(config, moveId, config.getShardMap().withCompletedMove(moveId));
      routing = current;
    }
    return current.map();
  }

  /** Runs {@code listener} after each change of the map's version. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Returns whether a group has refused a request because its zone is moving or has moved. */
  public static boolean isMoveFailure(@Nullable Throwable failure) {
    return (failure instanceof CompletionException ? failure.getCause() : failure)
            instanceof FencelineException refusal
        && refusal.getReasonCode().equals(ReasonCode.ZONE_IN_TRANSFER.name());
  }

  public static boolean isMoveRelease(Release release) {
    return release.getReason() == ReleaseReason.MOVING_ZONE
        || release.getReason() == ReleaseReason.MOVED_ZONE;
  }

  /**
   * Runs {@code call} with the current map, and again after each refusal by a move, until {@code
   * deadline}. Any thread may call this.
   */
  public <T> CompletableFuture<T> runRouted(
      CallDeadline deadline, Function<ShardMap, CompletableFuture<T>> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    runAttempt(call, result, deadline);
    return result;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private <T> void runAttempt(
      Function<ShardMap, CompletableFuture<T>> call,
      CompletableFuture<T> result,
      CallDeadline deadline) {
    ShardMap map = getShardMap();
    call.apply(map)
        .whenComplete(
            (value, failure) -> {
              if (failure == null) {
                result.complete(value);
              } else if (isMoveFailure(failure) && !deadline.hasPassed()) {
                CompletableFuture.completedFuture(new RoutingWait(map.getVersion()))
                    .thenCompose(wait -> dispatcher.startWaitStep(deadline, wait))
                    .thenRun(() -> runAttempt(call, result, deadline))
                    .exceptionally(
                        cause -> {
                          result.completeExceptionally(cause.getCause());
                          return null;
                        });
              } else {
                result.completeExceptionally(failure);
              }
            });
  }

  /**
   * Runs {@code waiter}, in a later task, once a request that a move has refused under {@code
   * version} of the map is worth repeating.
   */
  public void awaitRouting(int version, Runnable waiter) {
    if (version != getShardMap().getVersion()) {
      dispatcher.executeIfOpen(waiter);
      return;
    }
    waiters.add(waiter);
    if (!isProbing) {
      isProbing = true;
      probeMove();
    }
  }

  private void probeMove() {
    ZoneMove move = membership.getConfig().getShardMap().findOpenMove();
    if (move == null) {
      // The client or the refusing group lacks a change, which its peers are sending.
      scheduleStep(Timing.TICK_NANOS, this::resumeWaiters);
    } else if (move.id() == sealedMoveId) {
      submitStep(
          move.target(),
          createStep(move).setActivate(seal),
          (result, certificate) -> resumeWaiters());
    } else {
      submitStep(
          move.source(),
          createStep(move).setInspect(true),
          (result, certificate) -> onInspection(result.getZoneMove(), certificate));
    }
  }

  private void onInspection(ZoneMoveStatus status, Certificate certificate) {
    switch (status.getPhase()) {
      case ZONE_SEALED -> {
        seal = certificate;
        sealedMoveId = status.getMoveId();
        notifyIfChanged();
        resumeWaiters();
      }
      case ZONE_FROZEN -> scheduleStep(Timing.TICK_NANOS, this::probeMove);
      default -> scheduleStep(Timing.TICK_NANOS, this::resumeWaiters);
    }
  }

  private ZoneMoveRequest.Builder createStep(ZoneMove move) {
    return ZoneMoveRequest.newBuilder().setMoveId(move.id()).setNonce(sessions.createMessageId());
  }

  private void submitStep(
      int group, ZoneMoveRequest.Builder step, Submission.ResultHandler handler) {
    ByteString digest =
        Digests.computeDigest(Digests.Domain.ZONE_MOVE_REQUEST, step.build().toByteString());
    pendingStep =
        new Submission(
            Request.newBuilder().setZoneMove(step),
            List.of(),
            result -> result.getZoneMove().getRequestDigest().equals(digest),
            handler,
            (failure, isCertified) -> scheduleStep(Timing.MIN_TIMEOUT_NANOS, this::resumeWaiters));
    sessions.getSession(group).submitter.submitRequest(pendingStep, /* isUrgent= */ true);
  }

  private void scheduleStep(long delayNanos, Runnable step) {
    delayedStep = step;
    stepDueNanos = scheduler.getMonotonicNanos() + delayNanos;
    ticker.requestTick();
  }

  private boolean onTick(long nowNanos) {
    Runnable step = delayedStep;
    if (step != null && nowNanos - stepDueNanos >= 0) {
      delayedStep = null;
      step.run();
    }
    return delayedStep != null;
  }

  private void notifyIfChanged() {
    int version = getShardMap().getVersion();
    if (version != notifiedVersion) {
      notifiedVersion = version;
      resumeWaiters();
      listeners.forEach(Runnable::run);
    }
  }

  private void resumeWaiters() {
    if (pendingStep != null) {
      pendingStep.cancel();
    }
    delayedStep = null;
    isProbing = false;
    List<Runnable> resumed = waiters;
    waiters = new ArrayList<>();
    resumed.forEach(dispatcher::executeIfOpen);
  }
}
