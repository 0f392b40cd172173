package dev.fenceline.cli.decision;

import dev.fenceline.gateway.api.SnapshotQuery;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that read leases across resources. */
@Command(
    name = "lease",
    description = "List the leases of a holder.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {LeaseCommand.ListLeases.class})
public final class LeaseCommand {
  @Command(name = "list", description = "Print a holder's leases, all at one commit timestamp.")
  static final class ListLeases extends SnapshotCommand {
    @Option(names = "--holder", paramLabel = "NAME", required = true, description = "The holder.")
    String holder;

    @Mixin WindowOptions window;

    @Override
    SnapshotQuery<?> createQuery() {
      return SnapshotQuery.ofLeases(holder, window.parseWindow());
    }
  }
}
