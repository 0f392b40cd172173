package dev.fenceline.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.junit.jupiter.api.Test;

/** Scans on an event loop whose clock advances with the work of its tasks. */
class ScanQueueTest {
  private static final long STEP_NANOS = 10_000;
  private static final long SECOND_NANOS = 1_000_000_000;

  private static final class BusyLoop implements Scheduler {
    private record Task(long dueNanos, long order, Runnable work) {}

    private final PriorityQueue<Task> tasks =
        new PriorityQueue<>(
            Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::order));
    private long nowNanos;
    private long taskCount;

    void runFor(long durationNanos) {
      long endNanos = nowNanos + durationNanos;
      while (nowNanos < endNanos && !tasks.isEmpty()) {
        Task task = tasks.remove();
        nowNanos = Math.max(nowNanos, task.dueNanos());
        task.work().run();
      }
    }

    @Override
    public long getMonotonicNanos() {
      return nowNanos;
    }

    @Override
    public long getWallClockMillis() {
      return nowNanos / 1_000_000;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable work) {
      Task task = new Task(nowNanos + delayNanos, taskCount++, work);
      tasks.add(task);
      return () -> tasks.remove(task);
    }

    @Override
    public void execute(Runnable work) {
      schedule(0, work);
    }
  }

  private final BusyLoop loop = new BusyLoop();
  private final ScanQueue queue =
      new ScanQueue(loop, Runnable::run, Setting.SCAN_CPU_PERCENT.getDefaultValue());
  private final long[] busyNanosByReader = new long[2];

  @Test
  void keepsCommitLatencyUnderScanFlood() {
    addEndlessScans(0, 500);
    List<Long> voteDelays = new ArrayList<>();
    for (long dueNanos = 0; dueNanos < 100 * SECOND_NANOS; dueNanos += 7_777_777) {
      long arrivalNanos = dueNanos;
      loop.schedule(arrivalNanos, () -> voteDelays.add(loop.nowNanos - arrivalNanos));
    }

    loop.runFor(100 * SECOND_NANOS);

    assertThat(Collections.max(voteDelays)).isLessThanOrEqualTo(ScanQueue.SLICE_MICROS * 1000L);
    assertThat(voteDelays.stream().filter(delay -> delay > 0).count())
        .isLessThan(voteDelays.size() * 7L / 100);
    long shareNanos = (100 + ScanQueue.BURST_SECONDS) * SECOND_NANOS * 5 / 100;
    assertThat(busyNanosByReader[0]).isBetween(shareNanos * 99 / 100, shareNanos * 101 / 100);
  }

  @Test
  void givesAReaderWithOneScanAsMuchTimeAsOneWithMany() {
    addEndlessScans(0, 500);
    addEndlessScans(1, 1);

    loop.runFor(10 * SECOND_NANOS);

    assertThat(busyNanosByReader[1]).isPositive();
    assertThat(Math.abs(busyNanosByReader[0] - busyNanosByReader[1]))
        .isLessThanOrEqualTo(ScanQueue.SLICE_MICROS * 1000L);
  }

  @Test
  void runsAtFullSpeedOnAnIdleReplica() {
    addEndlessScans(0, 1);

    loop.runFor(SECOND_NANOS * 3 / 10);

    assertThat(busyNanosByReader[0]).isEqualTo(loop.nowNanos);
  }

  @Test
  void continuesAfterAPauseOfTheProcess() {
    queue.runCharged(() -> loop.nowNanos += SECOND_NANOS);
    addEndlessScans(0, 1);

    loop.runFor(SECOND_NANOS / 10);

    assertThat(busyNanosByReader[0]).isGreaterThanOrEqualTo(SECOND_NANOS / 10);
  }

  private void addEndlessScans(int reader, int count) {
    for (int index = 0; index < count; index++) {
      queue.addJob(
          Principal.ofCoordinator(reader),
          () -> {
            loop.nowNanos += STEP_NANOS;
            busyNanosByReader[reader] += STEP_NANOS;
            return false;
          });
    }
  }
}
