package dev.fenceline.consensus;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.ConsensusMessage;
import java.util.Arrays;

/**
 * The highest prepare certificate of one epoch that each replica has synced. A replica signs a
 * commit vote only once 5 have synced the certificate, so no leader change drops a block with an
 * honest commit vote, even if the voter's disk is rolled back. See docs/fault-model.md.
 */
final class CertificateConfirmation {
  private static final int RESEND_TICKS = 2;

  private final NodeContext context;
  private final long[] syncedSequences = new long[Quorums.GROUP_SIZE];
  private long confirmedSequence;
  private int ticksSinceSend;

  CertificateConfirmation(NodeContext context) {
    this.context = context;
  }

  /** Returns the highest sequence whose certificate this replica and 5 in all have synced. */
  long getConfirmedSequence() {
    return Math.min(confirmedSequence, syncedSequences[context.ownIndex]);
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
    return getConfirmedSequence() > previousSequence;
  }

  /** Tells the peers that the certificate at {@code sequence} is synced, unless they were told. */
  void confirmCertificate(long sequence) {
    if (sequence > syncedSequences[context.ownIndex]) {
      addConfirmation(context.ownIndex, sequence);
      sendConfirmation();
    }
  }

  /** Repeats the own confirmation until its block has committed. */
  void onTick() {
    if (++ticksSinceSend >= RESEND_TICKS && context.isActive) {
      sendConfirmation();
    }
  }

  private void sendConfirmation() {
    ticksSinceSend = 0;
    long sequence = syncedSequences[context.ownIndex];
    if (sequence > context.chain.getCommitted().getSequence()) {
      context.broadcast(
          ConsensusMessage.newBuilder()
              .setEpoch(context.getEpoch())
              .setSyncedCertificateSequence(sequence));
    }
  }
}
