package dev.fenceline.consensus;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.ConsensusMessage;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The highest prepare certificate of one epoch that each replica has synced. A replica sends a
 * plain commit vote only once 5 have synced the certificate, so no leader change drops a block with
 * an honest commit vote, even if the voter's disk is rolled back. See docs/fault-model.md. A
 * replica that seals its votes confirms directly only when they may not open.
 */
final class CertificateConfirmation {
  private static final int RESEND_TICKS = 2;

  private final NodeContext context;
  private final long[] syncedSequences = new long[Quorums.GROUP_SIZE];
  private final FallbackTimer fallbackTimer;
  private long confirmedSequence;
  private long sentSequence;
  private int ticksSinceSend;

  CertificateConfirmation(NodeContext context) {
    this.context = context;
    fallbackTimer = new FallbackTimer(context);
  }

  /** Returns the highest sequence whose certificate this replica has synced. */
  long getSyncedSequence() {
    return syncedSequences[context.ownIndex];
  }

  /** Returns the highest sequence whose certificate this replica and 5 in all have synced. */
  long getConfirmedSequence() {
    return Math.min(confirmedSequence, getSyncedSequence());
  }

  /** Records a replica's claim, and returns whether {@link #getConfirmedSequence} has risen. */
  boolean addConfirmation(int senderIndex, long sequence) {
    if (sequence <= syncedSequences[senderIndex]) {
      return false;
    }
    long previousSequence = getConfirmedSequence();
    syncedSequences[senderIndex] = sequence;
    long[] sortedSequences = syncedSequences.clone();
    Arrays.sort(sortedSequences);
    confirmedSequence = sortedSequences[Quorums.GROUP_SIZE - Quorums.QUORUM];
    confirmIfNeeded();
    return getConfirmedSequence() > previousSequence;
  }

  /** Records that the certificate at {@code sequence} is synced here. */
  void confirmCertificate(long sequence) {
    if (sequence > getSyncedSequence()) {
      fallbackTimer.watchBlock(sequence);
      addConfirmation(context.ownIndex, sequence);
    }
  }

  /** Repeats the own confirmation until its block has committed. */
  void onTick() {
    if (context.sealsVotes()) {
      fallbackTimer.onTick(getSyncedSequence(), sentSequence);
    }
    if (++ticksSinceSend >= RESEND_TICKS && context.isActive) {
      sendConfirmation();
    }
    confirmIfNeeded();
  }

  private void confirmIfNeeded() {
    long sequence = getSyncedSequence();
    if (sequence <= sentSequence || !context.isActive) {
      return;
    }
    if (context.sealsVotes()) {
      FallbackCause cause = findFallbackCause();
      if (cause == null || sequence <= context.chain.getCommitted().getSequence()) {
        return;
      }
      context.observer.onConfirmationFallback(cause);
    }
    sentSequence = sequence;
    sendConfirmation();
  }

  /**
   * A peer that has confirmed the block directly may lack keys, so its token is not relied on. Two
   * faulty peers leave 4, and so cause no fallback.
   */
  private @Nullable FallbackCause findFallbackCause() {
    if (fallbackTimer.isExpired()) {
      return FallbackCause.TIMEOUT;
    }
    int usableCount = 0;
    for (Peer peer : context.peers) {
      if (context.tokenKeys.hasPairKey(peer.index)
          && syncedSequences[peer.index] < getSyncedSequence()
          && context.isHeard(peer)) {
        usableCount++;
      }
    }
    return usableCount < Quorums.QUORUM - 1 ? FallbackCause.MISSING_KEYS : null;
  }

  private void sendConfirmation() {
    ticksSinceSend = 0;
    if (sentSequence > context.chain.getCommitted().getSequence()) {
      context.broadcast(
          ConsensusMessage.newBuilder()
              .setEpoch(context.getEpoch())
              .setSyncedCertificateSequence(sentSequence));
    }
  }
}
