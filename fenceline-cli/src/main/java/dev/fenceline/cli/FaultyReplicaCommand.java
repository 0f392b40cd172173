package dev.fenceline.cli;

import dev.fenceline.cli.replica.ReplicaOption;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.server.process.HostedReplica;
import dev.fenceline.server.process.ReplicaHost;
import dev.fenceline.testkit.byzantine.Behavior;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import dev.fenceline.testkit.byzantine.FaultyReplica;
import dev.fenceline.testkit.byzantine.MessageArchive;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "faulty-replica",
    description = "Run a lying replica in place of an honest one. For test clusters only.")
final class FaultyReplicaCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;
  @Mixin ReplicaOption replicaOption;

  @Option(
      names = "--behavior",
      required = true,
      split = ",",
      paramLabel = "NAME",
      description = "One or more of: ${COMPLETION-CANDIDATES}.")
  Set<Behavior> behaviors;

  @Option(
      names = "--colluders",
      split = ",",
      paramLabel = "I",
      description = "With TWINS: the indexes of all members that fork the group together.")
  Set<Integer> colluders = Set.of();

  @Option(
      names = "--flood-rate",
      paramLabel = "N",
      description = "With FLOOD: signed votes per second to each peer (default: ${DEFAULT-VALUE}).")
  int floodVotesPerSecond = 20_000;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = directoryOption.open();
    Principal replica = replicaOption.getReplica(directory.getConfig());
    if (!colluders.isEmpty()
        && !(behaviors.contains(Behavior.TWINS) && colluders.contains(replica.index()))) {
      throw new ParameterException(
          spec.commandLine(), "--colluders needs --behavior TWINS, and must include --index");
    }
    if (floodVotesPerSecond < 1) {
      throw new ParameterException(spec.commandLine(), "--flood-rate must be positive");
    }
    FaultyBehavior behavior = new FaultyBehavior(behaviors, colluders, floodVotesPerSecond);
    LoggerFactory.getLogger(FaultyReplicaCommand.class)
        .warn("{} misbehaves on purpose: {}", replica, behaviors);
    ReplicaHost.run(
        directory,
        List.of(replica),
        ProcessFile.createRegistry(directory),
        (environment, log, store, observer) -> {
          FaultyReplica faulty =
              new FaultyReplica(environment, log, store, observer, behavior, new MessageArchive());
          return new HostedReplica.Node(faulty.getPrimary(), faulty, faulty::start);
        });
    return ExitCode.OK;
  }
}
