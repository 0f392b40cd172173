package dev.fenceline.cli.decision;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.PageRequest;
import dev.fenceline.client.ReadSnapshot;
import dev.fenceline.client.ResourceSelection;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.SnapshotPage;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.client.delivery.DeliveredBranch;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.Subscription;
import dev.fenceline.protocol.config.ClusterConfig;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures each zone from verified data: its size in a snapshot, and its rate in the streams. */
@Command(name = "list", description = "Show each zone's group, commit rate and size.")
public final class ListZonesCommand extends ClientCommand {
  private static final int MAX_SECONDS = 3_600;
  private static final String ROW_FORMAT = "%-28s %5s %10s %10s %12s %14s%n";

  @Option(
      names = "--terminal",
      paramLabel = "NAME",
      description = "Only this terminal. Default: all.")
  @Nullable String terminal;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "How long to count commits. Default: ${DEFAULT-VALUE}.")
  int seconds = 3;

  @Option(names = "--json", description = "Print JSON.")
  boolean isJson;

  private static final class ZoneUsage {
    long commitCount;
    long resourceCount;
    long versionCount;
    long leaseCount;
  }

  private final Map<String, ZoneUsage> zones = new ConcurrentSkipListMap<>();

  @Override
  int runCommand(FencelineClient client) {
    if (seconds < 1 || seconds > MAX_SECONDS) {
      throw new IllegalArgumentException(
          "--seconds=%d; expected 1 to %d".formatted(seconds, MAX_SECONDS));
    }
    String prefix = terminal == null ? "" : terminal + "/";
    ReadSnapshot snapshot = client.openReadSnapshot(ResourceSelection.ofPrefix(prefix)).join();
    try (var consumer =
        EffectConsumer.open(
            directoryOption.open().getRoot(), selectPrincipal(directoryOption.open()))) {
      CompletableFuture.allOf(
              measureRates(consumer, snapshot, prefix),
              CompletableFuture.runAsync(() -> measureSizes(snapshot)))
          .join();
    }
    printZones(client.getConfig());
    return 0;
  }

  /** Counts the commits between each group's head and its head {@code seconds} later. */
  private CompletableFuture<Void> measureRates(
      EffectConsumer consumer, ReadSnapshot snapshot, String prefix) {
    Duration timeout = Duration.ofMillis(timeoutMs);
    Executor delayed = CompletableFuture.delayedExecutor(seconds, TimeUnit.SECONDS);
    List<CompletableFuture<Void>> counts = new ArrayList<>();
    for (Position position : snapshot.getCursor().positions()) {
      int group = position.getGroup();
      counts.add(
          consumer
              .readCertifiedHead(group, timeout)
              .thenComposeAsync(
                  start ->
                      consumer
                          .readCertifiedHead(group, timeout)
                          .thenCompose(end -> countCommits(consumer, start, end, prefix)),
                  delayed));
    }
    return CompletableFuture.allOf(counts.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> countCommits(
      EffectConsumer consumer, Position start, Position end, String prefix) {
    if (end.getSequence() <= start.getSequence()) {
      return CompletableFuture.completedFuture(null);
    }
    var completion = new CompletableFuture<Void>();
    Subscription subscription =
        consumer.subscribe(
            start,
            delivery -> {
              delivery.blocks().stream()
                  .filter(block -> block.getSequence() <= end.getSequence())
                  .flatMap(block -> block.listBranches().stream())
                  .forEach(branch -> countCommit(branch, prefix));
              if (delivery.position().getSequence() >= end.getSequence()) {
                completion.complete(null);
              }
            });
    return completion
        .acceptEither(subscription.getTermination(), _ -> {})
        .orTimeout(timeoutMs + TimeUnit.SECONDS.toMillis(seconds), TimeUnit.MILLISECONDS)
        .thenRun(subscription::cancel);
  }

  private void countCommit(DeliveredBranch branch, String prefix) {
    branch.effects().stream()
        .map(delivered -> delivered.effect().resource())
        .filter(resource -> resource.startsWith(prefix))
        .map(this::getUsage)
        .distinct()
        .forEach(usage -> usage.commitCount++);
  }

  private void measureSizes(ReadSnapshot snapshot) {
    var window = new TimeWindow(Instant.now().getEpochSecond(), TimeWindow.ALL.end());
    Optional<String> token = Optional.empty();
    String previous = "";
    do {
      SnapshotPage<ResourceState> page =
          snapshot.listResources(window, new PageRequest(PageRequest.MAX_LIMIT, token)).join();
      for (ResourceState state : page.items()) {
        ZoneUsage usage = getUsage(state.resource());
        if (!state.resource().equals(previous)) {
          usage.resourceCount++;
          usage.versionCount += state.version();
        }
        usage.leaseCount += state.leases().size();
        previous = state.resource();
      }
      token = page.nextPageToken();
    } while (token.isPresent());
  }

  private ZoneUsage getUsage(String resource) {
    String zone = resource.substring(0, resource.indexOf('/', resource.indexOf('/') + 1));
    return zones.computeIfAbsent(zone, _ -> new ZoneUsage());
  }

  private void printZones(ClusterConfig config) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    ArrayNode rows = json.putArray("zones");
    zones.forEach(
        (zone, usage) ->
            rows.addObject()
                .put("zone", zone)
                .put("group", config.getGroup(zone))
                .put("commits_per_second", Math.round(10.0 * usage.commitCount / seconds) / 10.0)
                .put("resource_count", usage.resourceCount)
                .put("version_count", usage.versionCount)
                .put("current_lease_count", usage.leaseCount));
    if (isJson) {
      printResult(json, true);
      return;
    }
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        ROW_FORMAT, "ZONE", "GROUP", "COMMITS/S", "RESOURCES", "VERSIONS", "CURRENT LEASES");
    rows.forEach(
        row -> output.printf(ROW_FORMAT, row.valueStream().map(JsonNode::asText).toArray()));
  }
}
