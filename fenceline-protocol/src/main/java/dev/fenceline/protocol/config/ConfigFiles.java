package dev.fenceline.protocol.config;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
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
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
    syncPath(directory);
  }

  /** Creates {@code directory} and its missing ancestors, and syncs their entries. */
  public static void createDirectories(Path directory) throws IOException {
    Path existing = directory.toAbsolutePath();
    List<Path> changedDirectories = new ArrayList<>();
    while (!Files.exists(existing)) {
      existing = Objects.requireNonNull(existing.getParent());
      changedDirectories.add(existing);
    }
    Files.createDirectories(directory);
    for (Path changed : changedDirectories) {
      syncPath(changed);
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
        syncPath(path);
      }
    }
    syncPath(directory.getRoot());
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
