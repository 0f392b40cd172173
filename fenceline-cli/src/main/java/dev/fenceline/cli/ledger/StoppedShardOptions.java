package dev.fenceline.cli.ledger;

import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.cli.ProcessFile;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.transport.NettyNode;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that select groups of a shard whose data a command replaces. */
final class StoppedShardOptions {
  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Mixin DirectoryOption directoryOption;

  @Option(
      names = "--index",
      required = true,
      paramLabel = "I",
      description = "The shard's consumer index.")
  int index;

  @Option(
      names = "--group",
      required = true,
      split = ",",
      paramLabel = "G",
      description = "The groups.")
  List<Integer> groups = List.of();

  Principal getShard() {
    return Principal.ofConsumer(index);
  }

  /** Throws unless the shard consumes the groups. */
  ClusterDirectory openDirectory() {
    ClusterDirectory directory = NettyNode.fetchCurrentConfig(directoryOption.open(), getShard());
    List<Integer> consumedGroups = directory.getConfig().getMember(getShard()).consumedGroups();
    if (!consumedGroups.containsAll(groups)) {
      throw new ParameterException(
          spec.commandLine(),
          "--group is " + groups + ", but the shard consumes " + consumedGroups);
    }
    return directory;
  }

  /** Throws unless the shard is stopped, and keeps it from starting until the result is closed. */
  Closeable lockShard(ClusterDirectory directory) throws IOException {
    if (ProcessFile.findProcess(directory, getShard()).isPresent()) {
      throw new IOException(getShard() + " is running; stop it first");
    }
    return ProcessFile.lockOwnership(directory, getShard());
  }
}
