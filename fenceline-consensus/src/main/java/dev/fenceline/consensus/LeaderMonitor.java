package dev.fenceline.consensus;

import dev.fenceline.protocol.Principal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A follower's failure detector for the leader of one epoch. */
final class LeaderMonitor {
  /** A leader is busy after this many ticks with a block, less those with only a heartbeat. */
  private static final int BUSY_TICK_COUNT = 100;

  private static final int IDLE_TICK_WEIGHT = 10;

  /** A leader that resumes after a longer gap is saturated, and may soon pause for 3 ticks. */
  private static final double MAX_BUSY_GAP_TICKS = 1.6;

  private static final int INITIAL_GAP_TICKS = 5;
  private static final int GAP_MEMORY_TICKS = 40;
  private static final int SLOW_SCORE_LIMIT = 80;

  /**
   * {@code seenNanos} is on the detector's clock, which advances in ticks. An idle tick sees the
   * committed block again, which lowers the scores but shows nothing about the time to commit.
   */
  private record SeenBlock(
      long sequence, long seenNanos, long seenMonotonicNanos, boolean wasUncommitted) {}

  private record SeenProof(long sequence, long seenMonotonicNanos) {}

  /** The scores of one kind of latency, against its limits with and without the leader's load. */
  private record Scores(DelayScore loaded, DelayScore unloaded) {
    Scores(long nowNanos) {
      this(
          new DelayScore(DelayScore.DEFAULT_LIMIT_NANOS, nowNanos),
          new DelayScore(TimeoutBackoff.LIFETIME_NANOS, nowNanos));
    }
  }

  private final NodeContext context;
  private final long graceNanos;
  private final Deque<SeenBlock> uncommittedBlocks = new ArrayDeque<>();
  private final Deque<SeenProof> authenticProofs = new ArrayDeque<>();
  private Scores blockScores;
  private Scores requestScores;
  private Map<Principal, DelayScore> overtakenScores = new HashMap<>();
  private boolean isBlockDelaySustained;
  private long startNanos;
  private long catchUpNanos;
  private int slowScore;
  private int busyScore;
  private long attachmentSequence;
  private long lastTickSequence;
  private long lastTickHeardNanos;

  /** The longest recent time between the leader's messages. A new leader starts with a high one. */
  private long peakGapNanos;

  /** Creates a monitor that waits {@code graceNanos} for a leader that it has never heard. */
  LeaderMonitor(NodeContext context, long graceNanos) {
    this.context = context;
    this.graceNanos = graceNanos;
    blockScores = new Scores(context.getNowNanos());
    requestScores = new Scores(context.getNowNanos());
    startNanos = context.timeouts.getActiveNanos();
    peakGapNanos = INITIAL_GAP_TICKS * context.timeouts.getTickNanos();
  }

  /** Continues the scores of the same leader's previous epoch, so that a renewal clears none. */
  void inheritScores(LeaderMonitor previous) {
    blockScores = previous.blockScores;
    requestScores = previous.requestScores;
    overtakenScores = previous.overtakenScores;
    slowScore = previous.slowScore;
  }

  void onBlockSeen(long sequence) {
    if (uncommittedBlocks.isEmpty() || sequence > uncommittedBlocks.getLast().sequence()) {
      uncommittedBlocks.add(
          new SeenBlock(
              sequence,
              context.timeouts.getActiveNanos(),
              context.getNowNanos(),
              sequence > context.chain.getCommitted().getSequence()));
    }
  }

  /**
   * Stops no timer. Once the blocks commit, their latency excludes the time for which this replica
   * delayed the verification.
   */
  void onAuthenticProof(long sequence) {
    authenticProofs.add(new SeenProof(sequence, context.getNowNanos()));
  }

  /** The reply may hold up the heartbeats, so only the block's timer runs until it is certified. */
  void onAttachmentsRequested(long sequence) {
    attachmentSequence = Math.max(attachmentSequence, sequence);
  }

  /** Restarts the commit timers, because this replica, not the leader, was behind. */
  void restartTimers() {
    startNanos = context.timeouts.getActiveNanos();
  }

  /** Signals that fetched blocks arrived, so the epoch's first block may still be ahead. */
  void onCatchUpProgress() {
    catchUpNanos = context.timeouts.getActiveNanos();
  }

  /** Records a forwarded request's time to commit, and returns whether the leader is at fault. */
  boolean recordRequestLatency(long latencyNanos) {
    updateBackoff(latencyNanos);
    return recordLatency(requestScores, latencyNanos) && !context.timeouts.isBackoffInEffect();
  }

  /** Does the same for a request that the leader has passed over, with a score for its sender. */
  boolean recordOvertakenRequest(Principal sender, long latencyNanos) {
    long nowNanos = context.getNowNanos();
    return latencyNanos > context.timeouts.getUnloadedSustainedDelayNanos()
        && overtakenScores
            .computeIfAbsent(sender, _ -> new DelayScore(DelayScore.DEFAULT_LIMIT_NANOS, nowNanos))
            .addIsolatedSample(nowNanos);
  }

  void onTick() {
    isBlockDelaySustained = false;
    onBlockSeen(context.chain.getHighest().getSequence());
    boolean isSlow = getOldestBlockAgeNanos() > context.timeouts.getSlowBlockNanos();
    slowScore = Math.clamp(slowScore + (isSlow ? 2 : -1), 0, SLOW_SCORE_LIMIT + 10);
    updateBusyScore();
  }

  /** Returns why the leader is suspected, or null if it is not. */
  @Nullable String findFault() {
    Peer leader = context.getPeer(context.getLeaderIndex());
    Timeouts timeouts = context.timeouts;
    long epochAgeNanos = timeouts.getActiveNanos() - startNanos;
    if (!leader.hasBeenHeard && epochAgeNanos < graceNanos) {
      return null;
    }
    if (!leader.connection.isConnected()) {
      return "the connection to the leader is closed";
    }
    long silenceNanos = timeouts.getActiveNanos() - leader.lastHeardNanos;
    long timeoutNanos = timeouts.getSilenceTimeoutNanos(busyScore >= BUSY_TICK_COUNT, peakGapNanos);
    if (silenceNanos > timeoutNanos
        && attachmentSequence <= context.chain.getHighest().getSequence()
        && (epochAgeNanos > timeoutNanos || silenceNanos > Peer.DOWN_SILENCE_NANOS)) {
      return "the leader is silent";
    }
    String delayFault = findDelayFault(epochAgeNanos);
    if (delayFault != null) {
      timeouts.recordTimeout();
    }
    return delayFault;
  }

  private @Nullable String findDelayFault(long epochAgeNanos) {
    Timeouts timeouts = context.timeouts;
    long epochGap = context.countUncommittedEpochs();
    if (epochGap > 0) {
      long waitNanos = Math.min(epochAgeNanos, timeouts.getActiveNanos() - catchUpNanos);
      return waitNanos > timeouts.getCommitTimeoutNanos(epochGap - 1, true)
          ? "the epoch's first block is not committed"
          : null;
    }
    if (getOldestBlockAgeNanos() > timeouts.getCommitTimeoutNanos(0, false)) {
      return "a block is not committed";
    }
    return (slowScore > SLOW_SCORE_LIMIT || isBlockDelaySustained) && !timeouts.isBackoffInEffect()
        ? "blocks are persistently slow"
        : null;
  }

  /** Leaves {@code busyScore} unchanged in a tick without a message from the leader. */
  private void updateBusyScore() {
    long sequence = context.chain.getHighest().getSequence();
    long heardNanos = context.getPeer(context.getLeaderIndex()).lastHeardNanos;
    peakGapNanos =
        Math.max(
            heardNanos - Math.max(startNanos, lastTickHeardNanos),
            peakGapNanos
                - (heardNanos == lastTickHeardNanos ? 0 : peakGapNanos / GAP_MEMORY_TICKS));
    if (heardNanos - lastTickHeardNanos > MAX_BUSY_GAP_TICKS * context.timeouts.getTickNanos()) {
      busyScore = 0;
    } else if (heardNanos != lastTickHeardNanos) {
      int change = sequence > lastTickSequence ? 1 : -IDLE_TICK_WEIGHT;
      busyScore = Math.clamp(busyScore + change, 0, BUSY_TICK_COUNT + 2 * IDLE_TICK_WEIGHT);
    }
    lastTickSequence = sequence;
    lastTickHeardNanos = heardNanos;
  }

  private void updateBackoff(long latencyNanos) {
    context.timeouts.recordCommitLatency(
        latencyNanos,
        slowScore > 0 || blockScores.loaded().isPositive() || requestScores.loaded().isPositive());
  }

  /** Only another leader can show whether a delay is saturation, so load excuses it for a time. */
  private boolean recordLatency(Scores scores, long latencyNanos) {
    Timeouts timeouts = context.timeouts;
    long nowNanos = context.getNowNanos();
    boolean exceedsLoadedLimit =
        scores.loaded().addSample(latencyNanos > timeouts.getSustainedDelayNanos(), nowNanos);
    boolean exceedsDuration =
        scores
            .unloaded()
            .addSample(latencyNanos > timeouts.getUnloadedSustainedDelayNanos(), nowNanos);
    return exceedsLoadedLimit || exceedsDuration;
  }

  private long findProofNanos(long sequence) {
    while (!authenticProofs.isEmpty() && authenticProofs.getFirst().sequence() < sequence) {
      authenticProofs.removeFirst();
    }
    return authenticProofs.isEmpty()
        ? context.getNowNanos()
        : authenticProofs.getFirst().seenMonotonicNanos();
  }

  private long getOldestBlockAgeNanos() {
    long committedSequence = context.chain.getCommitted().getSequence();
    while (!uncommittedBlocks.isEmpty()
        && uncommittedBlocks.getFirst().sequence() <= committedSequence) {
      SeenBlock block = uncommittedBlocks.removeFirst();
      long latencyNanos = findProofNanos(block.sequence()) - block.seenMonotonicNanos();
      if (block.wasUncommitted()) {
        updateBackoff(latencyNanos);
      }
      isBlockDelaySustained = recordLatency(blockScores, latencyNanos);
    }
    return uncommittedBlocks.isEmpty()
        ? 0
        : context.timeouts.getActiveNanos()
            - Math.max(startNanos, uncommittedBlocks.getFirst().seenNanos());
  }
}
