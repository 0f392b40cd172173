package dev.fenceline.cli.replica;

import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.cli.ProcessFile;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.server.process.ReplicaProcess;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs one replica. */
@Command(
    name = "replica",
    description = "Run one replica in the foreground. On SIGTERM a leader hands over first.")
public final class ReplicaCommand implements Callable<Integer> {
  @Mixin DirectoryOption directoryOption;
  @Mixin ReplicaOption replicaOption;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = directoryOption.open();
    Principal replica = replicaOption.getReplica(directory.getConfig());
    ProcessFile.acquire(directory, replica);
    ReplicaProcess.run(directory, replica);
    return 0;
  }
}
