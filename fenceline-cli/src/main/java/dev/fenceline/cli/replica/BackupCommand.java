package dev.fenceline.cli.replica;

import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.backup.BackupManifest;
import dev.fenceline.server.storage.backup.Backups;
import dev.fenceline.server.storage.backup.LogSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Backs up a group from one of its replicas. */
@Command(
    name = "backup",
    description = "Back up a group from one of its replicas on this host, running or stopped.")
public final class BackupCommand implements Callable<Integer> {
  /** Longer than a leader change. */
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(5);

  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;
  @Mixin LocalReplicasOption replicasOption;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "PATH",
      description = "A new or empty directory for the backup.")
  Path output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = directoryOption.open();
    Principal source = selectSource(directory);
    BackupManifest backup =
        Backups.createBackup(
            directory.getDataDirectory(source),
            directory.getConfig().clusterId(),
            source,
            output,
            COMMIT_TIMEOUT);
    spec.commandLine()
        .getOut()
        .printf(
            "Backed up %s to %s: certified_epoch=%d certified_sequence=%d%n",
            source, output, backup.certifiedEpoch(), backup.certifiedSequence());
    return 0;
  }

  /** Returns the replica whose log holds the highest certificate. */
  private Principal selectSource(ClusterDirectory directory) throws IOException {
    Map<Principal, LogSummary> logs = new LinkedHashMap<>();
    for (Principal replica : replicasOption.listReplicas(directory)) {
      Path log = directory.getDataDirectory(replica).resolve(DataDirectory.LOG_DIRECTORY);
      try {
        logs.put(replica, LogSummary.readSummary(log));
      } catch (IOException exception) {
        spec.commandLine().getErr().println("Cannot read " + log + ": " + exception.getMessage());
      }
    }
    return logs.entrySet().stream()
        .max(Map.Entry.comparingByValue(LogSummary.BY_CERTIFICATE))
        .orElseThrow(() -> new IOException("no selected replica has a readable log"))
        .getKey();
  }
}
