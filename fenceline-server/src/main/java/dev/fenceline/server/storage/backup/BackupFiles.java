package dev.fenceline.server.storage.backup;

import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.rocks.StateFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Durably copies a log and a state, and computes the digest of each file. */
public final class BackupFiles {
  /** An earlier backup of the same replica, on the target's file system. */
  public record Base(Path directory, BackupManifest manifest) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(BackupFiles.class);
  private static final int BUFFER_BYTES = 256 << 10;

  private final Path source;
  private final Path target;
  private final @Nullable Base base;
  private final Map<String, String> digests = new TreeMap<>();

  private BackupFiles(Path source, Path target, @Nullable Base base) {
    this.source = source;
    this.target = target;
    this.base = base;
  }

  /**
   * Returns each file's digest by relative path. A table that {@code base} has intact becomes a
   * hard link to that copy, so either backup is complete without the other.
   */
  static Map<String, String> copyData(Path source, Path target, @Nullable Base base)
      throws IOException {
    var copy = new BackupFiles(source, target, base);
    copy.copyTree(DataDirectory.LOG_DIRECTORY);
    copy.copyTree(DataDirectory.STATE_DIRECTORY);
    return copy.digests;
  }

  /** Returns what {@link #copyData} would, and copies nothing. */
  static Map<String, String> computeDigests(Path source) throws IOException {
    Map<String, String> digests = new TreeMap<>();
    for (String name : List.of(DataDirectory.LOG_DIRECTORY, DataDirectory.STATE_DIRECTORY)) {
      if (DurableFiles.isPresent(source.resolve(name))) {
        try (Stream<Path> files = Files.walk(source.resolve(name), FileVisitOption.FOLLOW_LINKS)) {
          for (Path file : files.filter(Files::isRegularFile).toList()) {
            digests.put(
                source.relativize(file).toString(),
                transferFile(file, OutputStream.nullOutputStream()));
          }
        }
      }
    }
    return digests;
  }

  private void copyTree(String name) throws IOException {
    Path sourcePath = source.resolve(name);
    Path targetPath = target.resolve(name);
    if (Files.isDirectory(sourcePath)) {
      DurableFiles.createDirectories(targetPath);
      for (Path child : DurableFiles.listFiles(sourcePath)) {
        copyTree(name + "/" + child.getFileName());
      }
    } else if (base != null && isReusable(name, base)) {
      Files.createLink(targetPath, base.directory().resolve(name));
      digests.put(name, base.manifest().files().get(name));
    } else {
      try (OutputStream output = Files.newOutputStream(targetPath)) {
        digests.put(name, transferFile(sourcePath, output));
      }
      Files.setLastModifiedTime(targetPath, Files.getLastModifiedTime(sourcePath));
    }
    DurableFiles.syncFile(targetPath);
  }

  /**
   * RocksDB never changes a table or a blob file, but a rebuilt database repeats their names. The
   * size and the modification time tell those apart.
   */
  private boolean isReusable(String name, Base earlier) {
    String expectedDigest = earlier.manifest().files().get(name);
    if (expectedDigest == null || !StateFiles.isImmutable(Path.of(name))) {
      return false;
    }
    Path file = source.resolve(name);
    Path copy = earlier.directory().resolve(name);
    try {
      if (Files.size(file) != Files.size(copy)
          || Files.getLastModifiedTime(file).toMillis()
              != Files.getLastModifiedTime(copy).toMillis()) {
        return false;
      }
      if (transferFile(copy, OutputStream.nullOutputStream()).equals(expectedDigest)) {
        return true;
      }
      LOGGER.warn("{} is damaged, so it is copied again", copy);
    } catch (IOException exception) {
      LOGGER.warn("{} is unreadable, so it is copied again: {}", copy, exception.toString());
    }
    return false;
  }

  /** Returns the digest of {@code file}. */
  private static String transferFile(Path file, OutputStream output) throws IOException {
    MessageDigest digest = Digests.createSha256();
    byte[] buffer = new byte[BUFFER_BYTES];
    try (InputStream input = Files.newInputStream(file)) {
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        digest.update(buffer, 0, count);
        output.write(buffer, 0, count);
      }
    }
    return HexFormat.of().formatHex(digest.digest());
  }
}
