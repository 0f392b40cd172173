package dev.fenceline.cli.cluster;

import dev.fenceline.admin.audit.ReplicaProbe;
import dev.fenceline.monitoring.MetricsAccess;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.Readiness;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.StatusRequest;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reports what the members of a replacement host lack before they are ready. */
final class RebuildMonitor implements AutoCloseable {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration PRINT_INTERVAL = Duration.ofSeconds(5);
  private static final String NOT_RUNNING = "waiting for its start";

  private final HostReplacement replacement;
  private final NettyNode node;
  private final ReplicaProbe probe;
  private final HttpClient http =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();

  RebuildMonitor(ClusterDirectory directory, HostReplacement replacement) {
    this.replacement = replacement;
    node = new NettyNode(directory, Principal.OPERATOR);
    probe = node.start(environment -> new ReplicaProbe(environment, REPLY_TIMEOUT));
  }

  /** Prints the progress of each member that has a port. Throws after {@code timeout}, if any. */
  void waitUntilReady(PrintWriter output, @Nullable Duration timeout)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Map<Principal, String> printedCauses = new HashMap<>();
    Duration nextPrintTime = Duration.ZERO;
    while (true) {
      Map<Principal, String> causes = readCauses();
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      boolean isReady = causes.values().stream().allMatch(String::isEmpty);
      if (isReady || elapsed.compareTo(nextPrintTime) >= 0) {
        nextPrintTime = elapsed.plus(PRINT_INTERVAL);
        causes.forEach(
            (member, cause) -> {
              if (!cause.equals(printedCauses.put(member, cause))) {
                output.printf(
                    "%4d s  %s: %s%n",
                    elapsed.toSeconds(), member, cause.isEmpty() ? "ready" : cause);
              }
            });
      }
      if (isReady) {
        return;
      }
      if (timeout != null && elapsed.compareTo(timeout) >= 0) {
        causes.values().removeIf(String::isEmpty);
        throw new IOException(
            "not ready after %d s: %s. The changes are signed; run this command again to continue waiting"
                .formatted(timeout.toSeconds(), causes));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Returns why each member is not ready, or an empty string. */
  private Map<Principal, String> readCauses() throws InterruptedException {
    ClusterConfig config = node.getEnvironment().config();
    Map<Principal, ReplicaStatus> statuses = readStatuses(config);
    Map<Principal, String> causes = new LinkedHashMap<>();
    for (Principal principal : replacement.members()) {
      ClusterConfig.Member member = config.getMember(principal);
      String cause;
      if (!canObserve(config, principal)) {
        continue;
      } else if (principal.role() == Principal.Role.REPLICA) {
        cause = describeReplica(principal, statuses);
      } else if (!isConnected(principal, statuses) && listsConnections(config)) {
        cause = NOT_RUNNING;
      } else {
        cause = member.metricsPort() == 0 ? "" : readShardCause(member);
      }
      // A cause can quote a faulty member.
      causes.put(principal, cause.replaceAll("\\p{Cc}", "?"));
    }
    return causes;
  }

  private Map<Principal, ReplicaStatus> readStatuses(ClusterConfig config) {
    var request =
        StatusRequest.newBuilder().setIncludePeerVersions(listsConnections(config)).build();
    Map<Principal, ReplicaStatus> statuses = new ConcurrentHashMap<>();
    CompletableFuture.allOf(
            config.getPrincipals(Principal.Role.REPLICA).stream()
                .filter(replica -> replacement.involvesGroup(config, replica.group()))
                .map(
                    replica ->
                        probe
                            .readStatus(replica, request)
                            .thenAccept(
                                reply -> reply.ifPresent(status -> statuses.put(replica, status))))
                .toArray(CompletableFuture<?>[]::new))
        .join();
    return statuses;
  }

  /** Returns false for a program without a port, and if nothing can report the member's start. */
  static boolean canObserve(ClusterConfig config, Principal principal) {
    ClusterConfig.Member member = config.getMember(principal);
    return member.port() != 0
        && (principal.role() == Principal.Role.REPLICA
            || member.metricsPort() != 0
            || listsConnections(config));
  }

  /** Under version 3, a replica may run release 0.2.0, which lacks {@code peer_versions}. */
  private static boolean listsConnections(ClusterConfig config) {
    return config.getProtocolVersion() != ProtocolVersion.V3;
  }

  static String describeReplica(Principal replica, Map<Principal, ReplicaStatus> statuses) {
    ReplicaStatus status = statuses.get(replica);
    if (status == null) {
      return NOT_RUNNING;
    }
    if (Readiness.isReady(status)) {
      return "";
    }
    if (Readiness.isVoting(status) && status.getMissingHistoryBlockCount() != 0) {
      return "voting; %d blocks of the history remain to be fetched"
          .formatted(status.getMissingHistoryBlockCount());
    }
    long[] sequences =
        statuses.entrySet().stream()
            .filter(entry -> entry.getKey().isReplicaOf(replica.group()))
            .mapToLong(entry -> entry.getValue().getCommittedSequence())
            .sorted()
            .toArray();
    return "at block %d of %d; %s"
        .formatted(
            status.getCommittedSequence(),
            sequences[sequences.length / 2],
            status.getRecoveryCause());
  }

  /** Returns whether 5 replicas of a group have a connection of {@code member}. */
  private static boolean isConnected(Principal member, Map<Principal, ReplicaStatus> statuses) {
    return statuses.entrySet().stream()
        .filter(entry -> reportsConnection(entry.getValue(), member))
        .collect(Collectors.groupingBy(entry -> entry.getKey().group(), Collectors.counting()))
        .values()
        .stream()
        .anyMatch(count -> count >= Quorums.QUORUM);
  }

  /** Requires a status with {@code include_peer_versions}. */
  static boolean reportsConnection(ReplicaStatus status, Principal member) {
    return status.getPeerVersionsList().stream()
        .anyMatch(peer -> peer.getPrincipal() == member.encode());
  }

  private String readShardCause(ClusterConfig.Member shard) throws InterruptedException {
    try {
      var uri = new URI("http", null, shard.host(), shard.metricsPort(), "/readyz", null, null);
      HttpRequest.Builder request = HttpRequest.newBuilder(uri).timeout(REPLY_TIMEOUT);
      MetricsAccess.readEnvironment()
          .authorization()
          .ifPresent(value -> request.header("Authorization", value));
      HttpResponse<String> response =
          http.send(request.build(), HttpResponse.BodyHandlers.ofString());
      return response.statusCode() == 200 ? "" : "not ready: " + response.body().strip();
    } catch (IOException | URISyntaxException _) {
      return "/readyz on metrics_port=%d does not answer".formatted(shard.metricsPort());
    }
  }

  @Override
  public void close() {
    node.close();
    http.close();
  }
}
