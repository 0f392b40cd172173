package dev.fenceline.server.storage.rocks;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import dev.fenceline.protocol.file.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/** Captures the last flushed state of a store, which another process may be using. */
public final class StateFiles {
  private static final String CURRENT_PATTERN = "MANIFEST-[0-9]+\n";

  private StateFiles() {}

  /** Returns whether {@code file} is a table or a blob file, which RocksDB never changes. */
  public static boolean isImmutable(Path file) {
    return file.toString().endsWith(".sst") || file.toString().endsWith(".blob");
  }

  /**
   * Builds a state directory at {@code target}, on the same file system, from hard links to the
   * immutable files. It shares those files with the source, so it must be copied, never opened. The
   * links of an earlier call stay, so a retry takes only as long as listing the directories.
   *
   * @return false if a flush or a compaction interfered; the caller may try again
   */
  public static boolean linkState(Path source, Path target) throws IOException {
    String generation = readGeneration(source);
    if (!DurableFiles.isPresent(target.resolve(generation))) {
      DurableFiles.deleteRecursively(target);
    }
    Path database = source.resolve(generation);
    if (DurableFiles.isPresent(database.resolve(StateDirectory.DAMAGE_FILE))) {
      throw new IOException("state " + source + " is damaged");
    }
    Path copy = Files.createDirectories(target.resolve(generation));
    Files.writeString(target.resolve(StateDirectory.CURRENT_FILE), generation);
    try {
      String current = Files.readString(database.resolve("CURRENT"), StandardCharsets.ISO_8859_1);
      if (!current.matches(CURRENT_PATTERN)) {
        throw new IOException("database " + database + " is damaged: its CURRENT file is invalid");
      }
      Path manifest = database.resolve(current.strip());
      Set<Path> obsoleteFiles = new HashSet<>(DurableFiles.listFiles(copy));
      Path manifestCopy =
          Files.copy(manifest, copy.resolve(manifest.getFileName()), REPLACE_EXISTING);
      obsoleteFiles.remove(manifestCopy);
      obsoleteFiles.remove(Files.writeString(copy.resolve("CURRENT"), current));
      for (Path file : DurableFiles.listFiles(database)) {
        Path link = copy.resolve(file.getFileName());
        if (isImmutable(file) && !obsoleteFiles.remove(link)) {
          linkUnlessDeleted(link, file);
        }
      }
      for (Path file : obsoleteFiles) {
        Files.delete(file);
      }
      // RocksDB appends to its manifest before it deletes a file that the manifest names.
      return Files.size(manifest) == Files.size(manifestCopy)
          && Files.readString(database.resolve("CURRENT")).equals(current)
          && readGeneration(source).equals(generation);
    } catch (NoSuchFileException exception) {
      return false;
    }
  }

  /** Returns the bytes below {@code path}. A file that is deleted meanwhile counts as empty. */
  public static long sumFileSizes(Path path) {
    File[] children = path.toFile().listFiles();
    if (children == null) {
      return path.toFile().length();
    }
    long byteCount = 0;
    for (File child : children) {
      byteCount += sumFileSizes(child.toPath());
    }
    return byteCount;
  }

  /** The caller's check of the manifest shows whether a deleted file was needed. */
  private static void linkUnlessDeleted(Path link, Path file) throws IOException {
    try {
      Files.createLink(link, file);
    } catch (NoSuchFileException _) {
      // A compaction has deleted the file since it was listed.
    }
  }

  /** Returns the name of the database that the state at {@code directory} uses. */
  static String readGeneration(Path directory) throws IOException {
    Path file = directory.resolve(StateDirectory.CURRENT_FILE);
    String name = Files.readString(file, StandardCharsets.ISO_8859_1).strip();
    if (!name.matches(StateDirectory.GENERATION_PATTERN)) {
      throw new IOException(file + " is damaged: it names no generation");
    }
    return name;
  }
}
