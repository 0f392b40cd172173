package dev.fenceline.cli;

import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Converts an exception to the text that a command prints. */
public final class Failures {
  private Failures() {}

  /** Removes the wrappers that add no message. */
  public static Throwable unwrapFailure(Throwable exception) {
    Throwable failure = exception;
    while (failure.getCause() != null
        && (failure instanceof CompletionException
            || failure instanceof ExecutionException
            || failure.getCause().toString().equals(failure.getMessage()))) {
      failure = failure.getCause();
    }
    return failure;
  }

  /** The message of a {@link FileSystemException} can be a bare path. */
  public static String describeFailure(Throwable exception) {
    Throwable failure = unwrapFailure(exception);
    return switch (failure) {
      case NoSuchFileException missing -> missing.getFile() + " does not exist";
      case FileSystemException _ -> failure.toString();
      default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }
}
