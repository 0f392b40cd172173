package dev.fenceline.client.internal.group;

import dev.fenceline.client.internal.call.Ticker;
import dev.fenceline.client.internal.call.Timing;
import java.util.random.RandomGenerator;

/**
 * Infers from one replica's replies whether this client's reads are still queued there. A replica
 * evaluates every copy of a read in order of arrival, even after the call has ended, and all later
 * requests of the client wait behind them. Read ids grow with time.
 */
public final class ReadBacklog {
  /** The retransmissions that a silent replica gets in each {@link Timing#MAX_TIMEOUT_NANOS}. */
  private static final int MAX_PROBE_COUNT = 32;

  /** The state at the time when a read was sent. */
  public record Transmission(long highestSentId, long replyCount) {}

  private final Ticker ticker;
  private final RandomGenerator random;
  private long highestSentId;
  private long highestAnsweredId;
  private long highestExpiredId;
  private long replyCount;
  private int probeCount;
  private int candidateCount;
  private int previousCandidateCount;

  // These are on the clock of Ticker.getResponsiveNanos.
  private long busyUntilNanos;
  private long overdueUntilNanos;
  private long probeResetNanos;
  private long nextAdmissionNanos;

  ReadBacklog(Ticker ticker, RandomGenerator random) {
    this.random = random;
    this.ticker = ticker;
    busyUntilNanos = ticker.getResponsiveNanos();
    overdueUntilNanos = busyUntilNanos;
    probeResetNanos = busyUntilNanos;
    nextAdmissionNanos = busyUntilNanos;
  }

  public Transmission recordTransmission(long readId) {
    highestSentId = Math.max(highestSentId, readId);
    return new Transmission(highestSentId, replyCount);
  }

  /** Records that the call of {@code readId} has timed out. */
  public void recordExpiry(long readId) {
    highestExpiredId = Math.max(highestExpiredId, readId);
  }

  void recordReply(long readId) {
    replyCount++;
    highestAnsweredId = Math.max(highestAnsweredId, readId);
    busyUntilNanos = ticker.getResponsiveNanos() + Timing.READ_BACKLOG_NANOS;
    if (readId < highestExpiredId) {
      overdueUntilNanos = busyUntilNanos;
    }
  }

  /**
   * Returns false while the replica is still answering the reads before one that has timed out. One
   * read a second is admitted even then, because a faulty relay can delay old reads and replies.
   */
  public boolean tryAdmitRead() {
    long nowNanos = ticker.getResponsiveNanos();
    if (highestAnsweredId >= highestExpiredId || nowNanos - overdueUntilNanos >= 0) {
      return true;
    }
    if (nowNanos - nextAdmissionNanos < 0) {
      return false;
    }
    nextAdmissionNanos = nowNanos + Timing.READ_BACKLOG_NANOS;
    return true;
  }

  /** Returns whether an unanswered read may be sent again, and if so counts it. */
  public boolean tryRetransmit(Transmission previous) {
    long nowNanos = ticker.getResponsiveNanos();
    if (replyCount > previous.replyCount()) {
      return highestAnsweredId > previous.highestSentId() || nowNanos - busyUntilNanos >= 0;
    }
    if (nowNanos - probeResetNanos >= 0) {
      previousCandidateCount =
          nowNanos - probeResetNanos < Timing.MAX_TIMEOUT_NANOS ? candidateCount : 0;
      candidateCount = 0;
      probeResetNanos = nowNanos + Timing.MAX_TIMEOUT_NANOS;
      probeCount = 0;
    }
    candidateCount++;
    // Sampling keeps the same reads from taking the probes of every interval.
    boolean isSampled =
        previousCandidateCount <= MAX_PROBE_COUNT
            || random.nextInt(previousCandidateCount) < MAX_PROBE_COUNT;
    return isSampled && ++probeCount <= MAX_PROBE_COUNT;
  }
}
