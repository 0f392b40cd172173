package dev.fenceline.client.internal.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class SequenceTableTest {
  @Test
  void behavesLikeASortedMap() {
    var table = new SequenceTable<Integer>(1L << 40);
    Map<Long, Integer> expected = new TreeMap<>();
    var random = new Random(1);
    for (int element = 0; element < 5000; element++) {
      long id = table.addElement(element);
      assertThat(expected.put(id, element)).isNull();
      for (int count = random.nextInt(40); count > 0; count--) {
        long removedId = id + 2 - random.nextInt(20);
        assertThat(table.findElement(removedId)).isEqualTo(expected.remove(removedId));
        table.removeElement(removedId);
      }
      assertThat(table.findElement(id + (1L << 32))).isNull();
      assertThat(table.streamElements()).containsExactlyElementsOf(expected.values());
      assertThat(table.isEmpty()).isEqualTo(expected.isEmpty());
    }
  }
}
