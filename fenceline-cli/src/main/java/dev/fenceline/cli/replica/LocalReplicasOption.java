package dev.fenceline.cli.replica;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that select some of a group's replicas on this host. */
final class LocalReplicasOption {
  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(names = "--group", required = true, paramLabel = "G", description = "The group, from 0.")
  int group;

  @Option(
      names = "--index",
      paramLabel = "I",
      split = ",",
      description = "Replica indexes. Default: those whose keys are in the cluster directory.")
  List<Integer> indexes = new ArrayList<>();

  List<Principal> listReplicas(ClusterDirectory directory) {
    List<Principal> replicas =
        (indexes.isEmpty() ? IntStream.range(0, Quorums.GROUP_SIZE).boxed() : indexes.stream())
            .distinct()
            .map(index -> ReplicaOption.selectReplica(spec, directory.getConfig(), group, index))
            .filter(replica -> !indexes.isEmpty() || directory.hasKeys(replica))
            .toList();
    if (replicas.isEmpty()) {
      throw new ParameterException(
          spec.commandLine(), directory.getRoot() + " holds no replica of group " + group);
    }
    return replicas;
  }
}
