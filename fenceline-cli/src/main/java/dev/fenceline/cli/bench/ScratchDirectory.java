package dev.fenceline.cli.bench;

import dev.fenceline.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A temporary directory that is deleted on close or on exit, unless it is kept. */
final class ScratchDirectory implements AutoCloseable {
  private static final int DELETE_ATTEMPT_COUNT = 10;

  private final Path path;
  private final PrintWriter progress;
  private final Thread exitHook = new Thread(this::deleteTree);

  ScratchDirectory(String prefix, PrintWriter progress) throws IOException {
    path = Files.createTempDirectory(prefix);
    this.progress = progress;
    Runtime.getRuntime().addShutdownHook(exitHook);
  }

  Path getPath() {
    return path;
  }

  /** Leaves the files for a diagnosis. */
  void keepFiles() {
    if (Runtime.getRuntime().removeShutdownHook(exitHook)) {
      progress.println("The logs and the history remain in " + path + ".");
    }
  }

  @Override
  public void close() {
    if (Runtime.getRuntime().removeShutdownHook(exitHook)) {
      deleteTree();
    }
  }

  /** After an interrupt, the cluster's processes may still be creating files, so it retries. */
  private void deleteTree() {
    for (int attempt = 1; Files.exists(path); attempt++) {
      try {
        DurableFiles.deleteRecursively(path);
      } catch (IOException | UncheckedIOException exception) {
        if (attempt == DELETE_ATTEMPT_COUNT) {
          progress.println("Cannot delete " + path + ": " + exception);
          return;
        }
      }
    }
  }
}
