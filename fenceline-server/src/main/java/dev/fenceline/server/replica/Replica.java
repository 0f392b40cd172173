package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.Application;
import dev.fenceline.consensus.Consensus;
import dev.fenceline.consensus.ConsensusNode;
import dev.fenceline.consensus.WriteAheadLog;
import dev.fenceline.engine.provisional.ProvisionalStore;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.crypto.MacKey;
import dev.fenceline.protocol.evidence.EvidenceVerifier;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.FramePreparer;
import dev.fenceline.protocol.runtime.InputFailures;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockVote;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.EpochNotice;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.HostLoad;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.server.snapshot.SnapshotTransfer;
import dev.fenceline.server.storage.StateStore;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of a group: it connects agreement, the state machine and the services that clients
 * call. It is deterministic, and runs on its scheduler's thread, except for {@link #prepareFrame}.
 */
public final class Replica implements Endpoint, FramePreparer {
  static final long TICK_NANOS = 100_000_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  private final Environment environment;
  private final Principal self;
  private final StateStore store;
  private final ReplicaObserver observer;
  private final CertificateVerifier verifier;
  private final ForkDetector forkDetector;
  private final ProvisionalStore provisional;
  private final SnapshotTransfer snapshots;
  private final BackgroundExecution background;
  private final ExecutionChain chain;
  private final RestoreStatus restoreStatus;
  private final ConfigService configService;
  private final InputParser parser;
  private final InputPreparer preparer;
  private final RequestPool pool;
  private final KeyExchange keyExchange;
  private final VoteAuthenticators voteAuthenticators;
  private final MacVerifier macVerifier;
  private final BlockValidator validator;
  private final Consensus consensus;
  private final ReadBarrier readBarrier;
  private final SubmitService submitService;
  private final SpeculationService speculationService;
  private final StreamService streamService;
  private final GroupLinks groupLinks;
  private final ResultForwarder resultForwarder;
  private final Resolver resolver;
  private final RelayService relayService;
  private final HandoverPolicy handoverPolicy;
  private final StatusService statusService;
  private final FrameDispatcher dispatcher;
  private final Set<Connection> clients = new LinkedHashSet<>();
  private long epoch;

  /** The last epoch in which this replica has committed a block as leader, or 0. */
  private long ledEpoch;

  public Replica(
      Environment fileEnvironment, WriteAheadLog log, StateStore store, ReplicaObserver observer) {
    GroupKeyring keyring = new GroupKeyring(fileEnvironment.keyring());
    this.environment = fileEnvironment.withKeyring(keyring);
    this.self = environment.keyring().getPrincipal();
    this.store = store;
    this.observer = observer;
    verifier = new CertificateVerifier(environment.config(), environment.keyring());
    forkDetector = new ForkDetector(verifier, this::raiseAlarm);
    provisional =
        new ProvisionalStore(
            environment.config(),
            environment.scheduler().getMonotonicNanos(),
            environment.random().nextLong());
    background = new BackgroundExecution(environment.scheduler(), this::onExecutionFinished);
    snapshots = new SnapshotTransfer(environment, store, this::awaitExecution, _ -> loadSnapshot());
    chain =
        new ExecutionChain(environment, verifier, store, background, snapshots::onCheckpointStored);
    restoreStatus = new RestoreStatus(self.group(), chain);
    configService = new ConfigService(environment.config(), keyring, chain, this::onConfigApplied);
    pool = new RequestPool(environment.config(), self.group(), provisional);
    parser = new InputParser(environment);
    preparer = new InputPreparer(environment);
    ForeignProofs foreignProofs = new ForeignProofs(verifier);
    keyExchange = new KeyExchange(environment);
    voteAuthenticators = new VoteAuthenticators(self, keyExchange);
    macVerifier = new MacVerifier(verifier, keyExchange, this::findSessionKey);
    validator = new BlockValidator(parser, macVerifier, pool, configService, restoreStatus);
    consensus = new ConsensusNode(environment, log, new ConsensusListener());
    readBarrier = new ReadBarrier(environment, chain, background, this::sendLaunchReplies);
    submitService =
        new SubmitService(environment, parser, foreignProofs, consensus, pool, chain, store);
    speculationService =
        new SpeculationService(
            environment, consensus, chain, background, readBarrier, provisional, restoreStatus);
    streamService = new StreamService(environment, chain, store);
    groupLinks = new GroupLinks(environment);
    resultForwarder = new ResultForwarder(environment, consensus, groupLinks, voteAuthenticators);
    resolver =
        new Resolver(
            environment, consensus, chain, submitService, groupLinks, verifier, forkDetector);
    relayService = new RelayService(environment, consensus, this::onFrame);
    handoverPolicy = new HandoverPolicy(environment, consensus);
    statusService =
        new StatusService(
            environment,
            consensus,
            chain,
            provisional,
            forkDetector,
            submitService,
            speculationService,
            streamService,
            configService,
            handoverPolicy,
            restoreStatus);
    dispatcher =
        new FrameDispatcher(
            self,
            keyExchange,
            consensus,
            snapshots,
            speculationService,
            submitService,
            resolver,
            resultForwarder,
            new ResultReceiver(
                environment.scheduler(),
                consensus,
                verifier,
                foreignProofs,
                forkDetector,
                submitService,
                pool),
            new ReadService(consensus, background, readBarrier, restoreStatus),
            relayService,
            streamService,
            statusService,
            handoverPolicy,
            forkDetector);
  }

  /** Before {@link #start}, declares that the group was restarted from a backup in this epoch. */
  public void setRestartEpoch(long restartEpoch) {
    restoreStatus.setDirectoryRestartEpoch(restartEpoch);
  }

  /** Replays the log and starts recovery. */
  public void start() {
    keyExchange.start();
    consensus.start(chain.getEngine().getLastReceipt());
    configService.synchronizeConfig();
    synchronizeEpoch();
    environment.scheduler().schedule(TICK_NANOS, this::onTick);
  }

  /**
   * From now on, executes blocks of at least {@code minRequestCount} requests on {@code executor}.
   */
  public void enableBackgroundExecution(Executor executor, int minRequestCount) {
    background.enableExecutor(executor, minRequestCount);
  }

  /** As leader, hands over to the next one. */
  public void startHandover() {
    consensus.startHandover();
  }

  /** Takes a periodic sample of the host's load, which can make a leader hand over. */
  public void recordHostLoad(HostLoad load) {
    handoverPolicy.recordLoad(load);
  }

  /** Adds evidence, if it verifies. */
  public void addEvidence(Evidence evidence) {
    forkDetector.observeEvidence(evidence);
  }

  public ReplicaStatus getStatus(boolean includeDetails) {
    return statusService.getStatus(includeDetails);
  }

  @Override
  public void onConnected(Connection connection) {
    keyExchange.onConnected(connection);
    Principal peer = connection.getPeer();
    if (isOtherMember(peer)) {
      consensus.onPeerConnected(peer.index());
    } else if (configService.isRevoked(peer)) {
      connection.close();
    } else if (peer.role() != Principal.Role.REPLICA) {
      clients.add(connection);
      forkDetector.listForks().forEach(fork -> sendEvidence(connection, fork));
      sendEpochNotice(connection);
    } else {
      groupLinks.sendQueuedFrames();
    }
  }

  @Override
  public void onClusterFileChanged(ClusterConfig config) {
    configService.onClusterFileChanged(config);
    closeRevokedClients();
  }

  @Override
  public void onDisconnected(Connection connection) {
    keyExchange.onDisconnected(connection);
    clients.remove(connection);
    streamService.onDisconnected(connection);
    relayService.onDisconnected(connection);
    if (isOtherMember(connection.getPeer())) {
      consensus.onPeerDisconnected(connection.getPeer().index());
    }
  }

  @Override
  public boolean isPrepared(Frame.@Nullable KindCase kind) {
    return kind == Frame.KindCase.CONSENSUS
        || kind == Frame.KindCase.SUBMIT
        || kind == Frame.KindCase.CERTIFIED_RESULTS;
  }

  @Override
  public Consumer<Connection> prepareFrame(Principal peer, Frame frame) {
    InputParser.Prepared prepared = preparer.prepareFrame(peer, frame);
    return connection -> parser.runWithPrepared(prepared, () -> onFrame(connection, frame));
  }

  @Override
  public void onFrame(Connection connection, Frame frame) {
    if (frame.hasStream() || frame.hasStatus()) {
      commitDecidedBlocks();
    }
    dispatcher.dispatchFrame(connection, frame);
    if (isProofAwaited()) {
      commitDecidedBlocks();
    }
  }

  private void commitDecidedBlocks() {
    if (chain.getDecidedSequence() > chain.getCommittedSequence()) {
      InputFailures.runStateChange(consensus::verifyAuthenticProof);
    }
  }

  /** Returns whether a reply, a request timer or a stream waits for the next verified proof. */
  private boolean isProofAwaited() {
    return !pool.isEmpty() || streamService.hasPolls() || resultForwarder.hasSubscribers();
  }

  /** A status query on a replica's own host connects with that replica's identity. */
  private boolean isOtherMember(Principal peer) {
    return peer.isReplicaOf(self.group()) && !peer.equals(self);
  }

  private void sendEpochNotice(Connection connection) {
    if (consensus.isActive()) {
      connection.send(
          Frame.newBuilder()
              .setEpochNotice(EpochNotice.newBuilder().setEpoch(consensus.getEpoch()))
              .build());
    }
  }

  private void onTick() {
    environment.scheduler().schedule(TICK_NANOS, this::onTick);
    long now = environment.scheduler().getMonotonicNanos();
    provisional.reclaim(now);
    relayService.onTick();
    keyExchange.onTick();
    groupLinks.onTick(now, consensus.getEpoch());
    resultForwarder.onTick(now);
    readBarrier.onTick(now);
    speculationService.onTick(now);
    pool.queueExpiredBatches(now);
    submitService.dispatchBatches();
    background.runWhenIdle(this::submitConfigVote);
    if (consensus.isLeader() && restoreStatus.needsBlock()) {
      consensus.onRequestsPending();
    }
    streamService.servePolls();
    background.runWhenIdle(() -> resolver.onTick(now));
    consensus.releaseBlocksThrough(
        Math.min(store.getDurableSequence(), snapshots.getOldestRetainedSequence()));
  }

  private void onConfigApplied(ClusterConfig config) {
    streamService.setConfig(config);
    resultForwarder.setConfig(config);
    pool.removeBatchesIf(batch -> !batch.hasValidSignature(environment.keyring()));
    closeRevokedClients();
  }

  private @Nullable MacKey findSessionKey(Principal sender, long sessionId) {
    return configService.isRevoked(sender) ? null : relayService.findKey(sender, sessionId);
  }

  private void closeRevokedClients() {
    List.copyOf(clients).stream()
        .filter(client -> configService.isRevoked(client.getPeer()))
        .forEach(Connection::close);
  }

  private void submitConfigVote() {
    if (consensus.isActive()) {
      configService.createVote().ifPresent(vote -> submitService.submitOwnRequests(List.of(vote)));
    }
  }

  private void synchronizeEpoch() {
    if (epoch != consensus.getEpoch()) {
      epoch = consensus.getEpoch();
      speculationService.enterEpoch(epoch);
      submitService.enterEpoch(epoch);
    }
  }

  private void awaitExecution() {
    chain.awaitExecution();
  }

  private void onExecutionFinished() {
    chain.awaitExecution();
    readBarrier.onBlockExecuted();
    background.runDeferredTasks();
    consensus.onExecutionFinished();
  }

  private void loadSnapshot() {
    chain.loadSnapshot();
    pool.clear();
    restartWaiters();
    consensus.onSnapshotInstalled(chain.getEngine().getLastReceipt());
  }

  /** Resumes in a later task, after consensus has executed the certified blocks again. */
  private void restartWaiters() {
    readBarrier.suspendWaiters();
    environment.scheduler().execute(this::resumeWaiters);
  }

  private void resumeWaiters() {
    if (consensus.isActive()) {
      readBarrier.resumeWaiters();
      speculationService.sendReplies();
    }
  }

  private void sendLaunchReplies() {
    speculationService.sendReplies();
  }

  private void raiseAlarm(Fork fork) {
    LOGGER.error("{}", fork.formatAlarm());
    observer.onEvidence(fork.evidence());
    clients.forEach(client -> sendEvidence(client, fork));
  }

  /**
   * A client on one side of a fork sees no conflict by itself, and would go on trusting the group.
   */
  private static void sendEvidence(Connection client, Fork fork) {
    client.send(Frame.newBuilder().setEvidence(fork.evidence()).build());
  }

  private final class ConsensusListener implements Application {
    @Override
    public boolean hasPendingRequests() {
      return pool.hasDueBatches() || restoreStatus.needsBlock();
    }

    @Override
    public boolean hasUrgentRequests() {
      return pool.hasUrgentBatch();
    }

    @Override
    public Content createContent(long blockEpoch) {
      synchronizeEpoch();
      configService.synchronizeConfig();
      BlockContent content =
          pool.takeContent(configService.getBlockConfig(), restoreStatus.getRestartEpoch());
      submitService.endLinger();

      return content;
    }

    @Override
    public Validation validateBlock(
        Block block, @Nullable List<ByteString> attachments, boolean isTrusted) {
      configService.synchronizeConfig();
      return validator.validateBlock(block, attachments, isTrusted);
    }

    @Override
    public boolean startExecution(Block block, ByteString blockHash, Content content) {
      background.runDeferredTasks();
      return chain.startExecution(
          block, blockHash, (BlockContent) content, environment.scheduler().getWallClockMillis());
    }

    @Override
    public boolean isExecuting() {
      return background.isRunning();
    }

    @Override
    public ByteString executeBlock(Block block, ByteString blockHash, Content content) {
      ByteString receipt = chain.executeBlock(block, blockHash, (BlockContent) content);
      readBarrier.onBlockExecuted();
      return receipt;
    }

    @Override
    public void rollBackTo(long sequence) {
      if (sequence < chain.getExecutedSequence()) {
        chain.rollBackTo(sequence);
        restartWaiters();
      }
    }

    @Override
    public void commitBlocks(long sequence, CommitProof proof) {
      synchronizeEpoch();
      snapshots.cancelRequest();
      if (consensus.isLeader() && consensus.isActive() && ledEpoch != epoch) {
        ledEpoch = epoch;
        resultForwarder.repeatRecentBlocks(chain);
        environment
            .scheduler()
            .execute(() -> background.runWhenIdle(resolver::resolveAllReservations));
      }
      for (CommittedBlock block : chain.commitBlocks(sequence, proof)) {
        observer.onBlockCommitted(block.results());
        resultForwarder.forwardResults(block);
        submitService.onBlockCommitted(block);
      }
      configService.synchronizeConfig();
      readBarrier.releaseCommitted();
      speculationService.sendReplies();
      streamService.servePolls();
    }

    @Override
    public BlockVote authenticateVote(BlockVote vote, ByteString receipt) {
      return voteAuthenticators.authenticateVote(
          vote, receipt, chain.listRoutes(vote.getSequence()));
    }

    @Override
    public void onCommitVote(int signerIndex, BlockVote vote) {
      voteAuthenticators.addVote(signerIndex, vote);
    }

    @Override
    public List<ByteString> listAuthenticators(long sequence, CommitProof proof) {
      return voteAuthenticators.listAuthenticators(sequence, proof, self.group());
    }

    @Override
    public boolean acceptAuthenticProof(
        long sequence, CommitProof proof, List<ByteString> authenticators) {
      if (isProofAwaited() || !macVerifier.isAuthentic(proof, authenticators)) {
        return false;
      }
      chain.markDecided(sequence);
      readBarrier.releaseCommitted();
      speculationService.sendReplies();
      return true;
    }

    @Override
    public void onStatusChanged() {
      synchronizeEpoch();
      if (consensus.isActive()) {
        environment.scheduler().execute(Replica.this::resumeWaiters);
        // A restarted replica votes before it serves clients under outdated grants.
        environment.scheduler().execute(Replica.this::submitConfigVote);
      } else {
        readBarrier.suspendWaiters();
      }
      clients.forEach(Replica.this::sendEpochNotice);
    }

    @Override
    public void onEnteringEpoch(long newEpoch, String cause) {
      observer.onEnteringEpoch(newEpoch, cause);
    }

    @Override
    public void requestSnapshot() {
      snapshots.requestSnapshot(chain.getCommittedSequence());
    }

    @Override
    public void onConflictingProof(CommitProof proof) {
      try {
        CommitProof own = chain.findProof(verifier.verifyProof(proof).getSequence());
        if (own != null) {
          addEvidence(EvidenceVerifier.createEvidence(own, List.of(), proof));
        }
      } catch (InvalidCertificateException exception) {
        throw new IllegalStateException("consensus reported an unverified proof", exception);
      }
    }
  }
}
