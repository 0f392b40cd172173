package dev.fenceline.client.internal.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.protocol.runtime.ManualScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class BatcherTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private long lagNanos;
  private final Batcher batcher = new Batcher(scheduler, () -> lagNanos);
  private long latencyNanos;

  private final class RecordingQueue implements Batcher.Queue {
    final List<Long> flushTimesNanos = new ArrayList<>();
    long dueNanos = scheduler.getMonotonicNanos();

    @Override
    public long computeLingerNanos(long nowNanos) {
      return dueNanos - nowNanos;
    }

    @Override
    public OptionalLong flushMessages() {
      flushTimesNanos.add(scheduler.getMonotonicNanos());
      return OptionalLong.of(latencyNanos);
    }
  }

  @Test
  void addsNoWaitBelowTheBatchRate() {
    var queue = new RecordingQueue();
    for (int count = 1; count <= 100; count++) {
      batcher.requestFlush(queue);
      scheduler.advance(0);
      assertThat(queue.flushTimesNanos).hasSize(count);
      scheduler.advance(5);
    }
  }

  @Test
  void flushesBusyGroupsTogetherAtTheBatchRate() {
    List<RecordingQueue> queues = runBusySecond(4);
    List<Long> expectedTimes = queues.get(0).flushTimesNanos;
    assertThat(queues).allMatch(queue -> queue.flushTimesNanos.equals(expectedTimes));
    long expectedBatchCount = Timing.toNanos(1000) / Timing.BATCH_INTERVAL_NANOS;
    assertThat(4L * expectedTimes.size()).isBetween(expectedBatchCount, expectedBatchCount + 12);
  }

  @Test
  void flushesOnceInEachRoundTrip() {
    latencyNanos = Timing.toNanos(10);
    assertThat(runBusySecond(1).get(0).flushTimesNanos).hasSizeBetween(100, 103);
  }

  @Test
  void flushesLessOftenWhileTheClientIsSaturated() {
    lagNanos = Timing.toNanos(10);
    assertThat(runBusySecond(2).get(0).flushTimesNanos).hasSizeBetween(40, 42);
  }

  @Test
  void boundsTheWaitForAnyNumberOfGroups() {
    List<Long> times = runBusySecond(50).get(0).flushTimesNanos;
    assertThat(times).hasSizeGreaterThan(50);
    for (int index = 1; index < times.size(); index++) {
      assertThat(times.get(index) - times.get(index - 1))
          .isLessThanOrEqualTo(Timing.MAX_FLUSH_INTERVAL_NANOS);
    }
  }

  @Test
  void flushesALingeringQueueOnceItIsDueWithoutDelayingOthers() {
    var lingering = new RecordingQueue();
    var due = new RecordingQueue();
    lingering.dueNanos += Timing.toNanos(30);
    batcher.requestFlush(lingering);
    batcher.requestFlush(due);
    scheduler.advance(100);
    assertThat(due.flushTimesNanos).containsExactly(due.dueNanos);
    assertThat(lingering.flushTimesNanos).containsExactly(lingering.dueNanos);
    assertThat(scheduler.isIdle()).isTrue();
  }

  private List<RecordingQueue> runBusySecond(int groupCount) {
    List<RecordingQueue> queues = Stream.generate(RecordingQueue::new).limit(groupCount).toList();
    for (int timeMs = 0; timeMs < 1000; timeMs++) {
      queues.forEach(batcher::requestFlush);
      scheduler.advance(1);
    }
    return queues;
  }
}
