package dev.fenceline.server.storage.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.wire.EpochProof;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.protocol.wire.VotingRecord;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.RestartMarker;
import dev.fenceline.server.storage.log.DamagedLogException;
import dev.fenceline.server.storage.log.FileLog;
import dev.fenceline.server.storage.log.LogReader;
import dev.fenceline.server.storage.rocks.ReadOnlyState;
import dev.fenceline.server.storage.rocks.StateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Copies a replica's state and log to a backup, and back. A backup has no identity file, so no
 * replica starts on it, and its log is marked as having lost records, so no replica votes from it.
 */
public final class Backups {
  /** An exception cancels the restore. */
  public interface VerificationListener {
    void onCopyVerified() throws IOException;
  }

  private interface LibraryUser<T> {
    T useLibrary(Path libraryDirectory) throws IOException;
  }

  private static final int MAX_CAPTURE_ATTEMPTS = 20;

  private Backups() {}

  /**
   * Writes a backup of a running or stopped replica to {@code output}, which must be empty.
   *
   * @param commitTimeout how long to wait for the commit of the replica's prepared blocks. The
   *     backup then ends with a commit proof. After the timeout it keeps them, since the group may
   *     have committed them.
   * @param allowsLostVotes whether to accept a replica that has lost data and not rejoined since
   * @throws IncompleteReplicaException if the replica has yet to fetch data from its peers
   */
  public static BackupManifest createBackup(
      Path dataPath,
      ByteString clusterId,
      Principal replica,
      Path output,
      Duration commitTimeout,
      boolean allowsLostVotes)
      throws IOException, InterruptedException {
    return createBackup(dataPath, clusterId, replica, output, commitTimeout, allowsLostVotes, null);
  }

  /** The same, with hard links to the unchanged tables of {@code base}. */
  static BackupManifest createBackup(
      Path dataPath,
      ByteString clusterId,
      Principal replica,
      Path output,
      Duration commitTimeout,
      boolean allowsLostVotes,
      BackupFiles.@Nullable Base base)
      throws IOException, InterruptedException {
    DataDirectory.checkIdentity(dataPath, clusterId, replica);
    DurableFiles.createDirectories(output);
    if (!DurableFiles.listFiles(output).isEmpty()) {
      throw new IOException("the backup directory " + output + " is not empty");
    }
    Files.setPosixFilePermissions(output, PosixFilePermissions.fromString("rwx------"));
    try (FileChannel lock = FileChannel.open(dataPath.resolve("backup.lock"), CREATE, WRITE)) {
      if (lock.tryLock() == null) {
        throw new IOException("another backup of " + dataPath + " is running");
      }
      return writeBackup(
          dataPath, clusterId, replica, output, commitTimeout, allowsLostVotes, base);
    }
  }

  /** The staging directory has a fixed name, so that a backup removes what a killed one left. */
  private static BackupManifest writeBackup(
      Path dataPath,
      ByteString clusterId,
      Principal replica,
      Path output,
      Duration commitTimeout,
      boolean allowsLostVotes,
      BackupFiles.@Nullable Base base)
      throws IOException, InterruptedException {
    Path staging = dataPath.resolve(DataDirectory.STAGING_DIRECTORY);
    try {
      DurableFiles.deleteRecursively(staging);
      boolean hasLostVotes = captureReplica(dataPath, staging);
      if (hasLostVotes && !allowsLostVotes) {
        throw new IncompleteReplicaException(
            "data directory %s may lack certified blocks, because its replica has lost data and has not rejoined; back up another replica, or pass --allow-lost-votes if the group has no intact one"
                .formatted(dataPath));
      }
      Path stagedLog = staging.resolve(DataDirectory.LOG_DIRECTORY);
      if (LogSummary.readSummary(stagedLog).hasPreparedBlocks()
          && PreparedBlocks.waitForCommit(
              dataPath.resolve(DataDirectory.LOG_DIRECTORY), commitTimeout)) {
        captureReplica(dataPath, staging);
        PreparedBlocks.removeCertificates(stagedLog);
      }
      Map<String, String> digests = BackupFiles.copyData(staging, output, base);
      LogSummary log = BackupVerifier.verifyCopy(output, "data directory " + dataPath, staging);
      if (hasLostVotes && log.certified().getSequence() == 0) {
        throw new IncompleteReplicaException(
            "data directory %s has lost its data, and holds no certified block yet"
                .formatted(dataPath));
      }
      BackupManifest manifest =
          new BackupManifest(
              BackupManifest.FORMAT_VERSION,
              Digests.formatHex(clusterId),
              replica.group(),
              replica.index(),
              Instant.now().toString(),
              log.epoch(),
              log.certified().getEpoch(),
              log.certified().getSequence(),
              digests,
              List.of());
      manifest.writeManifest(output);
      return manifest;
    } catch (IOException exception) {
      for (Path copied : DurableFiles.listFiles(output)) {
        DurableFiles.deleteRecursively(copied);
      }
      throw exception;
    } finally {
      DurableFiles.deleteRecursively(staging);
    }
  }

  /**
   * Fills a data directory that holds neither a log nor a state.
   *
   * @param restartEpoch if empty, the replica does not vote until it has rejoined through intact
   *     peers. Otherwise it votes from this epoch on, which must exceed every epoch ever used.
   */
  public static void restoreBackup(
      Path input, BackupManifest manifest, DataDirectory data, OptionalLong restartEpoch)
      throws IOException {
    restoreBackup(input, manifest, data, restartEpoch, manifest.certifiedSequence(), () -> {});
  }

  /**
   * The same, and calls {@code listener} once the copy is verified. Only after that call must
   * {@code data} be empty.
   *
   * @param keptSequence if below the backup's highest certificate, the restored log ends with its
   *     last commit proof up to this sequence. If that is 0, {@code data} gets no block and no
   *     state.
   */
  public static void restoreBackup(
      Path input,
      BackupManifest manifest,
      DataDirectory data,
      OptionalLong restartEpoch,
      long keptSequence,
      VerificationListener listener)
      throws IOException {
    data.markUsed();
    Path staging = data.getPath().resolve(DataDirectory.STAGING_DIRECTORY);
    DurableFiles.deleteRecursively(staging);
    try (FileChannel lock = FileChannel.open(input.resolve(BackupManifest.FILE_NAME), READ)) {
      // BackupSeries deletes no backup that has this lock.
      var _ = lock.lock(0, Long.MAX_VALUE, /* shared= */ true);
      checkDigests(input, manifest.files(), BackupFiles.copyData(input, staging, null));
      checkSummary(input, manifest, BackupVerifier.verifyCopy(staging, "backup " + input, staging));
      Path log = staging.resolve(DataDirectory.LOG_DIRECTORY);
      boolean isCut = keptSequence < manifest.certifiedSequence();
      if (isCut) {
        LogReader.rewriteCopy(log, record -> DroppedBlocks.removeProofAbove(keptSequence, record));
        PreparedBlocks.removeCertificates(log);
      }
      listener.onCopyVerified();
      checkEmpty(data);
      RestartMarker.writeEpoch(data, restartEpoch.orElse(0));
      if (!isCut || keptSequence > 0) {
        Files.move(staging.resolve(DataDirectory.STATE_DIRECTORY), data.getStatePath());
        DurableFiles.renameFile(log, data.getLogPath());
      }
    } finally {
      DurableFiles.deleteRecursively(staging);
    }
    if (restartEpoch.isPresent()) {
      enterEpoch(data, restartEpoch.getAsLong());
    }
  }

  /** Reads the whole backup in {@code input}, and throws if a restore would refuse it. */
  public static BackupManifest verifyBackup(Path input, ByteString clusterId) throws IOException {
    BackupManifest manifest = BackupManifest.readManifest(input, clusterId);
    checkDigests(input, manifest.files(), BackupFiles.computeDigests(input));
    checkSummary(
        input,
        manifest,
        withLibraryDirectory(
            library -> BackupVerifier.verifyCopy(input, "backup " + input, library)));
    return manifest;
  }

  /** Opens the state of the backup in {@code input}. */
  public static ReadOnlyState openState(Path input) throws IOException {
    return withLibraryDirectory(
        library ->
            ReadOnlyState.openRecoveredRows(input.resolve(DataDirectory.STATE_DIRECTORY), library));
  }

  /** A backup may be read-only, so RocksDB's native library is unpacked elsewhere. */
  private static <T> T withLibraryDirectory(LibraryUser<T> user) throws IOException {
    Path libraryDirectory = Files.createTempDirectory("fenceline-backup");
    try {
      return user.useLibrary(libraryDirectory);
    } finally {
      DurableFiles.deleteRecursively(libraryDirectory);
    }
  }

  /** Returns the summary of a backup's log, which must agree with {@code manifest}. */
  public static LogSummary readLogSummary(Path input, BackupManifest manifest) throws IOException {
    LogSummary summary = LogSummary.readSummary(input.resolve(DataDirectory.LOG_DIRECTORY));
    checkSummary(input, manifest, summary);
    return summary;
  }

  /** Returns what the backup in {@code input} keeps up to {@code restorePoint}. */
  public static RestartChoice.Input<Path> readCutInput(Path input, long restorePoint)
      throws IOException {
    try (ReadOnlyState state = openState(input)) {
      return DroppedBlocks.createCutInput(
          input,
          LogSummary.readSummary(input.resolve(DataDirectory.LOG_DIRECTORY), restorePoint),
          state.readSequence(),
          restorePoint);
    }
  }

  /** Throws if a restore would replace data. */
  public static void checkEmpty(DataDirectory data) throws IOException {
    if (data.hasLogOrState()) {
      throw new IOException(
          "data directory " + data.getPath() + " holds data; move it away before a restore");
    }
  }

  /**
   * The log's start is fixed before the state and its end after, so the log covers the state.
   *
   * @return whether the source's log has the lost-votes marker
   */
  private static boolean captureReplica(Path dataPath, Path staging) throws IOException {
    String problem = "";
    for (int attempt = 0; attempt < MAX_CAPTURE_ATTEMPTS; attempt++) {
      try (LogReader log = new LogReader(dataPath.resolve(DataDirectory.LOG_DIRECTORY))) {
        if (!StateFiles.linkState(
            dataPath.resolve(DataDirectory.STATE_DIRECTORY),
            staging.resolve(DataDirectory.STATE_DIRECTORY))) {
          problem = "its database changed or lacked a file";
        } else if (!log.copyRecords(staging.resolve(DataDirectory.LOG_DIRECTORY))) {
          problem = "a synced log record was invalid";
        } else {
          return log.mayHaveLostRecords();
        }
      } catch (DamagedLogException exception) {
        throw new IOException(
            "the log of data directory " + dataPath + " is damaged: " + exception.getMessage(),
            exception);
      }
    }
    throw new IOException(
        "data directory %s is damaged or changes too fast: in the last of %d attempts to capture it, %s"
            .formatted(dataPath, MAX_CAPTURE_ATTEMPTS, problem));
  }

  /** Returns the log record with which a restored replica enters {@code restartEpoch}. */
  public static LogRecord createRestartRecord(long restartEpoch) {
    return LogRecord.newBuilder()
        .setVoting(
            VotingRecord.newBuilder().setEpochProof(EpochProof.newBuilder().setEpoch(restartEpoch)))
        .build();
  }

  private static void enterEpoch(DataDirectory data, long epoch) throws IOException {
    FileLog.Options options = new FileLog.Options(FileLog.DEFAULT_SEGMENT_BYTES, 0);
    // Clearing the marker waits for the record and throws on failure, so no callback is needed.
    try (FileLog log = FileLog.open(data, options, _ -> {}, _ -> {})) {
      log.append(createRestartRecord(epoch));
      log.setMayHaveLostRecords(false);
    }
  }

  private static void checkSummary(Path input, BackupManifest manifest, LogSummary log)
      throws IOException {
    List<Long> actual =
        List.of(log.epoch(), log.certified().getEpoch(), log.certified().getSequence());
    List<Long> expected =
        List.of(manifest.epoch(), manifest.certifiedEpoch(), manifest.certifiedSequence());
    if (!actual.equals(expected)) {
      throw new IOException(
          "backup %s is damaged: its manifest has [epoch, certified_epoch, certified_sequence]=%s, and its log has %s"
              .formatted(input, expected, actual));
    }
  }

  private static void checkDigests(
      Path input, Map<String, String> expected, Map<String, String> actual) throws IOException {
    Set<String> names = new TreeSet<>(expected.keySet());
    names.addAll(actual.keySet());
    for (String name : names) {
      if (!Objects.equals(expected.get(name), actual.get(name))) {
        throw new IOException(
            "backup %s is damaged: %s is missing, unlisted or altered".formatted(input, name));
      }
    }
  }
}
