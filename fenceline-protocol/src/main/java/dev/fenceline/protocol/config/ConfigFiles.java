package dev.fenceline.protocol.config;

import dev.fenceline.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Lists and writes the files of a cluster directory. */
public final class ConfigFiles {
  private ConfigFiles() {}

  /** Replaces {@code file}, without a sync. */
  static void writeSecretFile(Path file, String text) throws IOException {
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, text);
  }

  /** Replaces {@code file} atomically and durably. Several processes may do so at once. */
  public static void writePublicFile(Path file, String text) throws IOException {
    Path directory = Objects.requireNonNull(file.getParent());
    Path temporary = Files.createTempFile(directory, file.getFileName().toString(), ".tmp");
    try {
      Files.setPosixFilePermissions(temporary, PosixFilePermissions.fromString("rw-r--r--"));
      Files.writeString(temporary, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      DurableFiles.renameFile(temporary, file);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  /** Lists the JSON files of {@code directory}, which need not exist, in name order. */
  public static List<Path> listJsonFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(".json")).sorted().toList();
    } catch (NoSuchFileException exception) {
      return List.of();
    }
  }

  /** Syncs the key files of {@code directory}, and the entries that lead to them from its root. */
  static void syncKeys(ClusterDirectory directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory.getKeyDirectory())) {
      for (Path path : paths.toList()) {
        DurableFiles.syncFile(path);
      }
    }
    DurableFiles.syncFile(directory.getRoot());
  }
}
