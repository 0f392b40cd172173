package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.BlockVote;
import dev.fenceline.protocol.wire.ConsensusMessage;
import org.jspecify.annotations.Nullable;

/**
 * Signs the commit votes of one epoch. Nobody can read a signature before 5 replicas have synced
 * its block's certificate: it is either sealed under their tokens, or waits for their
 * confirmations.
 */
final class CommitVoter {
  private final NodeContext context;
  private final TokenKeyExchange keyExchange;
  private final CertificateConfirmation confirmation;
  private final long epoch;

  /** A leader's votes go to its own collector, which releases them only in a complete proof. */
  private final boolean isLeader;

  private BlockVote lastPlainVote = BlockVote.getDefaultInstance();
  private BlockVote lastSealedVote = BlockVote.getDefaultInstance();
  private long sealedKeyChangeCount;

  CommitVoter(
      NodeContext context, TokenKeyExchange keyExchange, CertificateConfirmation confirmation) {
    this.context = context;
    this.keyExchange = keyExchange;
    this.confirmation = confirmation;
    epoch = context.getEpoch();
    isLeader = context.isLeader();
  }

  /** Returns whether an uncommitted vote is sealed under keys that have changed since. */
  boolean hasStaleVotes() {
    return context.sealsVotes()
        && sealedKeyChangeCount != context.tokenKeys.getChangeCount()
        && confirmation.getSyncedSequence() > context.chain.getCommitted().getSequence();
  }

  /** Adds the votes that are due. Requires that the replica is active. */
  void addVotes(ConsensusMessage.Builder message) {
    keyExchange.refreshOwnKey();
    keyExchange.derivePairKeys();
    if (sealedKeyChangeCount != context.tokenKeys.getChangeCount()) {
      sealedKeyChangeCount = context.tokenKeys.getChangeCount();
      lastSealedVote = BlockVote.getDefaultInstance();
    }
    for (ChainBlock block : context.chain.getExecutedPath()) {
      // A carried block gets no commit vote: a hidden certificate could outrank its own.
      if (block.rank.epoch() == epoch && block.getSequence() <= confirmation.getSyncedSequence()) {
        BlockVote vote = signDueVote(block);
        if (vote != null) {
          message.addCommitVotes(vote);
        }
      }
    }
  }

  /** Adds the latest vote of each form again, while its block is uncommitted. */
  void repeatVotes(ConsensusMessage.Builder message) {
    long committedSequence = context.chain.getCommitted().getSequence();
    if (lastPlainVote.getSequence() > committedSequence) {
      message.addCommitVotes(lastPlainVote);
    }
    if (lastSealedVote.getSequence() > committedSequence && !lastSealedVote.equals(lastPlainVote)) {
      message.addCommitVotes(lastSealedVote);
    }
  }

  private @Nullable BlockVote signDueVote(ChainBlock block) {
    long sequence = block.getSequence();
    boolean mayBePlain =
        sequence <= confirmation.getConfirmedSequence() || (isLeader && context.sealsVotes());
    boolean isPlainDue = mayBePlain && sequence > lastPlainVote.getSequence();
    boolean areTokensDue =
        context.tokenKeys.getPeerMask() != 0 && sequence > lastSealedVote.getSequence();
    if (!isPlainDue && !areTokensDue) {
      return null;
    }
    ByteString signature = context.signatures.sign(Keyring.Domain.COMMIT, block.receipt);
    BlockVote vote =
        context.authentication.authenticateVote(
            BlockVote.newBuilder().setSequence(sequence).setSignature(signature).build(),
            block.receipt);
    if (areTokensDue) {
      TokenKeys.Tokens tokens = context.tokenKeys.computeTokens(sequence, block.hash);
      BlockVote.Builder builder = vote.toBuilder();
      if (mayBePlain) {
        builder.setSealed(VoteCipher.encodeTokens(tokens));
      } else {
        builder
            .clearSignature()
            .setSealed(context.cipher.sealSignature(signature, block.receipt, tokens));
      }
      vote = builder.build();
      lastSealedVote = vote;
    }
    if (isPlainDue) {
      lastPlainVote = vote;
    }
    return vote;
  }
}
