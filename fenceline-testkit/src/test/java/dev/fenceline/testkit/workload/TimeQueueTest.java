package dev.fenceline.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class TimeQueueTest {
  @Test
  void agreesWithAPriorityQueue() {
    SplittableRandom random = new SplittableRandom(1);
    TimeQueue<Long> queue = new TimeQueue<>();
    PriorityQueue<Long> expected = new PriorityQueue<>();
    for (int step = 0; step < 20_000; step++) {
      int additionPercent = step / 1_000 % 2 == 0 ? 70 : 25;
      if (expected.isEmpty() || random.nextInt(100) < additionPercent) {
        long time = random.nextLong(500);
        queue.addElement(time, time);
        expected.add(time);
      } else {
        assertThat(queue.removeFirst()).isEqualTo(expected.remove());
      }
      assertThat(queue.getFirstTime())
          .isEqualTo(expected.isEmpty() ? Long.MAX_VALUE : expected.element());
    }
  }
}
