package dev.fenceline.cli.replica;

import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.cli.ProcessFile;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.server.process.HostedReplica;
import dev.fenceline.server.process.ReplicaHost;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs one replica, or several of different groups. */
@Command(
    name = "replica",
    description = "Run one or more replicas in the foreground. On SIGTERM leaders hand over first.")
public final class ReplicaCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;

  @Option(names = "--group", paramLabel = "G", description = "The group, from 0.")
  @Nullable Integer group;

  @Option(
      names = "--index",
      paramLabel = "I",
      description = "The replica's index in its group, from 0 to 6.")
  @Nullable Integer index;

  /** bin/fenceline counts these names to size the heap. */
  @Option(
      names = "--members",
      paramLabel = "REPLICA",
      split = ",",
      description =
          "Instead of --group and --index: replicas of different groups, such as replica-0-3,replica-1-5.")
  List<String> names = new ArrayList<>();

  @Option(
      names = "--log-files",
      description =
          "With several replicas: write each one's log to its file in the log root, not to standard error.")
  boolean usesLogFiles;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (names.isEmpty() ? group == null || index == null : group != null || index != null) {
      throw new ParameterException(
          spec.commandLine(), "pass either --group and --index, or --members");
    }
    if (usesLogFiles && names.size() < 2) {
      throw new ParameterException(spec.commandLine(), "--log-files needs 2 or more --members");
    }
    ClusterDirectory directory = directoryOption.open();
    List<Principal> replicas =
        group != null && index != null
            ? List.of(ReplicaOption.selectReplica(spec, directory.getConfig(), group, index))
            : parseMembers(directory.getConfig());
    if (replicas.size() > 1) {
      ReplicaLogs.install(directory, replicas, usesLogFiles);
    }
    ReplicaHost.run(
        directory,
        replicas,
        ProcessFile.createRegistry(directory),
        HostedReplica::createHonestNode);
    return 0;
  }

  private List<Principal> parseMembers(ClusterConfig config) {
    List<Principal> replicas = new ArrayList<>();
    for (String name : names) {
      Principal replica = Principal.parseName(name);
      if (replica == null || !config.getPrincipals(Principal.Role.REPLICA).contains(replica)) {
        throw new ParameterException(
            spec.commandLine(), Names.quote(name) + " is not a replica of this cluster");
      }
      if (replicas.stream().anyMatch(other -> other.isReplicaOf(replica.group()))) {
        throw new ParameterException(
            spec.commandLine(),
            "--members names two replicas of group %d, which must not fail together"
                .formatted(replica.group()));
      }
      replicas.add(replica);
    }
    return replicas;
  }
}
