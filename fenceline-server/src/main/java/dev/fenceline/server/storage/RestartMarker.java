package dev.fenceline.server.storage;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.server.storage.backup.LogSummary;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The file that tells a replica in which epoch its group was restarted from a backup. */
public final class RestartMarker {
  private static final String FILE_NAME = "restart";
  private static final Pattern CONTENT =
      Pattern.compile("format_version=1\nrestart_epoch=([0-9]{1,18})\n");

  private RestartMarker() {}

  public static void writeEpoch(DataDirectory data, long restartEpoch) throws IOException {
    DurableFiles.replaceFile(
        data.getPath().resolve(FILE_NAME),
        ("format_version=1\nrestart_epoch=" + restartEpoch + "\n")
            .getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Returns the file beside the data directories that has the last restart epoch of {@code
   * replica}.
   */
  public static Path getClaimPath(Path dataRoot, Principal replica) {
    return dataRoot.resolve(replica + ".restart-epoch");
  }

  /** Returns 0 if {@code claimPath} does not exist. */
  public static long readClaimedEpoch(Path claimPath) throws IOException {
    if (!DurableFiles.isPresent(claimPath)) {
      return 0;
    }
    try {
      return Long.parseLong(Files.readString(claimPath, StandardCharsets.ISO_8859_1).strip());
    } catch (NumberFormatException exception) {
      throw new IOException(claimPath + " does not hold a restart epoch", exception);
    }
  }

  /**
   * Throws if {@code data}, whose log permits voting, precedes the restart in {@code claimPath}.
   * Five such directories would continue the lost history.
   */
  public static void checkNotSuperseded(DataDirectory data, Path claimPath) throws IOException {
    long claimedEpoch = readClaimedEpoch(claimPath);
    if (precedesEpoch(data, claimedEpoch)) {
      throw new IOException(
          "%s. Keep %s: without a new restore, one proof of the restored replicas stops the group"
              .formatted(describeSuperseded(data, claimedEpoch), claimPath));
    }
  }

  /** Like {@link #checkNotSuperseded(DataDirectory, Path)}, for a restore on any host. */
  public static void checkNotSuperseded(DataDirectory data, long loggedEpoch) throws IOException {
    if (precedesEpoch(data, loggedEpoch)) {
      throw new ConfigException(
          describeSuperseded(data, loggedEpoch)
              + ". If it was restored later, correct the clock and restore the group again");
    }
  }

  /** Returns whether {@code data} has voted, but only before that restart. */
  public static boolean precedesEpoch(DataDirectory data, long restartEpoch) throws IOException {
    if (restartEpoch <= readEpoch(data)) {
      return false;
    }
    LogSummary log = LogSummary.readSummary(data.getLogPath());
    return log.certified().getSequence() > 0
        && Math.max(log.epoch(), log.certified().getEpoch()) < restartEpoch;
  }

  private static String describeSuperseded(DataDirectory data, long restartEpoch) {
    return "%s is from before the group's restore with restart_epoch=%d; start the replica on the restored directory or on an empty one. To give up a restore that was never accepted, back up the original directories and restore the group from that backup"
        .formatted(data.getPath(), restartEpoch);
  }

  /** Returns 0 if no restart of the group has filled this directory. */
  public static long readEpoch(DataDirectory data) throws IOException {
    Path file = data.getPath().resolve(FILE_NAME);
    if (!DurableFiles.isPresent(file)) {
      return 0;
    }
    Matcher matcher = CONTENT.matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
    if (!matcher.matches()) {
      throw new IOException(file + " is damaged, or does not have format_version=1");
    }
    return Long.parseLong(matcher.group(1));
  }
}
