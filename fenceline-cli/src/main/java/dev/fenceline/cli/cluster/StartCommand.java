package dev.fenceline.cli.cluster;

import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "start",
    description = "Start every local process that is not running, and wait until all are ready.")
final class StartCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;
  @Mixin MemberSelection selection;

  @Option(names = "--no-gateway", description = "Do not start a gateway.")
  boolean skipsGateway;

  @Option(names = "--dry-run", description = "Only list the selected members, one on each line.")
  boolean isDryRun;

  @Option(
      names = "--list-processes",
      description = "Only list the members of each process that would start, one on each line.")
  boolean listsProcesses;

  @Option(
      names = "--move-data",
      description =
          "At the cluster's first start, move the unused data directories to the data root.")
  boolean movesData;

  @Option(
      names = "--wait-active",
      description =
          "Wait for ACTIVE even if a replica needs peers that this command does not start.")
  boolean waitsForActive;

  @Option(
      names = "--timeout-seconds",
      paramLabel = "S",
      description = "How long to wait. Default: ${DEFAULT-VALUE}.")
  long timeoutSeconds = LocalCluster.DEFAULT_START_TIMEOUT.toSeconds();

  @Option(
      names = "--replicas-per-process",
      paramLabel = "N",
      description =
          "The most replicas, all of different groups, in one process. Default: "
              + ProcessLayout.DEFAULT_REPLICAS_PER_PROCESS
              + " with a host's bundle, and 1 in a loopback cluster.")
  @Nullable Integer replicasPerProcess;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (replicasPerProcess != null && replicasPerProcess < 1) {
      throw new ParameterException(spec.commandLine(), "--replicas-per-process must be positive");
    }
    ClusterDirectory directory = directoryOption.open();
    try (LocalCluster cluster = LocalCluster.openDetached(directory)) {
      List<Principal> members =
          selection.selectMembers(cluster, cluster.listMembers()).stream()
              .filter(member -> !skipsGateway || member.role() != Principal.Role.COORDINATOR)
              .toList();
      if (isDryRun) {
        members.forEach(spec.commandLine().getOut()::println);
        return 0;
      }
      var processes = cluster.planProcesses(members, getReplicasPerProcess(directory));
      if (listsProcesses) {
        processes.forEach(
            process -> spec.commandLine().getOut().println(ProcessLayout.joinNames(process)));
        return 0;
      }
      prepareData(directory, members);
      cluster.startProcesses(processes);
      spec.commandLine()
          .getErr()
          .printf(
              "Started %d processes; waiting until %d members are ready. Logs are in %s.%n",
              processes.size(), members.size(), directory.getLogRoot());
      List<Principal> running =
          cluster.listMembers().stream()
              .filter(member -> cluster.getProcess(member).isPresent())
              .toList();
      cluster.waitUntilReady(
          members,
          replica ->
              waitsForActive
                  || running.stream().filter(member -> member.isReplicaOf(replica.group())).count()
                      == Quorums.GROUP_SIZE,
          Duration.ofSeconds(timeoutSeconds));
      new StatusPrinter(cluster).printStatus(spec.commandLine().getOut(), selection.isJson);
    }
    return 0;
  }

  /** A bundle lacks the operator's key. The processes of a loopback cluster stand for hosts. */
  private int getReplicasPerProcess(ClusterDirectory directory) {
    return Objects.requireNonNullElse(
        replicasPerProcess,
        directory.hasKeys(Principal.OPERATOR) ? 1 : ProcessLayout.DEFAULT_REPLICAS_PER_PROCESS);
  }

  private void prepareData(ClusterDirectory directory, List<Principal> members) throws IOException {
    if (movesData) {
      ClusterInitializer.moveUnusedData(directory, members);
    }
    List<Principal> unmoved = ClusterInitializer.listUnmovedMembers(directory, members);
    if (!unmoved.isEmpty()) {
      throw new IOException(
          "%s does not exist. At the cluster's first start, pass --move-data. To replace a lost disk, create it as an empty directory."
              .formatted(directory.getDataDirectory(unmoved.getFirst())));
    }
  }
}
