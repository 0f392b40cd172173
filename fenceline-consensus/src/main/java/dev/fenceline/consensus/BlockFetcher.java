package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.BlockData;
import dev.fenceline.protocol.wire.BlockPage;
import dev.fenceline.protocol.wire.ConsensusMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * Fetches certified blocks from the peers that claim to be ahead. Every page is verified against a
 * certificate before it is used. The source is the peer with the lowest time per new block. A probe
 * regularly sends the next request to another peer instead, so that a slow source cannot stay
 * preferred. A snapshot is requested only when 3 peers, and so an honest one, have discarded a
 * requested block.
 */
final class BlockFetcher {
  private static final class Source {
    final Peer peer;
    long nanosPerBlock;

    /** The number of the failure that was its latest result, or 0 after a success. */
    long failureNumber;

    /** The sequence of the request that has neither a reply nor a timeout yet, or 0. */
    long requestedSequence;

    /** The sequence of the latest request until its reply arrives, however late; otherwise 0. */
    long unansweredSequence;

    /** The requested sequence that it claims to have discarded, or 0. */
    long discardedSequence;

    /** The committed sequence that it claimed at its latest reply. */
    long claimedSequenceAtReply;

    /** The time that its latest page took, if that came after its timeout; otherwise 0. */
    long lateReplyNanos;

    long timeoutActiveNanos;
    long requestNanos;
    long requestActiveNanos;
    boolean isCoolingDown;

    /** Whether the latest request was a probe. */
    boolean isProbe;

    /** It gets no probe before this time, on {@link Timeouts#getActiveNanos}. */
    long nextProbeActiveNanos;

    Source(Peer peer) {
      this.peer = peer;
    }
  }

  private static final Comparator<Source> PREFERENCE =
      Comparator.<Source>comparingLong(source -> source.failureNumber)
          .thenComparingLong(source -> source.nanosPerBlock);

  private static final long MAX_PAGE_TIMEOUT_NANOS = 120_000_000_000L;

  /** Sources that drop requests block the catch-up for this time at most. */
  private static final long PAGE_TIMEOUT_LIFETIME_NANOS = 30_000_000_000L;

  /** A probe is due after this much waiting for pages. */
  private static final long PROBE_INTERVAL_NANOS = 1_000_000_000;

  /** A source gets no probe for this multiple of its last wait, which bounds a slow one's cost. */
  private static final int PROBE_DELAY_FACTOR = 8;

  private final NodeContext context;
  private final CertificateInbox inbox;
  private final List<Source> sources;

  /** Empty unless {@link #admitPage} has refused the last page. */
  private final BitSet sourcesWithoutProof = new BitSet();

  private long failureCount;
  private long appendedBlockCount;
  private long waitNanosSinceProbe;

  /** The time that a page needs on this replica's link, or 0 if that is within the timeout. */
  private long pageTimeoutNanos;

  /** When {@link #pageTimeoutNanos} was last raised, or needed by a transfer. */
  private long pageTimeoutStartNanos;

  /** The committed sequence at the latest request for a snapshot, or -1. */
  private long snapshotRequestSequence = -1;

  /** The last block of a page whose certificate is for a later block. */
  private @Nullable ChainBlock cursor;

  /** The source to ask again on the next tick, in case the leader is leaving this replica out. */
  private @Nullable Source polledSource;

  BlockFetcher(NodeContext context, CertificateInbox inbox) {
    this.context = context;
    this.inbox = inbox;
    sources = context.peers.stream().map(Source::new).toList();
  }

  /** Signals that the leader's proposals extend the chain again. */
  void stopPolling() {
    polledSource = null;
  }

  /**
   * Requests a page if a peer is ahead and no reply is expected.
   *
   * @param isUrgent false to ignore a recent claim, whose blocks are probably on their way
   */
  void requestPage(boolean isUrgent) {
    Source best = null;
    int discardedCount = 0;
    int discardedProbeCount = 0;
    for (Source source : sources) {
      if (source.requestedSequence != 0 && source.failureNumber == 0) {
        return;
      }
      if (isCandidate(source, isUrgent) && (best == null || PREFERENCE.compare(source, best) < 0)) {
        best = source;
      }
      if (source.discardedSequence > context.chain.getCommitted().getSequence()) {
        discardedCount++;
      }
      // Once this replica has every block that the source had, the answer is obsolete.
      if (source.isProbe
          && source.discardedSequence > 0
          && source.claimedSequenceAtReply > context.chain.getCommitted().getSequence()) {
        discardedProbeCount++;
      }
    }
    boolean hasWorkingSource = best != null && best.failureNumber == 0;
    // The only source that still has the blocks may serve them slowly on purpose.
    if ((hasWorkingSource ? discardedProbeCount : discardedCount) >= Quorums.WEAK_QUORUM) {
      sources.forEach(source -> source.discardedSequence = 0);
      snapshotRequestSequence = context.chain.getCommitted().getSequence();
      context.application.requestSnapshot();
    }
    if (best != null && !(hasWorkingSource && sendProbeIfDue(best, isUrgent))) {
      sendRequest(best);
    }
  }

  /** Asks another source instead of {@code preferred}, and returns whether it did. */
  private boolean sendProbeIfDue(Source preferred, boolean isUrgent) {
    if (waitNanosSinceProbe < PROBE_INTERVAL_NANOS) {
      return false;
    }
    Source probed =
        sources.stream()
            .filter(source -> !source.equals(preferred) && isCandidate(source, isUrgent))
            .filter(source -> context.isHeard(source.peer))
            .min(Comparator.comparingLong(source -> source.nextProbeActiveNanos))
            .orElse(null);
    if (probed == null || probed.nextProbeActiveNanos > context.timeouts.getActiveNanos()) {
      waitNanosSinceProbe = 0;
      return false;
    }
    // Without a failure its reply is waited for, so the page is not fetched twice.
    probed.failureNumber = 0;
    sendRequest(probed);
    probed.isProbe = true;
    return true;
  }

  /** Ends the wait for a request, and counts that time if it has held up other requests. */
  private void endRequest(Source source) {
    if (source.requestedSequence != 0 && source.failureNumber == 0) {
      long nowNanos = context.timeouts.getActiveNanos();
      long waitNanos = nowNanos - source.requestActiveNanos;
      waitNanosSinceProbe += waitNanos;
      source.nextProbeActiveNanos =
          nowNanos + Math.max(PROBE_INTERVAL_NANOS, PROBE_DELAY_FACTOR * waitNanos);
    }
    source.requestedSequence = 0;
  }

  void onTick() {
    expirePageTimeout();
    for (Source source : sources) {
      source.isCoolingDown = false;
      long waitNanos = context.timeouts.getActiveNanos() - source.requestActiveNanos;
      if (source.requestedSequence != 0
          && (waitNanos > Math.max(pageTimeoutNanos, context.timeouts.getFetchTimeoutNanos())
              || !source.peer.connection.isConnected())) {
        endRequest(source);
        source.timeoutActiveNanos = context.timeouts.getActiveNanos();
        recordFailure(source);
      }
    }
    if (polledSource != null
        && sources.stream().allMatch(source -> source.requestedSequence == 0)) {
      sendRequest(polledSource);
      polledSource = null;
    }
  }

  /** Adds a requested page's blocks to the chain, and returns whether it advanced. */
  boolean onPage(Peer peer, BlockPage page) throws InvalidMessageException {
    Source source = sources.get(context.peers.indexOf(peer));
    // A page that comes after its timeout is still used: the network may be slower than assumed.
    if (source.unansweredSequence == 0 || source.unansweredSequence != page.getFromSequence()) {
      return false;
    }
    boolean isLate = source.requestedSequence == 0 && page.getBlocksCount() > 0;
    endRequest(source);
    source.unansweredSequence = 0;
    source.discardedSequence = page.getIsDiscarded() ? page.getFromSequence() : 0;
    source.claimedSequenceAtReply =
        peer.claimedProof == null ? 0 : peer.claimedProof.rank().sequence();
    // Of 4 honest peers, 2 that have discarded the block are too few for a snapshot.
    boolean isAwaitingSnapshot =
        page.getIsDiscarded()
            && snapshotRequestSequence == context.chain.getCommitted().getSequence();
    if (page.getBlocksCount() == 0 && !isAwaitingSnapshot && isAnswerNeeded(peer)) {
      sourcesWithoutProof.set(peer.index);
    }
    long elapsedNanos = context.getNowNanos() - source.requestNanos;
    if (page.getBlocksCount() > 0) {
      adaptPageTimeout(source, isLate);
    }
    long previousAppendedCount = appendedBlockCount;
    boolean hasAdvanced = false;
    try {
      hasAdvanced = page.getBlocksCount() > 0 && applyPage(peer, page);
    } finally {
      if (hasAdvanced) {
        source.failureNumber = 0;
        source.nanosPerBlock =
            1 + elapsedNanos / Math.max(1, appendedBlockCount - previousAppendedCount);
        if (source.isProbe) {
          waitNanosSinceProbe = 0;
        }
        polledSource = source;
        pageTimeoutStartNanos = context.timeouts.getActiveNanos();
      } else {
        recordFailure(source);
      }
    }
    if (isLate && !hasAdvanced && elapsedNanos < pageTimeoutNanos) {
      // Another copy came first. The own link explains the delay, so its next page is waited for.
      source.failureNumber = 0;
      source.nanosPerBlock = elapsedNanos;
    }
    return hasAdvanced;
  }

  /**
   * Late pages from 3 sources, of which one is honest, show that the own link is slow. Requests to
   * further sources would only share it, so the timeout grows until pages are prompt again.
   */
  private void adaptPageTimeout(Source source, boolean isLate) {
    long elapsedNanos = context.timeouts.getActiveNanos() - source.requestActiveNanos;
    source.lateReplyNanos = isLate ? elapsedNanos : 0;
    LongSummaryStatistics lateReplies =
        sources.stream()
            .mapToLong(other -> other.lateReplyNanos)
            .filter(nanos -> nanos > 0)
            .summaryStatistics();
    if (lateReplies.getCount() >= Quorums.WEAK_QUORUM) {
      pageTimeoutNanos =
          Math.clamp(2 * lateReplies.getMin(), pageTimeoutNanos, MAX_PAGE_TIMEOUT_NANOS);
      pageTimeoutStartNanos = context.timeouts.getActiveNanos();
      sources.forEach(other -> other.lateReplyNanos = 0);
    } else if (4 * elapsedNanos < pageTimeoutNanos) {
      pageTimeoutNanos /= 2;
    }
  }

  /**
   * A page in transit silences its source. If 3 requested sources are silent, one of them is
   * honest, so the own link is still slow. Otherwise only an advance of the chain keeps the
   * timeout.
   */
  private void expirePageTimeout() {
    long nowNanos = context.timeouts.getActiveNanos();
    long silentCount =
        sources.stream()
            .filter(source -> source.unansweredSequence != 0 && !context.isHeard(source.peer))
            .count();
    if (silentCount >= Quorums.WEAK_QUORUM) {
      pageTimeoutStartNanos = nowNanos;
    } else if (nowNanos - pageTimeoutStartNanos > PAGE_TIMEOUT_LIFETIME_NANOS) {
      pageTimeoutNanos = 0;
    }
  }

  private boolean isCandidate(Source source, boolean isUrgent) {
    Peer peer = source.peer;
    // A page in transit holds up the source's later messages, so only those show that it is lost.
    return source.requestedSequence == 0
        && (source.unansweredSequence == 0 || peer.lastHeardNanos >= source.timeoutActiveNanos)
        && !source.isCoolingDown
        && peer.penaltyTicks == 0
        && (isUrgent || peer.claimAgeTicks > 1)
        && (isMissing(peer.claimedProof) || isMissing(peer.claimedPrepared) || isAnswerNeeded(peer))
        && peer.connection.isConnected();
  }

  private boolean isMissing(@Nullable BlockCertificate certificate) {
    return certificate != null
        && certificate.rank().sequence() > context.chain.getCommitted().getSequence()
        && inbox.isUseful(certificate)
        && !inbox.isAwaitingExecution(certificate);
  }

  private void sendRequest(Source source) {
    ChainBlock highest = context.chain.getHighest();
    BlockCertificate claim =
        source.peer.claimedPrepared != null
            ? source.peer.claimedPrepared
            : source.peer.claimedProof;
    // The certified blocks of one epoch form one chain.
    boolean isOnSameChain = claim != null && claim.rank().epoch() == highest.rank.epoch();
    ChainBlock start = isOnSameChain ? highest : context.chain.getCommitted();
    if (cursor != null
        && context.chain.containsBlock(cursor)
        && cursor.getSequence() > start.getSequence()) {
      start = cursor;
    }
    source.requestedSequence = start.getSequence() + 1;
    source.unansweredSequence = source.requestedSequence;
    source.isProbe = false;
    source.requestNanos = context.getNowNanos();
    source.requestActiveNanos = context.timeouts.getActiveNanos();
    source.peer.send(
        ConsensusMessage.newBuilder()
            .setEpoch(context.getEpoch())
            .setRequestedPageSequence(source.requestedSequence));
  }

  private void recordFailure(Source source) {
    source.failureNumber = ++failureCount;
    source.isCoolingDown = true;
  }

  private boolean applyPage(Peer peer, BlockPage page) throws InvalidMessageException {
    BlockCertificate certificate =
        page.hasCommitProof()
            ? BlockCertificate.parseCommitted(page.getCommitProof())
            : BlockCertificate.parsePrepared(page.getPrepareCertificate());
    long distance = certificate.rank().sequence() - context.chain.getCommitted().getSequence();
    if (!isMissing(certificate) || distance > BlockServer.MAX_LINK_LENGTH) {
      return false;
    }
    List<HashedBlock> blocks = verifyPage(page, certificate);
    if (!admitPage(peer, page)) {
      return false;
    }
    ChainBlock tip = null;
    for (int index = 0; index < blocks.size(); index++) {
      HashedBlock hashed = blocks.get(index);
      ChainBlock parent = context.chain.findBlock(hashed.block().getParentHash());
      tip = context.chain.findBlock(hashed.hash());
      if (tip == null && parent != null) {
        Application.Content content = context.validateTrustedBlock(hashed, page.getBlocks(index));
        if (!context.application.canExecute(content)) {
          return false;
        }
        tip = context.chain.appendBlock(parent, hashed, content);
        appendedBlockCount++;
      }
    }
    boolean isRepeated = tip != null && tip.getSequence() < page.getFromSequence();
    cursor = page.getLinkDigestsCount() > 0 ? tip : null;
    if (tip != null && cursor == null) {
      context.chain.applyPeerCertificate(tip, certificate);
    }
    return tip != null && (cursor == null || !isRepeated);
  }

  /**
   * Returns whether a verified page fits in memory. A faulty source could leave out every commit
   * proof, so above the limit a page without one is used only after 4 peers have sent none.
   */
  private boolean admitPage(Peer peer, BlockPage page) {
    sourcesWithoutProof.set(peer.index);
    if ((page.hasCommitProof() && page.getLinkDigestsCount() == 0)
        || !isChainFull()
        || sourcesWithoutProof.cardinality() >= Quorums.QUORUM - 1) {
      sourcesWithoutProof.clear();
    }
    return sourcesWithoutProof.isEmpty();
  }

  private boolean isChainFull() {
    return context.chain.getUncommittedByteCount() >= BlockLimits.FETCHED_BYTES;
  }

  /** Returns whether a refused page waits for the answer of {@code peer}. */
  private boolean isAnswerNeeded(Peer peer) {
    return !sourcesWithoutProof.isEmpty() && !sourcesWithoutProof.get(peer.index) && isChainFull();
  }

  private List<HashedBlock> verifyPage(BlockPage page, BlockCertificate certificate)
      throws InvalidMessageException {
    if (page.getBlocksCount() > BlockServer.MAX_PAGE_BLOCKS
        || page.getLinkDigestsCount() > BlockServer.MAX_LINK_LENGTH) {
      throw new InvalidMessageException("the page has too many blocks or link digests");
    }
    List<HashedBlock> blocks = new ArrayList<>();
    long byteCount = 0;
    for (BlockData data : page.getBlocksList()) {
      if (byteCount >= BlockLimits.PAGE_BYTES) {
        throw new InvalidMessageException("the page continues after byteCount=" + byteCount);
      }
      byteCount += data.getSerializedSize();
      HashedBlock hashed = HashedBlock.parseBlock(data.getBlock());
      if (!blocks.isEmpty() && !hashed.block().getParentHash().equals(blocks.getLast().hash())) {
        throw new InvalidMessageException("the page's blocks do not form a chain");
      }
      blocks.add(hashed);
    }
    ByteString hash = blocks.getLast().hash();
    for (ByteString digest : page.getLinkDigestsList()) {
      if (digest.size() != Digests.SIZE) {
        throw new InvalidMessageException("link digest size=" + digest.size());
      }
      hash = ConsensusEncoding.computeBlockHash(hash, digest);
    }
    if (!hash.equals(certificate.hash())) {
      throw new InvalidMessageException("the page's blocks do not lead to its certificate");
    }
    context.signatures.verifyCertificate(certificate);
    return blocks;
  }
}
