package dev.fenceline.server.replica;

import dev.fenceline.engine.block.BlockOutput;
import dev.fenceline.protocol.runtime.InputFailures;
import dev.fenceline.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one block at a time on a second thread, while the scheduler's thread receives and votes. The
 * two never use the state machine together: the scheduler's thread first calls {@link
 * #awaitOutput}, or defers its task with {@link #runWhenIdle}. {@link OwnedStateMachine} asserts
 * this. See journal/execution-thread.md.
 */
final class BackgroundExecution {
  /** Work that the first of two threads does, while the second waits for it. */
  private static final class Execution {
    private final Supplier<BlockOutput> work;
    private @Nullable BlockOutput output;
    private boolean isStarted;
    volatile boolean isDone;

    Execution(Supplier<BlockOutput> work) {
      this.work = work;
    }

    synchronized BlockOutput getOutput() {
      if (!isStarted) {
        isStarted = true;
        // A frame handler that waits can end up here, and must not absorb a failure.
        InputFailures.runStateChange(() -> output = work.get());
        isDone = true;
      }
      return Objects.requireNonNull(output, "the execution of a block failed on another thread");
    }
  }

  private final Scheduler scheduler;
  private final Runnable onFinished;
  private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
  private @Nullable Executor executor;
  private int minRequestCount;
  private @Nullable Execution execution;

  /** {@code onFinished} runs on the scheduler's thread after each execution. */
  BackgroundExecution(Scheduler scheduler, Runnable onFinished) {
    this.scheduler = scheduler;
    this.onFinished = onFinished;
  }

  void enableExecutor(Executor newExecutor, int newMinRequestCount) {
    executor = newExecutor;
    minRequestCount = newMinRequestCount;
  }

  boolean isEnabledFor(int requestCount) {
    return executor != null && requestCount >= minRequestCount;
  }

  /** Requires an executor. */
  void startExecution(Supplier<BlockOutput> work) {
    Execution task = new Execution(work);
    execution = task;
    Objects.requireNonNull(executor)
        .execute(
            () -> {
              task.getOutput();
              scheduler.execute(this::finishExecution);
            });
  }

  boolean isRunning() {
    return execution != null && !execution.isDone;
  }

  /** Returns the output of the started execution once, and otherwise null. */
  @Nullable BlockOutput awaitOutput() {
    Execution task = execution;
    execution = null;
    return task == null ? null : task.getOutput();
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
