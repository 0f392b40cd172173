package dev.fenceline.cli.decision;

import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.gateway.api.ResultJson;
import dev.fenceline.protocol.Limits;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that read one resource. */
@Command(
    name = "resource",
    description = "Read a resource's state or history.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {ResourceCommand.Read.class, ResourceCommand.History.class})
public final class ResourceCommand {
  @Command(name = "read", description = "Print a resource's version, balance and leases.")
  static final class Read extends ClientCommand {
    @Parameters(paramLabel = "TERMINAL/ZONE/NAME", description = "The resource.")
    String resource;

    @Option(
        names = "--from",
        paramLabel = "TIME",
        description = "Only leases that end after this time, in Unix seconds or ISO 8601.")
    @Nullable String from;

    @Option(
        names = "--to",
        paramLabel = "TIME",
        description = "Only leases that start before this time.")
    @Nullable String to;

    @Option(
        names = "--limit",
        paramLabel = "N",
        description = "The most leases to print. Default: ${DEFAULT-VALUE}.")
    int limit = Limits.MAX_PAGE_SIZE;

    @Override
    int runCommand(FencelineClient client) {
      var window =
          new TimeWindow(
              TimeArguments.parseTime("from", from, Long.MIN_VALUE),
              TimeArguments.parseTime("to", to, Long.MAX_VALUE));
      return printResult(
          ResultJson.formatResource(client.readResource(resource, window, limit).join()), true);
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
