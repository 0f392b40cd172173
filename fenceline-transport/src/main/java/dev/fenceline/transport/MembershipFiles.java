package dev.fenceline.transport;

import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterFileReader;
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

  private final ClusterDirectory directory;
  private final Membership membership;
  private final NodeLoop loop;
  private int savedGeneration;

  /** -1 until the first reload, because the file may have changed since the process read it. */
  private long modifiedTimeMs = -1;

  MembershipFiles(ClusterDirectory directory, Membership membership, NodeLoop loop) {
    this.directory = directory;
    this.membership = membership;
    this.loop = loop;
    membership.addListener(config -> loop.execute(this::saveChanges));
  }

  /** Blocks on the disk, so it must not run on the loop. */
  synchronized void reloadIfModified() {
    long newTimeMs = directory.getClusterFile().toFile().lastModified();
    if (newTimeMs != modifiedTimeMs) {
      modifiedTimeMs = newTimeMs;
      runOrWarn(
          () -> {
            ClusterConfig file = ClusterFileReader.readFile(directory.getClusterFile());
            loop.execute(() -> runOrWarn(() -> membership.replaceFile(file)));
          });
    }
  }

  private static void runOrWarn(Runnable step) {
    try {
      step.run();
    } catch (ConfigException exception) {
      LOGGER.warn("Keeping the current members and addresses: {}", exception.getMessage());
    }
  }

  private void saveChanges() {
    ClusterConfig config = membership.getConfig();
    if (config.getGeneration() > savedGeneration) {
      savedGeneration = config.getGeneration();
      try {
        directory.withConfig(config).saveLearnedChanges();
      } catch (IOException | ConfigException exception) {
        LOGGER.warn(
            "Cannot save generation={} in {}, so a restart must learn it again: {}",
            savedGeneration,
            directory.getLearnedFile(),
            exception.toString());
      }
    }
  }
}
