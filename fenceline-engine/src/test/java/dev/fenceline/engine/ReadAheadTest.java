package dev.fenceline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.ReadAhead;
import dev.fenceline.engine.state.StateReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
  private final MemoryStateReader store = new MemoryStateReader();
  private int seekCount;
  private int visitedRowCount;

  private final ReadAhead readAhead =
      new ReadAhead(
          new StateReader() {
            @Override
            public byte[] get(byte[] key) {
              throw new AssertionError("a point read bypasses the buffer");
            }

            @Override
            public void scan(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
              seekCount++;
              store.scan(
                  fromKey,
                  toKey,
                  (key, value) -> {
                    visitedRowCount++;
                    return visitor.visitRow(key, value);
                  });
            }
          });

  @BeforeEach
  void storeRowsWithEvenNumbers() {
    for (int number = 0; number < 10_000; number += 2) {
      store.put(createKey(number), new byte[] {(byte) number});
    }
  }

  @Test
  void readsAscendingKeysWithFewSeeks() {
    for (int number = 0; number < 10_100; number++) {
      assertThat(readAhead.get(createKey(number))).isEqualTo(store.get(createKey(number)));
    }

    assertThat(seekCount).isLessThan(5_000 / 60);
  }

  @Test
  void scansAtAnyKeyAndReadsFewRowsAheadOfDistantOnes() {
    Random random = new Random(1);
    for (int count = 0; count < 1_000; count++) {
      int first = random.nextInt(10_000);
      List<Long> numbers = new ArrayList<>();
      readAhead.scan(
          createKey(first),
          createKey(first + 2),
          (key, _) -> !numbers.add(KeySpace.getSignedNumber(key)));

      assertThat(numbers).isEqualTo(first == 9_999 ? List.of() : List.of(first + first % 2L));
    }

    assertThat(visitedRowCount).isLessThan(5 * 1_000);
  }

  @Test
  void scansAcrossItsRanges() {
    List<Long> numbers = new ArrayList<>();

    readAhead.scan(
        createKey(1), createKey(1_000), (key, _) -> numbers.add(KeySpace.getSignedNumber(key)));

    assertThat(numbers).isEqualTo(LongStream.range(1, 500).map(half -> 2 * half).boxed().toList());
  }

  private static byte[] createKey(int number) {
    return KeySpace.LEASE_PAGE.createKey(new byte[] {'a'}, number);
  }
}
