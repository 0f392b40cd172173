package dev.fenceline.cli.replica;

import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.backup.BackupManifest;
import dev.fenceline.server.storage.backup.Backups;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Restores replicas from a backup. */
@Command(
    name = "restore",
    description = {
      "Fill empty data directories from a backup.",
      "A restored replica votes only after it has rejoined through 5 intact peers. A group that"
          + " no longer has 5 needs --restart-group on all 7 replicas."
    })
public final class RestoreCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;
  @Mixin LocalReplicasOption replicasOption;

  @Option(names = "--input", required = true, paramLabel = "PATH", description = "The backup.")
  Path input;

  @ArgGroup(exclusive = false)
  @Nullable GroupRestart restart;

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = directoryOption.open();
    restoreReplicas(directory, replicasOption.listReplicas(directory));
    return 0;
  }

  private void restoreReplicas(ClusterDirectory directory, List<Principal> replicas)
      throws IOException {
    BackupManifest backup = BackupManifest.readManifest(input, directory.getConfig().clusterId());
    if (backup.group() != replicasOption.group) {
      throw new IOException(
          "backup %s has group=%d; expected %d"
              .formatted(input, backup.group(), replicasOption.group));
    }
    for (Principal replica : replicas) {
      try (DataDirectory data = openData(directory, replica)) {
        Backups.checkEmpty(data);
      }
    }
    long keptSequence =
        restart == null
            ? backup.certifiedSequence()
            : restart.getKeptSequence(backup, Backups.readLogSummary(input, backup));
    OptionalLong epoch =
        restart == null
            ? OptionalLong.empty()
            : OptionalLong.of(restart.selectEpoch(directory, backup, replicas));
    for (Principal replica : replicas) {
      try (DataDirectory data = openData(directory, replica)) {
        Backups.restoreBackup(
            input,
            backup,
            data,
            epoch,
            restart == null || restart.keepsPreparedBlocks,
            () -> {
              if (epoch.isPresent()) {
                GroupRestart.claimEpoch(directory, replica, epoch.getAsLong());
              }
            });
      }
      spec.commandLine()
          .getOut()
          .printf("Restored %s to certified_sequence=%d%n", replica, keptSequence);
    }
    if (epoch.isPresent() && replicas.size() < Quorums.GROUP_SIZE) {
      spec.commandLine()
          .getOut()
          .printf("Restore the group's other replicas with --epoch %d%n", epoch.getAsLong());
    }
    if (epoch.isPresent()) {
      spec.commandLine()
          .getOut()
          .printf(
              "Once started, the group is suspended until you run: fenceline group accept-restore --group %d%n",
              backup.group());
    }
  }

  private static DataDirectory openData(ClusterDirectory directory, Principal replica)
      throws IOException {
    return DataDirectory.open(
        directory.getDataDirectory(replica), directory.getConfig().clusterId(), replica);
  }
}
