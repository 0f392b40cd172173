package dev.fenceline.server.storage.rocks;

import dev.fenceline.server.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Captures the last flushed state of a store, which another process may be using. */
public final class StateFiles {
  private static final String MANIFEST_PREFIX = "MANIFEST-";

  private StateFiles() {}

  /**
   * Builds a state directory at {@code target}, on the same file system, from hard links to the
   * immutable files. It shares those files with the source, so it must be copied, never opened.
   *
   * @return false if a flush or a compaction interfered; the caller may try again
   */
  public static boolean linkState(Path source, Path target) throws IOException {
    DurableFiles.deleteRecursively(target);
    String generation = Files.readString(source.resolve(StateDirectory.CURRENT_FILE)).strip();
    Path database = source.resolve(generation);
    if (Files.exists(database.resolve(StateDirectory.DAMAGE_FILE))) {
      throw new IOException("state " + source + " is damaged");
    }
    Path copy = Files.createDirectories(target.resolve(generation));
    Files.writeString(target.resolve(StateDirectory.CURRENT_FILE), generation);
    try {
      String current = Files.readString(database.resolve("CURRENT"));
      if (!current.startsWith(MANIFEST_PREFIX)) {
        throw new IOException("database " + database + " has an invalid CURRENT file");
      }
      Path manifest = database.resolve(current.strip());
      Path manifestCopy = Files.copy(manifest, copy.resolve(manifest.getFileName()));
      Files.writeString(copy.resolve("CURRENT"), current);
      for (Path file : DurableFiles.listFiles(database)) {
        if (file.toString().endsWith(".sst") || file.toString().endsWith(".blob")) {
          Files.createLink(copy.resolve(file.getFileName()), file);
        }
      }
      // RocksDB appends to its manifest before it deletes a file that the manifest names.
      return Files.size(manifest) == Files.size(manifestCopy)
          && Files.readString(database.resolve("CURRENT")).equals(current)
          && Files.readString(source.resolve(StateDirectory.CURRENT_FILE))
              .strip()
              .equals(generation);
    } catch (NoSuchFileException exception) {
      return false;
    }
  }
}
