package dev.fenceline.server.process;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.server.storage.StorageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs replicas as this JVM's only job. A replica that fails or is stopped leaves the process for
 * good, because its memory may be inconsistent, and the others continue. The JVM ends with its last
 * replica: with 1 if that one failed, otherwise with 0. See journal/shared-process.md.
 */
public final class ReplicaHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaHost.class);
  private static final Duration STOP_POLL_INTERVAL = Duration.ofMillis(200);

  /** How a replica is asked to stop. {@code FORCED} neither hands over nor flushes. */
  public enum StopRequest {
    NONE,
    GRACEFUL,
    FORCED
  }

  /** Tells other processes which replicas run in this one, and carries their stop requests. */
  public interface Registry {
    /** Throws if another process runs {@code replica}. */
    void acquire(Principal replica) throws IOException;

    StopRequest readStopRequest(Principal replica) throws IOException;

    /** Tells a supervisor that the acquired {@code replica} has stopped without a failure. */
    void recordStop(Principal replica) throws IOException;

    /** Does nothing unless {@code replica} is acquired. */
    void release(Principal replica) throws IOException;
  }

  private record Supervisor(Thread thread, HostedReplica replica) {}

  private final ClusterDirectory directory;
  private final Registry registry;
  private final HostedReplica.NodeFactory factory;
  private final int replicaCount;
  private final Set<Principal> remainingReplicas = ConcurrentHashMap.newKeySet();

  /** Has the replicas whose start has ended. */
  private final Map<Principal, Supervisor> supervisors = new ConcurrentHashMap<>();

  private volatile boolean isTerminating;
  private volatile int exitCode;

  private ReplicaHost(
      ClusterDirectory directory,
      List<Principal> replicas,
      Registry registry,
      HostedReplica.NodeFactory factory) {
    this.directory = directory;
    this.registry = registry;
    this.factory = factory;
    replicaCount = replicas.size();
    remainingReplicas.addAll(replicas);
  }

  /** Throws if there is one replica and it cannot start. Otherwise it never returns. */
  public static void run(
      ClusterDirectory directory,
      List<Principal> replicas,
      Registry registry,
      HostedReplica.NodeFactory factory)
      throws IOException, InterruptedException {
    ReplicaHost host = new ReplicaHost(directory, replicas, registry, factory);
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
    Thread shutdownHook = new Thread(host::terminateProcess, "shutdown");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      if (replicas.size() == 1) {
        HostedReplica replica = new HostedReplica(ReplicaHost::haltProcess);
        host.startReplica(replicas.getFirst(), replica);
        host.superviseReplica(replicas.getFirst(), replica);
      } else {
        replicas.forEach(host::startSupervisor);
      }
      new CountDownLatch(1).await();
    } finally {
      // The hook would replace the exit code of a failed start.
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
  }

  /** The replica's threads inherit the thread group, which attributes their logs and failures. */
  private void startSupervisor(Principal principal) {
    HostedReplica replica = new HostedReplica(failure -> onFailure(principal, failure));
    ThreadGroup threads =
        new ThreadGroup(principal.toString()) {
          @Override
          public void uncaughtException(Thread thread, Throwable failure) {
            replica.abort(failure);
          }
        };
    Thread.ofPlatform()
        .group(threads)
        .name("supervisor")
        .start(
            () -> {
              try {
                startReplica(principal, replica);
              } catch (Throwable failure) {
                replica.abort(failure);
              }
              superviseReplica(principal, replica);
            });
  }

  private void startReplica(Principal principal, HostedReplica replica) throws IOException {
    registry.acquire(principal);
    replica.start(directory, principal, factory, Runtime.getRuntime().maxMemory() / replicaCount);
  }

  /** Waits until the replica fails or is asked to stop, and removes it from this process. */
  private void superviseReplica(Principal principal, HostedReplica replica) {
    supervisors.put(principal, new Supervisor(Thread.currentThread(), replica));
    try {
      if (waitForStopRequest(principal, replica) == StopRequest.GRACEFUL) {
        replica.stopGracefully();
      }
      replica.close();
      if (!replica.hasFailed() && replicaCount > 1) {
        registry.recordStop(principal);
      }
    } catch (Throwable failure) {
      replica.abort(failure);
      replica.close();
    }
    synchronized (remainingReplicas) {
      remainingReplicas.remove(principal);
      if (remainingReplicas.isEmpty()) {
        exitProcess(replica.hasFailed() ? 1 : exitCode);
      }
      LOGGER.info("stopped; this process continues to run {}", remainingReplicas);
    }
    try {
      registry.release(principal);
    } catch (IOException exception) {
      logFailure(exception);
    }
  }

  /** Returns {@code NONE} if the replica fails first. */
  private StopRequest waitForStopRequest(Principal principal, HostedReplica replica)
      throws IOException, InterruptedException {
    while (!replica.hasFailed()) {
      StopRequest request =
          isTerminating ? StopRequest.GRACEFUL : registry.readStopRequest(principal);
      if (request != StopRequest.NONE) {
        return request;
      }
      replica.awaitWakeUp(STOP_POLL_INTERVAL);
    }
    return StopRequest.NONE;
  }

  private void onFailure(Principal principal, Throwable failure) {
    if (remainingReplicas.equals(Set.of(principal))) {
      haltProcess(failure);
    }
    logFailure(failure);
    if (isTerminating) {
      exitCode = 1;
    }
  }

  /** Ignores starting replicas, which lead no epoch and whose files tolerate a crash. */
  private void terminateProcess() {
    isTerminating = true;
    supervisors.values().forEach(supervisor -> supervisor.replica.wakeUp());
    try {
      for (Supervisor supervisor : supervisors.values()) {
        supervisor.thread.join();
      }
    } catch (InterruptedException exception) {
      haltProcess(exception);
    }
    exitProcess(exitCode);
  }

  private static void exitProcess(int code) {
    LOGGER.info("stopped");
    Runtime.getRuntime().halt(code);
  }

  private static void haltProcess(Throwable failure) {
    try {
      logFailure(failure);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  private static void logFailure(Throwable failure) {
    switch (failure) {
      case CompletionException _ when failure.getCause() != null -> logFailure(failure.getCause());
      case StorageException _ ->
          LOGGER.error("stopping after a storage failure: {}", failure.getMessage());
      case ConfigException _, UncheckedIOException _ ->
          LOGGER.error("stopping: {}", failure.getMessage());
      case IOException _ -> LOGGER.error("stopping: {}", failure.toString());
      default -> LOGGER.error("stopping after an internal error", failure);
    }
  }
}
