package dev.fenceline.client.stream;

import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.FailoverAction;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.FailoverUpdate;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tracks whether this process is the active instance of a shared consumer in one group, and decides
 * when it takes over. An idle group has no heartbeats, so a standby waits for unfinished work.
 */
public final class FailoverRole {
  /** An active instance with unfinished work sends an update at least this often. */
  public static final long HEARTBEAT_INTERVAL_MS = 1_000;

  /** After this time without an update, a standby checks that the group orders requests. */
  private static final long SILENCE_TIMEOUT_MS = 3_000;

  /** The time that the active instance then has, in case it was the group that had stalled. */
  private static final long GRACE_PERIOD_MS = 2_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final Environment environment;
  private final int sharedConsumer;
  private long instanceId;
  private @Nullable FailoverState state;

  /** The active instance at this process's start, if it had the same keys, or 0. */
  private long predecessorId;

  private long readTimeMs = NEVER;
  private long takeoverTimeMs = NEVER;

  public FailoverRole(Environment environment, int sharedConsumer) {
    this.environment = environment;
    this.sharedConsumer = sharedConsumer;
    this.instanceId = environment.random().nextLong() | 1;
  }

  /** Makes this process a new instance, which gives up the claims of the previous one. */
  void renewInstanceId() {
    if (isActive()) {
      predecessorId = instanceId;
    }
    instanceId = environment.random().nextLong() | 1;
  }

  /** Returns the newest certified state, or null before the first. */
  public @Nullable FailoverState findState() {
    return state;
  }

  public boolean isActive() {
    return state != null && state.getInstanceId() == instanceId;
  }

  /** Takes the result of one of this process's updates, which has shown that the group is live. */
  public void onOwnResult(FailoverState certified) {
    if (state == null
        && certified.getActiveConsumer() == environment.keyring().getPrincipal().index()) {
      predecessorId = certified.getInstanceId();
    }
    adoptState(certified);
    if (getTimeMs() >= readTimeMs && takeoverTimeMs == NEVER) {
      takeoverTimeMs = getTimeMs() + GRACE_PERIOD_MS;
    }
  }

  /**
   * Takes a state from the stream, which may be old or that of another shared consumer. The group
   * may have selected one with another index than the requested one.
   */
  public void onStreamState(FailoverState certified) {
    if (state != null && certified.getSharedConsumer() == state.getSharedConsumer()) {
      adoptState(certified);
    }
  }

  /** Returns the action that is due for an instance that is not active, or null. */
  public @Nullable FailoverAction selectStandbyAction(boolean hasWork) {
    if (state == null) {
      return FailoverAction.FAILOVER_READ;
    }
    if (!hasWork) {
      resetTimeout();
      return null;
    }
    if (state.getInstanceId() == 0
        || state.getInstanceId() == predecessorId
        || getTimeMs() >= takeoverTimeMs) {
      return FailoverAction.FAILOVER_TAKE_OVER;
    }
    readTimeMs = Math.min(readTimeMs, getTimeMs() + SILENCE_TIMEOUT_MS);
    return getTimeMs() >= readTimeMs && takeoverTimeMs == NEVER
        ? FailoverAction.FAILOVER_READ
        : null;
  }

  /** Starts an update that applies only to the state that this process knows. */
  public FailoverUpdate.Builder startUpdate(FailoverAction action) {
    FailoverState known = Objects.requireNonNullElse(state, FailoverState.getDefaultInstance());
    return FailoverUpdate.newBuilder()
        .setSharedConsumer(sharedConsumer)
        .setInstanceId(instanceId)
        .setAction(action)
        .setRestartEpoch(known.getRestartEpoch())
        .setRevision(known.getRevision());
  }

  public long getTimeMs() {
    return Math.floorDiv(environment.scheduler().getMonotonicNanos(), 1_000_000);
  }

  private void adoptState(FailoverState certified) {
    if (state == null
        || certified.getRestartEpoch() > state.getRestartEpoch()
        || (certified.getRestartEpoch() == state.getRestartEpoch()
            && certified.getRevision() > state.getRevision())) {
      state = certified;
      resetTimeout();
    }
  }

  private void resetTimeout() {
    readTimeMs = NEVER;
    takeoverTimeMs = NEVER;
  }
}
