package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.LeaderRanking.Ending;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.EpochProof;
import dev.fenceline.protocol.wire.ReplicaSignature;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The suspects of one epoch's leader. A suspect binds its sender to nothing and expires unless it
 * is repeated, so unrelated transient faults do not add up to a leader change.
 *
 * <p>A suspect names the next epoch by its skip count, the number of epochs between the two. A
 * replica first names its own choice, then the median choice of 5 suspects, and if that forms no
 * proof either, the skip count 0, on which all agree.
 */
final class Suspicion {
  /** Names the next epoch of the same leader. */
  static final int RENEWAL_SKIP_COUNT = Quorums.GROUP_SIZE - 1;

  private static final int RESEND_TICKS = 2;
  private static final int CAUSE_LIFETIME_TICKS = 4;
  private static final int SUSPECT_LIFETIME_TICKS = 10;
  private static final int MAX_DISAGREEMENT_TICKS = 2;

  private final NodeContext context;

  /** By skip count, then by signer. */
  private final ByteString[][] signatures = new ByteString[Quorums.GROUP_SIZE][Quorums.GROUP_SIZE];

  private final int[] latestSkipCounts = new int[Quorums.GROUP_SIZE];
  private final int[] remainingTicks = new int[Quorums.GROUP_SIZE];
  private int remainingCauseTicks;
  private int ticksUntilResend;
  private int disagreementTicks;
  private boolean isRenewal;
  private String cause = "";
  private Ending ending = Ending.HANDOVER;

  Suspicion(NodeContext context) {
    this.context = context;
  }

  /** Returns this replica's latest reason to end the epoch. */
  String getCause() {
    return cause;
  }

  /** Blames the leader only if this replica suspects it. */
  Ending getEnding() {
    if (!isLive(context.ownIndex)) {
      return Ending.HANDOVER;
    }
    return ending == Ending.MISBEHAVIOR ? classifyFailure() : ending;
  }

  void addCause(String reason) {
    cause = reason;
    remainingCauseTicks = CAUSE_LIFETIME_TICKS;
  }

  /** Lets a handover in this epoch keep the leader. */
  void allowRenewal() {
    isRenewal = true;
  }

  void addSuspect(int senderIndex, int skipCount, ByteString signature)
      throws InvalidMessageException {
    Signatures.checkSkipCount(skipCount);
    if (!signature.equals(signatures[skipCount][senderIndex])) {
      context.signatures.verifySignature(
          senderIndex, Keyring.Domain.SUSPECT, encodeSuspect(skipCount), signature);
      signatures[skipCount][senderIndex] = signature;
    }
    latestSkipCounts[senderIndex] = skipCount;
    remainingTicks[senderIndex] = SUSPECT_LIFETIME_TICKS;
  }

  void onTick() {
    Arrays.setAll(remainingTicks, index -> Math.max(0, remainingTicks[index] - 1));
    remainingCauseTicks = Math.max(0, remainingCauseTicks - 1);
    ticksUntilResend = Math.max(0, ticksUntilResend - 1);
    boolean hasQuorum = isLive(context.ownIndex) && countPeerSuspects() + 1 >= Quorums.QUORUM;
    disagreementTicks = hasQuorum ? disagreementTicks + 1 : 0;
  }

  /** Sends this replica's suspect if it is due. Returns a later epoch's proof once 5 name it. */
  @Nullable EpochProof exchangeSuspects() {
    int peerCount = countPeerSuspects();
    boolean isHandover =
        context.isLeader() ? remainingCauseTicks > 0 : isLive(context.getLeaderIndex());
    if (remainingCauseTicks == 0 && !isHandover && peerCount < Quorums.WEAK_QUORUM) {
      return null;
    }
    if (remainingCauseTicks == 0) {
      cause = isHandover ? "the leader hands over" : "3 peers suspect the leader";
    }
    if (!isLive(context.ownIndex)) {
      ending = isHandover ? Ending.HANDOVER : classifyFailure();
      signSuspect(selectSkipCount());
    }
    if (peerCount + 1 < Quorums.QUORUM) {
      signSuspect(ticksUntilResend == 0 ? selectSkipCount() : latestSkipCounts[context.ownIndex]);
      return null;
    }
    int skipCount = disagreementTicks < MAX_DISAGREEMENT_TICKS ? selectCommonSkipCount() : 0;
    signSuspect(skipCount);
    return createEpochProof(skipCount);
  }

  private boolean isLive(int signerIndex) {
    return remainingTicks[signerIndex] > 0;
  }

  private int countPeerSuspects() {
    int peerCount = 0;
    for (Peer peer : context.peers) {
      peerCount += isLive(peer.index) ? 1 : 0;
    }
    return peerCount;
  }

  private Ending classifyFailure() {
    if (context.isLeader()) {
      return Ending.CRASH;
    }
    Peer leader = context.getPeer(context.getLeaderIndex());
    long silenceNanos = context.timeouts.getActiveNanos() - leader.lastHeardNanos;
    return leader.connection.isConnected() && silenceNanos < 3 * context.timeouts.getTickNanos()
        ? Ending.MISBEHAVIOR
        : Ending.CRASH;
  }

  private int selectSkipCount() {
    if (isRenewal && ending == Ending.HANDOVER) {
      return RENEWAL_SKIP_COUNT;
    }
    LeaderRanking ranking = context.ranking;
    int leaderIndex;
    if (context.isResumingEpoch()) {
      leaderIndex = ranking.selectFirstRunning();
    } else {
      leaderIndex =
          ending == Ending.HANDOVER ? ranking.selectPreferred() : ranking.selectSuccessor();
    }
    return Math.floorMod(leaderIndex - context.getLeaderIndex() - 1, Quorums.GROUP_SIZE);
  }

  /** Liars can move the median onto any member between two honest choices, so it is checked. */
  private int selectCommonSkipCount() {
    int skipCount = findMedianSkipCount();
    int leaderIndex = Quorums.getLeaderIndex(context.getEpoch() + 1 + skipCount);
    return context.ranking.isInBackoff(leaderIndex) && skipCount != selectSkipCount()
        ? 0
        : skipCount;
  }

  /** Returns the third lowest of 5 or more, which lies between those of two honest replicas. */
  private int findMedianSkipCount() {
    return IntStream.range(0, Quorums.GROUP_SIZE)
        .filter(this::isLive)
        .map(index -> latestSkipCounts[index])
        .sorted()
        .toArray()[Quorums.MAX_FAULTY];
  }

  /** Sends a new suspect at once, and repeats an earlier one when that is due. */
  private void signSuspect(int skipCount) {
    int ownIndex = context.ownIndex;
    latestSkipCounts[ownIndex] = skipCount;
    remainingTicks[ownIndex] = SUSPECT_LIFETIME_TICKS;
    if (signatures[skipCount][ownIndex] == null) {
      signatures[skipCount][ownIndex] =
          context.signatures.sign(Keyring.Domain.SUSPECT, encodeSuspect(skipCount));
      ticksUntilResend = 0;
    }
    if (ticksUntilResend == 0) {
      ticksUntilResend = RESEND_TICKS;
      context.broadcast(
          context
              .createEnvelope()
              .setSuspectSignature(signatures[skipCount][ownIndex])
              .setSuspectSkipCount(skipCount));
    }
  }

  private ByteString encodeSuspect(int skipCount) {
    return ConsensusEncoding.encodeSuspect(context.group, context.getEpoch(), skipCount);
  }

  private @Nullable EpochProof createEpochProof(int skipCount) {
    EpochProof.Builder proof =
        EpochProof.newBuilder()
            .setEpoch(context.getEpoch() + 1 + skipCount)
            .setSkipCount(skipCount);
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      ByteString signature = signatures[skipCount][index];
      if (signature != null && proof.getSuspectsCount() < Quorums.QUORUM) {
        proof.addSuspects(
            ReplicaSignature.newBuilder().setReplicaIndex(index).setSignature(signature));
      }
    }
    return proof.getSuspectsCount() == Quorums.QUORUM ? proof.build() : null;
  }
}
