package dev.fenceline.consensus;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.EpochProof;
import dev.fenceline.protocol.wire.Receipt;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's agreement: two voting phases under a stable leader per epoch. This class dispatches
 * events to the parts and changes epochs. The protocol is described in docs/agreement.md.
 */
public final class ConsensusNode implements Consensus {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConsensusNode.class);

  /** How long a peer is ignored after an invalid message, which bounds the work it can cause. */
  private static final int PENALTY_TICKS = 10;

  /**
   * A fork this many epochs old is dropped; it is fetched again if it turns out to be certified.
   */
  private static final int FORK_LIFETIME_EPOCHS = 3;

  /** More consecutive epochs without a commit than 2 faulty leaders and a handover explain. */
  private static final int MAX_UNCOMMITTED_EPOCHS = 4;

  private final NodeContext context;
  private final WriteAheadLog writeAheadLog;
  private final Recovery recovery;
  private final StatusExchange statusExchange;
  private final CertificateInbox inbox;
  private final BlockFetcher fetcher;
  private final BlockServer server;
  private EpochState epoch;

  /** Kept while the log has certified blocks that the chain lacks. */
  private @Nullable LogReplay pendingReplay;

  private boolean isStarted;
  private long activityChangeNanos;
  private long countedSequence;
  private long releasedSequence;

  public ConsensusNode(Environment environment, WriteAheadLog log, ConsensusCallbacks callbacks) {
    context = new NodeContext(environment, log, callbacks, this::runStep);
    writeAheadLog = log;
    recovery = new Recovery(context, log, environment.random().nextLong());
    statusExchange = new StatusExchange(context, recovery);
    epoch = new EpochState(context, 0, statusExchange::setLastOwnVote);
    inbox = new CertificateInbox(context, () -> epoch);
    fetcher = new BlockFetcher(context, inbox);
    server = new BlockServer(context);
  }

  @Override
  public void setKeyMemory(ByteBuffer memory) {
    context.tokenKeys.setMemory(memory);
  }

  @Override
  public void start(Receipt base) {
    LogReplay replay = new LogReplay(context);
    boolean isRestart = replay.replayLog(writeAheadLog, base) || base.getSequence() > 0;
    pendingReplay = replay.isComplete() ? null : replay;
    context.state.raiseEpoch(
        EpochProof.newBuilder().setEpoch(context.signatures.getOwnStartEpoch()).build());
    recovery.start();
    statusExchange.setLastOwnVote(recovery.signLogId());
    countedSequence = context.chain.getCommitted().getSequence();
    isStarted = true;
    context.uncommittedEpochCount = 1;
    context.restartRank = isRestart ? new Rank(getEpoch(), countedSequence) : null;
    // A leader that restarts ends its epoch, so only a new group gains by waiting for it.
    beginEpoch(
        isRestart ? 0 : context.config.getSetting(Setting.LEADER_STARTUP_GRACE_MS) * 1_000_000);
    if (isRestart && isLeader()) {
      // It may have sent a proposal that its log lost.
      epoch.stepDown("the leader restarted");
    }
    context.timeouts.startClock(context.getNowNanos());
    context.scheduler.schedule(context.timeouts.getTickNanos(), this::runTick);
    context.peers.forEach(statusExchange::sendStatus);
  }

  @Override
  public void onMessage(int senderIndex, ConsensusMessage message) {
    if (!isRunning() || senderIndex == context.ownIndex) {
      return;
    }
    Peer sender = context.getPeer(senderIndex);
    if (sender.penaltyTicks > 0) {
      return;
    }
    sender.hasBeenHeard = true;
    sender.lastHeardNanos = context.timeouts.getActiveNanos();
    try {
      dispatchMessage(sender, message);
    } catch (InvalidMessageException exception) {
      penalizePeer(sender, exception);
    }
    context.scheduleStep();
  }

  @Override
  public void onPeerConnected(int peerIndex) {
    if (isRunning()) {
      statusExchange.sendStatus(context.getPeer(peerIndex));
    }
  }

  @Override
  public void onPeerDisconnected(int peerIndex) {
    epoch.keyExchange.onPeerDisconnected(peerIndex);
    context.scheduleStep();
  }

  @Override
  public void onRequestsPending() {
    if (isLeader()) {
      context.scheduleStep();
    }
  }

  @Override
  public void expediteCommitProof() {
    if (isLeader()) {
      epoch.proposer.expediteCommitProof();
    }
  }

  @Override
  public void onExecutionFinished() {
    if (isRunning()) {
      epoch.voter.castCommitVotes();
      acceptProposals();
      context.scheduleStep();
    }
  }

  @Override
  public void verifyAuthenticProof() {
    try {
      inbox.verifyAuthenticProof();
    } catch (InvalidMessageException exception) {
      penalizePeer(context.getPeer(context.getLeaderIndex()), exception);
    }
    context.scheduleStep();
  }

  @Override
  public long getRequestTimeoutNanos() {
    long epochCount = context.countUncommittedEpochs();
    return context.timeouts.getCommitTimeoutNanos(epochCount, epochCount > 0);
  }

  @Override
  public long getOvertakenTimeoutNanos() {
    return context.countUncommittedEpochs() > 0
        ? getRequestTimeoutNanos()
        : context.timeouts.getOvertakenTimeoutNanos();
  }

  @Override
  public void recordRequestLatency(long latencyNanos) {
    if (epoch.monitor.recordRequestLatency(latencyNanos)) {
      onRequestTimeout("requests are persistently slow");
    }
  }

  @Override
  public void recordOvertakenRequest(Principal sender, long latencyNanos) {
    if (epoch.monitor.recordOvertakenRequest(sender, latencyNanos)) {
      onRequestTimeout("the requests of " + sender + " are persistently overtaken");
    }
  }

  @Override
  public void recordClientBytes(Principal client, long byteCount) {
    context.timeouts.load.recordFrame(client, byteCount);
  }

  @Override
  public boolean isLoaded() {
    return context.timeouts.load.getDelayFactor() > 1;
  }

  @Override
  public void onRequestTimeout(String reason) {
    if (!isLeader()) {
      context.timeouts.recordTimeout();
      suspectLeader(reason);
    }
  }

  @Override
  public void suspectLeader(String reason) {
    if (!isLeader()) {
      epoch.suspicion.addCause(reason);
      context.scheduleStep();
    }
  }

  @Override
  public void startHandover() {
    if (isLeader()) {
      context.candidacy.declineLeadership();
      statusExchange.announceCandidacy();
      epoch.startHandover("the leader hands over");
    }
  }

  @Override
  public boolean isLeaderOrSuccessor() {
    return context.ownIndex <= context.getLeaderIndex()
        || context.ownIndex == context.ranking.selectSuccessor();
  }

  @Override
  public void enterKeyEpoch(long startEpoch) {
    if (isRunning() && startEpoch > getEpoch()) {
      enterEpoch(
          EpochProof.newBuilder().setEpoch(startEpoch).build(), "a replica's key is replaced");
    }
  }

  @Override
  public void onSnapshotInstalled(Receipt base) {
    context.chain.resetBase(base);
    if (base.getEpoch() > getEpoch()) {
      enterEpoch(
          EpochProof.newBuilder().setEpoch(base.getEpoch()).build(), "a snapshot is from it");
    }
    context.chain.executeHighest();
    epoch.monitor.restartTimers();
    updateActivity();
    context.scheduleStep();
  }

  @Override
  public void releaseBlocksThrough(long sequence) {
    if (sequence > releasedSequence) {
      releasedSequence = sequence;
      context.scheduler.execute(
          () -> {
            if (pendingReplay == null) {
              context.chain.truncateLog(sequence);
            }
          });
    }
  }

  @Override
  public long getEpoch() {
    return context.getEpoch();
  }

  @Override
  public boolean isLeader() {
    return context.isLeader();
  }

  @Override
  public boolean isActive() {
    return context.isActive;
  }

  @Override
  public String getRecoveryCause() {
    return context.isActive ? "" : recovery.describeCause();
  }

  @Override
  public String getStallCause() {
    if (context.log.hasOverdueSync()) {
      return "a sync of its log has not finished, so its disk may have stopped";
    }
    if (context.isClockSkewed()) {
      return "its clock is further than clock_tolerance_ms from most of its peers' clocks";
    }
    if (context.receivesUntimelyStatuses()) {
      return "most of its peers' messages arrive too late for a vote; check the delay of its links";
    }
    // Peers that have become active with this replica say so in their next status.
    long ageNanos = context.timeouts.getActiveNanos() - activityChangeNanos;
    if (!context.isActive || ageNanos < StatusExchange.INTERVAL_NANOS) {
      return "";
    }
    int peerCount = context.listVotingPeers().size();
    if (peerCount < Quorums.QUORUM - 1) {
      return "it reaches %d active peers, and a commit needs %d"
          .formatted(peerCount, Quorums.QUORUM - 1);
    }
    long epochCount = context.countUncommittedEpochs();
    return epochCount > MAX_UNCOMMITTED_EPOCHS
        ? "no block has committed in the last %d epochs".formatted(epochCount)
        : "";
  }

  @Override
  public long getQuorumHistoryBoundary() {
    return context.listVotingPeers().stream()
        .mapToLong(peer -> peer.claimedHistoryBoundary)
        .sorted()
        .limit(Quorums.QUORUM - 1)
        .max()
        .orElse(0);
  }

  @Override
  public long getQuorumRoundTripNanos() {
    return context.timeouts.getSteadyRoundTripNanos();
  }

  @Override
  public long getQuorumSyncNanos() {
    return context.timeouts.getQuorumSyncNanos();
  }

  @Override
  public int getBlockIntervalMultiple() {
    return context.getBlockIntervalMultiple();
  }

  private boolean isRunning() {
    return isStarted && !context.chain.hasDiverged();
  }

  private void dispatchMessage(Peer sender, ConsensusMessage message)
      throws InvalidMessageException {
    if (message.getEpoch() > getEpoch()) {
      learnEpoch(message);
    }
    if (message.hasStatus()) {
      // Before the envelope's certificates, which would hide that the own log lacks them.
      recovery.onStatus(sender, message);
      updateActivity();
    }
    if (message.getEpoch() == getEpoch()) {
      dispatchEpochParts(sender, message);
    }
    if (message.hasProposal() && !message.hasPrepareCertificate() && !isLeader()) {
      // The prepare vote needs neither a sync nor the envelope's commit proof, so it leaves first.
      acceptProposals();
      epoch.voter.castVotes();
    }
    boolean hasFetched = message.hasPage() && fetcher.onPage(sender, message.getPage());
    inbox.onEnvelope(sender, message);
    if (hasFetched) {
      epoch.monitor.onCatchUpProgress();
      context.log.syncIfLarge();
    }
    if (message.hasStatus()) {
      statusExchange.onStatus(sender, message.getStatus());
    }
    if (message.getRequestedPageSequence() > 0) {
      server.servePage(sender, message.getRequestedPageSequence());
    }
    if (message.getEpoch() < getEpoch() || !message.getSuspectSignature().isEmpty()) {
      statusExchange.notifyPeer(sender);
    }
    acceptProposals();
    boolean isLeaderAhead =
        sender.index == context.getLeaderIndex() && !epoch.proposals.isAwaitingAttachments();
    if (isLeaderAhead || message.hasPage() || message.hasReport() || !context.isActive) {
      fetcher.requestPage(true);
    }
  }

  /** Handles the parts of a message that count only in the current epoch. */
  private void dispatchEpochParts(Peer sender, ConsensusMessage message)
      throws InvalidMessageException {
    epoch.keyExchange.addPeerKey(sender.index, message.getTokenKey());
    if (message.getConfirmsEpoch()) {
      epoch.confirmation.addConfirmation(sender.index);
    }
    if (message.hasProposal() && sender.index == context.getLeaderIndex()) {
      epoch.proposals.addProposal(message.getProposal());
    }
    epoch.collector.addVotes(sender.index, message);
    epoch.voter.addConfirmation(sender.index, message.getSyncedCertificateSequence());
    if (!message.getSuspectSignature().isEmpty()) {
      epoch.suspicion.addSuspect(
          sender.index, message.getSuspectSkipCount(), message.getSuspectSignature());
      if (sender.index == context.getLeaderIndex()
          && message.getSuspectSkipCount() == Suspicion.RENEWAL_SKIP_COUNT
          && statusExchange.admitRenewal(epoch.startNanos)) {
        epoch.suspicion.allowRenewal();
      }
    }
    if (message.hasReport() && isLeader()) {
      epoch.proposer.addReport(sender.index, message.getReport());
    }
    long sequence = message.getRequestedAttachmentSequence();
    if (sequence > 0 && isLeader()) {
      server.serveAttachments(sender, sequence, epoch.proposer.findProposedBlock(sequence));
    }
    if (message.getStatus().getRequestsHandover()
        && statusExchange.admitHandoverRequest(sender, epoch.startNanos)) {
      epoch.onHandoverRequest("replica " + sender.index + " needs a new epoch to rejoin");
    }
  }

  /** Enters the message's epoch if the message proves it. */
  private void learnEpoch(ConsensusMessage message) throws InvalidMessageException {
    EpochProof proof = message.getEpochProof();
    if (!message.hasEpochProof() && message.hasCommitProof()) {
      long proofEpoch = BlockCertificate.parseCommitted(message.getCommitProof()).rank().epoch();
      proof =
          EpochProof.newBuilder()
              .setEpoch(proofEpoch)
              .setCommitProof(message.getCommitProof())
              .build();
    }
    if (proof.getEpoch() > getEpoch() && !context.signatures.isExpired(proof.getEpoch())) {
      context.signatures.verifyEpochProof(proof);
      enterEpoch(proof, "a peer proved it");
    }
  }

  private void acceptProposals() {
    if (isLeader()) {
      return;
    }
    try {
      inbox.applyDeferred();
      while (epoch.proposals.acceptProposals()) {
        fetcher.stopPolling();
        inbox.applyDeferred();
      }
    } catch (InvalidMessageException exception) {
      penalizePeer(context.getPeer(context.getLeaderIndex()), exception);
    }
  }

  private void penalizePeer(Peer peer, InvalidMessageException exception) {
    if (!peer.hasSentInvalidMessage) {
      peer.hasSentInvalidMessage = true;
      LOGGER.warn(
          "Replica {} of group {} sent an invalid message: {}",
          peer.index,
          context.group,
          exception.getMessage());
    }
    peer.penaltyTicks = PENALTY_TICKS;
    peer.claimedPrepared = null;
    peer.claimedProof = null;
    if (peer.index == context.getLeaderIndex()) {
      inbox.clearDeferred();
      epoch.suspicion.addCause("the leader sent an invalid message");
    }
  }

  private void runStep() {
    updateActivity();
    if (!isRunning()) {
      return;
    }
    epoch.runStep();
    updateActivity();
    EpochProof nextEpoch = isRunning() ? epoch.checkLeader() : null;
    if (nextEpoch != null) {
      enterEpoch(nextEpoch, epoch.suspicion.getCause());
    }
  }

  private void runTick() {
    if (!isRunning()) {
      context.tokenKeys.eraseKeys();
      return;
    }
    context.scheduler.schedule(context.timeouts.getTickNanos(), this::runTick);
    context.timeouts.onTick(context.getNowNanos());
    verifyAuthenticProof();
    resumeReplay();
    long committedSequence = context.chain.getCommitted().getSequence();
    context.timeouts.recordCommittedBlocks(committedSequence - countedSequence);
    countedSequence = committedSequence;
    for (Peer peer : context.peers) {
      peer.penaltyTicks = Math.max(0, peer.penaltyTicks - 1);
      peer.claimAgeTicks = Math.min(peer.claimAgeTicks + 1, PENALTY_TICKS);
    }
    context.contention.onTick();
    context.ranking.onTick();
    context.candidacy.onTick();
    statusExchange.announceCandidacy();
    epoch.onTick();
    recovery.onTick();
    BlockCertificate.Committed targetProof = recovery.getTargetProof();
    if (!context.isActive && targetProof != null) {
      inbox.applyRetainedProof(targetProof);
    }
    statusExchange.onTick();
    server.onTick();
    fetcher.onTick();
    acceptProposals();
    fetcher.requestPage(!context.isActive || !epoch.hasFirstBlock());
    context.log.syncIfLarge();
    context.log.refreshSyncLatency();
    context.scheduleStep();
  }

  /** A rebuilt state may have reached the parent of a block that only this replica's log has. */
  private void resumeReplay() {
    if (pendingReplay != null && !pendingReplay.isComplete()) {
      pendingReplay.loadCertifiedBlocks();
    } else {
      pendingReplay = null;
    }
  }

  private void updateActivity() {
    boolean isActive = isStarted && recovery.updateProgress();
    if (isStarted && isLeader() && context.hasForgottenVotes) {
      epoch.stepDown("the leader may have forgotten votes");
    }
    if (isActive != context.isActive) {
      if (isActive) {
        context.chain.executeHighest();
        epoch.monitor.restartTimers();
      }
      context.isActive = isActive;
      activityChangeNanos = context.timeouts.getActiveNanos();
      context.observer.onStatusChanged();
    }
  }

  private void enterEpoch(EpochProof proof, String cause) {
    verifyAuthenticProof();
    context.observer.onEnteringEpoch(proof.getEpoch(), cause);
    context.ranking.recordEpochEnd(
        epoch.suspicion.getEnding(), Quorums.getLeaderIndex(proof.getEpoch()));
    context.uncommittedEpochCount = context.countUncommittedEpochs() + 1;
    context.timeouts.recordEpochEnd(context.getLeaderIndex(), context.uncommittedEpochCount);
    LeaderMonitor previousMonitor = epoch.monitor;
    int previousLeaderIndex = context.getLeaderIndex();
    // No token of the ended epoch may become available after a report in a later one.
    context.tokenKeys.eraseKeys();
    context.state.raiseEpoch(proof);
    context.chain.pruneForksBefore(proof.getEpoch() - FORK_LIFETIME_EPOCHS);
    inbox.clearDeferred();
    beginEpoch(0);
    if (context.getLeaderIndex() == previousLeaderIndex) {
      epoch.monitor.inheritScores(previousMonitor);
    }
    if (isLeader()) {
      context.broadcast(context.createEnvelope());
    }
    context.observer.onStatusChanged();
  }

  private void beginEpoch(long graceNanos) {
    long number = getEpoch();
    epoch = new EpochState(context, graceNanos, statusExchange::setLastOwnVote);
    context.isEpochDurable = false;
    context.log.appendVotingState();
    context.log.sync(
        () -> {
          context.isEpochDurable |= getEpoch() == number;
          context.scheduleStep();
        });
    context.scheduleStep();
  }
}
