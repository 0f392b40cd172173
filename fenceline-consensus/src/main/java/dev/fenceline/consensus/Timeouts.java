package dev.fenceline.consensus;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * The failure detector's clock and timeouts. They adapt to what the leader cannot influence: this
 * replica's own stalls and voting latency, the round trips and syncs within a quorum, and the
 * clients' load. So a leader cannot raise its own timeout by being slow. If those estimates are too
 * low for 3 leaders in a row, a {@link TimeoutBackoff} extends the commit timeout.
 */
final class Timeouts {
  private static final int TICKS_PER_TIMEOUT = 7;
  private static final int TICKS_PER_BUSY_TIMEOUT = 3;
  private static final int GAP_MULTIPLE = 4;
  private static final long MAX_SAMPLE_NANOS = 1_000_000_000;

  /** Until this many blocks have committed, hosts are assumed to be loading and compiling code. */
  private static final int WARM_UP_BLOCK_COUNT = 128;

  /** The clients' windows hold a saturated leader's delay below this time. */
  private static final long SATURATED_DELAY_NANOS = 1_000_000_000;

  private static final int ROUND_TRIP_RISE_TICKS = 128;

  /** An epoch's first block takes 3 syncs and 3 round trips, and a sync may wait for another. */
  private static final int BACKOFF_MAXIMUM_ROUNDS = 8;

  final ClientLoad load = new ClientLoad();

  private final TimeoutBackoff backoff = new TimeoutBackoff();
  private final long baseNanos;
  private final long maximumNanos;
  private final long slowMarginNanos;
  private final long pacingNanos;
  private final long proofDelayNanos;
  private final List<Peer> peers;
  private final Supplier<List<Peer>> heardPeerSupplier;
  private final SyncLatency syncLatency;
  private final long[] recentTickNanos = new long[TICKS_PER_TIMEOUT];
  private int oldestTickIndex;
  private long lastTickNanos;
  private long activeNanos;
  private long peakDelayNanos;
  private long meanLagNanos;
  private long roundTripNanos;
  private long steadyRoundTripNanos;
  private long votingRoundTripNanos;
  private long groupRoundTripNanos;
  private long quorumSyncLatencyNanos;
  private long quorumMaximumNanos;
  private long backoffMaximumNanos;
  private long remainingWarmUpBlockCount = WARM_UP_BLOCK_COUNT;

  Timeouts(
      ClusterConfig config,
      List<Peer> peers,
      Supplier<List<Peer>> heardPeerSupplier,
      SyncLatency syncLatency) {
    this.syncLatency = syncLatency;
    baseNanos = config.getSetting(Setting.LEADER_TIMEOUT_MS) * 1_000_000;
    maximumNanos =
        Math.max(baseNanos, config.getSetting(Setting.MAX_LEADER_TIMEOUT_MS) * 1_000_000);
    quorumMaximumNanos = maximumNanos;
    backoffMaximumNanos = maximumNanos;
    slowMarginNanos = config.getSetting(Setting.SLOW_LEADER_MARGIN_MS) * 1_000_000;
    // A commit gets 6 rounds, and its proof may wait for one interval of the greatest length.
    pacingNanos =
        config.getSetting(Setting.MAX_BLOCK_INTERVAL_US)
            * 1_000
            * Limits.MAX_BLOCK_INTERVAL_MULTIPLE
            / 6;
    proofDelayNanos =
        (config.getSetting(Setting.COMMIT_PROOF_DELAY_US)
                + config.getSetting(Setting.COMMIT_PROOF_INTERVAL_US))
            * 1_000;
    this.peers = peers;
    this.heardPeerSupplier = heardPeerSupplier;
  }

  long getTickNanos() {
    return baseNanos / TICKS_PER_TIMEOUT;
  }

  /** Returns a clock that advances only while this replica runs, so its stalls accuse nobody. */
  long getActiveNanos() {
    return activeNanos;
  }

  /**
   * Returns how long a message may have waited for this replica to read it: the real duration of
   * its last {@code leader_timeout_ms} of ticks, which includes its stalls.
   */
  long getMaxReadDelayNanos(long nowNanos) {
    return nowNanos - recentTickNanos[oldestTickIndex];
  }

  void startClock(long nowNanos) {
    Arrays.fill(recentTickNanos, nowNanos);
    lastTickNanos = nowNanos;
  }

  void onTick(long nowNanos) {
    long elapsedNanos = nowNanos - lastTickNanos;
    lastTickNanos = nowNanos;
    recentTickNanos[oldestTickIndex] = nowNanos;
    oldestTickIndex = (oldestTickIndex + 1) % recentTickNanos.length;
    activeNanos += Math.min(elapsedNanos, getTickNanos() * 3 / 2);
    peakDelayNanos -= peakDelayNanos / 16;
    recordDelay(elapsedNanos - getTickNanos());
    meanLagNanos +=
        (Math.clamp(elapsedNanos - getTickNanos(), 0, MAX_SAMPLE_NANOS) - meanLagNanos) / 16;
    load.onTick(getTickNanos());
    updateQuorumLatencies();
  }

  /**
   * A commit needs 5 replicas that each hear 4 peers, so it takes the fourth smallest round trip of
   * the voting peers, and the fourth smallest of their claimed round trips and syncs. While at most
   * 2 members are absent or lying, each value is at most an honest peer's.
   */
  private void updateQuorumLatencies() {
    roundTripNanos = selectQuorumValue(peers, peer -> peer.roundTripNanos);
    steadyRoundTripNanos =
        steadyRoundTripNanos == 0 || roundTripNanos < steadyRoundTripNanos
            ? roundTripNanos
            : steadyRoundTripNanos
                + (roundTripNanos - steadyRoundTripNanos) / ROUND_TRIP_RISE_TICKS;
    List<Peer> heardPeers = heardPeerSupplier.get();
    List<Peer> votingPeers = heardPeers.stream().filter(peer -> peer.claimsToVote).toList();
    votingRoundTripNanos = selectQuorumValue(votingPeers, peer -> peer.roundTripNanos);
    long claimedNanos = selectQuorumValue(votingPeers, peer -> peer.claimedVotingRoundTripNanos);
    groupRoundTripNanos = Math.max(roundTripNanos, Math.max(votingRoundTripNanos, claimedNanos));
    quorumSyncLatencyNanos = selectQuorumValue(votingPeers, Timeouts::getBoundedSyncLatencyNanos);
    quorumMaximumNanos =
        Math.max(
            maximumNanos, BACKOFF_MAXIMUM_ROUNDS * (quorumSyncLatencyNanos + groupRoundTripNanos));
    backoffMaximumNanos = Math.max(quorumMaximumNanos, computeBackoffMaximumNanos(heardPeers));
  }

  /**
   * Returns the cap on a backoff. It covers the round that a quorum needs, which no liar can raise.
   * A member that casts no vote may hide a slower one, but that one may also be lying, so the
   * slowest member raises the cap to at most 1.5 times {@code max_leader_timeout_ms}.
   */
  private long computeBackoffMaximumNanos(List<Peer> heardPeers) {
    long quorumSyncNanos =
        Math.max(
            getSyncLatencyNanos(),
            selectQuorumValue(heardPeers, peer -> peer.claimedSyncLatencyNanos));
    long slowestNanos = 0;
    for (Peer peer : heardPeers) {
      long linkNanos = Math.max(peer.roundTripNanos, peer.claimedVotingRoundTripNanos);
      slowestNanos = Math.max(slowestNanos, peer.claimedSyncLatencyNanos + linkNanos);
    }
    return Math.max(
        BACKOFF_MAXIMUM_ROUNDS * (quorumSyncNanos + groupRoundTripNanos),
        Math.clamp(BACKOFF_MAXIMUM_ROUNDS * slowestNanos, maximumNanos, maximumNanos * 3 / 2));
  }

  private static long getBoundedSyncLatencyNanos(Peer peer) {
    return Math.min(peer.claimedSyncLatencyNanos, SyncLatency.OVERDUE_NANOS);
  }

  /** Returns the fourth smallest value, or 0 if there are fewer than 4 {@code candidates}. */
  private static long selectQuorumValue(List<Peer> candidates, ToLongFunction<Peer> getValue) {
    return candidates.stream()
        .mapToLong(getValue)
        .sorted()
        .skip(Quorums.QUORUM - 2)
        .findFirst()
        .orElse(0);
  }

  /** Records how long this replica took to run a due timer, or to make a vote durable. */
  void recordDelay(long delayNanos) {
    peakDelayNanos = Math.max(peakDelayNanos, Math.min(delayNanos, MAX_SAMPLE_NANOS));
  }

  /** Records that this replica's own timers find the leader too slow. */
  void recordTimeout() {
    backoff.recordTimeout();
  }

  void recordEpochEnd(int leaderIndex, long uncommittedEpochCount) {
    backoff.recordEpochEnd(leaderIndex, uncommittedEpochCount, activeNanos);
  }

  void recordCommitLatency(long latencyNanos, boolean isPersistentlySlow) {
    backoff.recordLatency(
        latencyNanos, getUndoubledTimeoutNanos(), isPersistentlySlow, activeNanos);
  }

  /** Returns whether persistent delay is excused, because the last leaders were no faster. */
  boolean isBackoffInEffect() {
    return backoff.isInEffect(activeNanos);
  }

  boolean isHeavilyLoaded() {
    return load.getVolumeFactor() > 1;
  }

  void recordCommittedBlocks(long blockCount) {
    remainingWarmUpBlockCount = Math.max(0, remainingWarmUpBlockCount - blockCount);
  }

  /** Returns the mean lateness of this replica's timers. */
  long getMeanLagNanos() {
    return meanLagNanos;
  }

  long getQuorumRoundTripNanos() {
    return roundTripNanos;
  }

  /** Returns that round trip without short-lived queues: it falls at once, and rises slowly. */
  long getSteadyRoundTripNanos() {
    return steadyRoundTripNanos;
  }

  long getVotingRoundTripNanos() {
    return votingRoundTripNanos;
  }

  /** A peer's queue lengthens its syncs and its round trip alike, so that is subtracted. */
  long getQuorumSyncNanos() {
    return Math.max(0, quorumSyncLatencyNanos - roundTripNanos);
  }

  long getSyncLatencyNanos() {
    return syncLatency.getMedianNanos();
  }

  /**
   * A leader that {@code isBusy} sends in every tick, so it needs no allowance for heartbeats. As
   * far as the load explains them, the recent gaps between its messages extend the timeout.
   */
  long getSilenceTimeoutNanos(boolean isBusy, long peakGapNanos) {
    long timeoutNanos =
        isBusy
            ? TICKS_PER_BUSY_TIMEOUT * getTickNanos()
            : Math.max(
                (long) (baseNanos * load.getVolumeFactor()),
                Math.min(GAP_MULTIPLE * peakGapNanos, scaleForLoad(baseNanos)));
    return Math.min(maximumNanos, scaleForWarmUp(timeoutNanos) + 2 * getRoundNanos());
  }

  /** Returns the time allowed for a commit after {@code failedEpochCount} epochs without one. */
  long getCommitTimeoutNanos(long failedEpochCount, boolean isFirstBlock) {
    return applyBackoff(getUndoubledTimeoutNanos(), failedEpochCount, isFirstBlock);
  }

  /** Returns the same for a request that the leader passes over, which only full blocks excuse. */
  long getOvertakenTimeoutNanos() {
    return applyBackoff((long) (getUnloadedTimeoutNanos() * load.getVolumeFactor()), 0, false);
  }

  private long applyBackoff(long timeoutNanos, long failedEpochCount, boolean isFirstBlock) {
    int backoffCount = backoff.getDoublingCount(isFirstBlock, activeNanos);
    long limitNanos = backoffCount > 0 ? backoffMaximumNanos : quorumMaximumNanos;
    int doublingCount =
        Math.clamp(failedEpochCount, backoffCount, TimeoutBackoff.MAX_DOUBLING_COUNT);
    return Math.min(limitNanos, timeoutNanos << doublingCount);
  }

  /** Returns the age at which a block with a sealed vote is confirmed directly. */
  long getSealedVoteTimeoutNanos() {
    return getCommitTimeoutNanos(0, false) / 5;
  }

  /** Returns the age above which an uncommitted block counts toward a slow leader's score. */
  long getSlowBlockNanos() {
    return allowForSaturation(scaleForWarmUp(slowMarginNanos) + 6 * getRoundNanos());
  }

  /** Returns the commit latency that a leader must not exceed for most of the time. */
  long getSustainedDelayNanos() {
    return allowForSaturation(getUnloadedDelayNanos()) + proofDelayNanos;
  }

  /** Returns the same without the allowance for load. */
  long getUnloadedSustainedDelayNanos() {
    return getUnloadedDelayNanos() + proofDelayNanos;
  }

  private long getUnloadedDelayNanos() {
    return scaleForWarmUp(slowMarginNanos / 4) + 6 * getRoundNanos();
  }

  long getFetchTimeoutNanos() {
    return Math.min(maximumNanos, scaleForWarmUp(baseNanos / 2) + 3 * getRoundNanos());
  }

  private long getUndoubledTimeoutNanos() {
    return scaleForLoad(getUnloadedTimeoutNanos());
  }

  private long getUnloadedTimeoutNanos() {
    return scaleForWarmUp(baseNanos) + 6 * getRoundNanos();
  }

  private long getRoundNanos() {
    return Math.max(peakDelayNanos, Math.max(getSyncLatencyNanos(), quorumSyncLatencyNanos))
        + groupRoundTripNanos
        + pacingNanos;
  }

  private long allowForSaturation(long nanos) {
    return Math.max(scaleForLoad(nanos), (long) (SATURATED_DELAY_NANOS * load.getShare()));
  }

  private long scaleForLoad(long nanos) {
    return (long) ((double) nanos * load.getDelayFactor());
  }

  private long scaleForWarmUp(long nanos) {
    return nanos + 3 * nanos * remainingWarmUpBlockCount / WARM_UP_BLOCK_COUNT;
  }
}
