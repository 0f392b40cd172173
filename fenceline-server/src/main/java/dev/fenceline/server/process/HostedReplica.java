package dev.fenceline.server.process;

import dev.fenceline.consensus.FallbackCause;
import dev.fenceline.consensus.WriteAheadLog;
import dev.fenceline.monitoring.MetricsAccess;
import dev.fenceline.monitoring.MonitoringServer;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.FramePreparer;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.OrderTimes;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.server.replica.Replica;
import dev.fenceline.server.replica.ReplicaObserver;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.RestartMarker;
import dev.fenceline.server.storage.RetiredDirectories;
import dev.fenceline.server.storage.StateStore;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica of a {@link ReplicaHost}, with its own event loop, storage and ports. */
public final class HostedReplica {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostedReplica.class);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration HANDOVER_POLL_INTERVAL = Duration.ofMillis(5);

  /** A replica, the receiver of its network events, and the action that starts both. */
  public record Node(Replica replica, Endpoint endpoint, Runnable start) {}

  /** Creates the node, on the event loop. */
  public interface NodeFactory {
    Node createNode(
        Environment environment, WriteAheadLog log, StateStore store, ReplicaObserver observer);
  }

  /** A smaller block executes in less time than two thread wake-ups are worth. */
  private static final int MIN_BACKGROUND_REQUESTS = 24;

  private record Observer(int group, EvidenceStore evidenceStore, ReplicaMetrics metrics)
      implements ReplicaObserver {
    @Override
    public void onBatchOrdered(OrderTimes times) {
      metrics.orderMetrics.recordBatch(times);
    }

    @Override
    public void onConfirmationFallback(FallbackCause cause) {
      metrics.recordFallback(cause);
    }

    @Override
    public void onEvidence(Evidence evidence) {
      evidenceStore.onEvidence(evidence);
    }

    @Override
    public void onEnteringEpoch(long epoch, String cause) {
      LOGGER.info(
          "Group {} enters epoch={} with leader {}: {}.",
          group,
          epoch,
          Quorums.getLeaderIndex(epoch),
          cause);
    }
  }

  private final Consumer<Throwable> failureListener;
  private final AtomicBoolean hasFailed = new AtomicBoolean();
  private final Semaphore wakeUps = new Semaphore(0);

  /** What {@link #close} closes, in that order. */
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  private volatile @Nullable NettyNode activeNetwork;
  private @Nullable Running running;

  private record Running(NettyNode network, ReplicaStorage storage, Replica replica) {
    CompletableFuture<ReplicaStatus> requestStatus() {
      return CompletableFuture.supplyAsync(() -> replica.getStatus(false), network::execute);
    }

    CompletableFuture<ReplicaMetrics.Sample> requestSample() {
      return CompletableFuture.supplyAsync(
          () -> new ReplicaMetrics.Sample(replica.getStatus(false), replica.getQuotaUse()),
          network::execute);
    }
  }

  /** {@code failureListener} receives the first failure, on the thread that has it. */
  HostedReplica(Consumer<Throwable> failureListener) {
    this.failureListener = failureListener;
  }

  /** The {@link NodeFactory} of a correct replica. */
  public static Node createHonestNode(
      Environment environment, WriteAheadLog log, StateStore store, ReplicaObserver observer) {
    Replica replica = new Replica(environment, log, store, observer);
    return new Node(replica, replica, replica::start);
  }

  /** Call {@link #close} afterwards on the same thread, also if this throws. */
  void start(ClusterDirectory directory, Principal principal, NodeFactory factory, long heapBytes)
      throws IOException {
    NettyNode network = new NettyNode(directory, principal);
    activeNetwork = network;
    network.setFailureHandler(this::abort);
    network.addRetirementHandler(this::abort);
    // With a core or less, a second thread only adds wake-ups: journal/replica-runtime.md.
    boolean hasSpareCore =
        Runtime.getRuntime().availableProcessors()
            > directory.getConfig().countHostReplicas(principal);
    ReplicaStorage storage = openStorage(directory, network, hasSpareCore, heapBytes);
    // The state may need changes that this host has lost, or a key may have been retired meanwhile.
    network.fetchChanges();
    if (hasFailed()) {
      return;
    }
    List<Restore> restores =
        network.getEnvironment().membership().getConfig().log().listRestores(principal.group());
    if (storage.isSuperseded(restores)) {
      resources.remove(storage);
      storage.close();
      archiveDirectory(directory, principal);
      storage = openStorage(directory, network, hasSpareCore, heapBytes);
    }
    RetiredDirectories.checkNotRetired(storage.directory().getPath());
    if (!storage.log().mayHaveLostRecords()) {
      RestartMarker.checkNotSuperseded(
          storage.directory(), RestartMarker.getClaimPath(directory.getDataRoot(), principal));
    }
    watchRestores(network, storage, principal.group(), restores.size());
    ReplicaMetrics metrics =
        new ReplicaMetrics(network.getEnvironment().membership(), principal, storage);
    MemorySegment keyMemory = ServerJvm.allocateSecretPage();
    resources.push(() -> keyMemory.fill((byte) 0));
    Replica replica = startReplica(network, storage, metrics, factory, keyMemory, hasSpareCore);
    running = new Running(network, storage, replica);
    if (hasSpareCore) {
      ExecutorService executionThread =
          Executors.newSingleThreadExecutor(
              Thread.ofPlatform().name("execution").daemon().factory());
      resources.push(executionThread);
      network.execute(
          () -> replica.enableBackgroundExecution(executionThread, MIN_BACKGROUND_REQUESTS));
    }
    network.listen();
    ClusterConfig.Member member = directory.getConfig().getMember(principal);
    LOGGER.info("{} listens on port {}", principal, member.port());
    if (member.metricsPort() != 0) {
      resources.push(
          MonitoringServer.start(
              NettyNode.getListenAddress(member.host(), member.metricsPort()),
              MetricsAccess.readEnvironment(),
              running::requestSample,
              metrics));
    }
  }

  private ReplicaStorage openStorage(
      ClusterDirectory directory, NettyNode network, boolean hasSpareCore, long heapBytes)
      throws IOException {
    Environment environment = network.getEnvironment();
    ReplicaStorage storage =
        ReplicaStorage.open(
            directory.getDataDirectory(environment.keyring().getPrincipal()),
            environment,
            hasSpareCore,
            heapBytes,
            this::abort);
    resources.push(storage);
    return storage;
  }

  /** The directory may be the only copy of the dropped blocks, so nothing is deleted. */
  private static void archiveDirectory(ClusterDirectory directory, Principal principal)
      throws IOException {
    try (DataDirectory data =
        DataDirectory.open(
            directory.getDataDirectory(principal), directory.getConfig().clusterId(), principal)) {
      RetiredDirectories.archiveContent(data, System.currentTimeMillis())
          .ifPresent(
              archive ->
                  LOGGER.warn(
                      "The data is from before an accepted restore of the group. It is now in {}, and this replica rejoins on an empty directory.",
                      archive));
    }
  }

  /** Fails as soon as the membership log has a restore that supersedes the data directory. */
  private void watchRestores(
      NettyNode network, ReplicaStorage storage, int group, int startRestoreCount) {
    Membership membership = network.getEnvironment().membership();
    AtomicLong checkedEpoch = new AtomicLong();
    AtomicInteger checkedRestoreCount = new AtomicInteger(startRestoreCount);
    Runnable check =
        () -> {
          long epoch = membership.getConfig().log().getRestartEpoch(group);
          List<Restore> restores = membership.getConfig().log().listRestores(group);
          try {
            if (checkedEpoch.getAndSet(epoch) != epoch && !storage.log().mayHaveLostRecords()) {
              RestartMarker.checkNotSuperseded(storage.directory(), epoch);
            }
            if (checkedRestoreCount.getAndSet(restores.size()) != restores.size()
                && storage.isSuperseded(restores)) {
              throw new ConfigException(
                  storage.directory().getPath()
                      + " has blocks that a restore of the group has dropped; the next start sets them aside, and rejoins");
            }
          } catch (IOException | ConfigException exception) {
            abort(exception);
          }
        };
    // Each task follows the one that saves the change, so that the host remembers it.
    membership.addListener(_ -> network.execute(check));
    network.execute(check);
  }

  private static Replica startReplica(
      NettyNode network,
      ReplicaStorage storage,
      ReplicaMetrics metrics,
      NodeFactory factory,
      MemorySegment keyMemory,
      boolean hasSpareCore)
      throws IOException {
    EvidenceStore evidence =
        new EvidenceStore(storage.directory().getEvidencePath(), network.getEnvironment());
    List<Fork> savedForks = evidence.loadForks();
    long restartEpoch = RestartMarker.readEpoch(storage.directory());
    CompletableFuture<Replica> started = new CompletableFuture<>();
    network.start(
        environment -> {
          Node node =
              factory.createNode(
                  environment,
                  storage.log(),
                  storage.store(),
                  new Observer(environment.keyring().getPrincipal().group(), evidence, metrics));
          network.addCloseHandler(node.replica::freeMemory);
          if (node.endpoint instanceof FramePreparer preparer && hasSpareCore) {
            network.enableWorker(preparer);
          }
          node.replica.setRestartEpoch(restartEpoch);
          node.replica.setKeyMemory(keyMemory.asByteBuffer());
          node.start.run();
          savedForks.forEach(node.replica::addSavedFork);
          started.complete(node.replica);
          return node.endpoint;
        });
    return started.join();
  }

  /** Ends all callbacks and output at once. Any thread may call it. */
  void abort(Throwable failure) {
    NettyNode network = activeNetwork;
    if (network != null) {
      network.abort();
    }
    if (!hasFailed.getAndSet(true)) {
      try {
        failureListener.accept(failure);
      } finally {
        wakeUp();
      }
    }
  }

  boolean hasFailed() {
    return hasFailed.get();
  }

  void wakeUp() {
    wakeUps.release();
  }

  /** Returns after a failure, a call of {@link #wakeUp} or {@code timeout}. */
  void awaitWakeUp(Duration timeout) throws InterruptedException {
    var _ = wakeUps.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Hands over the leadership and flushes the state, so that the next start executes little. */
  void stopGracefully() throws InterruptedException {
    Running stopping = Objects.requireNonNull(running);
    handOverLeadership(stopping);
    stopping.network.close();
    if (!hasFailed()) {
      stopping.storage.store().flushCheckpoints();
    }
  }

  /** Releases the ports, the threads and the files, which stay as a crash would leave them. */
  void close() {
    NettyNode network = activeNetwork;
    if (network != null) {
      network.abort();
      resources.push(network);
    }
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception exception) {
        LOGGER.warn("A replica could not close a resource", exception);
        abort(exception);
      }
    }
    activeNetwork = null;
    running = null;
  }

  private void handOverLeadership(Running leader) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + HANDOVER_TIMEOUT.toNanos();
    leader.network.execute(leader.replica::startHandover);
    // An aborted replica answers no status request.
    while (System.nanoTime() - deadlineNanos < 0
        && leader
            .requestStatus()
            .thenApply(ReplicaStatus::getIsLeader)
            .completeOnTimeout(false, HANDOVER_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
            .join()) {
      Thread.sleep(HANDOVER_POLL_INTERVAL);
    }
  }
}
