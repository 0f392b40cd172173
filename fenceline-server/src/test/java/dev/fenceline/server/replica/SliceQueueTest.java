package dev.fenceline.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.doubles.ManualScheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SliceQueueTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<String> events = new ArrayList<>();
  private final SliceQueue queue = new SliceQueue(scheduler::execute, () -> {});

  @Test
  void alternatesBetweenSourcesAndYieldsToOtherTasks() {
    addJob(0, "a1", SliceQueue.SLICE_BYTES + 1);
    addJob(0, "a2", SliceQueue.SLICE_BYTES + 1);
    addJob(1, "b1", 100);
    addJob(1, "b2", 100);
    scheduler.execute(() -> events.add("vote"));
    scheduler.advance(0);
    assertThat(events).containsExactly("a1", "vote", "b1", "b2", "a2");
  }

  @Test
  void runsTheOldestJobAtOnceAboveTheSourceLimit() {
    addJob(0, "a1", 1 << 20);
    addJob(0, "a2", 1 << 20);
    assertThat(events).isEmpty();
    addJob(0, "a3", 1 << 20);
    assertThat(events).containsExactly("a1");
  }

  @Test
  void runsAJobAtOnceAboveTheTotalLimit() {
    for (int source = 0; source < SliceQueue.MAX_TOTAL_BYTES >> 20; source++) {
      addJob(source, "queued", 1 << 20);
    }
    addJob(100, "excess", 1);
    assertThat(events).containsExactly("excess");
  }

  @Test
  void runsNoJobFromBeforeAClear() {
    addJob(0, "fenced", 100);
    queue.clear();
    addJob(0, "current", 100);
    scheduler.advance(0);
    assertThat(events).containsExactly("current");
  }

  @Test
  void reportsOnlyAQueueThatDoesNotDrain() {
    for (int round = 0; round < 2; round++) {
      for (int index = 0; index < 2048; index++) {
        addJob(0, "launch", 1024);
      }
      for (int tick = 0; tick < SliceQueue.DRAIN_TICK_COUNT; tick++) {
        assertThat(queue.getOccupancy(0)).isZero();
        queue.onTick();
      }
      assertThat(queue.getOccupancy(0)).isEqualTo(1);
      scheduler.advance(0);
    }
  }

  private void addJob(int source, String name, int byteCount) {
    queue.addJob(
        source,
        new SliceQueue.Job() {
          @Override
          public int getByteCount() {
            return byteCount;
          }

          @Override
          public void runJob() {
            events.add(name);
          }
        });
  }
}
