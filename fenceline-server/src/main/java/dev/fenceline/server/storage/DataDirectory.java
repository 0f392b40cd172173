package dev.fenceline.server.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.evidence.EvidenceFiles;
import dev.fenceline.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.StringReader;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Stream;

/** A replica's data directory, locked for one process. docs/storage.md describes its layout. */
public final class DataDirectory implements AutoCloseable {
  public static final String LOG_DIRECTORY = "log";
  public static final String STATE_DIRECTORY = "state";
  public static final String STAGING_DIRECTORY = "staging";

  private static final int FIRST_FORMAT_VERSION = ProtocolVersion.V3.getFileFormat();

  static final String IDENTITY_FILE = "identity";
  static final String LOCK_FILE = "lock";
  private static final Set<String> NAMES_WITHOUT_DATA =
      Set.of(LOCK_FILE, IDENTITY_FILE + DurableFiles.TEMPORARY_SUFFIX, "lost+found");

  private final Path path;
  private final ByteString clusterId;
  private final Principal replica;
  private final FileChannel lockChannel;
  private boolean isNew;
  private int formatVersion = FIRST_FORMAT_VERSION;

  private DataDirectory(
      Path path, ByteString clusterId, Principal replica, FileChannel lockChannel) {
    this.path = path;
    this.clusterId = clusterId;
    this.replica = replica;
    this.lockChannel = lockChannel;
  }

  /**
   * Formats the directory of a replica that has never voted, which is true only when its cluster is
   * created. A replacement for a lost disk starts from an empty directory instead.
   *
   * @throws IOException if {@code path} already holds data
   */
  public static void format(Path path, ByteString clusterId, Principal replica) throws IOException {
    createPrivateDirectory(path);
    if (hasData(path)) {
      throw new IOException("cannot format data directory " + path + ": it is not empty");
    }
    writeIdentity(path, FIRST_FORMAT_VERSION, clusterId, replica, true);
  }

  /**
   * Locks and checks the directory. A missing or empty one is adopted, but not as new.
   *
   * @throws IOException if it is in use, belongs to another replica or has an unknown format
   */
  public static DataDirectory open(Path path, ByteString clusterId, Principal replica)
      throws IOException {
    createPrivateDirectory(path);
    FileChannel lockChannel = FileChannel.open(path.resolve(LOCK_FILE), CREATE, WRITE);
    DataDirectory directory = new DataDirectory(path, clusterId, replica, lockChannel);
    try {
      directory.acquireLock();
      directory.loadIdentity();
      return directory;
    } catch (IOException | RuntimeException exception) {
      directory.close();
      throw exception;
    }
  }

  public Path getPath() {
    return path;
  }

  public Path getLogPath() {
    return path.resolve(LOG_DIRECTORY);
  }

  public Path getStatePath() {
    return path.resolve(STATE_DIRECTORY);
  }

  public Path getEvidencePath() {
    return path.resolve(EvidenceFiles.DIRECTORY_NAME);
  }

  public boolean hasLogOrState() throws IOException {
    return DurableFiles.isPresent(getLogPath()) || DurableFiles.isPresent(getStatePath());
  }

  /** Returns whether the directory is formatted and has never held a log. */
  public boolean isNew() {
    return isNew;
  }

  /** Call it before anything of {@code version} is stored, so that earlier releases refuse it. */
  public synchronized void recordProtocolVersion(ProtocolVersion version) throws IOException {
    if (version.getFileFormat() > formatVersion) {
      writeIdentity(path, version.getFileFormat(), clusterId, replica, isNew);
      formatVersion = version.getFileFormat();
    }
  }

  /** Records that a log exists, so that a missing log counts as lost from now on. */
  public synchronized void markUsed() throws IOException {
    if (isNew) {
      writeIdentity(path, formatVersion, clusterId, replica, false);
      isNew = false;
    }
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  /** Also restricts an existing directory to its owner. */
  private static void createPrivateDirectory(Path path) throws IOException {
    DurableFiles.createDirectories(path);
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
  }

  private void acquireLock() throws IOException {
    try {
      if (lockChannel.tryLock() == null) {
        throw createError(path, "is in use by another process");
      }
    } catch (OverlappingFileLockException exception) {
      throw createError(path, "is already in use by this process");
    }
  }

  private void loadIdentity() throws IOException {
    if (DurableFiles.isPresent(path.resolve(IDENTITY_FILE))) {
      Properties identity = checkIdentity(path, clusterId, replica);
      isNew = "true".equals(identity.getProperty("is_new"));
      formatVersion = Integer.parseInt(identity.getProperty("format_version"));
    } else if (hasData(path)) {
      throw createError(path, "has files but no identity file; empty it to rebuild it from peers");
    } else {
      writeIdentity(path, formatVersion, clusterId, replica, false);
    }
  }

  /** Returns the identity file's fields, or throws if they are not those of {@code replica}. */
  public static Properties checkIdentity(Path path, ByteString clusterId, Principal replica)
      throws IOException {
    String text = Files.readString(path.resolve(IDENTITY_FILE), StandardCharsets.ISO_8859_1);
    Properties identity = new Properties();
    identity.load(new StringReader(text.replace('\\', '?')));
    if (Stream.of(ProtocolVersion.values())
        .map(version -> Integer.toString(version.getFileFormat()))
        .noneMatch(format -> format.equals(identity.getProperty("format_version")))) {
      checkField(
          path,
          identity,
          "format_version",
          Integer.toString(ProtocolVersion.LATEST.getFileFormat()));
    }
    checkField(path, identity, "cluster_id", Digests.formatHex(clusterId));
    checkField(path, identity, "replica", replica.toString());
    return identity;
  }

  private static void checkField(Path path, Properties identity, String key, String expected)
      throws IOException {
    String actual = identity.getProperty(key, "");
    if (!actual.equals(expected)) {
      throw createError(
          path,
          "has %s=%s in its identity file; expected %s"
              .formatted(key, Names.quote(actual), expected));
    }
  }

  private static IOException createError(Path path, String problem) {
    return new IOException("data directory " + path + " " + problem);
  }

  private static boolean hasData(Path path) throws IOException {
    return DurableFiles.listFiles(path).stream()
        .anyMatch(file -> !NAMES_WITHOUT_DATA.contains(file.getFileName().toString()));
  }

  private static void writeIdentity(
      Path path, int formatVersion, ByteString clusterId, Principal replica, boolean isNew)
      throws IOException {
    String content =
        "format_version=%s\ncluster_id=%s\nreplica=%s\nis_new=%s\n"
            .formatted(formatVersion, Digests.formatHex(clusterId), replica, isNew);
    DurableFiles.replaceFile(path.resolve(IDENTITY_FILE), content.getBytes(StandardCharsets.UTF_8));
  }
}
