package dev.fenceline.gateway.status;

import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.internal.NettyClients;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.runtime.ConnectionFailures;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.transport.NettyNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Reads the status of every replica and ledger shard, on its own connections. Not thread-safe. */
final class GroupPoller implements AutoCloseable {
  private static final Duration REPLY_TIMEOUT = Duration.ofMillis(1_500);

  /** For the poll that confirms the loss of a quorum, since this process may be the slow one. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(5);

  /** A first poll includes one TLS handshake for each replica. */
  private static final Duration CONNECT_TIME_PER_GROUP = Duration.ofMillis(100);

  private final NettyNode node;
  private final FencelineClient client;
  private final LedgerClient ledgerClient;
  private final ForkDetector forks;
  private final Set<Integer> groupsWithoutQuorum = new HashSet<>();
  private boolean hasPolled;

  /** From the last poll, for each group with several shards. */
  private Map<Integer, CompletableFuture<List<Principal>>> unhealthyShards = Map.of();

  /** {@code forks} gets the evidence in each report. */
  GroupPoller(ClusterDirectory directory, Principal principal, ForkDetector forks) {
    this.forks = forks;
    node = new NettyNode(directory, principal);
    client = NettyClients.startClient(node, directory.getRoot(), ClientOptions.DEFAULTS);
    ledgerClient = new LedgerClient(directory, principal, REPLY_TIMEOUT, client.getOperations());
  }

  /** Returns a report for each group, by group. */
  List<GroupReport> pollGroups() {
    int groupCount = client.getConfig().groupCount();
    Duration timeout =
        REPLY_TIMEOUT.plus(CONNECT_TIME_PER_GROUP.multipliedBy(hasPolled ? 0 : groupCount));
    hasPolled = true;
    unhealthyShards = new TreeMap<>();
    for (int group = 0; group < groupCount; group++) {
      unhealthyShards.put(group, ledgerClient.listUnhealthyShards(group));
    }
    List<CompletableFuture<GroupReport>> polls =
        IntStream.range(0, groupCount).mapToObj(group -> pollGroup(group, timeout)).toList();
    List<GroupReport> reports =
        polls.stream().map(CompletableFuture::join).map(this::confirmReport).toList().stream()
            .map(CompletableFuture::join)
            .toList();
    groupsWithoutQuorum.clear();
    reports.stream()
        .filter(GroupReport::lacksAnswers)
        .forEach(report -> groupsWithoutQuorum.add(report.group()));
    reports.stream()
        .flatMap(GroupReport::streamEvidence)
        .distinct()
        .forEach(forks::observeEvidence);
    return reports;
  }

  /** Repeats the first poll that lacks a quorum of answers without a failed connection. */
  private CompletableFuture<GroupReport> confirmReport(GroupReport report) {
    return report.lacksAnswers()
            && !groupsWithoutQuorum.contains(report.group())
            && !collectFailures(report.group()).preventsQuorum()
        ? pollGroup(report.group(), CONFIRMATION_TIMEOUT)
        : CompletableFuture.completedFuture(report);
  }

  private ConnectionFailures collectFailures(int group) {
    return node.call(() -> ConnectionFailures.collectFailures(node.getEnvironment(), group));
  }

  /**
   * Names this process's own failed connections to each group that has no quorum in its report, and
   * each ledger shard that could not take over.
   */
  List<String> listConnectionAlarms(List<GroupReport> reports) {
    Environment environment = node.getEnvironment();
    List<String> alarms = new ArrayList<>();
    for (GroupReport report : reports) {
      if (!report.canOrderRequests()) {
        ConnectionFailures failures = collectFailures(report.group());
        if (failures.preventsQuorum()) {
          alarms.add(failures.describeOutage(environment.keyring().getPrincipal(), report.group()));
        }
      }
    }
    Map<String, List<Integer>> groupsByShard = new TreeMap<>();
    unhealthyShards.forEach(
        (group, shards) ->
            shards
                .join()
                .forEach(
                    shard ->
                        groupsByShard
                            .computeIfAbsent(shard.toString(), _ -> new ArrayList<>())
                            .add(group)));
    groupsByShard.forEach(
        (shard, groups) ->
            alarms.add(
                "%s is down, stalled or recovering, so it is no standby for the groups %s"
                    .formatted(shard, groups)));
    return alarms;
  }

  @Override
  public void close() {
    client.close();
    ledgerClient.close();
  }

  private CompletableFuture<GroupReport> pollGroup(int group, Duration timeout) {
    long timeNanos = System.nanoTime();
    List<CompletableFuture<Optional<ReplicaStatus>>> replicas =
        IntStream.range(0, Quorums.GROUP_SIZE)
            .mapToObj(
                index ->
                    ignoreFailure(client.getOperations().readStatus(group, index, true, timeout)))
            .toList();
    CompletableFuture<LedgerStatus> ledger =
        ledgerClient.isConsumed(group)
            ? ledgerClient.readStatus(group)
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
                    failure != null && !isPermissionDenied(failure)));
  }

  /** A shard refuses its status to a coordinator that lacks a terminal of the group. */
  private static boolean isPermissionDenied(Throwable failure) {
    return failure.getCause() instanceof RefusalException refusal
        && refusal.getRefusal().getCode() == ErrorCode.PERMISSION_DENIED;
  }

  private static <T> CompletableFuture<Optional<T>> ignoreFailure(CompletableFuture<T> future) {
    return future.handle((value, _) -> Optional.ofNullable(value));
  }
}
