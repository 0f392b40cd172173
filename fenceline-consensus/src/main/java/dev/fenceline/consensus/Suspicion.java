package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.EpochProof;
import dev.fenceline.protocol.wire.ReplicaSignature;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The suspects of one epoch's leader. A suspect binds its sender to nothing and expires unless it
 * is repeated, so unrelated transient faults do not add up to a leader change.
 */
final class Suspicion {
  private static final int RESEND_TICKS = 2;
  private static final int CAUSE_LIFETIME_TICKS = 4;
  private static final int SUSPECT_LIFETIME_TICKS = 10;

  private final NodeContext context;
  private final ByteString statement;
  private final ByteString[] signatures = new ByteString[Quorums.GROUP_SIZE];
  private final int[] remainingTicks = new int[Quorums.GROUP_SIZE];
  private int remainingCauseTicks;
  private int ticksUntilResend;
  private String cause = "";

  Suspicion(NodeContext context) {
    this.context = context;
    statement = ConsensusEncoding.encodeSuspect(context.group, context.getEpoch());
  }

  /** Returns this replica's latest reason to end the epoch. */
  String getCause() {
    return cause;
  }

  void addCause(String reason) {
    cause = reason;
    remainingCauseTicks = CAUSE_LIFETIME_TICKS;
  }

  void addSuspect(int senderIndex, ByteString signature) throws InvalidMessageException {
    if (!signature.equals(signatures[senderIndex])) {
      context.signatures.verifySignature(senderIndex, Keyring.Domain.SUSPECT, statement, signature);
      signatures[senderIndex] = signature;
    }
    remainingTicks[senderIndex] = SUSPECT_LIFETIME_TICKS;
  }

  void onTick() {
    Arrays.setAll(remainingTicks, index -> Math.max(0, remainingTicks[index] - 1));
    remainingCauseTicks = Math.max(0, remainingCauseTicks - 1);
    ticksUntilResend = Math.max(0, ticksUntilResend - 1);
  }

  /** Sends this replica's suspect if it is due. Returns the next epoch's proof once 5 are live. */
  @Nullable EpochProof exchangeSuspects() {
    int peerCount = 0;
    for (Peer peer : context.peers) {
      peerCount += remainingTicks[peer.index] > 0 ? 1 : 0;
    }
    boolean isHandover = !context.isLeader() && remainingTicks[context.getLeaderIndex()] > 0;
    if (remainingCauseTicks == 0 && !isHandover && peerCount < Quorums.WEAK_QUORUM) {
      return null;
    }
    if (remainingCauseTicks == 0) {
      cause = isHandover ? "the leader hands over" : "3 peers suspect the leader";
    }
    if (signatures[context.ownIndex] == null) {
      signatures[context.ownIndex] = context.signatures.sign(Keyring.Domain.SUSPECT, statement);
    }
    if (ticksUntilResend == 0) {
      ticksUntilResend = RESEND_TICKS;
      context.broadcast(context.createEnvelope().setSuspectSignature(signatures[context.ownIndex]));
    }
    return peerCount + 1 >= Quorums.QUORUM ? createEpochProof() : null;
  }

  private EpochProof createEpochProof() {
    EpochProof.Builder proof = EpochProof.newBuilder().setEpoch(context.getEpoch() + 1);
    for (int index = 0; proof.getSuspectsCount() < Quorums.QUORUM; index++) {
      if (signatures[index] != null) {
        proof.addSuspects(
            ReplicaSignature.newBuilder().setReplicaIndex(index).setSignature(signatures[index]));
      }
    }
    return proof.build();
  }
}
