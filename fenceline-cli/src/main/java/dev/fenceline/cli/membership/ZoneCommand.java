package dev.fenceline.cli.membership;

import picocli.CommandLine.Command;

/** The parent of the commands for zones. */
@Command(
    name = "zone",
    description = "List the zones, and move them between groups.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {ListZonesCommand.class, MoveZoneCommand.class, PurgeZoneCommand.class})
public final class ZoneCommand {}
