package dev.fenceline.consensus;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.wire.ConsensusMessage;
import java.util.BitSet;

/**
 * The replicas that have synced one epoch. A replica signs a suspect or a report only once 5 have,
 * so its peers can tell it every epoch in which it has signed, whatever its own disk loses. See
 * journal/forgotten-signatures.md.
 */
final class EpochConfirmation {
  private static final int RESEND_TICKS = 2;

  /** Later repeats omit the certificates, which could fill a slow link. Each status has them. */
  private static final int ENVELOPE_SEND_COUNT = 5;

  private final NodeContext context;
  private final BitSet confirmingIndexes = new BitSet();
  private int ticksUntilResend;
  private long sendCount;

  EpochConfirmation(NodeContext context) {
    this.context = context;
  }

  boolean isConfirmed() {
    return context.isEpochDurable && confirmingIndexes.cardinality() >= Quorums.QUORUM;
  }

  void addConfirmation(int senderIndex) {
    confirmingIndexes.set(senderIndex);
  }

  /** Sends the own confirmation after the sync, and repeats it until the epoch has a commit. */
  void sendConfirmation() {
    boolean isNeeded =
        !confirmingIndexes.get(context.ownIndex)
            || context.chain.getCommitted().rank.epoch() < context.getEpoch();
    if (isNeeded && ticksUntilResend == 0 && context.mayConfirmEpoch()) {
      ticksUntilResend = RESEND_TICKS;
      addConfirmation(context.ownIndex);
      context.broadcast(
          sendCount++ < ENVELOPE_SEND_COUNT
              ? context.createEnvelope()
              : ConsensusMessage.newBuilder().setEpoch(context.getEpoch()).setConfirmsEpoch(true));
    }
  }

  void onTick() {
    ticksUntilResend = Math.max(0, ticksUntilResend - 1);
  }
}
