package dev.fenceline.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.doubles.ManualScheduler;
import dev.fenceline.engine.block.BlockOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class BackgroundExecutionTest {
  private static final int MIN_REQUEST_COUNT = 10;
  private static final BlockOutput OUTPUT =
      new BlockOutput(null, null, 1, 0, List.of(), Map.of(), null);

  /** It is not thread-safe, so tests use it only after the second thread has ended. */
  private final ManualScheduler scheduler = new ManualScheduler();

  private final BackgroundExecution background =
      new BackgroundExecution(scheduler, this::onFinished);
  private final AtomicInteger runCount = new AtomicInteger();
  private final Semaphore started = new Semaphore(0);
  private final Semaphore mayFinish = new Semaphore(0);
  private Thread thread;

  @Test
  void declinesSmallBlocksAndAllBlocksWithoutAnExecutor() {
    assertThat(background.isEnabledFor(MIN_REQUEST_COUNT)).isFalse();
    enableExecutor();
    assertThat(background.isEnabledFor(MIN_REQUEST_COUNT - 1)).isFalse();
    assertThat(background.isEnabledFor(MIN_REQUEST_COUNT)).isTrue();
    assertThat(background.isRunning()).isFalse();
    assertThat(background.awaitOutput()).isNull();
  }

  @Test
  void runsWorkOnceOnTheCallerIfTheSecondThreadIsLate() throws InterruptedException {
    startExecution();
    mayFinish.release(2);
    assertThat(background.awaitOutput()).isSameAs(OUTPUT);
    thread.start();
    thread.join();
    assertThat(runCount).hasValue(1);
    assertThat(background.awaitOutput()).isNull();
  }

  @Test
  void waitsForWorkThatTheSecondThreadHasStarted() throws InterruptedException {
    startExecution();
    thread.start();
    started.acquire();
    Thread caller = Thread.currentThread();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              while (caller.getState() == Thread.State.RUNNABLE) {
                Thread.onSpinWait();
              }
              mayFinish.release(2);
            });
    assertThat(background.awaitOutput()).isSameAs(OUTPUT);
    thread.join();
    assertThat(runCount).hasValue(1);
  }

  @Test
  void defersTasksUntilTheExecutionFinishes() throws InterruptedException {
    List<Integer> tasks = new ArrayList<>();
    background.runWhenIdle(() -> tasks.add(0));
    startExecution();
    thread.start();
    started.acquire();
    background.runWhenIdle(() -> tasks.add(1));
    background.runWhenIdle(() -> tasks.add(2));
    mayFinish.release();
    thread.join();
    assertThat(tasks).containsExactly(0);
    scheduler.advance(0);
    assertThat(tasks).containsExactly(0, 1, 2);
  }

  private void enableExecutor() {
    background.enableExecutor(
        task -> thread = Thread.ofPlatform().daemon().unstarted(task), MIN_REQUEST_COUNT);
  }

  private void startExecution() {
    enableExecutor();
    background.startExecution(this::executeBlock);
  }

  private BlockOutput executeBlock() {
    runCount.incrementAndGet();
    started.release();
    mayFinish.acquireUninterruptibly();
    return OUTPUT;
  }

  private void onFinished() {
    background.runDeferredTasks();
  }
}
