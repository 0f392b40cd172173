package dev.fenceline.admin.zone;

import dev.fenceline.admin.audit.ReplicaProbe;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.stream.BoundedStream;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.ResourceListQuery;
import dev.fenceline.protocol.wire.StatusRequest;
import dev.fenceline.transport.NettyNode;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Measures each zone's commit rate in the verified streams, and its size in the replicas. */
public final class ZoneSurvey {
  /**
   * One zone's load and size.
   *
   * @param resourceCount absent while the zone's group is the target of a move
   * @param diskBytes absent unless 5 replicas report it
   */
  public record ZoneUsage(
      String zone,
      int group,
      double commitsPerSecond,
      OptionalLong resourceCount,
      OptionalLong diskBytes) {}

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  /** Each would cost a timeout for every zone. */
  private final Set<Principal> silentReplicas = ConcurrentHashMap.newKeySet();

  private final FencelineClient client;
  private final EffectConsumer consumer;
  private final ReplicaProbe probe;
  private final String prefix;
  private final Duration interval;
  private final Duration timeout;

  private ZoneSurvey(
      FencelineClient client,
      EffectConsumer consumer,
      ReplicaProbe probe,
      String prefix,
      Duration interval,
      Duration timeout) {
    this.client = client;
    this.consumer = consumer;
    this.probe = probe;
    this.prefix = prefix;
    this.interval = interval;
    this.timeout = timeout;
  }

  /**
   * As the operator, lists the zones that have a resource, by name.
   *
   * @param terminal null for all
   * @param interval how long to count commits
   */
  public static List<ZoneUsage> measureZones(
      ClusterDirectory directory, @Nullable String terminal, Duration interval, Duration timeout) {
    var node = new NettyNode(directory, Principal.OPERATOR);
    try (var client =
            FencelineClient.open(
                directory.getRoot(),
                Principal.OPERATOR,
                ClientOptions.DEFAULTS.withTimeout(timeout));
        var consumer = EffectConsumer.open(directory.getRoot(), Principal.OPERATOR);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      ReplicaProbe probe = node.start(environment -> new ReplicaProbe(environment, PROBE_TIMEOUT));
      var survey =
          new ZoneSurvey(
              client, consumer, probe, terminal == null ? "" : terminal + "/", interval, timeout);
      ClusterConfig config = client.getConfig();
      List<CompletableFuture<List<ZoneUsage>>> groups =
          (terminal == null ? config.terminals().keySet().stream() : Stream.of(terminal))
              .flatMap(name -> config.getShardMap().listGroups(name).stream())
              .distinct()
              .map(
                  group -> CompletableFuture.supplyAsync(() -> survey.measureGroup(group), threads))
              .toList();
      return groups.stream()
          .flatMap(group -> group.join().stream())
          .sorted(Comparator.comparing(ZoneUsage::zone))
          .toList();
    } finally {
      node.close();
    }
  }

  private List<ZoneUsage> measureGroup(int group) {
    Position start = consumer.readCertifiedHead(group, timeout).join();
    long startNanos = System.nanoTime();
    Position end =
        CompletableFuture.completedFuture(group)
            .thenComposeAsync(
                _ -> consumer.readCertifiedHead(group, timeout),
                CompletableFuture.delayedExecutor(interval.toMillis(), TimeUnit.MILLISECONDS))
            .join();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    if (end.getSequence() == 0) {
      return List.of();
    }
    Map<String, Long> commitCounts = countCommits(start, end);
    Optional<Map<String, Long>> resourceCounts = countResources(group);
    return Stream.of(commitCounts, resourceCounts.orElse(Map.of()))
        .flatMap(counts -> counts.keySet().stream())
        .distinct()
        .filter(
            zone -> (zone + "/").startsWith(prefix) && client.getConfig().getGroup(zone) == group)
        .map(
            zone ->
                new ZoneUsage(
                    zone,
                    group,
                    commitCounts.getOrDefault(zone, 0L) / seconds,
                    resourceCounts.stream()
                        .mapToLong(counts -> counts.getOrDefault(zone, 0L))
                        .findAny(),
                    measureDiskBytes(group, zone)))
        .toList();
  }

  private Map<String, Long> countCommits(Position start, Position end) {
    Map<String, Long> counts = new ConcurrentHashMap<>();
    BoundedStream.deliverThrough(
        consumer,
        start,
        end,
        timeout,
        delivery ->
            delivery.blocks().stream()
                .filter(block -> block.getSequence() <= end.getSequence())
                .flatMap(block -> block.listBranches().stream())
                .flatMap(
                    branch ->
                        branch.effects().stream()
                            .map(effect -> getZone(effect.effect().resource()))
                            .distinct())
                .forEach(zone -> counts.merge(zone, 1L, Long::sum)));
    return counts;
  }

  /** Unlike a snapshot, the list of names does not expire on a busy group. */
  private Optional<Map<String, Long>> countResources(int group) {
    ZoneMove open = client.getConfig().getShardMap().findOpenMove();
    if (open != null && open.target() == group) {
      return Optional.empty();
    }
    Map<String, Long> counts = new HashMap<>();
    for (List<String> names = listResources(group, "");
        !names.isEmpty();
        names = listResources(group, names.getLast())) {
      names.forEach(name -> counts.merge(getZone(name), 1L, Long::sum));
    }
    return Optional.of(counts);
  }

  private List<String> listResources(int group, String afterName) {
    Query query =
        Query.newBuilder()
            .setResourceList(ResourceListQuery.newBuilder().setAfterResource(afterName))
            .build();
    return client
        .getOperations()
        .runQuery(group, query)
        .join()
        .answer()
        .getResourceList()
        .getResourcesList();
  }

  /** The third highest of 5 or more reports lies between those of honest replicas. */
  private OptionalLong measureDiskBytes(int group, String zone) {
    if (!client.getConfig().getProtocolVersion().addsGroups()) {
      return OptionalLong.empty();
    }
    StatusRequest request = StatusRequest.newBuilder().setMeasuredSelector(zone).build();
    long[] sizes =
        IntStream.range(0, Quorums.GROUP_SIZE)
            .mapToObj(index -> Principal.ofReplica(group, index))
            .filter(replica -> !silentReplicas.contains(replica))
            .map(
                replica ->
                    probe
                        .readStatus(replica, request)
                        .thenApply(status -> noteSilence(replica, status)))
            .toList()
            .stream()
            .flatMap(reply -> reply.join().stream())
            .mapToLong(ReplicaStatus::getMeasuredBytes)
            .sorted()
            .toArray();
    return sizes.length < Quorums.QUORUM
        ? OptionalLong.empty()
        : OptionalLong.of(sizes[sizes.length - Quorums.WEAK_QUORUM]);
  }

  private Optional<ReplicaStatus> noteSilence(Principal replica, Optional<ReplicaStatus> status) {
    if (status.isEmpty()) {
      silentReplicas.add(replica);
    }
    return status;
  }

  private static String getZone(String resource) {
    return resource.substring(0, resource.indexOf('/', resource.indexOf('/') + 1));
  }
}
