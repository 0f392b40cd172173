package dev.fenceline.server.storage.backup;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.RestartMarker;
import dev.fenceline.server.storage.RetiredDirectories;
import dev.fenceline.server.storage.log.LogReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Makes a backup final: it retires the replicas that the backup covers, so that they cannot vote
 * after it. {@link RestartChoice} relies on that.
 */
public final class FinalBackups implements AutoCloseable {
  private final Map<Integer, DataDirectory> directories = new TreeMap<>();

  /** Keeps {@code replica} from starting until {@link #close}. Throws if it is running. */
  public void lockReplica(Path dataPath, ByteString clusterId, Principal replica)
      throws IOException {
    directories.put(replica.index(), DataDirectory.open(dataPath, clusterId, replica));
  }

  /**
   * Retires the locked replicas, and lists in the manifest those that the backup covers.
   *
   * @param backup the manifest in {@code output}, of a backup that began after the last lock
   */
  public BackupManifest retireReplicas(Path output, BackupManifest backup) throws IOException {
    LogSummary copy = Backups.readLogSummary(output, backup);
    List<Integer> finalIndexes = new ArrayList<>();
    for (Map.Entry<Integer, DataDirectory> entry : directories.entrySet()) {
      Path log = entry.getValue().getLogPath();
      RetiredDirectories.retireDirectory(entry.getValue().getPath());
      if (isIntact(log) && isCovered(entry.getValue(), copy)) {
        finalIndexes.add(entry.getKey());
      }
    }
    BackupManifest manifest = backup.withFinalIndexes(finalIndexes);
    manifest.writeManifest(output);
    return manifest;
  }

  /**
   * A directory that a restore has filled has none of the votes of the history that it replaces.
   */
  private static boolean isCovered(DataDirectory data, LogSummary copy) throws IOException {
    LogSummary log = LogSummary.readSummary(data.getLogPath());
    return LogSummary.BY_CERTIFICATE.compare(log, copy) <= 0
        && RestartMarker.readEpoch(data) <= log.committed().getEpoch();
  }

  private static boolean isIntact(Path log) throws IOException {
    try (LogReader reader = new LogReader(log)) {
      return reader.visitRecords((_, _) -> {}) && !reader.mayHaveLostRecords();
    }
  }

  @Override
  public void close() throws IOException {
    for (DataDirectory directory : directories.values()) {
      directory.close();
    }
  }
}
