package dev.fenceline.client.stream;

import dev.fenceline.client.delivery.Position;
import dev.fenceline.protocol.wire.SettlementProgress;
import org.jspecify.annotations.Nullable;

/**
 * Follows one replica until it has applied or released what was unsettled at its first report. A
 * certified commit is reserved, queued or applied at each honest signer of its group's vote.
 */
final class SettlementBarrier {
  private final long timestamp;

  /** A report in which none of those entries is left. */
  private @Nullable SettlementProgress cleared;

  SettlementBarrier(SettlementProgress first) {
    timestamp = first.getTimestamp();
  }

  void addReport(SettlementProgress report, Position head) {
    // A later epoch may have replaced the block of the earlier report.
    if (cleared == null || cleared.getEpoch() < head.getEpoch()) {
      long oldestTimestamp = report.getOldestUnsettledTimestamp();
      cleared = oldestTimestamp == 0 || oldestTimestamp > timestamp ? report : null;
    }
  }

  /** The blocks of one epoch form one chain, so {@code head} then descends from that report's. */
  boolean isPassedAt(Position head) {
    return cleared != null
        && cleared.getEpoch() == head.getEpoch()
        && cleared.getSequence() <= head.getSequence();
  }
}
