package dev.fenceline.cli.replica;

import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.RetiredDirectories;
import dev.fenceline.server.storage.backup.BackupManifest;
import dev.fenceline.server.storage.backup.Backups;
import dev.fenceline.server.storage.backup.LogSummary;
import dev.fenceline.server.storage.backup.RestartToken;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Restores replicas from a backup. */
@Command(
    name = "restore",
    description = {
      "Fill data directories from a backup.",
      "A restored replica votes only after it has rejoined through 5 intact peers. A group that"
          + " no longer has 5 needs --restart-group on all 7 replicas."
    })
public final class RestoreCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;
  @Mixin LocalReplicasOption replicasOption;

  @Option(
      names = "--input",
      required = true,
      arity = "1..*",
      paramLabel = "PATH",
      description =
          "The backup. With --restart-group, the backups of all survivors, of which the command chooses one.")
  List<Path> inputs;

  @ArgGroup(exclusive = false)
  @Nullable GroupRestart restart;

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = directoryOption.open();
    List<Principal> replicas = replicasOption.listReplicas(directory);
    Map<Path, BackupManifest> backups = readManifests(directory);
    if (restart == null && backups.size() > 1) {
      throw new ParameterException(
          spec.commandLine(),
          "--input names %d backups; expected 1 without --restart-group".formatted(backups.size()));
    }
    for (Principal replica : replicas) {
      try (DataDirectory data = openData(directory, replica)) {
        if (restart == null) {
          Backups.checkEmpty(data);
        }
      }
    }
    if (restart == null) {
      restoreReplicas(directory, replicas, inputs.getFirst(), backups.values().iterator().next());
    } else {
      restartReplicas(
          directory, replicas, restart.selectBackup(directory, backups, replicas, getOutput()));
    }
    return 0;
  }

  private Map<Path, BackupManifest> readManifests(ClusterDirectory directory) throws IOException {
    Map<Path, BackupManifest> backups = new LinkedHashMap<>();
    for (Path input : inputs) {
      BackupManifest backup = BackupManifest.readManifest(input, directory.getConfig().clusterId());
      if (backup.group() != replicasOption.group) {
        throw new IOException(
            "backup %s has group=%d; expected %d"
                .formatted(input, backup.group(), replicasOption.group));
      }
      backups.put(input, backup);
    }
    return backups;
  }

  private void restoreReplicas(
      ClusterDirectory directory, List<Principal> replicas, Path input, BackupManifest backup)
      throws IOException {
    LogSummary log = Backups.readLogSummary(input, backup);
    for (Restore restore : directory.getConfig().log().listRestores(backup.group())) {
      if (Restores.isLost(restore, log.committed().getEpoch(), log.committed().getSequence())) {
        throw new IOException(
            "backup %s has blocks after sequence=%d, which the restore with restart_epoch=%d has dropped, so its replica could not rejoin. Use a backup from after that restore, or start the replica on an empty data directory"
                .formatted(input, restore.getKeptSequence(), restore.getRestartEpoch()));
      }
    }
    for (Principal replica : replicas) {
      try (DataDirectory data = openData(directory, replica)) {
        Backups.restoreBackup(input, backup, data, OptionalLong.empty());
      }
      printRestored(replica, backup.certifiedSequence());
    }
  }

  private void restartReplicas(
      ClusterDirectory directory, List<Principal> replicas, GroupRestart.Selection selection)
      throws IOException {
    RestartToken token = selection.token();
    for (Principal replica : replicas) {
      try (DataDirectory data = openData(directory, replica)) {
        Backups.restoreBackup(
            selection.input(),
            selection.backup(),
            data,
            OptionalLong.of(token.restartEpoch()),
            token.keptSequence(),
            () -> {
              retireOldData(directory, replica, data, token.restartEpoch());
              GroupRestart.claimEpoch(directory, replica, token.restartEpoch());
            });
      }
      printRestored(replica, token.keptSequence());
    }
    if (replicas.size() < Quorums.GROUP_SIZE) {
      getOutput()
          .printf(
              "Restore the group's other replicas from a copy of %s, with --restart-group --token %s, which implies --epoch %d%n",
              selection.input(), token.formatToken(selection.backup()), token.restartEpoch());
    }
    getOutput()
        .printf(
            "Once started, the group is suspended until you run: fenceline group accept-restore --group %d%n",
            replicasOption.group);
  }

  private void retireOldData(
      ClusterDirectory directory, Principal replica, DataDirectory data, long restartEpoch)
      throws IOException {
    List<Path> retired =
        new ArrayList<>(
            RetiredDirectories.retireSiblings(
                data.getPath(), directory.getConfig().clusterId(), replica));
    RetiredDirectories.archiveContent(data, restartEpoch).ifPresent(retired::add);
    retired.forEach(
        path ->
            getOutput()
                .printf("Retired the old data in %s; delete it after the acceptance%n", path));
  }

  private void printRestored(Principal replica, long sequence) {
    getOutput().printf("Restored %s to certified_sequence=%d%n", replica, sequence);
  }

  private PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }

  private static DataDirectory openData(ClusterDirectory directory, Principal replica)
      throws IOException {
    return DataDirectory.open(
        directory.getDataDirectory(replica), directory.getConfig().clusterId(), replica);
  }
}
