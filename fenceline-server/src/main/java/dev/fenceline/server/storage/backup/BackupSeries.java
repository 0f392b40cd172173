package dev.fenceline.server.storage.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.server.storage.DataDirectory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The periodic backups of one replica, in one directory. Each is an ordinary backup that shares its
 * unchanged tables with the previous one through hard links. See journal/periodic-backups.md.
 */
public final class BackupSeries {
  /** The new backup, and those that have expired. */
  public record Result(Path directory, BackupManifest manifest, List<Path> deleted) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(BackupSeries.class);

  /** The number orders the backups, since a clock can go back. */
  private static final Pattern NAME_PATTERN = Pattern.compile("[0-9]{8}-[0-9]{8}T[0-9]{6}Z");

  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  private final Path directory;
  private final ByteString clusterId;
  private final Principal replica;

  /** Holds a backup while it is written or deleted, so that a numbered one is always complete. */
  private final Path partial;

  public BackupSeries(Path repository, ByteString clusterId, Principal replica) {
    directory = repository.resolve(replica.toString());
    partial = directory.resolve("partial");
    this.clusterId = clusterId;
    this.replica = replica;
  }

  /**
   * Adds a verified backup, and only then deletes all but the newest {@code keepCount}. Nothing is
   * deleted while the group is suspended, since its restore may have to be repeated.
   */
  public Result addBackup(Path dataPath, Duration commitTimeout, int keepCount)
      throws IOException, InterruptedException {
    DurableFiles.createDirectories(directory);
    try (FileChannel lock = FileChannel.open(directory.resolve("lock"), CREATE, WRITE)) {
      if (lock.tryLock() == null) {
        throw new IOException("another backup to " + directory + " is running");
      }
      DurableFiles.deleteRecursively(partial);
      List<Path> existing =
          DurableFiles.listFiles(directory).stream()
              .filter(path -> NAME_PATTERN.matcher(path.getFileName().toString()).matches())
              .toList();
      List<BackupFiles.Base> earlier = readManifests(existing);
      BackupManifest manifest =
          Backups.createBackup(
              dataPath,
              clusterId,
              replica,
              partial,
              commitTimeout,
              false,
              earlier.isEmpty() ? null : earlier.getLast());
      Path output = directory.resolve(formatNextName(existing));
      DurableFiles.renameFile(partial, output);
      LogSummary log = LogSummary.readSummary(output.resolve(DataDirectory.LOG_DIRECTORY));
      return new Result(
          output, manifest, log.isSuspended() ? List.of() : deleteOldest(earlier, keepCount - 1));
    }
  }

  /** A backup that is left out is neither reused nor deleted. It may be another cluster's. */
  private List<BackupFiles.Base> readManifests(List<Path> backups) {
    List<BackupFiles.Base> readable = new ArrayList<>();
    for (Path backup : backups) {
      try {
        readable.add(new BackupFiles.Base(backup, BackupManifest.readManifest(backup, clusterId)));
      } catch (IOException exception) {
        LOGGER.warn("Ignoring {}: {}", backup, exception.getMessage());
      }
    }
    return readable;
  }

  private static String formatNextName(List<Path> existing) {
    int lastNumber =
        existing.isEmpty()
            ? 0
            : Integer.parseInt(existing.getLast().getFileName().toString().substring(0, 8));
    return "%08d-%s".formatted(lastNumber + 1, TIME_FORMAT.format(Instant.now()));
  }

  private List<Path> deleteOldest(List<BackupFiles.Base> backups, int keepCount)
      throws IOException {
    List<Path> deleted = new ArrayList<>();
    for (BackupFiles.Base backup : backups.subList(0, Math.max(0, backups.size() - keepCount))) {
      if (moveUnlessLocked(backup.directory())) {
        DurableFiles.deleteRecursively(partial);
        deleted.add(backup.directory());
      }
    }
    return deleted;
  }

  /** Returns false if a restore is reading {@code backup}. */
  private boolean moveUnlessLocked(Path backup) throws IOException {
    try (FileChannel lock = FileChannel.open(backup.resolve(BackupManifest.FILE_NAME), WRITE)) {
      if (lock.tryLock() == null) {
        return false;
      }
      DurableFiles.renameFile(backup, partial);
      return true;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }
}
