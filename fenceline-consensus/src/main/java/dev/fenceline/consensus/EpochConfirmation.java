package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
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

  /**
   * Later repeats omit the certificates and the key, which could fill a slow link. Each status has
   * them.
   */
  private static final int ENVELOPE_SEND_COUNT = 5;

  private final NodeContext context;
  private final BitSet confirmingIndexes = new BitSet();
  private int ticksUntilResend;
  private long sendCount;
  private ByteString sentTokenKey = ByteString.EMPTY;

  EpochConfirmation(NodeContext context) {
    this.context = context;
  }

  boolean isConfirmed() {
    return context.isEpochDurable && confirmingIndexes.cardinality() >= Quorums.QUORUM;
  }

  void addConfirmation(int senderIndex) {
    confirmingIndexes.set(senderIndex);
  }

  /**
   * Sends the own confirmation after the sync, and repeats it until the epoch has a commit. It
   * carries the token key, so a new key repeats it at once.
   */
  void sendConfirmation() {
    boolean isNeeded =
        !confirmingIndexes.get(context.ownIndex)
            || context.chain.getCommitted().rank.epoch() < context.getEpoch();
    ByteString tokenKey = context.tokenKeys.getPublicKey();
    boolean isKeyNew = !tokenKey.isEmpty() && !tokenKey.equals(sentTokenKey);
    if ((isKeyNew || (isNeeded && ticksUntilResend == 0)) && context.mayConfirmEpoch()) {
      sentTokenKey = tokenKey;
      ticksUntilResend = RESEND_TICKS;
      addConfirmation(context.ownIndex);
      context.broadcast(
          sendCount++ < ENVELOPE_SEND_COUNT || isKeyNew
              ? context.createEnvelope().setTokenKey(tokenKey)
              : ConsensusMessage.newBuilder().setEpoch(context.getEpoch()).setConfirmsEpoch(true));
    }
  }

  void onTick() {
    ticksUntilResend = Math.max(0, ticksUntilResend - 1);
  }
}
