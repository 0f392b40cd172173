package dev.fenceline.client.internal.group;

import dev.fenceline.client.internal.call.Ticker;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.protocol.Quorums;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** What the client knows of one group's epoch, leader and clock. */
public final class GroupView {
  public static final long UNKNOWN_EPOCH = -1;
  static final int NO_REPLICA = -1;

  private static final long UNKNOWN_OFFSET_MS = Long.MIN_VALUE / 2;

  private final Ticker ticker;
  private final List<Runnable> epochListeners = new ArrayList<>();
  private final long[] reportedEpochs = new long[Quorums.GROUP_SIZE];
  private final long[] highestReportedEpochs = new long[Quorums.GROUP_SIZE];
  private final long[] reportedClockOffsetsMs = new long[Quorums.GROUP_SIZE];
  private long certifiedEpoch = UNKNOWN_EPOCH;
  private long epoch = UNKNOWN_EPOCH;
  private long clockOffsetMs;

  /** The replicas whose next clock report counts in full, even if it is relayed. */
  private int resetClockMask;

  GroupView(Ticker ticker) {
    this.ticker = ticker;
    Arrays.fill(reportedEpochs, UNKNOWN_EPOCH);
    Arrays.fill(reportedClockOffsetsMs, UNKNOWN_OFFSET_MS);
  }

  public void addEpochListener(Runnable listener) {
    epochListeners.add(listener);
  }

  /** Returns the highest epoch that an honest replica is known to have entered. */
  public long getEpoch() {
    return epoch;
  }

  public long getReportedEpoch(int replicaIndex) {
    return reportedEpochs[replicaIndex];
  }

  public long getGroupClockMs() {
    return getLocalClockMs() + clockOffsetMs;
  }

  /**
   * Sets the group clock to the median of the 5 replicas in {@code replicaMask}, which have just
   * replied. Two liars cannot move it outside the honest replicas' range.
   */
  public void updateClock(int replicaMask) {
    long[] offsets = new long[Integer.bitCount(replicaMask)];
    int count = 0;
    for (int mask = replicaMask; mask != 0; mask &= mask - 1) {
      offsets[count++] = reportedClockOffsetsMs[Integer.numberOfTrailingZeros(mask)];
    }
    Arrays.sort(offsets);
    clockOffsetMs = offsets[count / 2];
  }

  /** Lets each replica's next report lower the clock, after the group has found it to be ahead. */
  public void resetClock() {
    resetClockMask = Router.ALL_REPLICAS;
  }

  public int getLeaderIndex() {
    return epoch == UNKNOWN_EPOCH ? NO_REPLICA : Quorums.getLeaderIndex(epoch);
  }

  /** The relay may have delayed a relayed report, which therefore cannot lower the clock. */
  void recordClock(int replicaIndex, long clockMs, boolean isRelayed) {
    boolean isBounded = isRelayed && (resetClockMask & 1 << replicaIndex) == 0;
    resetClockMask &= ~(1 << replicaIndex);
    long minOffsetMs =
        isBounded
            ? reportedClockOffsetsMs[replicaIndex] - Timing.MAX_CLOCK_DRIFT_MS
            : Long.MIN_VALUE;
    reportedClockOffsetsMs[replicaIndex] = Math.max(clockMs - getLocalClockMs(), minOffsetMs);
  }

  /** Returns whether {@code reportedEpoch} is above all that the replica has reported before. */
  boolean recordReportedEpoch(int replicaIndex, long reportedEpoch) {
    boolean isHighest = reportedEpoch > highestReportedEpochs[replicaIndex];
    if (isHighest) {
      highestReportedEpochs[replicaIndex] = reportedEpoch;
    }
    if (reportedEpoch != reportedEpochs[replicaIndex]) {
      reportedEpochs[replicaIndex] = reportedEpoch;
      updateEpoch();
    }
    return isHighest;
  }

  void recordCertifiedEpoch(long newCertifiedEpoch) {
    if (newCertifiedEpoch > certifiedEpoch) {
      certifiedEpoch = newCertifiedEpoch;
      updateEpoch();
    }
  }

  /**
   * Adopts the highest epoch that a certificate or the latest reports of 3 replicas show. It can
   * decrease: replicas announce an epoch before they sync it, and a power loss may undo it.
   */
  private void updateEpoch() {
    long[] sorted = reportedEpochs.clone();
    Arrays.sort(sorted);
    long newEpoch = Math.max(certifiedEpoch, sorted[Quorums.GROUP_SIZE - Quorums.WEAK_QUORUM]);
    if (newEpoch != epoch) {
      epoch = newEpoch;
      epochListeners.forEach(Runnable::run);
    }
  }

  private long getLocalClockMs() {
    return Math.floorDiv(ticker.getNowNanos(), 1_000_000);
  }
}
