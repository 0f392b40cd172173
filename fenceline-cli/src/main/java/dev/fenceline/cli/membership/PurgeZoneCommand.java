package dev.fenceline.cli.membership;

import dev.fenceline.admin.zone.NetworkZoneMoveAccess;
import dev.fenceline.admin.zone.ZoneMover;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.server.storage.backup.BackupManifest;
import dev.fenceline.server.storage.backup.Backups;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Deletes the copies of a zone that its moves have left behind. */
@Command(
    name = "purge",
    description = "Delete the leases of a moved zone from the group that it has left.")
final class PurgeZoneCommand extends ZoneTransferCommand {
  @Option(
      names = "--backup",
      paramLabel = "PATH",
      description = "A backup of a move's target from after that move. Repeat it for each target.")
  List<Path> backups = new ArrayList<>();

  private final List<BackupManifest> manifests = new ArrayList<>();

  @Override
  void readFiles(ClusterDirectory directory) throws IOException {
    for (Path backup : backups) {
      manifests.add(Backups.verifyBackup(backup, directory.getConfig().clusterId()));
    }
  }

  @Override
  void runCommand(NetworkZoneMoveAccess access) throws IOException {
    ClusterConfig config = access.getConfig();
    ZoneMover mover = createMover(access, ZoneMover.Options.DEFAULT_FREEZE_TIMEOUT_MS);
    List<ZoneMove> ended =
        config.log().listZoneMoves().stream()
            .filter(move -> move.selector().equals(selector) && move.state() != ZoneMove.State.OPEN)
            .toList();
    if (ended.isEmpty()) {
      throw new IOException("no move of " + selector + " has ended, so there is nothing to purge");
    }
    List<String> problems = new ArrayList<>();
    for (ZoneMove move : ended) {
      try {
        printLine(
            (mover.purgeCopy(move, manifests)
                    ? "Group %d has deleted its copy from move %d."
                    : "The zone has since returned to group %d, which keeps only the pages of move %d. A backup of group %d would let this command delete them.")
                .formatted(ZoneMover.getCopyGroup(move), move.id(), move.target()));
      } catch (ConfigException exception) {
        problems.add(exception.getMessage());
      }
    }
    if (!problems.isEmpty()) {
      throw new IOException(String.join("; ", problems));
    }
  }
}
