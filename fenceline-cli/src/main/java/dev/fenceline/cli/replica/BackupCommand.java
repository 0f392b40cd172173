package dev.fenceline.cli.replica;

import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.backup.BackupManifest;
import dev.fenceline.server.storage.backup.Backups;
import dev.fenceline.server.storage.backup.IncompleteReplicaException;
import dev.fenceline.server.storage.backup.LogSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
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

  @Option(
      names = "--allow-lost-votes",
      description =
          "Also accept a replica that has lost data and has not rejoined. Its backup may lack"
              + " certified commits, so it does not count as one of an intact replica.")
  boolean allowsLostVotes;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = directoryOption.open();
    Iterator<Map.Entry<Principal, LogSummary>> sources = listSources(directory).iterator();
    while (true) {
      Map.Entry<Principal, LogSummary> source = sources.next();
      try {
        backUpReplica(directory, source.getKey());
        return 0;
      } catch (IncompleteReplicaException exception) {
        if (!sources.hasNext()) {
          throw exception;
        }
        BlockId certified = source.getValue().certified();
        spec.commandLine()
            .getErr()
            .printf(
                "Skipped %s with certified_epoch=%d certified_sequence=%d: %s%n",
                source.getKey(),
                certified.getEpoch(),
                certified.getSequence(),
                exception.getMessage());
      }
    }
  }

  private void backUpReplica(ClusterDirectory directory, Principal source)
      throws IOException, InterruptedException {
    BackupManifest backup =
        Backups.createBackup(
            directory.getDataDirectory(source),
            directory.getConfig().clusterId(),
            source,
            output,
            COMMIT_TIMEOUT,
            allowsLostVotes);
    spec.commandLine()
        .getOut()
        .printf(
            "Backed up %s to %s: certified_epoch=%d certified_sequence=%d%n",
            source, output, backup.certifiedEpoch(), backup.certifiedSequence());
  }

  /** Returns at least one replica, from the highest certificate to the lowest. */
  private List<Map.Entry<Principal, LogSummary>> listSources(ClusterDirectory directory)
      throws IOException {
    Map<Principal, LogSummary> logs = new LinkedHashMap<>();
    for (Principal replica : replicasOption.listReplicas(directory)) {
      Path log = directory.getDataDirectory(replica).resolve(DataDirectory.LOG_DIRECTORY);
      try {
        logs.put(replica, LogSummary.readSummary(log));
      } catch (IOException exception) {
        spec.commandLine().getErr().println("Cannot read " + log + ": " + exception.getMessage());
      }
    }
    if (logs.isEmpty()) {
      throw new IOException("no selected replica has a readable log");
    }
    return logs.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(LogSummary.BY_CERTIFICATE.reversed()))
        .toList();
  }
}
