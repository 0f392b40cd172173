package dev.fenceline.server.storage.backup;

import dev.fenceline.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** The file through which the backup command tells a replica's metrics of a complete backup. */
public final class LastBackup {
  private static final String FILE_NAME = "last-backup";

  private LastBackup() {}

  public static void recordBackup(Path dataPath, Path backup) throws IOException {
    DurableFiles.replaceFile(
        dataPath.resolve(FILE_NAME),
        (backup.toAbsolutePath() + "\n").getBytes(StandardCharsets.UTF_8));
  }

  /** Returns Unix seconds, or 0 if the data directory has had no backup. */
  public static long readTimeSeconds(Path dataPath) {
    return dataPath.resolve(FILE_NAME).toFile().lastModified() / 1000;
  }
}
