package dev.fenceline.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class LongKeyHeapTest {
  @Test
  void matchesPriorityQueueUnderRandomOperations() {
    Random random = new Random(1);
    LongKeyHeap<Long> heap = new LongKeyHeap<>();
    PriorityQueue<Long> expected = new PriorityQueue<>();
    for (int step = 0; step < 20_000; step++) {
      if (expected.isEmpty() || random.nextBoolean()) {
        long key = random.nextLong(-100, 100);
        heap.addElement(key, key);
        expected.add(key);
      } else if (random.nextBoolean()) {
        assertThat(heap.removeFirst()).isEqualTo(expected.remove());
      } else {
        Long key = List.copyOf(expected).get(random.nextInt(expected.size()));
        heap.removeElement(key, key);
        expected.remove(key);
      }
      assertThat(heap.getLowestKey())
          .isEqualTo(expected.isEmpty() ? Long.MAX_VALUE : expected.element());
      assertThat(heap.listElements().stream().sorted().toList())
          .isEqualTo(expected.stream().sorted().toList());
    }
  }
}
