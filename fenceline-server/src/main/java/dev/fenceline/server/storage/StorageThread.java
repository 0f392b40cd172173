package dev.fenceline.server.storage;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One background thread. Once a task fails it reports the failure and skips all later tasks. */
public final class StorageThread implements Executor, AutoCloseable {
  private final ThreadPoolExecutor executor;
  private final Consumer<Throwable> onFailure;
  private volatile @Nullable Throwable failure;

  public StorageThread(String name, Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
    executor =
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(name).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(() -> runUnlessFailed(task));
  }

  /** Blocks until every earlier task has run, and throws if one has failed. */
  public void awaitTasks() {
    if (executor.isShutdown()) {
      throw new IllegalStateException("the storage thread is closed");
    }
    CompletableFuture.runAsync(() -> {}, executor).join();
    if (failure != null) {
      throw new IllegalStateException(failure.getMessage(), failure);
    }
  }

  /** Waits for the queued tasks. Later ones are dropped. */
  @Override
  public void close() {
    executor.close();
  }

  private void runUnlessFailed(Runnable task) {
    if (failure == null) {
      try {
        task.run();
      } catch (RuntimeException | Error exception) {
        failure = exception;
        onFailure.accept(exception);
      }
    }
  }
}
