package dev.fenceline.gateway.status;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Polls every replica when the status is requested, and at most once a second. It has its own
 * threads and connections, so a poll does not queue behind or ahead of commits, and it closes those
 * connections when nobody has asked for a while.
 */
final class StatusPoller implements AutoCloseable {
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);

  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private final ClusterDirectory directory;
  private final Principal principal;
  private final Membership membership;
  private final ForkDetector forks;
  private final ConsumerAlarms consumerAlarms;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("status-poller").daemon().factory());

  // Only the executor's thread uses these.
  private @Nullable GroupPoller poller;
  private List<GroupReport> reports = List.of();
  private ObjectNode status = Json.MAPPER.createObjectNode();
  private long pollEndNanos;

  StatusPoller(ClusterDirectory directory, Environment environment) {
    this.directory = directory;
    this.principal = environment.keyring().getPrincipal();
    membership = environment.membership();
    consumerAlarms = new ConsumerAlarms(membership);
    forks = new ForkDetector(environment.createVerifier(), _ -> {});
  }

  /** The caller must not change the result. */
  CompletableFuture<ObjectNode> readStatus() {
    return CompletableFuture.supplyAsync(
        () -> {
          if (reports.isEmpty() || System.nanoTime() - pollEndNanos >= MIN_INTERVAL.toNanos()) {
            pollCluster();
          }
          return status;
        },
        executor);
  }

  @Override
  public void close() {
    executor.execute(this::closeClients);
    executor.shutdown();
  }

  private void pollCluster() {
    if (poller == null) {
      poller = new GroupPoller(directory.withConfig(membership.getConfig()), principal, forks);
    }
    List<GroupReport> previous = reports;
    reports = poller.pollGroups();
    List<String> alarms = new ArrayList<>(poller.listConnectionAlarms(reports));
    alarms.addAll(consumerAlarms.updateAlarms(reports));
    status =
        StatusJson.formatStatus(
            membership.getConfig(), reports, previous, forks, consumerAlarms.getLateGroups());
    alarms.forEach(status.withArrayProperty("alarms")::add);
    pollEndNanos = System.nanoTime();
    var _ = executor.schedule(this::closeIfIdle, IDLE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void closeIfIdle() {
    if (System.nanoTime() - pollEndNanos >= IDLE_TIMEOUT.toNanos()) {
      closeClients();
    }
  }

  private void closeClients() {
    if (poller != null) {
      poller.close();
    }
    poller = null;
    reports = List.of();
  }
}
