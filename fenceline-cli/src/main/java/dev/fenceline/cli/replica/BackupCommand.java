package dev.fenceline.cli.replica;

import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.backup.BackupManifest;
import dev.fenceline.server.storage.backup.Backups;
import dev.fenceline.server.storage.backup.FinalBackups;
import dev.fenceline.server.storage.backup.IncompleteReplicaException;
import dev.fenceline.server.storage.backup.LastBackup;
import dev.fenceline.server.storage.backup.LogSummary;
import dev.fenceline.server.storage.backup.RestartChoice;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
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
      paramLabel = "PATH",
      description = "A new or empty directory for the backup.")
  @Nullable Path output;

  @ArgGroup(exclusive = false)
  @Nullable PeriodicBackup periodic;

  @Option(
      names = "--allow-lost-votes",
      description =
          "Also accept a replica that has lost data and has not rejoined. Its backup may lack"
              + " certified commits, so it does not count as one of an intact replica.")
  boolean allowsLostVotes;

  @Option(
      names = "--final",
      description =
          "For a restart of the stopped group: also retire the selected data directories, so that no replica starts on them again. Final backups of 3 intact replicas hold every certified commit.")
  boolean isFinal;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkUsage((output == null) != (periodic == null), "pass either --output or --repository");
    ClusterDirectory directory = directoryOption.open();
    if (output != null && isFinal) {
      createFinalBackup(directory, output);
    } else if (output != null) {
      backUpHighestReplica(directory, listSources(directory).iterator(), output);
    } else if (periodic != null) {
      checkUsage(!isFinal && !allowsLostVotes, "--final and --allow-lost-votes need --output");
      checkUsage(periodic.keepCount >= 1, "--keep must be at least 1");
      periodic.addBackup(
          directory,
          replicasOption.listReplicas(directory),
          COMMIT_TIMEOUT,
          spec.commandLine().getOut());
    }
    return 0;
  }

  static String formatResult(Principal source, Path output, BackupManifest backup) {
    return "Backed up %s to %s: certified_epoch=%d certified_sequence=%d"
        .formatted(source, output, backup.certifiedEpoch(), backup.certifiedSequence());
  }

  private void checkUsage(boolean isValid, String problem) {
    if (!isValid) {
      throw new ParameterException(spec.commandLine(), problem);
    }
  }

  private void createFinalBackup(ClusterDirectory directory, Path output)
      throws IOException, InterruptedException {
    GroupRestart.checkGroupIsStopped(directory.getConfig(), replicasOption.group, "--final");
    List<Map.Entry<Principal, LogSummary>> sources = listSources(directory);
    try (FinalBackups survivors = new FinalBackups()) {
      for (Map.Entry<Principal, LogSummary> source : sources) {
        Principal replica = source.getKey();
        survivors.lockReplica(
            directory.getDataDirectory(replica), directory.getConfig().clusterId(), replica);
      }
      BackupManifest backup =
          survivors.retireReplicas(
              output, backUpHighestReplica(directory, sources.iterator(), output));
      spec.commandLine()
          .getErr()
          .printf(
              "Retired %s. The backup is final for the intact replicas with indexes %s%n",
              sources.stream().map(Map.Entry::getKey).toList(), backup.finalIndexes());
    }
  }

  private BackupManifest backUpHighestReplica(
      ClusterDirectory directory, Iterator<Map.Entry<Principal, LogSummary>> sources, Path output)
      throws IOException, InterruptedException {
    while (true) {
      Map.Entry<Principal, LogSummary> source = sources.next();
      try {
        return backUpReplica(directory, source.getKey(), output);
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

  private BackupManifest backUpReplica(ClusterDirectory directory, Principal source, Path output)
      throws IOException, InterruptedException {
    BackupManifest backup =
        Backups.createBackup(
            directory.getDataDirectory(source),
            directory.getConfig().clusterId(),
            source,
            output,
            isFinal ? Duration.ZERO : COMMIT_TIMEOUT,
            allowsLostVotes);
    LastBackup.recordBackup(directory.getDataDirectory(source), output);
    spec.commandLine().getOut().println(formatResult(source, output, backup));
    return backup;
  }

  /** Returns at least one replica, from the highest certificate to the lowest. */
  private List<Map.Entry<Principal, LogSummary>> listSources(ClusterDirectory directory)
      throws IOException {
    Map<Principal, LogSummary> logs = new LinkedHashMap<>();
    List<Principal> replicas = replicasOption.listReplicas(directory);
    if (replicas.stream().map(directory::getDataDirectory).allMatch(Files::notExists)) {
      throw new IOException(
          "%s holds no data of group %d; run this command on one of the hosts %s, or pass --data-root"
              .formatted(
                  directory.getDataRoot(),
                  replicasOption.group,
                  replicas.stream()
                      .map(replica -> directory.getConfig().getMember(replica).host())
                      .distinct()
                      .toList()));
    }
    for (Principal replica : replicas) {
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
    return RestartChoice.selectHistory(
            List.copyOf(logs.entrySet()),
            Map.Entry::getValue,
            directory.getConfig().log(),
            replicasOption.group)
        .stream()
        .sorted(Map.Entry.comparingByValue(LogSummary.BY_CERTIFICATE.reversed()))
        .toList();
  }
}
