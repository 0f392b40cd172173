package dev.fenceline.protocol.file;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** File operations whose result survives a power loss. */
public final class DurableFiles {
  public static final String TEMPORARY_SUFFIX = ".tmp";

  private DurableFiles() {}

  /** Atomically replaces the content of {@code file}. A failure leaves the old content. */
  public static void replaceFile(Path file, byte[] content) throws IOException {
    Path temporary = file.resolveSibling(file.getFileName() + TEMPORARY_SUFFIX);
    try (FileChannel channel = FileChannel.open(temporary, CREATE, WRITE, TRUNCATE_EXISTING)) {
      writeFully(channel, ByteBuffer.wrap(content), 0);
      channel.force(true);
    }
    renameFile(temporary, file);
  }

  /** Renames a file or a directory within its file system. */
  public static void renameFile(Path source, Path target) throws IOException {
    Files.move(source, target, ATOMIC_MOVE);
    syncFile(getParent(target));
  }

  /** Creates {@code directory} and its missing ancestors. */
  public static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectories(getParent(directory));
      Files.createDirectories(directory);
      syncFile(getParent(directory));
    }
  }

  /** Syncs a file's content, or a directory's entries. */
  public static void syncFile(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  /** Like {@link Files#exists}, but an I/O or permission error throws instead of giving false. */
  public static boolean isPresent(Path path) throws IOException {
    try {
      Files.readAttributes(path, BasicFileAttributes.class);
      return true;
    } catch (NoSuchFileException exception) {
      return false;
    }
  }

  /** Deletes a file or a directory tree, if it exists. The deletion is not synced. */
  public static void deleteRecursively(Path path) throws IOException {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      for (Path child : listFiles(path)) {
        deleteRecursively(child);
      }
    }
    Files.deleteIfExists(path);
  }

  /** Returns the entries of {@code directory}, sorted by name. */
  public static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }

  public static Path getDamagedPath(Path path) {
    return path.resolveSibling(path.getFileName() + ".damaged");
  }

  /** Renames {@code path} to its name plus ".damaged", replacing an earlier one, and returns it. */
  public static Path setAside(Path path) throws IOException {
    Path damaged = getDamagedPath(path);
    deleteRecursively(damaged);
    renameFile(path, damaged);
    return damaged;
  }

  /** Writes the remaining bytes of {@code content} at {@code offset}, without a sync. */
  public static void writeFully(FileChannel channel, ByteBuffer content, long offset)
      throws IOException {
    for (long next = offset; content.hasRemaining(); ) {
      next += channel.write(content, next);
    }
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
