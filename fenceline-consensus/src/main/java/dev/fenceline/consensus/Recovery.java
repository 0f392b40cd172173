package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.PeerStatus;
import dev.fenceline.protocol.wire.ReplicaSignature;
import dev.fenceline.protocol.wire.RestartBoundary;
import dev.fenceline.protocol.wire.SignedPrepareVote;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a replica that has started may vote. It needs fresh statuses from 4 intact peers and
 * the commits that they prove. If it may have forgotten votes, it needs 5 intact peers and a commit
 * in an epoch at least 7 above theirs.
 */
final class Recovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(Recovery.class);
  private static final long UNKNOWN_EPOCH = -1;
  private static final int MAX_STATUS_BYTES = 2048;
  private static final long FIRST_WARNING_NANOS = 10_000_000_000L;
  private static final long WARNING_INTERVAL_NANOS = 300_000_000_000L;

  private final NodeContext context;
  private final WriteAheadLog log;
  private final long nonce;
  private final BitSet intactPeers = new BitSet();
  private final BitSet forgetfulPeers = new BitSet();
  private final List<List<RestartBoundary>> claimedRestarts = new ArrayList<>();
  private Rank targetRank = Rank.GENESIS;
  private BlockCertificate.@Nullable Committed targetProof;
  private long nextWarningNanos = FIRST_WARNING_NANOS;
  private boolean hasCaughtUp;
  private boolean isClearingMarker;

  /** No forgotten report is from a later epoch, and every forgotten vote is from an earlier one. */
  private long rejoinEpoch = UNKNOWN_EPOCH;

  Recovery(NodeContext context, WriteAheadLog log, long nonce) {
    this.context = context;
    this.log = log;
    this.nonce = nonce | 1;
  }

  void start() {
    if (log.mayHaveLostRecords()) {
      markForgottenVotes("its log is empty, damaged or marked");
      context.isAwaitingRestarts = true;
    }
  }

  /**
   * Returns what a replica that has never voted shows in place of its last vote: the id of its log.
   * The 4 peers that answer its probes thus have it before its first real vote.
   */
  SignedPrepareVote signLogId() {
    if (!isNewLog()) {
      return SignedPrepareVote.getDefaultInstance();
    }
    BlockId block = Rank.GENESIS.toBlockId(log.getId());
    return SignedPrepareVote.newBuilder()
        .setBlock(block)
        .setSignature(
            context.signatures.sign(
                Keyring.Domain.LOG_ID, ConsensusEncoding.encodePrepareVote(context.group, block)))
        .build();
  }

  private boolean isNewLog() {
    return !log.getId().isEmpty()
        && !context.hasForgottenVotes
        && context.state.isAboveAllVotes(new Rank(0, 1));
  }

  /** Returns the nonce that {@code peer} should repeat, or 0 if it has done so. */
  long getProbeNonce(Peer peer) {
    return intactPeers.get(peer.index) ? 0 : nonce;
  }

  boolean needsHandover() {
    return context.hasForgottenVotes && hasCaughtUp && context.getEpoch() < rejoinEpoch;
  }

  /** Counts the reply to a probe. The message's proof of its epoch has been applied. */
  void onStatus(Peer peer, ConsensusMessage message) throws InvalidMessageException {
    PeerStatus status = message.getStatus();
    if (status.getReplyNonce() != nonce
        || message.getEpoch() > context.getEpoch()
        || getProbeNonce(peer) == 0) {
      return;
    }
    if (status.getSerializedSize() > MAX_STATUS_BYTES) {
      throw new InvalidMessageException(
          "status size=%d exceeds %d".formatted(status.getSerializedSize(), MAX_STATUS_BYTES));
    }
    if (message.hasCommitProof()) {
      checkCommitProof(BlockCertificate.parseCommitted(message.getCommitProof()));
    }
    checkPrepareVote(
        status.getRecipientLastVote().getBlock(), status.getRecipientLastVote().getSignature());
    for (ReplicaSignature signature : message.getPrepareCertificate().getSignaturesList()) {
      if (signature.getReplicaIndex() == context.ownIndex) {
        checkPrepareVote(message.getPrepareCertificate().getBlock(), signature.getSignature());
        break;
      }
    }
    forgetfulPeers.set(peer.index, status.getHasForgottenVotes());
    if (!status.getHasForgottenVotes()) {
      intactPeers.set(peer.index);
      learnRestarts(status.getRestartBoundariesList());
    }
  }

  /** Returns the highest commit proof in the peers' answers. Its sender may since have lost it. */
  BlockCertificate.@Nullable Committed getTargetProof() {
    return targetProof;
  }

  /** Logs the cause of a long recovery, at a limited rate. */
  void onTick() {
    long nowNanos = context.timeouts.getActiveNanos();
    if (context.isActive) {
      nextWarningNanos = nowNanos + FIRST_WARNING_NANOS;
    } else if (nowNanos >= nextWarningNanos) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
      LOGGER.warn("This replica is still recovering: {}.", describeCause());
    }
  }

  /** Returns what an inactive replica waits for. */
  String describeCause() {
    int forgetfulCount = forgetfulPeers.cardinality() + (context.hasForgottenVotes ? 1 : 0);
    int requiredCount = context.hasForgottenVotes ? Quorums.QUORUM : Quorums.QUORUM - 1;
    ChainBlock committed = context.chain.getCommitted();
    if (context.chain.hasDiverged()) {
      return "its state differs from the certified one; start it on an empty data directory";
    }
    if (context.state.restarts.isDropped(committed.rank)) {
      return "its data ends at sequence=%d of a history that a restore of the group has dropped; start it on an empty data directory"
          .formatted(committed.getSequence());
    }
    if (forgetfulCount > Quorums.MAX_FAULTY) {
      return forgetfulCount
          + " of 7 replicas have an empty, damaged or old data directory, so the group has no"
          + " quorum; check that the data volumes are mounted, or restore the group from a backup";
    }
    if (intactPeers.cardinality() < requiredCount) {
      return "it needs answers from %d peers with intact data, and has %d"
          .formatted(requiredCount, intactPeers.cardinality());
    }
    if (targetRank.isAbove(committed.rank)) {
      return "it is catching up from sequence=%d to sequence=%d"
          .formatted(committed.getSequence(), targetRank.sequence());
    }
    return context.hasForgottenVotes
        ? "it may have forgotten votes, and needs a commit in or after epoch=" + rejoinEpoch
        : "it lacks the certified block at sequence=" + context.state.getLock().sequence();
  }

  /** Advances recovery, and returns whether the replica may vote and answer clients. */
  boolean updateProgress() {
    ChainBlock committed = context.chain.getCommitted();
    hasCaughtUp |=
        intactPeers.cardinality() >= Quorums.QUORUM - 1 && !targetRank.isAbove(committed.rank);
    if (context.hasForgottenVotes
        && rejoinEpoch == UNKNOWN_EPOCH
        && intactPeers.cardinality() >= Quorums.QUORUM) {
      // Rolled-back peers may have lost their confirmations of an epoch that this one's suspects
      // name, or of the first epoch of a new key.
      rejoinEpoch =
          Math.max(context.getEpoch(), context.signatures.getKeyEpoch()) + Quorums.GROUP_SIZE;
    }
    if (context.hasForgottenVotes
        && rejoinEpoch != UNKNOWN_EPOCH
        && committed.rank.epoch() >= rejoinEpoch) {
      clearMarker(committed.rank.epoch());
    }
    return hasCaughtUp
        && !context.hasForgottenVotes
        && !context.chain.hasDiverged()
        && !context.state.restarts.isDropped(committed.rank)
        && !context.state.getLock().isAbove(context.chain.getHighest().rank);
  }

  private void learnRestarts(List<RestartBoundary> boundaries) {
    claimedRestarts.add(boundaries);
    if (Collections.frequency(claimedRestarts, boundaries) >= Quorums.WEAK_QUORUM) {
      context.state.restarts.adoptBoundaries(boundaries);
      context.isAwaitingRestarts = false;
    }
  }

  private void checkCommitProof(BlockCertificate.Committed proof) throws InvalidMessageException {
    if (context.state.restarts.isDropped(proof.rank())
        || context.signatures.isExpired(proof.rank().epoch())) {
      return;
    }
    context.signatures.verifyCertificate(proof);
    if (proof.rank().isAbove(targetRank)) {
      targetRank = proof.rank();
      targetProof = proof;
    }
    if (proof.rank().isAbove(context.state.getLock())
        && isSignedHere(proof.message().getSignaturesList())) {
      markForgottenVotes("its log lacks its commit vote at " + proof.rank());
    }
  }

  private boolean isSignedHere(List<ReplicaSignature> signatures) {
    return signatures.stream()
        .anyMatch(signature -> signature.getReplicaIndex() == context.ownIndex);
  }

  private void checkPrepareVote(BlockId block, ByteString signature) {
    Rank rank = Rank.fromBlockId(block);
    boolean isLogId = rank.equals(Rank.GENESIS);
    // A restart of the group replaces the log, and starts above the epochs of all earlier votes.
    if (rank.epoch() >= context.state.restarts.getLatestEpoch()
        && (isLogId
            ? !signature.isEmpty() && isNewLog() && !block.getHash().equals(log.getId())
            : context.state.isAboveAllVotes(rank))
        && context.signatures.isValid(
            context.ownIndex,
            isLogId ? Keyring.Domain.LOG_ID : Keyring.Domain.PREPARE,
            ConsensusEncoding.encodePrepareVote(context.group, block),
            signature)) {
      markForgottenVotes(
          isLogId
              ? "it has run on another formatted directory"
              : "its log lacks its prepare vote at " + rank);
    }
  }

  private void markForgottenVotes(String reason) {
    if (!context.hasForgottenVotes) {
      LOGGER.warn(
          "This replica does not vote until a block commits in a later epoch, because {}.", reason);
      log.setMayHaveLostRecords(true);
      context.hasForgottenVotes = true;
      rejoinEpoch = UNKNOWN_EPOCH;
    }
  }

  private void clearMarker(long epoch) {
    if (isClearingMarker) {
      return;
    }
    isClearingMarker = true;
    // From now on, a vote from an earlier epoch does not prove that the disk is old.
    context.state.raiseLastVote(new Rank(epoch, 0).toBlockId(ByteString.EMPTY));
    context.log.appendVotingState();
    context.log.sync(
        () -> {
          log.setMayHaveLostRecords(false);
          context.hasForgottenVotes = false;
          isClearingMarker = false;
          LOGGER.info("This replica has rejoined in epoch={}.", epoch);
          context.scheduleStep();
        });
  }
}
