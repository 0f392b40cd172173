package dev.fenceline.cli.bench;

import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.protocol.Principal;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that pin a benchmark's processes. */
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

  /** Starts {@code members} on their CPUs, and waits until they are ready. */
  void startMembers(LocalCluster cluster, List<Principal> members)
      throws IOException, InterruptedException {
    for (Principal member : members) {
      cluster.startMember(member);
      pinMember(cluster, member);
    }
    cluster.waitUntilReady(members, _ -> true, LocalCluster.DEFAULT_START_TIMEOUT);
    // The first pass can miss a thread that the starting JVM was creating.
    for (Principal member : members) {
      pinMember(cluster, member);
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
