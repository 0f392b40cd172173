package dev.fenceline.client.internal.group;

import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.call.Ticker;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.OrderTimes;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The client's one view of which replicas of a group work, and of how fast the group is. */
public final class ReplicaHealth {
  /** Work for which the client relies on a single replica, until that fails at it. */
  public enum Duty {
    /** The leader replies to a committed batch. */
    REPLY,
    /** The leader relays launches and reads. */
    RELAY,
    /** A follower computes the hints that are assigned to it. */
    HINTS,
    /** A follower answers the pages of snapshots that are assigned to it. */
    SCANS
  }

  private final Ticker ticker;
  private final List<Connection> connections;
  private final Map<Duty, long[]> suspicionEndNanos = new EnumMap<>(Duty.class);
  private final long[] lastAnsweredIds = new long[Quorums.GROUP_SIZE];
  private final long[] lastAnswerNanos = new long[Quorums.GROUP_SIZE];
  private int activeMask;
  private int stalledMask;
  private long latencyNanos;
  private long lastLatencyNanos;
  private long roundTripNanos;
  private long claimedSyncNanos;
  private long lastProgressNanos;
  private long lastCommitNanos;
  private long lastCommittedSendNanos;
  private boolean isStalled;
  private int unansweredCount;
  private @Nullable Fork fork;

  ReplicaHealth(Ticker ticker, List<Connection> connections) {
    this.ticker = ticker;
    this.connections = connections;
    this.lastProgressNanos = ticker.getNowNanos();
    this.lastCommittedSendNanos = lastProgressNanos;
    this.lastCommitNanos = lastProgressNanos - Timing.QUORUM_TIMEOUT_NANOS;
    for (Duty duty : Duty.values()) {
      long[] endNanos = new long[Quorums.GROUP_SIZE];
      Arrays.fill(endNanos, lastProgressNanos);
      suspicionEndNanos.put(duty, endNanos);
    }
  }

  /** Returns how many replicas have announced themselves on their current connection. */
  public int getActiveCount() {
    return Integer.bitCount(activeMask);
  }

  /** Returns how many of the active replicas have announced that they work with a quorum. */
  int countVotingReplicas() {
    return Integer.bitCount(activeMask & ~stalledMask);
  }

  public boolean isConnected(int replicaIndex) {
    return connections.get(replicaIndex).isConnected();
  }

  /** Returns whether the group has stopped answering, or too few replicas are connected. */
  public boolean isQuorumInDoubt() {
    int connectedCount = 0;
    for (Connection connection : connections) {
      connectedCount += connection.isConnected() ? 1 : 0;
    }
    return connectedCount < Quorums.QUORUM || isStalled;
  }

  /** Returns whether this client has so many unanswered requests that they explain a delay. */
  public boolean isLoaded() {
    return unansweredCount > LeaderProbe.MAX_REQUEST_COUNT;
  }

  /** Returns why the group must not be used, or null if it is trusted. */
  public @Nullable FencelineException findDistrust() {
    return fork == null
        ? null
        : new FencelineException(FencelineException.Code.GROUP_DISTRUSTED, fork.formatAlarm());
  }

  /** Returns the mean time from sending a batch to its reply. */
  public long getLatencyNanos() {
    return latencyNanos;
  }

  /**
   * Returns the expected latency of a relayed launch or read: one round for the relay and three at
   * the read barrier, where a repeated request would wait again.
   */
  public long getRelayLatencyNanos() {
    return 4 * latencyNanos;
  }

  /**
   * Suspects the replicas in {@code replicaMask}. Of the followers with one duty it suspects at
   * most the number that can be faulty: if more are late, the group is overloaded.
   */
  public void suspectReplicas(Duty duty, int replicaMask) {
    long nowNanos = ticker.getNowNanos();
    long[] endNanos = Objects.requireNonNull(suspicionEndNanos.get(duty));
    for (int mask = replicaMask; mask != 0; mask &= mask - 1) {
      long suspectCount = Arrays.stream(endNanos).filter(end -> end - nowNanos > 0).count();
      boolean isFollowerDuty = duty == Duty.HINTS || duty == Duty.SCANS;
      if (!isFollowerDuty || suspectCount < Quorums.GROUP_SIZE - Quorums.QUORUM) {
        endNanos[Integer.numberOfTrailingZeros(mask)] = nowNanos + Timing.SUSPICION_NANOS;
      }
    }
  }

  /** Records that a replica has answered the launch {@code launchId}. Ids grow with time. */
  public void recordAnswer(int replicaIndex, long launchId, long nowNanos) {
    if (launchId > lastAnsweredIds[replicaIndex]) {
      lastAnsweredIds[replicaIndex] = launchId;
      lastAnswerNanos[replicaIndex] = nowNanos;
    }
  }

  /** Returns whether a replica has answered the launch {@code launchId} or a later one. */
  public boolean hasReachedLaunch(int replicaIndex, long launchId) {
    return lastAnsweredIds[replicaIndex] >= launchId;
  }

  /** Returns whether a replica is still working through the launches before {@code launchId}. */
  public boolean isBacklogged(int replicaIndex, long launchId) {
    return !connections.get(replicaIndex).isWritable()
        || (lastAnsweredIds[replicaIndex] != 0
            && lastAnsweredIds[replicaIndex] < launchId
            && ticker.getNowNanos() - lastAnswerNanos[replicaIndex] < Timing.QUORUM_TIMEOUT_NANOS);
  }

  boolean isActive(int replicaIndex) {
    return (activeMask & 1 << replicaIndex) != 0;
  }

  boolean isSuspected(Duty duty, int replicaIndex) {
    return Objects.requireNonNull(suspicionEndNanos.get(duty))[replicaIndex] - ticker.getNowNanos()
        > 0;
  }

  void setActive(int replicaIndex, boolean isActive) {
    activeMask = isActive ? activeMask | 1 << replicaIndex : activeMask & ~(1 << replicaIndex);
  }

  void setStalled(int replicaIndex, boolean isReplicaStalled) {
    stalledMask = (stalledMask & ~(1 << replicaIndex)) | (isReplicaStalled ? 1 << replicaIndex : 0);
  }

  @Nullable Fork getFork() {
    return fork;
  }

  void setFork(Fork newFork) {
    fork = newFork;
  }

  /** The cap on {@code sampleNanos} keeps one stall from lengthening the timeouts for long. */
  void recordLatency(long sampleNanos) {
    lastLatencyNanos = sampleNanos;
    latencyNanos +=
        (Math.min(sampleNanos, 2 * latencyNanos + Timing.TICK_NANOS) - latencyNanos) / 8;
  }

  /**
   * Takes the group's round trip and sync from a leader's reply. They are unproven, so they are
   * bounded. A saturated group's round trip includes its queues, so it must not raise the limit on
   * those while {@code hasWaitingCommits}.
   */
  void recordRoundTrip(OrderTimes times, boolean hasWaitingCommits) {
    if (times.getQuorumRoundTripUs() != 0) {
      roundTripNanos =
          Math.min(
              RoundTrip.toNanos(times.getQuorumRoundTripUs()),
              hasWaitingCommits && roundTripNanos != 0
                  ? roundTripNanos
                  : Timing.MAX_ROUND_TRIP_NANOS);
      claimedSyncNanos = RoundTrip.toNanos(times.getQuorumSyncUs());
    }
  }

  /** Returns the mean latency of a batch without the round trips of its two phases. */
  long getProcessingNanos() {
    return latencyNanos - 2 * roundTripNanos;
  }

  /**
   * Returns the part of a request's age that distance and slow disks explain, beyond what the fixed
   * limits on that age allow for. The slowest request, a launch, takes 4 round trips.
   */
  long getDistanceNanos() {
    return 4 * Math.max(0, roundTripNanos + getSyncNanos() - Timing.LOCAL_ROUND_TRIP_NANOS);
  }

  public long getSyncNanos() {
    return Math.min(claimedSyncNanos, Timing.MAX_SYNC_NANOS);
  }

  /** Returns the leader's claim as far as the last batch, which took 2 syncs, confirms it. */
  public long getConfirmedSyncNanos() {
    return Math.min(claimedSyncNanos, lastLatencyNanos / 2);
  }

  long getTargetDelayNanos() {
    return Timing.TARGET_DELAY_NANOS + getDistanceNanos();
  }

  /** Returns the mean latency, or the last batch's if that was longer. */
  long getRecentLatencyNanos() {
    return Math.max(latencyNanos, lastLatencyNanos);
  }

  void recordCommit(long sentAtNanos, long nowNanos) {
    lastCommitNanos = nowNanos;
    lastCommittedSendNanos += Math.max(0, sentAtNanos - lastCommittedSendNanos);
  }

  /** Returns whether a batch that was sent after {@code sentAtNanos} has been committed. */
  boolean isOvertaken(long sentAtNanos) {
    return lastCommittedSendNanos - sentAtNanos > 0;
  }

  boolean isCommitting(long nowNanos) {
    return nowNanos - lastCommitNanos < Math.max(Timing.QUORUM_TIMEOUT_NANOS, 2 * latencyNanos);
  }

  /**
   * Returns whether the current latency explains the age of a launch or a relayed read. Without a
   * recent commit that latency is stale.
   */
  boolean explainsAge(long ageNanos, long nowNanos) {
    return nowNanos - lastCommitNanos < Timing.MAX_TIMEOUT_NANOS
        && ageNanos < Timing.QUORUM_TIMEOUT_NANOS + getRelayLatencyNanos();
  }

  public void recordProgress(long nowNanos) {
    lastProgressNanos = nowNanos;
    isStalled = false;
  }

  /**
   * A group is stalled if a request is late, and it has completed none in that time. The interval
   * between a slow group's blocks is no stall.
   */
  void checkProgress(long nowNanos, int newUnansweredCount, long oldestAgeNanos) {
    unansweredCount = newUnansweredCount;
    isStalled =
        Math.min(oldestAgeNanos, nowNanos - lastProgressNanos)
            > Math.max(
                Timing.MIN_TIMEOUT_NANOS + getDistanceNanos(),
                Math.min(2 * latencyNanos, Timing.MAX_TIMEOUT_NANOS));
  }
}
