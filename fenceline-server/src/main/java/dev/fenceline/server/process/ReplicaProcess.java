package dev.fenceline.server.process;

import dev.fenceline.consensus.FallbackCause;
import dev.fenceline.consensus.WriteAheadLog;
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
import dev.fenceline.server.replica.Replica;
import dev.fenceline.server.replica.ReplicaObserver;
import dev.fenceline.server.storage.RestartMarker;
import dev.fenceline.server.storage.RetiredDirectories;
import dev.fenceline.server.storage.StateStore;
import dev.fenceline.server.storage.StorageException;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one replica as this JVM's only job. SIGTERM hands over the leadership and exits with 0. Any
 * failure halts the JVM with 1, because a restart recovers from disk and memory may be
 * inconsistent.
 */
public final class ReplicaProcess {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaProcess.class);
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

  private final NettyNode network;
  private final ReplicaStorage storage;
  private final Replica replica;
  private final MemorySegment keyMemory;
  private final ExecutorService executionThread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("execution").daemon().factory());

  private ReplicaProcess(
      NettyNode network, ReplicaStorage storage, Replica replica, MemorySegment keyMemory) {
    this.keyMemory = keyMemory;
    this.network = network;
    this.storage = storage;
    this.replica = replica;
  }

  /** Throws if the replica cannot start. Otherwise it never returns. */
  public static void run(ClusterDirectory directory, Principal principal)
      throws IOException, InterruptedException {
    run(
        directory,
        principal,
        (environment, log, store, observer) -> {
          Replica replica = new Replica(environment, log, store, observer);
          return new Node(replica, replica, replica::start);
        });
  }

  /** Like {@link #run(ClusterDirectory, Principal)}, with the node that {@code factory} creates. */
  public static void run(ClusterDirectory directory, Principal principal, NodeFactory factory)
      throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
    // A start leads no epoch, and its files tolerate a crash at any point.
    AtomicReference<Runnable> stopAction = new AtomicReference<>(ReplicaProcess::exitNormally);
    Thread shutdownHook =
        new Thread(() -> Objects.requireNonNull(stopAction.get()).run(), "shutdown");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      stopAction.set(startProcess(directory, principal, factory)::stopGracefully);
      new CountDownLatch(1).await();
    } finally {
      // The hook would replace the exit code of a failed start.
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
  }

  private static ReplicaProcess startProcess(
      ClusterDirectory directory, Principal principal, NodeFactory factory)
      throws IOException, InterruptedException {
    NettyNode network = new NettyNode(directory, principal);
    network.setFailureHandler(ReplicaProcess::haltProcess);
    network.addRetirementHandler(ReplicaProcess::haltProcess);
    // With a core or less, a second thread only adds wake-ups: journal/replica-runtime.md.
    boolean hasSpareCore =
        Runtime.getRuntime().availableProcessors()
            > directory.getConfig().countHostReplicas(principal);
    ReplicaStorage storage =
        ReplicaStorage.open(
            directory.getDataDirectory(principal),
            network.getEnvironment(),
            hasSpareCore,
            ReplicaProcess::haltProcess);
    RetiredDirectories.checkNotRetired(storage.directory().getPath());
    if (!storage.log().mayHaveLostRecords()) {
      RestartMarker.checkNotSuperseded(
          storage.directory(), RestartMarker.getClaimPath(directory.getDataRoot(), principal));
    }
    // The state may need changes that this host has lost, or a key may have been retired meanwhile.
    network.fetchChanges();
    watchRestores(network, storage, principal.group());
    ReplicaMetrics metrics =
        new ReplicaMetrics(network.getEnvironment().membership(), principal, storage);
    MemorySegment keyMemory = ServerJvm.allocateSecretPage();
    ReplicaProcess process =
        new ReplicaProcess(
            network,
            storage,
            startReplica(network, storage, metrics, factory, keyMemory, hasSpareCore),
            keyMemory);
    if (hasSpareCore) {
      network.execute(
          () ->
              process.replica.enableBackgroundExecution(
                  process.executionThread, MIN_BACKGROUND_REQUESTS));
    }
    network.listen();
    ClusterConfig.Member member = directory.getConfig().getMember(principal);
    LOGGER.info("{} listens on port {}", principal, member.port());
    if (member.metricsPort() != 0) {
      MonitoringServer.start(
          NettyNode.getListenAddress(member.host(), member.metricsPort()),
          process::requestStatus,
          metrics);
    }
    return process;
  }

  /** Halts as soon as the membership log has a restore that supersedes the data directory. */
  private static void watchRestores(NettyNode network, ReplicaStorage storage, int group) {
    Membership membership = network.getEnvironment().membership();
    AtomicLong checkedEpoch = new AtomicLong();
    Runnable check =
        () -> {
          long epoch = membership.getConfig().log().getRestartEpoch(group);
          try {
            if (checkedEpoch.getAndSet(epoch) != epoch && !storage.log().mayHaveLostRecords()) {
              RestartMarker.checkNotSuperseded(storage.directory(), epoch);
            }
          } catch (IOException | ConfigException exception) {
            haltProcess(exception);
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

  private CompletableFuture<ReplicaStatus> requestStatus() {
    return CompletableFuture.supplyAsync(() -> replica.getStatus(false), network::execute);
  }

  private void stopGracefully() {
    try {
      handOverLeadership();
      network.close();
      keyMemory.fill((byte) 0);
      executionThread.close();
      storage.close();
      exitNormally();
    } catch (IOException | InterruptedException exception) {
      haltProcess(exception);
    }
  }

  private static void exitNormally() {
    LOGGER.info("stopped");
    Runtime.getRuntime().halt(0);
  }

  private void handOverLeadership() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + HANDOVER_TIMEOUT.toNanos();
    network.execute(replica::startHandover);
    while (requestStatus().join().getIsLeader() && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(HANDOVER_POLL_INTERVAL);
    }
  }

  private static void haltProcess(Throwable failure) {
    try {
      if (failure instanceof StorageException) {
        LOGGER.error("stopping after a storage failure: {}", failure.getMessage());
      } else if (failure instanceof ConfigException) {
        LOGGER.error("stopping: {}", failure.getMessage());
      } else {
        LOGGER.error("stopping after an internal error", failure);
      }
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
