package dev.fenceline.consensus;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.PeerStatus;
import dev.fenceline.protocol.wire.SignedPrepareVote;
import java.util.Arrays;

/**
 * Sends each peer a status once a second. It keeps every link alive, measures round trips, lets a
 * replica that is left out notice, and carries the probes and requests of a recovering replica.
 */
final class StatusExchange {
  static final long INTERVAL_NANOS = 1_000_000_000;

  private static final long MAX_ROUND_TRIP_NANOS = 2 * INTERVAL_NANOS;
  private static final long MAX_SYNC_LATENCY_NANOS = 3_600 * INTERVAL_NANOS;
  private static final int RECOVERY_INTERVAL_TICKS = 3;
  private static final int MAX_VOTE_BYTES = 256;

  /** A peer's n-th handover request is honored once the epoch is 2^n times this old. */
  private static final long HANDOVER_EPOCH_AGE_NANOS = 500_000_000;

  private static final int MAX_HANDOVER_DOUBLINGS = 9;
  private static final long HANDOVER_MEMORY_NANOS = 3_600_000_000_000L;

  private static final class Link {
    SignedPrepareVote lastVote = SignedPrepareVote.getDefaultInstance();
    long peerClockNanos;
    long receivedNanos;
    long sentActiveNanos;
    long replyNonce;
    boolean hasSentThisTick;
    boolean needsNewEpoch;
    int handoverCount;
    long handoverEpoch = -1;
    long handoverNanos;
  }

  private final NodeContext context;
  private final Recovery recovery;
  private final Link[] links = new Link[Quorums.GROUP_SIZE];
  private SignedPrepareVote lastOwnVote = SignedPrepareVote.getDefaultInstance();

  StatusExchange(NodeContext context, Recovery recovery) {
    this.context = context;
    this.recovery = recovery;
    Arrays.setAll(links, _ -> new Link());
  }

  void setLastOwnVote(SignedPrepareVote vote) {
    lastOwnVote = vote;
  }

  void onStatus(Peer peer, PeerStatus status) {
    Link link = links[peer.index];
    link.receivedNanos = context.getNowNanos();
    link.needsNewEpoch = status.getHasForgottenVotes() || status.getRequestsHandover();
    link.peerClockNanos = status.getClockNanos();
    // An echo from before the recipient's restart is on another clock; a probe discards it.
    boolean hasEcho = status.getEchoedClockNanos() != 0 && recovery.getProbeNonce(peer) == 0;
    long echoAgeNanos = link.receivedNanos - status.getEchoedClockNanos();
    if (hasEcho) {
      peer.roundTripNanos = Math.clamp(echoAgeNanos, 0, MAX_ROUND_TRIP_NANOS);
    }
    peer.claimedQuorumRoundTripNanos = status.getQuorumRoundTripNanos();
    peer.claimedVotingRoundTripNanos =
        Math.clamp(status.getVotingRoundTripNanos(), 0, MAX_ROUND_TRIP_NANOS);
    peer.claimedSyncLatencyNanos =
        Math.clamp(status.getSyncLatencyNanos(), 0, MAX_SYNC_LATENCY_NANOS);
    peer.claimedStolenPercent = Integer.toUnsignedLong(status.getStolenPercent());
    peer.claimedPreferredIndex =
        status.hasPreferredLeaderIndex() ? status.getPreferredLeaderIndex() : null;
    long nowMillis = context.scheduler.getWallClockMillis();
    long toleranceMillis = context.config.getSetting(Setting.CLOCK_TOLERANCE_MS);
    long readDelayMillis = context.timeouts.getMaxReadDelayNanos(link.receivedNanos) / 1_000_000;
    long earliestMillis = nowMillis - toleranceMillis - readDelayMillis;
    boolean isAhead = status.getWallClockMs() > nowMillis + toleranceMillis;
    peer.hasUntimelyStatus = isAhead || status.getWallClockMs() < earliestMillis;
    // The round trip includes this status's time in transit.
    long transitMillis = Math.max(0, echoAgeNanos) / 1_000_000;
    peer.hasSkewedClock =
        isAhead || (hasEcho && status.getWallClockMs() < earliestMillis - transitMillis);
    peer.claimsToVote = status.getIsActive() && status.getHearsRecipient();
    peer.claimedHistoryBoundary = Math.max(0, status.getHistoryBoundary());
    long claimedSequence = peer.claimedProof == null ? 0 : peer.claimedProof.rank().sequence();
    boolean isCaughtUp =
        claimedSequence >= context.chain.getCommitted().getSequence() - BlockServer.MAX_PAGE_BLOCKS;
    context.ranking.setAvailable(peer.index, status.getOffersToLead() && isCaughtUp);
    if (peer.index == context.getLeaderIndex() && status.getOffersToLead()) {
      context.restartRank = null;
    }
    SignedPrepareVote vote = status.getLastVote();
    if (vote.hasBlock() && vote.getSerializedSize() <= MAX_VOTE_BYTES) {
      recordVote(peer, vote);
    }
    boolean isNewProbe = status.getProbeNonce() != link.replyNonce;
    link.replyNonce = status.getProbeNonce();
    if (link.replyNonce != 0 && (isNewProbe || !link.hasSentThisTick)) {
      sendStatus(peer);
    }
  }

  /** The log keeps the id of the peer's first log, until its first real vote replaces that. */
  private void recordVote(Peer peer, SignedPrepareVote vote) {
    Link link = links[peer.index];
    boolean isHigher =
        Rank.fromBlockId(vote.getBlock()).isAbove(Rank.fromBlockId(link.lastVote.getBlock()));
    if (isHigher) {
      link.lastVote = vote;
    }
    SignedPrepareVote first = context.state.firstPeerVotes.get(peer.index);
    if (first == null || (isHigher && Rank.fromBlockId(first.getBlock()).equals(Rank.GENESIS))) {
      context.state.firstPeerVotes.put(peer.index, vote);
      // It is durable before this replica's next commit vote, so it needs no sync of its own.
      context.log.appendVotingState();
    }
  }

  /** Tells a peer that is behind what it lacks, at most once per tick. */
  void notifyPeer(Peer peer) {
    if (!links[peer.index].hasSentThisTick) {
      sendStatus(peer);
    }
  }

  /** Returns whether the leader may keep its role in a new epoch, because a follower needs one. */
  boolean admitRenewal(long epochStartNanos) {
    if (context.countUncommittedEpochs() > 0) {
      // A renewal would restart and double the timeout of a leader that commits nothing.
      return false;
    }
    return context.hasForgottenVotes
        || context.peers.stream()
            .anyMatch(
                peer ->
                    peer.index != context.getLeaderIndex()
                        && links[peer.index].needsNewEpoch
                        && admitHandoverRequest(peer, epochStartNanos));
  }

  /** Returns whether to end the epoch for {@code peer}. Repeated requests wait ever longer. */
  boolean admitHandoverRequest(Peer peer, long epochStartNanos) {
    Link link = links[peer.index];
    long nowNanos = context.getNowNanos();
    if (link.handoverEpoch == context.getEpoch()) {
      return true;
    }
    if (nowNanos - link.handoverNanos > HANDOVER_MEMORY_NANOS) {
      link.handoverCount = 0;
    }
    if (nowNanos - epochStartNanos < HANDOVER_EPOCH_AGE_NANOS << link.handoverCount) {
      return false;
    }
    link.handoverCount = Math.min(link.handoverCount + 1, MAX_HANDOVER_DOUBLINGS);
    link.handoverEpoch = context.getEpoch();
    link.handoverNanos = nowNanos;
    return true;
  }

  /** Tells the peers at once when this replica starts or stops offering to lead. */
  void announceCandidacy() {
    boolean isAvailable = context.candidacy.findDeclineReason() == null;
    if (isAvailable != context.ranking.isAvailable(context.ownIndex)) {
      context.ranking.setAvailable(context.ownIndex, isAvailable);
      context.peers.forEach(this::sendStatus);
    }
  }

  void onTick() {
    long intervalNanos =
        context.isActive
            ? INTERVAL_NANOS
            : RECOVERY_INTERVAL_TICKS * context.timeouts.getTickNanos();
    for (Peer peer : context.peers) {
      Link link = links[peer.index];
      link.hasSentThisTick = false;
      if (context.timeouts.getActiveNanos() - link.sentActiveNanos >= intervalNanos) {
        sendStatus(peer);
      }
    }
  }

  void sendStatus(Peer peer) {
    Link link = links[peer.index];
    link.hasSentThisTick = true;
    link.sentActiveNanos = context.timeouts.getActiveNanos();
    long nowNanos = context.getNowNanos();
    PeerStatus.Builder status =
        PeerStatus.newBuilder()
            .setProbeNonce(recovery.getProbeNonce(peer))
            .setHasForgottenVotes(context.hasForgottenVotes)
            .setRequestsHandover(recovery.needsHandover())
            .setOffersToLead(context.ranking.isAvailable(context.ownIndex))
            .setQuorumRoundTripNanos(context.timeouts.getQuorumRoundTripNanos())
            .setVotingRoundTripNanos(context.timeouts.getVotingRoundTripNanos())
            .setSyncLatencyNanos(context.timeouts.getSyncLatencyNanos())
            .setStolenPercent(context.getStolenPercent())
            .setIsActive(
                context.isActive
                    && !context.log.hasOverdueSync()
                    && !context.receivesUntimelyStatuses())
            .setHearsRecipient(context.isHeard(peer))
            .setHistoryBoundary(context.storage.getHistoryBoundary())
            .setLastVote(lastOwnVote)
            .setWallClockMs(context.scheduler.getWallClockMillis())
            .setClockNanos(nowNanos);
    if (context.version.reportsPreferredLeader()) {
      status.setPreferredLeaderIndex(context.ranking.selectPreferred());
    }
    if (link.peerClockNanos != 0) {
      status.setEchoedClockNanos(link.peerClockNanos + (nowNanos - link.receivedNanos));
    }
    if (link.replyNonce != 0) {
      status
          .setReplyNonce(link.replyNonce)
          .setRecipientLastVote(
              link.lastVote.hasBlock()
                  ? link.lastVote
                  : context.state.firstPeerVotes.getOrDefault(peer.index, link.lastVote))
          .addAllRestartBoundaries(context.state.restarts.listBoundaries());
    }
    peer.send(
        context.createEnvelope().setStatus(status).setTokenKey(context.tokenKeys.getPublicKey()));
  }
}
