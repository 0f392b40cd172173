package dev.fenceline.cli.bench;

import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.cli.cluster.ProcessLayout;
import dev.fenceline.protocol.Principal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that lay out and pin a benchmark's processes. */
final class CpuOptions {
  @Option(
      names = "--replica-cpus",
      paramLabel = "LIST",
      description = "Pin the replicas to these CPUs, such as 0-13.")
  @Nullable String replicaCpus;

  @Option(
      names = "--client-cpus",
      paramLabel = "LIST",
      description = "Pin the coordinators and the external service to these CPUs.")
  @Nullable String clientCpus;

  @Option(
      names = "--replicas-per-process",
      paramLabel = "N",
      description =
          "The most followers, all of different groups, in one process. Each group's first leader has its own. Default: ${DEFAULT-VALUE}.")
  int replicasPerProcess = ProcessLayout.DEFAULT_REPLICAS_PER_PROCESS;

  /** Starts {@code members} on their CPUs, and waits until they are ready. */
  void startMembers(LocalCluster cluster, List<Principal> members)
      throws IOException, InterruptedException {
    // `cluster init --hosts` likewise gives the first leaders the hosts with the fewest replicas.
    List<List<Principal>> processes = new ArrayList<>();
    processes.addAll(
        cluster.planProcesses(members.stream().filter(member -> member.index() == 0).toList(), 1));
    processes.addAll(
        cluster.planProcesses(
            members.stream().filter(member -> member.index() != 0).toList(), replicasPerProcess));
    for (List<Principal> process : processes) {
      cluster.startProcesses(List.of(process));
      pinMember(cluster, process.getFirst());
    }
    cluster.waitUntilReady(members, _ -> true, LocalCluster.DEFAULT_START_TIMEOUT);
    // The first pass can miss a thread that the starting JVM was creating.
    for (List<Principal> process : processes) {
      pinMember(cluster, process.getFirst());
    }
  }

  private void pinMember(LocalCluster cluster, Principal member)
      throws IOException, InterruptedException {
    Optional<ProcessHandle> process = cluster.getProcess(member);
    if (process.isPresent()) {
      Subprocesses.pinProcess(
          process.get(), member.role() == Principal.Role.REPLICA ? replicaCpus : clientCpus);
    }
  }
}
