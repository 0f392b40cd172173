package dev.fenceline.cli.ledger;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.cli.PrincipalOption;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.protocol.InputRules;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.wire.CommandRefusal;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.LedgerRecordPage;
import dev.fenceline.protocol.wire.LedgerRecordQuery;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Queries and operates the external service. */
@Command(
    name = "external",
    description = "Inspect and operate the lease-and-ledger service. Output is JSON Lines.",
    subcommands = {RecoverCommand.class, CopyStateCommand.class},
    synopsisSubcommandLabel = "COMMAND")
public final class ExternalServiceCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Includes the 20 s for which the shard waits for the group's confirmation. */
  private static final Duration OUTAGE_TIMEOUT = Duration.ofSeconds(30);

  @Spec CommandSpec spec;

  @Command(name = "status", description = "Show each group's position, counters and outages.")
  int showStatus(@Mixin DirectoryOption directoryOption, @Mixin PrincipalOption principalOption) {
    ClusterDirectory directory = directoryOption.open();
    boolean isHealthy = true;
    try (LedgerClient client = openClient(directory, principalOption)) {
      Map<Integer, CompletableFuture<LedgerStatus>> requests = new TreeMap<>();
      for (int group = 0; group < directory.getConfig().groupCount(); group++) {
        if (client.isConsumed(group)) {
          requests.put(group, client.readStatus(group));
        } else {
          spec.commandLine().getErr().println("group=" + group + " has no ledger shard.");
        }
      }
      for (var request : requests.entrySet()) {
        try {
          LedgerStatus status = request.getValue().join();
          ObjectNode line = LedgerJson.formatStatus(request.getKey(), status);
          if (status.hasRole()) {
            List<Principal> unhealthy = client.listUnhealthyShards(request.getKey()).join();
            ArrayNode names = line.putArray("unhealthy_shards");
            unhealthy.forEach(shard -> names.add(shard.toString()));
          }
          printLine(line);
          isHealthy &= status.getViolationCount() == 0 && status.getStreamError().isEmpty();
        } catch (CompletionException exception) {
          Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
          if (!(cause instanceof IOException || cause instanceof RefusalException)) {
            throw exception;
          }
          spec.commandLine()
              .getErr()
              .println("fenceline: group=" + request.getKey() + ": " + cause.getMessage());
          isHealthy = false;
        }
      }
    }
    return isHealthy ? 0 : 1;
  }

  @Command(
      name = "record",
      description = "Print a group's deliveries, refusals and outages in order.")
  void printRecord(
      @Mixin DirectoryOption directoryOption,
      @Mixin PrincipalOption principalOption,
      @Option(names = "--group", required = true, paramLabel = "G", description = "The group.")
          int group,
      @Option(
              names = "--from-sequence",
              paramLabel = "N",
              description = "Skip entries that end before this block.")
          long fromSequence) {
    try (LedgerClient client = openClient(directoryOption.open(), principalOption)) {
      LedgerRecordQuery.Builder query =
          LedgerRecordQuery.newBuilder().setFromSequence(fromSequence);
      Set<CommandRefusal> replacedSkips = new HashSet<>();
      LedgerRecordPage page;
      do {
        page = client.readRecordPage(group, query.build()).join();
        if (Math.max(1, query.getFromSequence()) < page.getFirstRetainedSequence()) {
          printLine(
              Json.MAPPER
                  .createObjectNode()
                  .put("type", page.getIsPrefixLost() ? "lost" : "pruned")
                  .put("sequence", page.getFirstRetainedSequence() - 1));
        }
        for (LedgerEntry entry : page.getEntriesList()) {
          LedgerJson.formatEntry(entry, page.getFirstUnconfirmedSequence(), replacedSkips)
              .forEach(this::printLine);
        }
        query.setFromSequence(page.getNextSequence());
      } while (page.getHasMore() && !spec.commandLine().getOut().checkError());
    }
  }

  @Command(name = "read", description = "Show the service's own leases and balance of a resource.")
  void readResource(
      @Mixin DirectoryOption directoryOption,
      @Mixin PrincipalOption principalOption,
      @Option(
              names = "--from",
              paramLabel = "SECONDS",
              description = "Skip leases that end by this Unix time.")
          @Nullable Long from,
      @Parameters(paramLabel = "RESOURCE", description = "terminal/zone/name") String resource) {
    ResourceQuery query =
        ResourceQuery.newBuilder()
            .setResource(resource)
            .setFrom(Objects.requireNonNullElse(from, Long.MIN_VALUE))
            .setTo(Long.MAX_VALUE)
            .setLeaseLimit(Limits.MAX_PAGE_SIZE)
            .build();
    try (LedgerClient client = openClient(directoryOption.open(), principalOption)) {
      ResourceAnswer answer = client.readResource(query).join();
      InputRules.throwIfPresent(InputRules.describeEmptyAnswer(query, answer));
      printLine(LedgerJson.formatResource(answer));
    }
  }

  @Command(
      name = "set-down",
      description = "Refuse a resource's commands from now on. Needs the operator's keys.")
  void setDown(
      @Mixin DirectoryOption directoryOption,
      @Option(
              names = "--reason",
              paramLabel = "TEXT",
              defaultValue = "out of service",
              description = "What planners are told.")
          String reason,
      @Parameters(paramLabel = "RESOURCE", description = "terminal/zone/name") String resource) {
    InputRules.throwIfPresent(InputRules.describeResource(resource));
    ClusterDirectory directory = directoryOption.open();
    Optional<String> error = InputRules.describeMissingResource(resource);
    if (error.isPresent()) {
      try (LedgerClient client = new LedgerClient(directory, Principal.OPERATOR, TIMEOUT)) {
        ResourceQuery query = ResourceQuery.newBuilder().setResource(resource).build();
        if (client.readResource(query).join().getVersion() == 0) {
          InputRules.throwIfPresent(error);
        }
      }
    }
    setOutage(directory, resource, true, reason);
  }

  @Command(
      name = "set-up",
      description = "Run a resource's commands again. Needs the operator's keys.")
  void setUp(
      @Mixin DirectoryOption directoryOption,
      @Parameters(paramLabel = "RESOURCE", description = "terminal/zone/name") String resource) {
    setOutage(directoryOption.open(), resource, false, "");
  }

  private void setOutage(
      ClusterDirectory directory, String resource, boolean isDown, String reason) {
    try (LedgerClient client = new LedgerClient(directory, Principal.OPERATOR, OUTAGE_TIMEOUT)) {
      LedgerStatus status = client.setOutage(resource, isDown, reason).join();
      printLine(LedgerJson.formatStatus(directory.getConfig().getGroup(resource), status));
    }
  }

  private static LedgerClient openClient(
      ClusterDirectory directory, PrincipalOption principalOption) {
    return new LedgerClient(directory, principalOption.selectPrincipal(directory), TIMEOUT);
  }

  private void printLine(JsonNode line) {
    spec.commandLine().getOut().println(Json.formatLine(line));
  }
}
