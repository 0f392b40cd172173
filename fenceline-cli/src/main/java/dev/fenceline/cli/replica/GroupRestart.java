package dev.fenceline.cli.replica;

import dev.fenceline.cli.MemberPorts;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.server.storage.RestartMarker;
import dev.fenceline.server.storage.backup.BackupManifest;
import dev.fenceline.server.storage.backup.Backups;
import dev.fenceline.server.storage.backup.ConfirmedChoice;
import dev.fenceline.server.storage.backup.DroppedBlocks;
import dev.fenceline.server.storage.backup.LogSignatures;
import dev.fenceline.server.storage.backup.LogSummary;
import dev.fenceline.server.storage.backup.RestartChoice;
import dev.fenceline.server.storage.backup.RestartToken;
import dev.fenceline.server.storage.backup.RowComparator;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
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
          "The last sequence that the restart keeps. It confirms that the replicas lose any later"
              + " commit. Without it, the command names that sequence and changes nothing.")
  @Nullable Long acceptedSequence;

  @Option(
      names = "--epoch",
      paramLabel = "N",
      description = "The restart epoch. Default: the Unix time in milliseconds.")
  @Nullable Long requestedEpoch;

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      description =
          "What the restore on the group's first host printed. It fixes the backup, the last kept"
              + " sequence and the epoch.")
  @Nullable String tokenText;

  @Option(
      names = "--trust-backup",
      paramLabel = "PATH",
      description =
          "An input whose replica you know to be honest. Its rows count as confirmed, so any that it"
              + " has altered become the group's state.")
  @Nullable Path trustedBackup;

  /** What every host of the group restores. */
  record Selection(Path input, BackupManifest backup, RestartToken token) {}

  /** Checks the restart, and selects one of {@code backups}. */
  Selection selectBackup(
      ClusterDirectory directory,
      Map<Path, BackupManifest> backups,
      List<Principal> replicas,
      PrintWriter output)
      throws IOException {
    Selection selection =
        tokenText == null
            ? chooseBackup(backups, directory.getConfig(), replicas.getFirst().group(), output)
            : findBackup(backups, tokenText);
    checkEpoch(directory, selection.backup(), replicas, selection.token().restartEpoch());
    return selection;
  }

  private Selection chooseBackup(
      Map<Path, BackupManifest> backups, ClusterConfig config, int group, PrintWriter output)
      throws IOException {
    if (trustedBackup != null && !backups.containsKey(trustedBackup)) {
      throw new IOException(
          "--trust-backup=%s is none of the inputs %s".formatted(trustedBackup, backups.keySet()));
    }
    var verifier = new CertificateVerifier(config, Ed25519Keyring.createVerifier(config));
    var signatures = new LogSignatures(verifier, group);
    List<RestartChoice.Input<Path>> inputs = new ArrayList<>();
    Map<Path, Long> restorePoints = new HashMap<>();
    for (Map.Entry<Path, BackupManifest> entry : backups.entrySet()) {
      LogSummary summary = Backups.readLogSummary(entry.getKey(), entry.getValue());
      if (backups.size() > 1) {
        signatures.verifyBackup(entry.getKey(), summary);
      }
      OptionalLong restorePoint =
          DroppedBlocks.findRestorePoint(summary, config.log().listRestores(group));
      restorePoint.ifPresent(sequence -> restorePoints.put(entry.getKey(), sequence));
      inputs.add(
          restorePoint.isPresent()
              ? Backups.readCutInput(entry.getKey(), restorePoint.getAsLong())
              : new RestartChoice.Input<>(
                  entry.getKey(), summary, entry.getValue().finalIndexes()));
    }
    ConfirmedChoice<Path> confirmed =
        ConfirmedChoice.chooseBackup(
            new ConfirmedChoice.Candidates<>(
                inputs,
                path -> Objects.requireNonNull(backups.get(path)).sourceIndex(),
                trustedBackup),
            new RowComparator(verifier, group),
            config.log(),
            group);
    for (Path faulty : confirmed.faultyBackups()) {
      output.printf("Ignored backup %s: its rows are altered, so its replica is faulty%n", faulty);
    }
    RestartChoice<Path> choice = confirmed.choice();
    Path input = choice.input().backup();
    long keptSequence = choice.getKeptSequence();
    String description =
        "backup %s is kept up to sequence=%d, and %s. %s"
            .formatted(
                input,
                keptSequence,
                describeLoss(choice, restorePoints.get(input)),
                confirmed.replicaCount() > 1
                    ? "The backups of %d replicas have its rows".formatted(confirmed.replicaCount())
                    : "No other replica's backup confirms its rows");
    if (!Objects.equals(acceptedSequence, keptSequence)) {
      throw new IOException(
          "%s. Confirm that with --accept-loss-after %d".formatted(description, keptSequence));
    }
    output.println("The " + description);
    long epoch = Objects.requireNonNullElse(requestedEpoch, System.currentTimeMillis());
    return new Selection(
        input, Objects.requireNonNull(backups.get(input)), new RestartToken(epoch, keptSequence));
  }

  /** {@code restorePoint} is null unless a signed restore has dropped blocks of the choice. */
  private static String describeLoss(RestartChoice<Path> choice, @Nullable Long restorePoint) {
    if (restorePoint == null) {
      return choice.keepsPreparedBlocks()
          ? "holds every certified commit unless more than 4 members are lost or lying"
          : "may lack later commits, because " + choice.lossCause();
    }
    String cause = "a signed restore has dropped its blocks after sequence=" + restorePoint;
    return choice.getKeptSequence() > 0 || restorePoint == 0
        ? cause
        : cause
            + ". Its state cannot be rewound, so the group restarts empty. The acceptance rebuilds it"
            + " from the external service's record, and from this backup if you pass it to"
            + " `accept-restore --backup`. Prefer a backup from after that restore, or one with a checkpoint at or below"
            + " that sequence";
  }

  private Selection findBackup(Map<Path, BackupManifest> backups, String text) throws IOException {
    if (acceptedSequence != null || requestedEpoch != null) {
      throw new IOException(
          "--token excludes --accept-loss-after and --epoch, since it has both values");
    }
    for (Map.Entry<Path, BackupManifest> entry : backups.entrySet()) {
      Optional<RestartToken> token = RestartToken.parseToken(text, entry.getValue());
      if (token.isPresent()) {
        return new Selection(entry.getKey(), entry.getValue(), token.get());
      }
    }
    throw new IOException(
        "--token=%s matches none of the backups %s; copy the token and the backup that the restore on the first host named"
            .formatted(text, backups.keySet()));
  }

  private static void checkEpoch(
      ClusterDirectory directory, BackupManifest backup, List<Principal> replicas, long epoch)
      throws IOException {
    checkGroupIsStopped(directory.getConfig(), backup.group(), "--restart-group");
    long nowMs = System.currentTimeMillis();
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

  static void checkGroupIsStopped(ClusterConfig config, int group, String option)
      throws IOException {
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      Principal replica = Principal.ofReplica(group, index);
      if (MemberPorts.isListening(config.getMember(replica), CONNECT_TIMEOUT_MS)) {
        throw new IOException(replica + " is running; stop all 7 replicas before " + option);
      }
    }
  }
}
