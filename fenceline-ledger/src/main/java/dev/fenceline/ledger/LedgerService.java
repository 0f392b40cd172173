package dev.fenceline.ledger;

import dev.fenceline.ledger.LedgerMetrics.GroupSample;
import dev.fenceline.monitoring.MetricsAccess;
import dev.fenceline.monitoring.MonitoringServer;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.evidence.EvidenceFiles;
import dev.fenceline.transport.NettyNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** One running shard of the simulated lease-and-ledger service. */
public final class LedgerService implements Closeable {
  private final NettyNode node;
  private final List<ExecutorService> workerExecutors = new ArrayList<>();
  private final ExecutorService recordReader = createExecutor("ledger-record");
  private final ExecutorService snapshotWriter = createExecutor("ledger-snapshot");
  private final Map<Integer, GroupWorker> workers = new TreeMap<>();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private @Nullable MonitoringServer<?> metricsServer;

  private LedgerService(ClusterDirectory directory, Principal principal) {
    node = new NettyNode(directory, principal);
    node.setFailureHandler(termination::completeExceptionally);
    node.addRetirementHandler(termination::completeExceptionally);
  }

  /** Recovers every group of shard {@code index}, then streams and listens. */
  public static LedgerService start(
      ClusterDirectory directory, int index, GroupLedger.Options options) throws IOException {
    Principal principal = Principal.ofConsumer(index);
    List<Integer> groups = directory.getConfig().getMember(principal).consumedGroups();
    var dataDirectory = new LedgerDirectory(directory, principal);
    dataDirectory.secureRoot();
    LedgerService service = new LedgerService(directory, principal);
    try {
      service.openGroups(dataDirectory, groups, options);
      Path evidenceDirectory =
          directory.getDataDirectory(principal).resolve(EvidenceFiles.DIRECTORY_NAME);
      service.node.fetchChanges();
      service.node.start(
          environment ->
              new LedgerEndpoint(
                  environment, service.workers, evidenceDirectory, service.recordReader));
      ClusterConfig.Member member = directory.getConfig().getMember(principal);
      if (member.metricsPort() != 0) {
        service.metricsServer =
            MonitoringServer.start(
                NettyNode.getListenAddress(member.host(), member.metricsPort()),
                MetricsAccess.readEnvironment(),
                service::readSamples,
                new LedgerMetrics(directory.getConfig().clusterId()));
      }
      service.node.listen();
      return service;
    } catch (IOException | RuntimeException exception) {
      service.close();
      throw exception;
    }
  }

  /**
   * Completes when the service is closed, and fails after a disk error or the retirement of its
   * key.
   */
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  private CompletableFuture<Map<Integer, GroupSample>> readSamples() {
    Map<Integer, GroupSample> samples = Collections.synchronizedMap(new TreeMap<>());
    CompletableFuture<Map<Integer, GroupSample>> result = new CompletableFuture<>();
    workers.forEach(
        (group, worker) ->
            worker.submitTask(
                ledger -> {
                  samples.put(group, worker.readSample());
                  if (samples.size() == workers.size()) {
                    result.complete(samples);
                  }
                }));
    return workers.isEmpty() ? CompletableFuture.completedFuture(samples) : result;
  }

  @Override
  public synchronized void close() {
    if (recordReader.isShutdown()) {
      return;
    }
    if (metricsServer != null) {
      metricsServer.close();
    }
    node.close();
    workers.values().forEach(GroupWorker::close);
    workerExecutors.forEach(ExecutorService::close);
    recordReader.close();
    snapshotWriter.close();
    termination.complete(null);
  }

  private void openGroups(
      LedgerDirectory dataDirectory, List<Integer> groups, GroupLedger.Options options)
      throws IOException {
    int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() - 1);
    Map<Integer, IOException> failures = new TreeMap<>();
    for (int group : groups) {
      if (workerExecutors.size() < threadCount) {
        workerExecutors.add(createExecutor("ledger-worker-" + workerExecutors.size()));
      }
      try {
        var ledger =
            dataDirectory.openGroup(group, options.divideHeap(groups.size()), snapshotWriter);
        ExecutorService executor = workerExecutors.get(workers.size() % threadCount);
        workers.put(group, new GroupWorker(group, ledger, executor, termination));
      } catch (IOException exception) {
        failures.put(group, exception);
      }
    }
    if (!failures.isEmpty()) {
      throw dataDirectory.createOpenFailure(failures);
    }
  }

  private static ExecutorService createExecutor(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).daemon().factory());
  }
}
