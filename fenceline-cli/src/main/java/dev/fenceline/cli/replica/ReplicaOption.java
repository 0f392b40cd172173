package dev.fenceline.cli.replica;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that name one replica. */
public final class ReplicaOption {
  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(names = "--group", required = true, paramLabel = "G", description = "The group, from 0.")
  int group;

  @Option(
      names = "--index",
      required = true,
      paramLabel = "I",
      description = "The replica's index in its group, from 0 to 6.")
  int index;

  /** Reports bad usage unless the replica is in {@code config}. */
  public Principal getReplica(ClusterConfig config) {
    return selectReplica(spec, config, group, index);
  }

  static Principal selectReplica(CommandSpec spec, ClusterConfig config, int group, int index) {
    checkRange(spec, "--group", group, config.groupCount());
    checkRange(spec, "--index", index, Quorums.GROUP_SIZE);
    return Principal.ofReplica(group, index);
  }

  private static void checkRange(CommandSpec spec, String option, int value, int count) {
    if (value < 0 || value >= count) {
      throw new ParameterException(
          spec.commandLine(),
          "%s %d is outside the range 0 to %d".formatted(option, value, count - 1));
    }
  }
}
