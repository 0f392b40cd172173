package dev.fenceline.consensus;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockData;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.EpochReport;
import dev.fenceline.protocol.wire.Proposal;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of one epoch. Each round is one message to the followers, with the next block,
 * the highest prepare certificate and the latest commit proof. It is sent before the leader's sync.
 */
final class Proposer {
  private static final int HEARTBEAT_TICKS = 2;
  private static final int MAX_UNCOMMITTED_BLOCKS = 8;

  /** The failed epochs that start a timeout backoff, which an empty block's commit does not end. */
  private static final int MAX_FULL_FIRST_BLOCKS = Quorums.WEAK_QUORUM;

  /** After a block of this size the next one does not wait for its prepare certificate. */
  private static final int PIPELINED_BLOCK_BYTES = 32 << 10;

  private final NodeContext context;
  private final Voter voter;
  private final VoteCollector collector;
  private final BlockPacer pacer;
  private final long proofDelayNanos;
  private final long proofIntervalNanos;
  private final long pipelineDepth;
  private final NavigableMap<Integer, EpochReport> reports = new TreeMap<>();
  private List<EpochReport> justification = List.of();

  /** The last proposed block; null until the epoch has one. */
  private @Nullable ChainBlock tip;

  private boolean isStopped;
  private long sentPreparedSequence;
  private long sentCommittedSequence;
  private long expeditedSequence;
  private long nextProofNanos;
  private @Nullable Long proofDeadlineNanos;
  private Scheduler.@Nullable Timer wakeUpTimer;
  private long wakeUpNanos;
  private int ticksSinceSend;

  Proposer(NodeContext context, Voter voter, VoteCollector collector) {
    this.context = context;
    this.voter = voter;
    this.collector = collector;
    pacer =
        new BlockPacer(
            context.config.getSetting(Setting.MAX_BLOCK_INTERVAL_US) * 1_000,
            context::getBlockIntervalMultiple,
            context.timeouts::getSteadyRoundTripNanos,
            context.getNowNanos());
    proofDelayNanos = context.config.getSetting(Setting.COMMIT_PROOF_DELAY_US) * 1_000;
    proofIntervalNanos = context.config.getSetting(Setting.COMMIT_PROOF_INTERVAL_US) * 1_000;
    nextProofNanos = context.getNowNanos();
    pipelineDepth = context.config.getSetting(Setting.PIPELINE_DEPTH);
  }

  boolean hasProposed() {
    return tip != null;
  }

  /** Returns whether the chain holds a certified block of this epoch that was not proposed here. */
  boolean isSuperseded() {
    ChainBlock highest = context.chain.getHighest();
    return highest.rank.epoch() == context.getEpoch()
        && highest.getSequence() > 0
        && (tip == null || !context.chain.containsBlock(tip) || highest.rank.isAbove(tip.rank));
  }

  /** Returns whether an honest report is more than one page of blocks above the own chain. */
  boolean isFarBehind() {
    long limit = context.chain.getHighest().getSequence() + BlockServer.MAX_PAGE_BLOCKS;
    return tip == null
        && reports.values().stream().filter(report -> report.getCertifiedSequence() > limit).count()
            >= Quorums.WEAK_QUORUM;
  }

  /** Proposes no more blocks in this epoch. Those in flight still commit. */
  void stopProposing() {
    isStopped = true;
  }

  void expediteCommitProof() {
    expeditedSequence = context.chain.getCommitted().getSequence();
    context.scheduleStep();
  }

  boolean isDrained() {
    return tip == null || tip.getSequence() <= context.chain.getCommitted().getSequence();
  }

  void addOwnReport(EpochReport report) {
    reports.put(context.ownIndex, report);
  }

  void addReport(int senderIndex, EpochReport report) throws InvalidMessageException {
    if (tip != null || report.equals(reports.get(senderIndex))) {
      return;
    }
    EpochReport canonical =
        EpochReport.newBuilder()
            .setReplicaIndex(senderIndex)
            .setCertifiedEpoch(report.getCertifiedEpoch())
            .setCertifiedSequence(report.getCertifiedSequence())
            .setSignature(report.getSignature())
            .build();
    context.signatures.verifyReport(context.getEpoch(), canonical);
    reports.put(senderIndex, canonical);
  }

  /** Sends the round that is due, or sets a timer for it. */
  void runRound() {
    if (!context.isActive || !context.isEpochDurable || isSuperseded()) {
      return;
    }
    if (tip == null && context.getEpoch() > 0) {
      proposeFirstBlock();
      return;
    }
    long nowNanos = context.getNowNanos();
    long committedSequence = context.chain.getCommitted().getSequence();
    long highestSequence = context.chain.getHighest().getSequence();
    pacer.recordCommitted(committedSequence, nowNanos);
    boolean isRequestPending = context.requests.hasPendingRequests();
    if (isRequestPending && !isDrained()) {
      pacer.recordConcurrentRequest();
    }
    boolean hasRequests = isRequestPending && hasWindowSpace();
    long delayNanos = getBlockDelayNanos(nowNanos);
    if (hasRequests && delayNanos == 0) {
      sendRound(context.requests.createContent(context.getEpoch()));
    } else if (highestSequence > Math.max(sentPreparedSequence, committedSequence)
        || (expeditedSequence > sentCommittedSequence && !isProofWithheld())) {
      sendRound(null);
      context.scheduleStep();
    } else if (hasRequests) {
      scheduleWakeUp(nowNanos, delayNanos);
    } else if (committedSequence > sentCommittedSequence) {
      relayCommitProof(nowNanos);
    }
  }

  /** Sends a heartbeat when idle, and repeats the proposals that have no certificate. */
  void onTick() {
    if (++ticksSinceSend < HEARTBEAT_TICKS) {
      return;
    }
    sendRound(null);
    if (tip == null || !context.chain.containsBlock(tip)) {
      return;
    }
    for (ChainBlock block : context.chain.getPath(tip)) {
      for (Peer peer : context.peers) {
        if (!block.isCertified
            && block.rank.epoch() == context.getEpoch()
            && !collector.hasPrepareVote(peer.index, block.getSequence())
            && peer.connection.isWritable()) {
          peer.send(context.createEnvelope().setProposal(createProposal(block.getBody().hashed())));
        }
      }
    }
  }

  /** Returns the block at {@code sequence} if it was proposed here and is not committed. */
  @Nullable ChainBlock findProposedBlock(long sequence) {
    for (ChainBlock block = tip; block != null && block.parent != null; block = block.parent) {
      if (block.getSequence() == sequence) {
        return block;
      }
    }
    return null;
  }

  /**
   * Proposes once 5 reports are at most the highest block held here. A higher report counts only
   * after its blocks have been fetched, so a false one delays nothing.
   */
  private void proposeFirstBlock() {
    Rank highestRank = context.chain.getHighest().rank;
    justification =
        reports.values().stream()
            .filter(report -> !Rank.fromReport(report).isAbove(highestRank))
            .limit(Quorums.QUORUM)
            .toList();
    if (justification.size() == Quorums.QUORUM && !isStopped) {
      // Each failed epoch's block stays in every log until the group commits again.
      sendRound(
          context.lacksQuorumOfClocks() || haveRecentFirstBlocksFailed()
              ? context.requests.createEmptyContent()
              : context.requests.createContent(context.getEpoch()));
    }
  }

  /** A certified block is carried over, so its requests are not proposed again. */
  private boolean haveRecentFirstBlocksFailed() {
    long epochsSinceCertificate = context.getEpoch() - context.chain.getHighest().rank.epoch();
    return Math.min(context.countUncommittedEpochs(), epochsSinceCertificate)
        > MAX_FULL_FIRST_BLOCKS;
  }

  private long getBlockDelayNanos(long nowNanos) {
    return Math.max(
        pacer.getDelayNanos(nowNanos, context.requests.hasUrgentRequests()),
        context.requests.getFlushWaitNanos());
  }

  private boolean hasWindowSpace() {
    if (isStopped || tip == null) {
      return !isStopped;
    }
    long uncertifiedCount = tip.getSequence() - context.chain.getHighest().getSequence();
    boolean isSaturated = !tip.isCertified && isTipLarge();
    return uncertifiedCount < Math.max(isSaturated ? pipelineDepth : 1, pacer.getPipelineDepth())
        && tip.getSequence() - context.chain.getCommitted().getSequence() < MAX_UNCOMMITTED_BLOCKS
        && context.chain.getUncommittedByteCount() < BlockLimits.UNCOMMITTED_BYTES;
  }

  private boolean isTipLarge() {
    return tip != null && tip.getBody().location().byteCount() >= PIPELINED_BLOCK_BYTES;
  }

  private void relayCommitProof(long nowNanos) {
    if (proofDeadlineNanos == null) {
      proofDeadlineNanos =
          nowNanos
              + (isProofWithheld() ? nextProofNanos - nowNanos : 0)
              + Math.max(
                  proofDelayNanos,
                  Math.max(pacer.getIntervalNanos(), getBlockDelayNanos(nowNanos)));
    }
    if (proofDeadlineNanos - nowNanos > 0) {
      scheduleWakeUp(nowNanos, proofDeadlineNanos - nowNanos);
    } else {
      sendRound(null);
    }
  }

  private void sendRound(Application.@Nullable Content content) {
    ConsensusMessage.Builder message = context.createEnvelope();
    if (content != null && (tip == null || !content.getPayload().isEmpty())) {
      ChainBlock parent = tip == null ? context.chain.getHighest() : tip;
      HashedBlock hashed = HashedBlock.fromBlock(createBlock(parent, content));
      tip = context.chain.appendBlock(parent, hashed, content);
      tip.proposalNanos = context.getNowNanos();
      message.setProposal(createProposal(hashed));
      pacer.recordBlock(
          tip.getSequence(), context.requests.hasPendingRequests(), context.getNowNanos());
      collector.addProposedBlock(tip);
      voter.addCandidate(tip);
    }
    if (isProofWithheld()) {
      message.clearCommitProof();
    } else if (sentCommittedSequence < context.chain.getCommitted().getSequence()) {
      sentCommittedSequence = context.chain.getCommitted().getSequence();
      message.addAllProofAuthenticators(
          context.authentication.listAuthenticators(
              sentCommittedSequence, message.getCommitProof()));
      nextProofNanos = context.getNowNanos() + proofIntervalNanos;
    }
    context.broadcast(message);
    sentPreparedSequence = context.chain.getHighest().getSequence();
    proofDeadlineNanos = null;
    ticksSinceSend = 0;
    cancelWakeUp();
    voter.castVotes();
    if (message.hasProposal()) {
      context.scheduleStep();
    }
  }

  /**
   * Returns whether the followers' next proof is not due yet. It will commit its ancestors too. A
   * large block's proof is never withheld, because its verification is a small share of its cost.
   */
  private boolean isProofWithheld() {
    ChainBlock committed = context.chain.getCommitted();
    return nextProofNanos - context.getNowNanos() > 0
        && !isTipLarge()
        && committed.rank.epoch() == context.getEpoch()
        && committed.getSequence() - sentCommittedSequence < MAX_UNCOMMITTED_BLOCKS;
  }

  private Block createBlock(ChainBlock parent, Application.Content content) {
    return Block.newBuilder()
        .setGroup(context.group)
        .setSequence(parent.getSequence() + 1)
        .setEpoch(context.getEpoch())
        .setParentHash(parent.hash)
        .setTimeMs(context.scheduler.getWallClockMillis())
        .setPayload(content.getPayload())
        .build();
  }

  private Proposal.Builder createProposal(HashedBlock hashed) {
    Proposal.Builder proposal =
        Proposal.newBuilder().setData(BlockData.newBuilder().setBlock(hashed.bytes()));
    ChainBlock parent = context.chain.findBlock(hashed.block().getParentHash());
    return parent != null && parent.rank.epoch() < context.getEpoch()
        ? proposal.addAllReports(justification)
        : proposal;
  }

  private void scheduleWakeUp(long nowNanos, long delayNanos) {
    if (wakeUpTimer != null && wakeUpNanos == nowNanos + delayNanos) {
      return;
    }
    cancelWakeUp();
    wakeUpNanos = nowNanos + delayNanos;
    wakeUpTimer =
        context.scheduler.schedule(
            delayNanos,
            () -> {
              wakeUpTimer = null;
              context.scheduleStep();
            });
  }

  private void cancelWakeUp() {
    if (wakeUpTimer != null) {
      wakeUpTimer.cancel();
      wakeUpTimer = null;
    }
  }
}
