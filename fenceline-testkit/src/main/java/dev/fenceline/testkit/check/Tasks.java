package dev.fenceline.testkit.check;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs and awaits tasks whose failures are {@link IOException}s. */
final class Tasks {
  /** A task for one input. */
  interface Task<T> {
    void run(T input) throws IOException, InterruptedException;
  }

  private Tasks() {}

  static <T> void runAll(Collection<T> inputs, int threadCount, Task<T> task)
      throws IOException, InterruptedException {
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      List<Future<Boolean>> futures = new ArrayList<>();
      for (T input : inputs) {
        futures.add(
            executor.submit(
                () -> {
                  task.run(input);
                  return true;
                }));
      }
      try {
        awaitAll(futures);
      } finally {
        executor.shutdownNow();
      }
    }
  }

  static <T> List<T> awaitAll(List<? extends Future<T>> futures)
      throws IOException, InterruptedException {
    List<T> results = new ArrayList<>();
    for (Future<T> future : futures) {
      results.add(awaitResult(future));
    }
    return results;
  }

  static <T> T awaitResult(Future<T> future) throws IOException, InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException exception) {
      Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
      if (cause instanceof Error error) {
        throw error;
      }
      if (cause instanceof IOException failure) {
        throw failure;
      }
      throw new IOException(
          Objects.requireNonNullElse(cause.getMessage(), cause.toString()), exception);
    }
  }
}
