package dev.fenceline.cli.replica;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.server.storage.DurableFiles;
import dev.fenceline.server.storage.RestartMarker;
import dev.fenceline.server.storage.backup.BackupManifest;
import dev.fenceline.server.storage.backup.LogSummary;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options and checks for restarting a whole group from a backup. The group resumes in an epoch
 * that is the Unix time in milliseconds. Epochs advance more slowly than that, so it is above every
 * epoch in which a replica may have cast a vote that the backup lacks.
 */
final class GroupRestart {
  private static final Duration MAX_EPOCH_AGE = Duration.ofHours(1);
  private static final Duration CLOCK_TOLERANCE = Duration.ofMinutes(1);
  private static final int CONNECT_TIMEOUT_MS = 1_000;

  @Option(
      names = "--restart-group",
      required = true,
      description = "Let the restored replicas vote, in an epoch that the group has never used.")
  boolean isRequested;

  @Option(
      names = "--accept-loss-after",
      paramLabel = "SEQUENCE",
      description =
          "The last sequence to keep, normally the backup's certified_sequence. It confirms that the replicas lose any later commit.")
  @Nullable Long acceptedSequence;

  @Option(
      names = "--keep-prepared-blocks",
      description =
          "Commit the backup's last blocks, which have no commit proof. Only for the highest backup of 3 intact replicas, taken after the group last ran.")
  boolean keepsPreparedBlocks;

  @Option(
      names = "--epoch",
      paramLabel = "N",
      description = "The epoch that the restore on the group's first host printed.")
  @Nullable Long requestedEpoch;

  /** Returns the last sequence that the restart keeps, which the operator must have confirmed. */
  long getKeptSequence(BackupManifest backup, LogSummary log) throws IOException {
    if (log.hasPreparedBlocks() && !keepsPreparedBlocks) {
      long committedSequence = log.committed().getSequence();
      if (!Objects.equals(acceptedSequence, committedSequence)) {
        throw new IOException(
            ("the backup's blocks after sequence=%1$d have no commit proof, so the group may have replaced them. "
                    + "Discard them with --accept-loss-after %1$d. Only if this is the highest backup of 3 intact replicas, taken after the group last ran, "
                    + "keep them with --accept-loss-after %2$d --keep-prepared-blocks")
                .formatted(committedSequence, backup.certifiedSequence()));
      }
      return committedSequence;
    }
    if (!Objects.equals(acceptedSequence, backup.certifiedSequence())) {
      throw new IOException(
          "the backup of %s ends at sequence %d, and a restart loses every later commit; confirm that with --accept-loss-after %d"
              .formatted(
                  backup.createdAt(), backup.certifiedSequence(), backup.certifiedSequence()));
    }
    return backup.certifiedSequence();
  }

  /** Checks the restart, and returns its epoch. */
  long selectEpoch(ClusterDirectory directory, BackupManifest backup, List<Principal> replicas)
      throws IOException {
    checkGroupIsStopped(directory.getConfig(), backup.group());
    long nowMs = System.currentTimeMillis();
    long epoch = Objects.requireNonNullElse(requestedEpoch, nowMs);
    if (epoch <= backup.epoch()
        || epoch < nowMs - MAX_EPOCH_AGE.toMillis()
        || epoch > nowMs + CLOCK_TOLERANCE.toMillis()) {
      throw new IOException(
          "epoch=%d is not a Unix time in milliseconds of the last hour, above the backup's epoch=%d"
              .formatted(epoch, backup.epoch()));
    }
    MembershipLog log = directory.getConfig().log();
    long loggedEpoch = log.getRestartEpoch(backup.group());
    if (epoch <= loggedEpoch) {
      boolean isAccepted = loggedEpoch == log.getAcceptedRestartEpoch(backup.group());
      throw new IOException(
          "epoch=%d is not above restart_epoch=%d of %s restore of the group; correct the clock, and restore all 7 replicas with a new epoch"
              .formatted(epoch, loggedEpoch, isAccepted ? "an accepted" : "a started"));
    }
    // A key replacement soon after a restore moves the group to an epoch ahead of the clock.
    long keyEpoch = log.getKeyEpoch(backup.group());
    if (epoch <= keyEpoch) {
      throw new IOException(
          "epoch=%d is not above start_epoch=%d of the group's last key replacement; restore the group after %s"
              .formatted(epoch, keyEpoch, Instant.ofEpochMilli(keyEpoch)));
    }
    for (Principal replica : replicas) {
      checkUnclaimed(directory, replica, epoch);
    }
    return epoch;
  }

  /** Durably records {@code epoch}, so that {@code replica} never reuses it. */
  static void claimEpoch(ClusterDirectory directory, Principal replica, long epoch)
      throws IOException {
    checkUnclaimed(directory, replica, epoch);
    DurableFiles.replaceFile(
        RestartMarker.getClaimPath(directory.getDataRoot(), replica),
        Long.toString(epoch).getBytes(StandardCharsets.UTF_8));
  }

  private static void checkUnclaimed(ClusterDirectory directory, Principal replica, long epoch)
      throws IOException {
    Path file = RestartMarker.getClaimPath(directory.getDataRoot(), replica);
    if (RestartMarker.readClaimedEpoch(file) >= epoch) {
      throw new IOException(
          "%s was already restored with epoch=%d or later; restore all 7 replicas again with a new epoch"
              .formatted(replica, epoch));
    }
  }

  private static void checkGroupIsStopped(ClusterConfig config, int group) throws IOException {
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      Principal replica = Principal.ofReplica(group, index);
      if (isListening(config.getMember(replica))) {
        throw new IOException(replica + " is running; stop all 7 replicas before --restart-group");
      }
    }
  }

  private static boolean isListening(ClusterConfig.Member member) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(member.host(), member.port()), CONNECT_TIMEOUT_MS);
      return true;
    } catch (IOException exception) {
      return false;
    }
  }
}
