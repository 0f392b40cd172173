package dev.fenceline.transport;

import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.Membership;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's {@link Membership} and its files in step: it loads an edited cluster file, and
 * saves learned changes.
 */
final class MembershipFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipFiles.class);

  private final Membership membership;
  private final NodeLoop loop;
  private volatile ClusterDirectory directory;
  private boolean isSavePending;
  private int warnedGeneration;
  private long warnedTimeMs = -1;

  /** -1 until the first reload, because the file may have changed since the process read it. */
  private long modifiedTimeMs = -1;

  MembershipFiles(ClusterDirectory directory, Membership membership, NodeLoop loop) {
    this.directory = directory;
    this.membership = membership;
    this.loop = loop;
    isSavePending = directory.hasLearnedChanges();
    membership.addListener(
        config -> {
          isSavePending = config.getGeneration() > 0;
          loop.execute(this::savePendingChanges);
        });
  }

  /** Repeats a failed read at the next call. Blocks on the disk, so it must not run on the loop. */
  synchronized void reloadIfModified() {
    long newTimeMs = directory.getClusterFile().toFile().lastModified();
    if (newTimeMs == modifiedTimeMs) {
      return;
    }
    try {
      ClusterDirectory reloaded = directory.reloadFiles();
      modifiedTimeMs = newTimeMs;
      loop.execute(() -> adoptFiles(reloaded));
    } catch (ConfigException exception) {
      if (newTimeMs != warnedTimeMs) {
        warnedTimeMs = newTimeMs;
        warnOfFile(exception);
      }
    }
  }

  private void adoptFiles(ClusterDirectory reloaded) {
    try {
      membership.replaceFile(reloaded.getConfig());
      directory = reloaded;
      isSavePending |= reloaded.hasLearnedChanges();
    } catch (ConfigException exception) {
      warnOfFile(exception);
    }
  }

  private static void warnOfFile(ConfigException exception) {
    LOGGER.warn("Keeping the current members and addresses: {}", exception.getMessage());
  }

  /** Repeats a failed write at the next call. Call it on the loop. */
  void savePendingChanges() {
    if (!isSavePending) {
      return;
    }
    ClusterConfig config = membership.getConfig();
    try {
      isSavePending = !directory.withConfig(config).saveLearnedChanges();
    } catch (IOException | ConfigException exception) {
      if (config.getGeneration() > warnedGeneration) {
        warnedGeneration = config.getGeneration();
        LOGGER.warn(
            "Cannot save generation={} in {}. Until a retry succeeds, a restart must learn it again: {}",
            warnedGeneration,
            directory.getLearnedFile(),
            exception.toString());
      }
    }
  }
}
