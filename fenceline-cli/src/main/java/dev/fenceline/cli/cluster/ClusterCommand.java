package dev.fenceline.cli.cluster;

import dev.fenceline.cli.membership.FinalizeUpgradeCommand;
import dev.fenceline.cli.membership.SetSitesCommand;
import picocli.CommandLine.Command;

/** The parent of the commands that create and run a cluster. */
@Command(
    name = "cluster",
    description = "Create, start, stop and inspect a cluster.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      InitCommand.class,
      StartCommand.class,
      StopCommand.class,
      StatusCommand.class,
      HealthCommand.class,
      TargetsCommand.class,
      PrepareRestartCommand.class,
      UpgradeStatusCommand.class,
      FinalizeUpgradeCommand.class,
      ReplaceHostCommand.class,
      SetSitesCommand.class
    })
public final class ClusterCommand {}
