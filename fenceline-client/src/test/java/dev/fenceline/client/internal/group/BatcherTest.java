package dev.fenceline.client.internal.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.doubles.ManualScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class BatcherTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private long lagNanos;
  private final Batcher batcher = new Batcher(scheduler, Timing.toNanos(8), () -> lagNanos);
  private final List<RecordingQueue> flushedQueues = new ArrayList<>();

  private final class RecordingQueue implements Batcher.Queue {
    final List<Long> flushTimesNanos = new ArrayList<>();
    final List<Long> announcedDelaysNanos = new ArrayList<>();
    int group;
    int requestCount;
    long dueNanos = scheduler.getMonotonicNanos();

    @Override
    public long computeLingerNanos(long nowNanos) {
      return dueNanos - nowNanos;
    }

    @Override
    public int getGroup() {
      return group;
    }

    @Override
    public int getRequestCount() {
      return requestCount;
    }

    @Override
    public void flushMessages() {
      requestCount = 0;
      flushedQueues.add(this);
      flushTimesNanos.add(scheduler.getMonotonicNanos());
      announcedDelaysNanos.add(batcher.getNextFlushDelayNanos(group));
    }

    void addRequest() {
      requestCount++;
      batcher.requestFlush(this);
    }
  }

  @Test
  void addsNoWaitBelowTheBatchRate() {
    var queue = new RecordingQueue();
    for (int count = 1; count <= 100; count++) {
      queue.addRequest();
      scheduler.advance(0);
      assertThat(queue.flushTimesNanos).hasSize(count);
      scheduler.advance(2);
    }
    assertThat(queue.announcedDelaysNanos).containsOnly(0L);
  }

  @Test
  void flushesBusyGroupsTogetherAndAnnouncesEachNextFlush() {
    List<RecordingQueue> queues = runBusySecond(4);
    List<Long> times = queues.get(0).flushTimesNanos;
    assertThat(queues).allMatch(queue -> queue.flushTimesNanos.equals(times));
    assertThat(times).hasSizeBetween(125, 140);
    for (int index = 15; index < times.size(); index++) {
      assertThat(times.get(index) - times.get(index - 1))
          .isEqualTo(queues.get(0).announcedDelaysNanos.get(index - 1));
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 0, 8", "50, 0, 8", "2, 8, 24"})
  void extendsTheIntervalOnlyByItsLag(int groupCount, long lagMs, long expectedIntervalMs) {
    lagNanos = Timing.toNanos(lagMs);
    List<Long> times = runBusySecond(groupCount).get(0).flushTimesNanos;
    assertThat(times.get(times.size() - 1) - times.get(times.size() - 2))
        .isEqualTo(Timing.toNanos(expectedIntervalMs));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 5})
  void flushesAtMultiplesOfTheIntervalOnTheWallClock(int startDelayMs) {
    scheduler.advance(startDelayMs);
    long offsetNanos =
        Timing.toNanos(scheduler.getWallClockMillis()) - scheduler.getMonotonicNanos();
    List<Long> times = runBusySecond(4).get(0).flushTimesNanos;
    assertThat(times.subList(20, times.size()))
        .isNotEmpty()
        .allMatch(nanos -> (nanos + offsetNanos) % Timing.toNanos(8) == 0);
  }

  @ParameterizedTest
  @CsvSource({"0, 8", "2, 16", "3, 24", "1000, 24", "-1, 8"})
  void flushesAGroupAtMultiplesOfItsBoundedInterval(int multiple, long expectedIntervalMs) {
    batcher.setIntervalMultiple(0, multiple);
    long intervalNanos = Timing.toNanos(expectedIntervalMs);
    long offsetNanos =
        Timing.toNanos(scheduler.getWallClockMillis()) - scheduler.getMonotonicNanos();
    RecordingQueue queue = runBusySecond(4).get(0);

    List<Long> times = queue.flushTimesNanos;
    assertThat(times).hasSizeGreaterThan(40);
    for (int index = 20; index < times.size(); index++) {
      assertThat((times.get(index) + offsetNanos) % intervalNanos).isZero();
      assertThat(times.get(index) - times.get(index - 1))
          .isEqualTo(intervalNanos)
          .isEqualTo(queue.announcedDelaysNanos.get(index - 1));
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

  @Test
  void flushesOneGroupAfterAnotherWithItsRequestsLast() {
    List<RecordingQueue> queues = Stream.generate(RecordingQueue::new).limit(4).toList();
    for (int index : List.of(3, 1, 2, 0)) {
      queues.get(index).group = index / 2;
      queues.get(index).requestCount = index % 2;
      batcher.requestFlush(queues.get(index));
    }
    scheduler.advance(0);
    assertThat(flushedQueues).isEqualTo(queues);
  }

  private List<RecordingQueue> runBusySecond(int groupCount) {
    List<RecordingQueue> queues = Stream.generate(RecordingQueue::new).limit(groupCount).toList();
    for (int timeMs = 0; timeMs < 1000; timeMs++) {
      queues.forEach(RecordingQueue::addRequest);
      scheduler.advance(1);
    }
    return queues;
  }
}
