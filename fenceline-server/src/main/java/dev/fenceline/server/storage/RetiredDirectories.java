package dev.fenceline.server.storage;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Marks data directories on which no replica may start again. Unlike a host's restart epoch, the
 * marker is inside the directory, so it follows the disk to any host.
 */
public final class RetiredDirectories {
  private static final String MARKER_FILE = "retired";
  private static final String ARCHIVE_PREFIX = "before-";

  private RetiredDirectories() {}

  /** The caller must hold the directory's lock. */
  public static void retireDirectory(Path dataPath) throws IOException {
    DurableFiles.replaceFile(dataPath.resolve(MARKER_FILE), new byte[0]);
  }

  public static void checkNotRetired(Path dataPath) throws IOException {
    if (DurableFiles.isPresent(dataPath.resolve(MARKER_FILE))) {
      throw new IOException(
          "%s is from before the group's restore: `backup --final` or `restore --restart-group` has retired it. Finish the restore, and start the replica on the restored directory or on an empty one. To give up a restore, restore the group from final backups of the original directories"
              .formatted(dataPath));
    }
  }

  /**
   * Moves the content of {@code data} to a retired subdirectory, since {@code data} itself may be a
   * mount point. It is retired meanwhile, so no replica starts on a part of it.
   *
   * @return the subdirectory, or empty if there was neither a log, a state nor a marker
   */
  public static Optional<Path> archiveContent(DataDirectory data, long restartEpoch)
      throws IOException {
    Path marker = data.getPath().resolve(MARKER_FILE);
    if (!data.hasLogOrState() && !DurableFiles.isPresent(marker)) {
      return Optional.empty();
    }
    retireDirectory(data.getPath());
    Path archive = data.getPath().resolve(ARCHIVE_PREFIX + restartEpoch);
    DurableFiles.createDirectories(archive);
    retireDirectory(archive);
    for (Path file : DurableFiles.listFiles(data.getPath())) {
      String name = file.getFileName().toString();
      if (name.equals(DataDirectory.IDENTITY_FILE)) {
        DurableFiles.replaceFile(archive.resolve(name), Files.readAllBytes(file));
      } else if (!name.startsWith(ARCHIVE_PREFIX)
          && !Set.of(
                  MARKER_FILE,
                  DataDirectory.LOCK_FILE,
                  DataDirectory.STAGING_DIRECTORY,
                  "lost+found")
              .contains(name)) {
        DurableFiles.renameFile(file, archive.resolve(name));
      }
    }
    DurableFiles.syncFile(data.getPath());
    Files.delete(marker);
    return Optional.of(archive);
  }

  /** Retires and returns the other directories of {@code replica} beside {@code dataPath}. */
  public static List<Path> retireSiblings(Path dataPath, ByteString clusterId, Principal replica)
      throws IOException {
    List<Path> retired = new ArrayList<>();
    for (Path sibling : DurableFiles.listFiles(Objects.requireNonNull(dataPath.getParent()))) {
      if (hasIdentity(sibling, clusterId, replica) && !Files.isSameFile(sibling, dataPath)) {
        try (DataDirectory _ = DataDirectory.open(sibling, clusterId, replica)) {
          retireDirectory(sibling);
        }
        retired.add(sibling);
      }
    }
    return retired;
  }

  private static boolean hasIdentity(Path path, ByteString clusterId, Principal replica) {
    try {
      DataDirectory.checkIdentity(path, clusterId, replica);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
