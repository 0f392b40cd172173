package dev.fenceline.consensus;

import dev.fenceline.consensus.BlockCertificate.Committed;
import dev.fenceline.consensus.BlockCertificate.Prepared;
import dev.fenceline.protocol.wire.ConsensusMessage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies the certificates that peers send. Only those that would change something are verified.
 */
final class CertificateInbox {
  private static final int MAX_DEFERRED_COUNT = 64;

  private final NodeContext context;
  private final Supplier<EpochState> currentEpoch;

  /** The leader's certificates for blocks that are not in the chain yet, or still executing. */
  private final Deque<BlockCertificate> deferredCertificates = new ArrayDeque<>();

  private long lastConflictSequence;

  CertificateInbox(NodeContext context, Supplier<EpochState> currentEpoch) {
    this.context = context;
    this.currentEpoch = currentEpoch;
  }

  /** Records the envelope's certificates as {@code sender}'s claims, and applies those it can. */
  void onEnvelope(Peer sender, ConsensusMessage message) throws InvalidMessageException {
    if (!message.hasCommitProof() && !message.hasPrepareCertificate()) {
      return;
    }
    Committed proof =
        message.hasCommitProof() ? BlockCertificate.parseCommitted(message.getCommitProof()) : null;
    Prepared prepared =
        message.hasPrepareCertificate()
            ? BlockCertificate.parsePrepared(message.getPrepareCertificate())
            : null;
    sender.claimedProof = proof;
    sender.claimedPrepared = prepared;
    sender.claimAgeTicks = 0;
    if (proof != null) {
      checkConflict(proof);
      offerCertificate(sender, proof);
    }
    if (prepared != null) {
      offerCertificate(sender, prepared);
    }
  }

  /** Applies the leader's deferred certificates whose blocks have arrived. */
  void applyDeferred() throws InvalidMessageException {
    for (int count = deferredCertificates.size(); count > 0; count--) {
      BlockCertificate certificate = deferredCertificates.removeFirst();
      if (!applyCertificate(certificate)) {
        deferredCertificates.add(certificate);
      }
    }
  }

  void clearDeferred() {
    deferredCertificates.clear();
  }

  /** Returns whether {@code certificate}, if valid, is worth its verification and its blocks. */
  boolean isUseful(@Nullable BlockCertificate certificate) {
    Chain chain = context.chain;
    if (certificate == null
        || certificate.rank().epoch() > context.getEpoch()
        || context.isAwaitingRestarts
        || context.state.restarts.isDropped(certificate.rank())) {
      return false;
    }
    if (certificate.rank().sequence() <= chain.getCommitted().getSequence()) {
      return isMissingAtBase(certificate);
    }
    if (certificate instanceof Committed) {
      return true;
    }
    EpochState epoch = currentEpoch.get();
    if (epoch.proposals.isAwaitingParent(certificate.hash())) {
      ChainBlock parent = chain.findBlock(certificate.hash());
      return parent == null || !parent.isCertified;
    }
    // Once the epoch has its first block, an older certificate could only force a rollback.
    return certificate.rank().isAbove(chain.getHighest().rank)
        && (certificate.rank().epoch() == context.getEpoch() || !epoch.hasFirstBlock());
  }

  /** Returns whether {@code certificate} is for a base that came without one. */
  private boolean isMissingAtBase(BlockCertificate certificate) {
    Chain chain = context.chain;
    if (!certificate.hash().equals(chain.getCommitted().hash)) {
      return false;
    }
    Committed ownProof = chain.getCommitProof();
    return certificate instanceof Committed
        ? ownProof == null || !ownProof.hash().equals(certificate.hash())
        : chain.getHighest().equals(chain.getCommitted()) && chain.getHighestCertificate() == null;
  }

  private void offerCertificate(Peer sender, BlockCertificate certificate)
      throws InvalidMessageException {
    if (!applyCertificate(certificate) && sender.index == context.getLeaderIndex()) {
      deferredCertificates.add(certificate);
      if (deferredCertificates.size() > MAX_DEFERRED_COUNT) {
        deferredCertificates.removeFirst();
      }
    }
  }

  /** Returns whether applying {@code certificate} would block until an execution has ended. */
  boolean isAwaitingExecution(BlockCertificate certificate) {
    return certificate instanceof Committed
        && context.chain.isAwaitingExecution(context.chain.findBlock(certificate.hash()));
  }

  /** Returns false if the certificate is useful, but its block is missing or still executing. */
  private boolean applyCertificate(BlockCertificate certificate) throws InvalidMessageException {
    if (!isUseful(certificate)) {
      return true;
    }
    ChainBlock block = context.chain.findBlock(certificate.hash());
    if (block != null && block.isCertified && certificate instanceof Committed) {
      context.chain.advanceExecution();
    }
    if (block == null || isAwaitingExecution(certificate)) {
      return false;
    }
    context.signatures.verifyCertificate(certificate);
    if (!block.rank.equals(certificate.rank())) {
      throw new InvalidMessageException(
          "a certificate of " + certificate.rank() + " names the block at " + block.rank);
    }
    context.chain.applyCertificate(block, certificate);
    return true;
  }

  private void checkConflict(Committed proof) throws InvalidMessageException {
    long sequence = proof.rank().sequence();
    ChainBlock committed = context.chain.getCommitted();
    ConsensusLog.IndexEntry entry = context.log.getIndexEntry(sequence);
    boolean isConflict =
        sequence == committed.getSequence()
            ? !proof.message().getReceipts(0).equals(committed.receipt)
            : entry != null && !entry.hash().equals(proof.hash());
    if (isConflict && sequence != lastConflictSequence) {
      context.signatures.verifyCertificate(proof);
      lastConflictSequence = sequence;
      context.application.onConflictingProof(proof.message());
    }
  }
}
