package dev.fenceline.gateway.status;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.internal.NettyClients;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.transport.NettyNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Polls every replica when the status is requested, and at most once a second. It has its own
 * threads and connections, so a poll does not queue behind or ahead of commits, and it closes those
 * connections when nobody has asked for a while.
 */
final class StatusPoller implements AutoCloseable {
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);
  private static final Duration REPLY_TIMEOUT = Duration.ofMillis(1_500);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  /** A first poll includes one TLS handshake for each replica. */
  private static final Duration CONNECT_TIME_PER_GROUP = Duration.ofMillis(100);

  private record Clients(FencelineClient replicas, LedgerClient ledger) {}

  private final ClusterDirectory directory;
  private final Principal principal;
  private final Membership membership;
  private final ForkDetector forks;
  private final ConsumerAlarms consumerAlarms;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("status-poller").daemon().factory());

  // Only the executor's thread uses these.
  private @Nullable Clients clients;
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
    int groupCount = membership.getConfig().groupCount();
    Duration timeout =
        clients == null
            ? REPLY_TIMEOUT.plus(CONNECT_TIME_PER_GROUP.multipliedBy(groupCount))
            : REPLY_TIMEOUT;
    if (clients == null) {
      ClusterDirectory currentDirectory = directory.withConfig(membership.getConfig());
      FencelineClient client =
          NettyClients.startClient(
              new NettyNode(currentDirectory, principal),
              directory.getRoot(),
              ClientOptions.DEFAULTS);
      clients =
          new Clients(
              client,
              new LedgerClient(currentDirectory, principal, REPLY_TIMEOUT, client.getOperations()));
    }
    Clients current = clients;
    List<GroupReport> previous = reports;
    reports =
        IntStream.range(0, groupCount)
            .mapToObj(group -> pollGroup(current, group, timeout))
            .toList()
            .stream()
            .map(CompletableFuture::join)
            .toList();
    reports.stream()
        .flatMap(GroupReport::streamEvidence)
        .distinct()
        .forEach(forks::observeEvidence);
    status = StatusJson.formatStatus(membership.getConfig(), reports, previous, forks);
    consumerAlarms.updateAlarms(reports).forEach(status.withArrayProperty("alarms")::add);
    pollEndNanos = System.nanoTime();
    var _ = executor.schedule(this::closeIfIdle, IDLE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
  }

  private static CompletableFuture<GroupReport> pollGroup(
      Clients clients, int group, Duration timeout) {
    long timeNanos = System.nanoTime();
    List<CompletableFuture<Optional<ReplicaStatus>>> replicas =
        IntStream.range(0, Quorums.GROUP_SIZE)
            .mapToObj(
                index ->
                    ignoreFailure(
                        clients.replicas().getOperations().readStatus(group, index, true, timeout)))
            .toList();
    CompletableFuture<LedgerStatus> ledger =
        clients.ledger().isConsumed(group)
            ? clients.ledger().readStatus(group)
            : CompletableFuture.completedFuture(null);
    return CompletableFuture.allOf(replicas.toArray(CompletableFuture[]::new))
        .thenCompose(_ -> ledger)
        .handle(
            (status, failure) ->
                new GroupReport(
                    group,
                    timeNanos,
                    replicas.stream().map(CompletableFuture::join).toList(),
                    Optional.ofNullable(status),
                    status != null || isPermissionDenied(failure)));
  }

  /** A shard refuses its status to a coordinator that lacks a terminal of the group. */
  private static boolean isPermissionDenied(@Nullable Throwable failure) {
    return failure != null
        && failure.getCause() instanceof RefusalException refusal
        && refusal.getRefusal().getCode() == ErrorCode.PERMISSION_DENIED;
  }

  private static <T> CompletableFuture<Optional<T>> ignoreFailure(CompletableFuture<T> future) {
    return future.handle((value, _) -> Optional.ofNullable(value));
  }

  private void closeIfIdle() {
    if (System.nanoTime() - pollEndNanos >= IDLE_TIMEOUT.toNanos()) {
      closeClients();
    }
  }

  private void closeClients() {
    if (clients != null) {
      clients.replicas().close();
      clients.ledger().close();
    }
    clients = null;
    reports = List.of();
  }
}
