package dev.fenceline.server.replica;

import dev.fenceline.consensus.Consensus;
import dev.fenceline.consensus.ConsensusCallbacks;
import dev.fenceline.consensus.ConsensusNode;
import dev.fenceline.consensus.WriteAheadLog;
import dev.fenceline.engine.provisional.ProvisionalStore;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.crypto.MacKey;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.server.snapshot.SnapshotTransfer;
import dev.fenceline.server.storage.StateStore;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the services of a replica, and holds the callbacks by which they reach each other. */
final class ReplicaServices {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  final Environment environment;
  final Principal self;
  final StateStore store;
  final ReplicaObserver observer;
  final CertificateVerifier verifier;
  final ForkDetector forkDetector;
  final ProvisionalStore provisional;
  final SnapshotTransfer snapshots;
  final BackgroundExecution background;
  final ExecutionChain chain;
  final RestoreStatus restoreStatus;
  final ConfigService configService;
  final InputParser parser;
  final InputPreparer preparer;
  final RequestPool pool;
  final KeyExchange keyExchange;
  final VoteAuthenticators voteAuthenticators;
  final MacVerifier macVerifier;
  final BlockValidator validator;
  final Consensus consensus;
  final ReadBarrier readBarrier;
  final OrderTimer orderTimer;
  final GroupDiskSpace diskSpace;
  final SubmitService submitService;
  final SpeculationService speculationService;
  final StreamService streamService;
  final GroupLinks groupLinks;
  final ResultForwarder resultForwarder;
  final DeliveryReporter deliveryReporter;
  final DeliveryAudit deliveryAudit;
  final ResultSubscriber resultSubscriber;
  final Resolver resolver;
  final RelayService relayService;
  final StatusService statusService;
  final FrameDispatcher dispatcher;
  final ClientConnections clients;
  private long epoch;

  ReplicaServices(
      Environment environment,
      WriteAheadLog log,
      StateStore store,
      ReplicaObserver observer,
      BiConsumer<Connection, Frame> onRelayedFrame) {
    this.environment = environment;
    this.self = environment.keyring().getPrincipal();
    this.store = store;
    this.observer = observer;
    verifier = environment.createVerifier();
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
    configService = new ConfigService(environment, chain, this::onConfigApplied);
    pool = new RequestPool(environment.config(), self.group(), provisional);
    parser = new InputParser(environment);
    preparer = new InputPreparer(environment);
    groupLinks = new GroupLinks(environment);
    ForeignProofs foreignProofs = new ForeignProofs(verifier, forkDetector, groupLinks);
    keyExchange = new KeyExchange(environment);
    voteAuthenticators = new VoteAuthenticators(self, keyExchange);
    macVerifier = new MacVerifier(verifier, keyExchange, this::findSessionKey, configService);
    validator =
        new BlockValidator(parser, macVerifier, foreignProofs, pool, configService, restoreStatus);
    consensus = new ConsensusNode(environment, log, createConsensusCallbacks());
    environment
        .membership()
        .addListener(
            _ -> {
              pool.removeBatchesIf(
                  batch ->
                      !batch.hasValidSignature(environment.keyring())
                          || !foreignProofs.hasValidProofs(batch));
              environment.scheduler().execute(this::advanceMembership);
            });
    clients = new ClientConnections(consensus, forkDetector);
    readBarrier = new ReadBarrier(environment, chain, background, this::sendLaunchReplies);
    orderTimer = new OrderTimer(environment, consensus, observer);
    diskSpace = new GroupDiskSpace(environment, store);
    DiskReserve diskReserve = new DiskReserve(environment, store, diskSpace);
    submitService =
        new SubmitService(
            environment,
            parser,
            foreignProofs,
            consensus,
            pool,
            chain,
            diskReserve,
            orderTimer,
            configService.getWithdrawals());
    speculationService =
        new SpeculationService(
            environment,
            consensus,
            chain,
            background,
            readBarrier,
            provisional,
            diskReserve,
            restoreStatus,
            configService.getWithdrawals());
    streamService = new StreamService(environment, chain, store, configService.getWithdrawals());
    resultForwarder = new ResultForwarder(environment, consensus, groupLinks, chain);
    deliveryReporter = new DeliveryReporter(environment, consensus, groupLinks);
    deliveryAudit = new DeliveryAudit(environment.scheduler(), consensus, resultForwarder);
    resultSubscriber = new ResultSubscriber(environment, submitService, groupLinks);
    resolver =
        new Resolver(
            environment,
            consensus,
            chain,
            submitService,
            groupLinks,
            resultSubscriber,
            verifier,
            forkDetector,
            diskReserve);
    relayService = new RelayService(environment, consensus, onRelayedFrame);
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
            restoreStatus,
            snapshots,
            store,
            diskReserve);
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
                foreignProofs, forkDetector, submitService, deliveryReporter, groupLinks),
            deliveryReporter,
            deliveryAudit,
            diskSpace,
            new ReadService(
                consensus,
                background,
                readBarrier,
                new StoredOutcomes(chain, diskReserve),
                restoreStatus,
                configService.getWithdrawals()),
            new ScanService(
                environment,
                consensus,
                chain,
                background,
                readBarrier,
                restoreStatus,
                configService.getWithdrawals()),
            relayService,
            streamService,
            statusService,
            forkDetector);
  }

  /** Returns whether a reply, a request timer or a stream waits for the next verified proof. */
  boolean isProofAwaited() {
    return !pool.isEmpty() || streamService.hasPolls() || resultForwarder.hasSubscribers();
  }

  private void onConfigApplied(ClusterConfig config) {
    streamService.setConfig(config);
    resultForwarder.setConfig(config);
  }

  private @Nullable MacKey findSessionKey(Principal sender, long sessionId) {
    return relayService.findKey(sender, sessionId);
  }

  /** Enters the epoch of a committed replacement, and submits the changes that the group lacks. */
  void advanceMembership() {
    configService.synchronizeConfig();
    consensus.enterKeyEpoch(configService.getDueKeyEpoch());
    if (consensus.isActive() && configService.isChangePending()) {
      submitService.submitOwnRequests(configService.listPendingRequests());
    }
  }

  void synchronizeEpoch() {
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
    restartWaiters();
    chain.loadSnapshot();
    pool.clear();
    consensus.onSnapshotInstalled(chain.getEngine().getLastReceipt());
  }

  /** Resumes in a later task, after consensus has executed the certified blocks again. */
  void restartWaiters() {
    readBarrier.suspendWaiters();
    environment.scheduler().execute(this::resumeWaiters);
  }

  void resumeWaiters() {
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
    clients.broadcastEvidence(fork);
  }

  private ConsensusCallbacks createConsensusCallbacks() {
    return new ConsensusCallbacks(
        new ReplicaApplication(this),
        new PooledRequests(this),
        new ReplicaStorageStatus(this),
        new MacVoteAuthentication(this),
        new ConsensusListener(this));
  }

  void scheduleResolution() {
    environment.scheduler().execute(() -> background.runWhenIdle(resolver::resolveAllReservations));
  }
}
