package dev.fenceline.cli.membership;

import dev.fenceline.cli.decision.ListZonesCommand;
import picocli.CommandLine.Command;

/** The parent of the commands for zones. */
@Command(
    name = "zone",
    description = "List the zones, with their groups, rates and sizes.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = ListZonesCommand.class)
public final class ZoneCommand {}
