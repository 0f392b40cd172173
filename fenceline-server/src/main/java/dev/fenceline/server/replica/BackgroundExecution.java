package dev.fenceline.server.replica;

import dev.fenceline.engine.StateMachine;
import dev.fenceline.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Runs one block at a time on a second thread, while the scheduler's thread receives and votes. The
 * two never use the state machine together: the scheduler's thread first calls {@link
 * #awaitOutput}, or defers its task with {@link #runWhenIdle}. See journal/execution-thread.md.
 */
final class BackgroundExecution {
  private final Scheduler scheduler;
  private final Runnable onFinished;
  private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
  private @Nullable Executor executor;
  private int minRequestCount;
  private @Nullable FutureTask<StateMachine.BlockOutput> execution;

  /** {@code onFinished} runs on the scheduler's thread after each execution. */
  BackgroundExecution(Scheduler scheduler, Runnable onFinished) {
    this.scheduler = scheduler;
    this.onFinished = onFinished;
  }

  void enableExecutor(Executor newExecutor, int newMinRequestCount) {
    executor = newExecutor;
    minRequestCount = newMinRequestCount;
  }

  /** Returns false, and does nothing, if there is no executor or the block is small. */
  boolean startExecution(int requestCount, Callable<StateMachine.BlockOutput> work) {
    if (executor == null || requestCount < minRequestCount) {
      return false;
    }
    FutureTask<StateMachine.BlockOutput> task = new FutureTask<>(work);
    execution = task;
    executor.execute(
        () -> {
          task.run();
          scheduler.execute(this::finishExecution);
        });
    return true;
  }

  boolean isRunning() {
    return execution != null && !execution.isDone();
  }

  /** Returns the output of the started execution once, and otherwise null. */
  StateMachine.@Nullable BlockOutput awaitOutput() {
    FutureTask<StateMachine.BlockOutput> task = execution;
    if (task == null) {
      return null;
    }
    execution = null;
    // This does nothing if the executor has begun the task.
    task.run();
    try {
      return task.get();
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new IllegalStateException("the execution of a block failed", exception.getCause());
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted during the execution of a block", exception);
    }
  }

  /** Runs {@code task} now, or else between the running execution and the next one. */
  void runWhenIdle(Runnable task) {
    if (isRunning()) {
      deferredTasks.add(task);
    } else {
      task.run();
    }
  }

  /** Runs the deferred tasks, so that consecutive executions cannot starve them. */
  void runDeferredTasks() {
    for (int count = deferredTasks.size(); count > 0 && !deferredTasks.isEmpty(); count--) {
      deferredTasks.remove().run();
    }
  }

  private void finishExecution() {
    if (!isRunning()) {
      onFinished.run();
    }
  }
}
