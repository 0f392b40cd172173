package dev.fenceline.cli.cluster;

import dev.fenceline.cli.DirectoryOption;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "status",
    description =
        "Show each replica's state: all of them with the operator's key, otherwise this host's.")
final class StatusCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;

  @Option(names = "--json", description = "Print JSON.")
  boolean isJson;

  @Override
  public Integer call() {
    try (LocalCluster cluster = LocalCluster.openDetached(directoryOption.open())) {
      new StatusPrinter(cluster).printStatus(spec.commandLine().getOut(), isJson);
    }
    return 0;
  }
}
