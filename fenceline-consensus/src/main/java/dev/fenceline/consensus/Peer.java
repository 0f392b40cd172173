package dev.fenceline.consensus;

import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.Frame;
import org.jspecify.annotations.Nullable;

/** One of the other 6 replicas, and what this replica knows about it. */
final class Peer {
  /** Peers send a status every second, so one that is silent for this time is down. */
  static final long DOWN_SILENCE_NANOS = 3_500_000_000L;

  final int index;
  final Connection connection;

  /** On {@link Timeouts#getActiveNanos}. */
  long lastHeardNanos;

  boolean hasBeenHeard;
  long roundTripNanos;
  long claimedQuorumRoundTripNanos;
  long claimedVotingRoundTripNanos;
  long claimedSyncLatencyNanos;
  long claimedStolenPercent;

  /** The member that it would name in a handover, or null if its status names none. */
  @Nullable Integer claimedPreferredIndex;

  /** Whether its latest status says that it is active and hears this replica. */
  boolean claimsToVote;

  /** Whether the time in its latest status was outside {@code clock_tolerance_ms}. */
  boolean hasUntimelyStatus;

  /** Whether that time was outside it by more than the status can have spent in transit. */
  boolean hasSkewedClock;

  long claimedHistoryBoundary;

  /** The unverified certificates in its latest message that had any. */
  BlockCertificate.@Nullable Prepared claimedPrepared;

  BlockCertificate.@Nullable Committed claimedProof;

  /** The number of ticks since those claims arrived. */
  int claimAgeTicks;

  /** The number of ticks for which its messages are dropped, after an invalid one. */
  int penaltyTicks;

  boolean hasSentInvalidMessage;

  Peer(int index, Connection connection) {
    this.index = index;
    this.connection = connection;
  }

  /** Sends at most once: every message is repeated by some timer for as long as it matters. */
  void send(ConsensusMessage.Builder message) {
    sendFrame(Frame.newBuilder().setConsensus(message).build());
  }

  /** Writes at once, so that the peer works while this replica syncs and executes. */
  void sendFrame(Frame frame) {
    connection.send(frame);
    connection.flush();
  }
}
