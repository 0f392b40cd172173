package dev.fenceline.consensus;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.BlockData;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The state and services that the parts of a {@link ConsensusNode} share. */
final class NodeContext {
  final int group;
  final int ownIndex;
  final ClusterConfig config;
  final Scheduler scheduler;
  final Application application;
  final RequestSource requests;
  final StorageStatus storage;
  final VoteAuthentication authentication;
  final ConsensusObserver observer;
  final Signatures signatures;
  final TokenKeys tokenKeys;
  final VoteCipher cipher = new VoteCipher();
  final VotingState state = new VotingState();
  final ConsensusLog log;
  final Chain chain;
  final List<Peer> peers = new ArrayList<>();
  final Timeouts timeouts;
  final CpuContention contention;
  final LeaderRanking ranking;
  final Candidacy candidacy;

  /** The latest version that this replica knows to be in force. */
  ProtocolVersion version;

  /** Whether the replica may vote, report and answer clients. */
  boolean isActive;

  /** Whether the log durably holds the current epoch. */
  boolean isEpochDurable;

  /** Whether the log may lack signatures of this replica. {@link Recovery} sets and clears it. */
  boolean hasForgottenVotes;

  /** Whether the log may lack a restart of the group, which 3 peers have yet to name. */
  boolean isAwaitingRestarts;

  /** The epochs entered since the last one with a commit. It is stale once the current has one. */
  long uncommittedEpochCount;

  /**
   * After a restart, the epoch and the committed sequence that the log held. It is cleared if the
   * leader has kept running.
   */
  @Nullable Rank restartRank;

  private final Runnable step;
  private boolean sealsVotes;
  private boolean isStepScheduled;

  NodeContext(
      Environment environment,
      WriteAheadLog writeAheadLog,
      ConsensusCallbacks callbacks,
      Runnable step) {
    group = environment.keyring().getPrincipal().group();
    ownIndex = environment.keyring().getPrincipal().index();
    config = environment.config();
    scheduler = environment.scheduler();
    application = callbacks.application();
    requests = callbacks.requests();
    storage = callbacks.storage();
    authentication = callbacks.authentication();
    observer = callbacks.observer();
    this.step = step;
    signatures = new Signatures(environment, state::getEpoch);
    tokenKeys = new TokenKeys(environment);
    applyProtocolVersion(config);
    environment.membership().addListener(this::applyProtocolVersion);
    SyncLatency syncLatency = new SyncLatency(scheduler);
    log =
        new ConsensusLog(
            writeAheadLog, state, config.getSetting(Setting.RETAINED_LOG_BYTES), syncLatency);
    chain = new Chain(application, log, state);
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      if (index != ownIndex) {
        peers.add(
            new Peer(
                index, environment.network().getConnection(Principal.ofReplica(group, index))));
      }
    }
    timeouts = new Timeouts(config, peers, this::listHeardPeers, syncLatency);
    contention = new CpuContention(scheduler);
    ranking = new LeaderRanking(this);
    candidacy = new Candidacy(this);
  }

  private void applyProtocolVersion(ClusterConfig latest) {
    version = latest.getProtocolVersion();
    sealsVotes =
        latest.getProtocolVersion().hasSealedVotes()
            && latest.getSetting(Setting.DIRECT_CONFIRMATIONS) == 0;
  }

  /** Returns whether this replica seals its commit votes. As leader it opens others' regardless. */
  boolean sealsVotes() {
    return sealsVotes;
  }

  int getBlockIntervalMultiple() {
    return version.adaptsToCpuContention() ? contention.getIntervalMultiple() : 1;
  }

  /** Returns the share of stolen time that this replica reports and acts on. */
  int getStolenPercent() {
    return version.adaptsToCpuContention() ? contention.getStolenPercent() : 0;
  }

  long getEpoch() {
    return state.getEpoch();
  }

  int getLeaderIndex() {
    return Quorums.getLeaderIndex(getEpoch());
  }

  boolean isLeader() {
    return getLeaderIndex() == ownIndex;
  }

  /**
   * Counts the consecutive epochs without a commit, up to the current one. Skipped ones are
   * omitted.
   */
  long countUncommittedEpochs() {
    return chain.getCommitted().rank.epoch() < getEpoch() ? uncommittedEpochCount : 0;
  }

  /** Returns whether this replica has restarted, and has seen no new epoch or commit since. */
  boolean isResumingEpoch() {
    return new Rank(getEpoch(), chain.getCommitted().getSequence()).equals(restartRank);
  }

  boolean mayConfirmEpoch() {
    return isEpochDurable && !hasForgottenVotes;
  }

  /** Returns whether {@code peer} is connected, and has sent a message recently. */
  boolean isHeard(Peer peer) {
    // A tick above 1 s spaces the statuses, and advances the active clock, by that much.
    long maxSilenceNanos = Math.max(Peer.DOWN_SILENCE_NANOS, 3 * timeouts.getTickNanos());
    return peer.hasBeenHeard
        && peer.connection.isConnected()
        && timeouts.getActiveNanos() - peer.lastHeardNanos <= maxSilenceNanos;
  }

  List<Peer> listHeardPeers() {
    return peers.stream().filter(this::isHeard).toList();
  }

  /**
   * Returns whether at least 3 peers' clocks, and more than agree with it, are further than {@code
   * clock_tolerance_ms} from this replica's, whatever the delay of the links.
   */
  boolean isClockSkewed() {
    return holdsForMostPeers(peer -> peer.hasSkewedClock);
  }

  /** Returns whether a peer's clock is skewed, and fewer than 4 voting peers' clocks are not. */
  boolean lacksQuorumOfClocks() {
    return listHeardPeers().stream().anyMatch(peer -> peer.hasSkewedClock)
        && listVotingPeers().stream().filter(peer -> !peer.hasSkewedClock).count()
            < Quorums.QUORUM - 1;
  }

  /** Returns whether it refuses most leaders' blocks, because of its clock or its links. */
  boolean receivesUntimelyStatuses() {
    return holdsForMostPeers(peer -> peer.hasUntimelyStatus);
  }

  private boolean holdsForMostPeers(Predicate<Peer> condition) {
    List<Peer> heardPeers = listHeardPeers();
    long matchCount = heardPeers.stream().filter(condition).count();
    return matchCount >= Quorums.WEAK_QUORUM && 2 * matchCount > heardPeers.size();
  }

  /** Returns the peers that claim to be active, and with which messages pass in both directions. */
  List<Peer> listVotingPeers() {
    return peers.stream().filter(peer -> peer.claimsToVote && isHeard(peer)).toList();
  }

  /** Requires an index other than the own one. */
  Peer getPeer(int index) {
    return peers.get(index < ownIndex ? index : index - 1);
  }

  long getNowNanos() {
    return scheduler.getMonotonicNanos();
  }

  /** Schedules one step for all the events that have already arrived. */
  void scheduleStep() {
    if (!isStepScheduled) {
      isStepScheduled = true;
      scheduler.execute(
          () -> {
            isStepScheduled = false;
            step.run();
          });
    }
  }

  /** Starts a message that proves this replica's epoch and the head of its chain. */
  ConsensusMessage.Builder createEnvelope() {
    ConsensusMessage.Builder message =
        ConsensusMessage.newBuilder().setEpoch(getEpoch()).setConfirmsEpoch(mayConfirmEpoch());
    BlockCertificate.Committed proof = chain.getCommitProof();
    if (proof != null) {
      message.setCommitProof(proof.message());
    }
    if (chain.getHighestCertificate() instanceof BlockCertificate.Prepared prepared) {
      message.setPrepareCertificate(prepared.message());
    }
    if (state.hasEpochProof() && (proof == null || proof.rank().epoch() < getEpoch())) {
      message.setEpochProof(state.getEpochProof());
    }
    return message;
  }

  void broadcast(ConsensusMessage.Builder message) {
    Frame frame = Frame.newBuilder().setConsensus(message).build();
    for (Peer peer : peers) {
      peer.sendFrame(frame);
    }
  }

  /** Validates a block from the own log or under a verified certificate. */
  Application.Content validateTrustedBlock(HashedBlock hashed, BlockData data)
      throws InvalidMessageException {
    Application.Validation validation =
        application.validateBlock(hashed.block(), data.getAttachmentsList(), true);
    if (validation instanceof Application.Validation.Valid valid) {
      return valid.content();
    }
    throw new InvalidMessageException("block at " + hashed.getRank() + ": " + validation);
  }
}
