package dev.fenceline.cli.cluster;

import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.protocol.Principal;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "stop",
    description = "Stop the local processes with SIGTERM, and wait until they have exited.")
final class StopCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;
  @Mixin MemberSelection selection;

  @Option(
      names = "--force",
      description =
          "Send SIGKILL instead. In a process with other replicas, stop without a handover or a flush.")
  boolean isForced;

  @Override
  public Integer call() throws InterruptedException {
    try (LocalCluster cluster = LocalCluster.openDetached(directoryOption.open())) {
      List<Principal> running =
          selection.selectMembers(cluster, cluster.listStoppableMembers()).stream()
              .filter(member -> cluster.getProcess(member).isPresent())
              .toList();
      List<Principal> neighbors = cluster.listNeighbors(running);
      int processCount = cluster.listProcesses(running).size();
      if (isForced) {
        cluster.kill(running);
      } else {
        cluster.stop(running);
      }
      if (selection.isJson) {
        new StatusPrinter(cluster).printStatus(spec.commandLine().getOut(), true);
      } else {
        spec.commandLine()
            .getOut()
            .println(
                neighbors.isEmpty()
                    ? "Stopped %d %s."
                        .formatted(processCount, processCount == 1 ? "process" : "processes")
                    : "Stopped %s. Still running in the shared process: %s."
                        .formatted(
                            ProcessLayout.joinNames(running), ProcessLayout.joinNames(neighbors)));
      }
    }
    return 0;
  }
}
