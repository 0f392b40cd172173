package dev.fenceline.consensus;

import dev.fenceline.consensus.BlockCertificate.Committed;
import dev.fenceline.consensus.BlockCertificate.Prepared;
import dev.fenceline.protocol.wire.ConsensusMessage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies the certificates that peers send. Only those that would change something are verified.
 */
final class CertificateInbox {
  private static final int MAX_DEFERRED_COUNT = 64;

  // Beyond these, a follower verifies each proof at once, which keeps its proposal window open.
  private static final int MAX_AUTHENTIC_BLOCKS = 16;
  private static final int MAX_AUTHENTIC_BYTES = 1 << 20;

  private final NodeContext context;
  private final Supplier<EpochState> currentEpoch;

  /** The leader's certificates for blocks that are not in the chain yet, or still executing. */
  private final Deque<BlockCertificate> deferredCertificates = new ArrayDeque<>();

  /**
   * The leader's newest proof that MACs have authenticated. Until its signatures are verified, it
   * is in neither the chain nor the log, so nothing can export it.
   */
  private @Nullable Committed authenticProof;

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
      offerCertificate(
          sender,
          sender.index == context.getLeaderIndex()
              ? proof.withAuthenticators(message.getProofAuthenticatorsList())
              : proof);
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

  /**
   * Commits the blocks that only MACs have covered. Throws if the leader has sent an invalid
   * signature.
   */
  void verifyAuthenticProof() throws InvalidMessageException {
    Committed proof = authenticProof;
    authenticProof = null;
    if (proof != null) {
      applyCertificate(proof.withAuthenticators(List.of()));
    }
  }

  /** Commits through a proof that was verified earlier, if the chain has its block by now. */
  void applyRetainedProof(Committed proof) {
    try {
      applyCertificate(proof);
    } catch (InvalidMessageException _) {
      // A key replacement has since invalidated it, and no current sender is at fault.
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
        || context.signatures.isExpired(certificate.rank().epoch())
        || context.state.restarts.isDropped(certificate.rank())) {
      return false;
    }
    if (certificate.rank().sequence() <= chain.getCommitted().getSequence()) {
      return isMissingAtBase(certificate);
    }
    if (certificate instanceof Committed) {
      return authenticProof == null
          || certificate.rank().sequence() > authenticProof.rank().sequence();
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
    if (certificate instanceof Committed proof && acceptAuthenticProof(block, proof)) {
      authenticProof = proof;
      currentEpoch.get().monitor.onAuthenticProof(block.getSequence());
      return true;
    }
    context.signatures.verifyCertificate(certificate);
    if (!block.rank.equals(certificate.rank())) {
      throw new InvalidMessageException(
          "a certificate of " + certificate.rank() + " names the block at " + block.rank);
    }
    context.chain.applyPeerCertificate(block, certificate);
    return true;
  }

  private boolean acceptAuthenticProof(ChainBlock block, Committed proof) {
    Chain chain = context.chain;
    return context.isActive
        && !proof.authenticators().isEmpty()
        && chain.getCommitted().rank.epoch() == context.getEpoch()
        && chain.getExecutedPath().contains(block)
        && block.receipt.equals(proof.message().getReceipts(0))
        && block.getSequence() - chain.getCommitted().getSequence() < MAX_AUTHENTIC_BLOCKS
        && chain.getUncommittedByteCount() < MAX_AUTHENTIC_BYTES
        && context.authentication.acceptAuthenticProof(
            block.getSequence(), proof.message(), proof.authenticators());
  }

  private void checkConflict(Committed proof) throws InvalidMessageException {
    long sequence = proof.rank().sequence();
    ChainBlock committed = context.chain.getCommitted();
    ConsensusLog.IndexEntry entry = context.log.getIndexEntry(sequence);
    boolean isConflict =
        sequence == committed.getSequence()
            ? !proof.message().getReceipts(0).equals(committed.receipt)
            : entry != null && !entry.hash().equals(proof.hash());
    if (isConflict
        && sequence != lastConflictSequence
        && !context.signatures.isExpired(proof.rank().epoch())) {
      context.signatures.verifyCertificate(proof);
      lastConflictSequence = sequence;
      context.observer.onConflictingProof(proof.message());
    }
  }
}
