package dev.fenceline.consensus;

import dev.fenceline.protocol.Quorums;
import java.util.BitSet;

/**
 * The replicas that have synced one epoch. A replica signs a suspect or a report only once 5 have,
 * so its peers can tell it every epoch in which it has signed, whatever its own disk loses. See
 * journal/forgotten-signatures.md.
 */
final class EpochConfirmation {
  private static final int RESEND_TICKS = 2;

  private final NodeContext context;
  private final BitSet confirmingIndexes = new BitSet();
  private int ticksUntilResend;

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
      context.broadcast(context.createEnvelope());
    }
  }

  void onTick() {
    ticksUntilResend = Math.max(0, ticksUntilResend - 1);
  }
}
