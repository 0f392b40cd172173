package dev.fenceline.consensus;

import dev.fenceline.protocol.Quorums;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides whether this replica offers to lead. See journal/leader-choice.md. */
final class Candidacy {
  private static final long SLOW_LINK_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A link is slow once every round trip has been for this time. Queueing spares some. */
  private static final long SLOW_LINK_DURATION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** With more bytes of blocks in flight, a leader's own proposals may be what delays its link. */
  private static final int SATURATED_LINK_BYTES = 256 << 10;

  /** After a requested handover, the leadership does not return for this time. */
  private static final long HANDOVER_DECLINE_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** A host is starved from this share of stolen time, until it has fallen to half. */
  private static final int STARVED_STOLEN_PERCENT = 30;

  private final NodeContext context;
  private boolean isHostStarved;
  private long lastFastLinkNanos;
  private long declineEndNanos;

  Candidacy(NodeContext context) {
    this.context = context;
  }

  void declineLeadership() {
    declineEndNanos = context.timeouts.getActiveNanos() + HANDOVER_DECLINE_NANOS;
  }

  void onTick() {
    isHostStarved =
        context.getStolenPercent() >= STARVED_STOLEN_PERCENT / (isHostStarved ? 2 : 1)
            && (isHostStarved || countBetterHosts() >= Quorums.QUORUM - 1);
    if (!isLinkSlow()) {
      lastFastLinkNanos = context.timeouts.getActiveNanos();
    }
  }

  /** Returns why this replica should not lead, or null if it is available. */
  @Nullable String findDeclineReason() {
    long nowNanos = context.timeouts.getActiveNanos();
    if (!context.isActive || (context.isLeader() && context.isResumingEpoch())) {
      return "the leader is recovering";
    }
    if (context.storage.isDiskNearlyFull()) {
      return "the leader's disk is nearly full";
    }
    if (nowNanos < declineEndNanos) {
      return "the leader hands over";
    }
    if (isHostStarved) {
      return "the hypervisor takes the leader's CPU time";
    }
    return nowNanos - lastFastLinkNanos > SLOW_LINK_DURATION_NANOS
        ? "the leader's link is slow"
        : null;
  }

  private long countBetterHosts() {
    return context.peers.stream()
        .filter(peer -> context.ranking.isAvailable(peer.index))
        .filter(peer -> 2 * peer.claimedStolenPercent <= context.getStolenPercent())
        .count();
  }

  /**
   * Returns whether even the nearest peer is far, which liars cannot cause, and 4 peers reach a
   * quorum sooner than this replica, which a delay between all sites does not cause.
   */
  private boolean isLinkSlow() {
    long marginNanos = SLOW_LINK_MARGIN_NANOS + 2 * context.timeouts.getMeanLagNanos();
    int fasterPeerCount = 0;
    for (Peer peer : context.peers) {
      if (peer.roundTripNanos <= marginNanos && context.ranking.isAvailable(peer.index)) {
        return false;
      }
      if (context.ranking.isAvailable(peer.index)
          && peer.claimedQuorumRoundTripNanos
              < context.timeouts.getQuorumRoundTripNanos() * 4 / 5 - marginNanos) {
        fasterPeerCount++;
      }
    }
    return fasterPeerCount >= Quorums.QUORUM - 1
        && context.chain.getUncommittedByteCount() < SATURATED_LINK_BYTES;
  }
}
