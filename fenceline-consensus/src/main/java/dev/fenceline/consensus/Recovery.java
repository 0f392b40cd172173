package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.PeerStatus;
import dev.fenceline.protocol.wire.ReplicaSignature;
import java.util.BitSet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a replica that has started may vote. It needs fresh statuses from 4 intact peers and
 * the commits that they prove. If it may have forgotten votes, it needs 5 intact peers and a commit
 * in an epoch after theirs.
 */
final class Recovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(Recovery.class);
  private static final long UNKNOWN_EPOCH = -1;

  private final NodeContext context;
  private final WriteAheadLog log;
  private final long nonce;
  private final BitSet intactPeers = new BitSet();
  private long targetSequence;
  private boolean hasCaughtUp;
  private boolean isClearingMarker;

  /** No forgotten signature is from a later epoch. */
  private long forgottenEpoch = UNKNOWN_EPOCH;

  Recovery(NodeContext context, WriteAheadLog log, long nonce) {
    this.context = context;
    this.log = log;
    this.nonce = nonce | 1;
  }

  void start() {
    if (log.mayHaveLostRecords()) {
      markForgottenVotes("its log is empty, damaged or marked");
    }
  }

  /** Returns the nonce that {@code peer} should repeat, or 0 if it has done so. */
  long getProbeNonce(Peer peer) {
    return intactPeers.get(peer.index) ? 0 : nonce;
  }

  boolean needsHandover() {
    return context.hasForgottenVotes && hasCaughtUp && forgottenEpoch == context.getEpoch();
  }

  /** Counts the reply to a probe. The message's proof of its epoch has been applied. */
  void onStatus(Peer peer, ConsensusMessage message) throws InvalidMessageException {
    PeerStatus status = message.getStatus();
    if (status.getReplyNonce() != nonce
        || message.getEpoch() > context.getEpoch()
        || getProbeNonce(peer) == 0) {
      return;
    }
    if (message.hasCommitProof()) {
      BlockCertificate.Committed proof = BlockCertificate.parseCommitted(message.getCommitProof());
      context.signatures.verifyCertificate(proof);
      targetSequence = Math.max(targetSequence, proof.rank().sequence());
      if (proof.rank().isAbove(context.state.getLock())
          && isSignedHere(proof.message().getSignaturesList())) {
        markForgottenVotes("its log lacks its commit vote at " + proof.rank());
      }
    }
    checkPrepareVote(
        status.getRecipientLastVote().getBlock(), status.getRecipientLastVote().getSignature());
    for (ReplicaSignature signature : message.getPrepareCertificate().getSignaturesList()) {
      if (signature.getReplicaIndex() == context.ownIndex) {
        checkPrepareVote(message.getPrepareCertificate().getBlock(), signature.getSignature());
        break;
      }
    }
    intactPeers.set(peer.index, !status.getHasForgottenVotes());
  }

  /** Advances recovery, and returns whether the replica may vote and answer clients. */
  boolean updateProgress() {
    ChainBlock committed = context.chain.getCommitted();
    hasCaughtUp |=
        intactPeers.cardinality() >= Quorums.QUORUM - 1
            && committed.getSequence() >= targetSequence;
    if (context.hasForgottenVotes
        && forgottenEpoch == UNKNOWN_EPOCH
        && intactPeers.cardinality() >= Quorums.QUORUM) {
      forgottenEpoch = context.getEpoch();
    }
    if (context.hasForgottenVotes
        && forgottenEpoch != UNKNOWN_EPOCH
        && committed.rank.epoch() > forgottenEpoch) {
      clearMarker(committed.rank.epoch());
    }
    return hasCaughtUp
        && !context.hasForgottenVotes
        && !context.chain.hasDiverged()
        && !context.state.getLock().isAbove(context.chain.getHighest().rank);
  }

  private boolean isSignedHere(List<ReplicaSignature> signatures) {
    return signatures.stream()
        .anyMatch(signature -> signature.getReplicaIndex() == context.ownIndex);
  }

  private void checkPrepareVote(BlockId block, ByteString signature) {
    Rank rank = Rank.fromBlockId(block);
    if (context.state.isAboveAllVotes(rank)
        && context.signatures.isValid(
            context.ownIndex,
            Keyring.Domain.PREPARE,
            ConsensusEncoding.encodePrepareVote(context.group, block),
            signature)) {
      markForgottenVotes("its log lacks its prepare vote at " + rank);
    }
  }

  private void markForgottenVotes(String reason) {
    if (!context.hasForgottenVotes) {
      LOGGER.warn(
          "This replica does not vote until a block commits in a later epoch, because {}.", reason);
      log.setMayHaveLostRecords(true);
      context.hasForgottenVotes = true;
      forgottenEpoch = UNKNOWN_EPOCH;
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
