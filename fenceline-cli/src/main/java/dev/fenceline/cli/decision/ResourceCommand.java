package dev.fenceline.cli.decision;

import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.PageRequest;
import dev.fenceline.client.ResourceSelection;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.gateway.api.ResultJson;
import dev.fenceline.gateway.api.SnapshotQuery;
import dev.fenceline.protocol.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that read resources. */
@Command(
    name = "resource",
    description = "Read resources, their free windows or their history.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ResourceCommand.Read.class,
      ResourceCommand.ListResources.class,
      ResourceCommand.FreeWindows.class,
      ResourceCommand.History.class
    })
public final class ResourceCommand {
  @Command(
      name = "read",
      description =
          "Print a resource's version, balance and leases, or those of several at one commit timestamp.")
  static final class Read extends ClientCommand {
    @Parameters(paramLabel = "TERMINAL/ZONE/NAME", arity = "1..*", description = "The resources.")
    List<String> resources;

    @Mixin WindowOptions window;

    @Option(
        names = "--limit",
        paramLabel = "N",
        description =
            "For one resource: the most leases to print. Default: " + Limits.MAX_PAGE_SIZE + ".")
    @Nullable Integer limit;

    @Override
    int runCommand(FencelineClient client) {
      if (resources.size() == 1) {
        int leaseLimit = Objects.requireNonNullElse(limit, Limits.MAX_PAGE_SIZE);
        return printResult(
            ResultJson.formatResource(
                client.readResource(resources.getFirst(), window.parseWindow(), leaseLimit).join()),
            true);
      }
      if (limit != null) {
        throw new IllegalArgumentException(
            "--limit needs one resource; select leases with --from and --to");
      }
      return printResult(
          SnapshotCommand.readPages(
              client,
              ResourceSelection.ofResources(resources),
              SnapshotQuery.ofResources(window.parseWindow()),
              PageRequest.FIRST,
              /* readsAllPages= */ true),
          true);
    }
  }

  @Command(
      name = "list",
      description = "Print the resources with a prefix, all at one commit timestamp.")
  static final class ListResources extends SnapshotCommand {
    @Mixin WindowOptions window;

    @Override
    SnapshotQuery<?> createQuery() {
      return SnapshotQuery.ofResources(window.parseWindow());
    }
  }

  @Command(
      name = "free-windows",
      description = "Print the gaps between the leases of resources, all at one commit timestamp.")
  static final class FreeWindows extends SnapshotCommand {
    @Parameters(
        paramLabel = "TERMINAL/ZONE/NAME",
        description = "The resources, instead of a prefix.")
    List<String> resources = new ArrayList<>();

    @Option(
        names = "--from",
        paramLabel = "TIME",
        required = true,
        description = "The start of the search, in Unix seconds or ISO 8601.")
    String from;

    @Option(names = "--to", paramLabel = "TIME", required = true, description = "Its end.")
    String to;

    @Option(
        names = "--min-seconds",
        paramLabel = "S",
        description = "The shortest gap to print. Default: ${DEFAULT-VALUE}.")
    long minimumSeconds = 1;

    @Override
    ResourceSelection createSelection() {
      if (prefix != null && !resources.isEmpty()) {
        throw new IllegalArgumentException("give either --prefix or resources");
      }
      return resources.isEmpty()
          ? super.createSelection()
          : ResourceSelection.ofResources(resources);
    }

    @Override
    SnapshotQuery<?> createQuery() {
      return SnapshotQuery.ofFreeWindows(
          new TimeWindow(
              TimeArguments.parseTime("from", from, 0), TimeArguments.parseTime("to", to, 0)),
          Duration.ofSeconds(minimumSeconds));
    }
  }

  @Command(name = "history", description = "Print a resource's committed branches in commit order.")
  static final class History extends ClientCommand {
    @Parameters(paramLabel = "TERMINAL/ZONE/NAME", description = "The resource.")
    String resource;

    @Option(
        names = "--from-version",
        paramLabel = "V",
        description = "The first version to print. Default: ${DEFAULT-VALUE}.")
    long fromVersion = 1;

    @Option(
        names = "--limit",
        paramLabel = "N",
        description = "The most branches to print. Default: ${DEFAULT-VALUE}.")
    int limit = 100;

    @Override
    int runCommand(FencelineClient client) {
      return printResult(
          ResultJson.formatHistory(client.readHistory(resource, fromVersion, limit).join()), true);
    }
  }
}
