package dev.fenceline.engine.decision;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.MemoryStateReader;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.WriteBuffer;
import dev.fenceline.protocol.wire.NamedDecisionRow;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DecisionRowCacheTest {
  private static final NamedDecisionRow ABSENT_ROW = createRow(-1);
  private static final int SMALLEST_WORD_COUNT = 1 << 12;

  private final MemoryStateReader store = new MemoryStateReader();
  private WriteBuffer rows = new WriteBuffer(store, 0);
  private DecisionRowCache cache = new DecisionRowCache(rows, ABSENT_ROW);

  @Test
  void matchesMapAcrossEvictionsCheckpointsAndRestarts() {
    Random random = new Random(1);
    Map<RowKey, NamedDecisionRow> expected = new HashMap<>();
    for (int step = 1; step <= 100_000; step++) {
      RowKey key = createKey(random.nextInt(8 * DecisionRowCache.MAX_ROW_COUNT));
      assertThat(cache.getRow(key)).isEqualTo(expected.getOrDefault(key, ABSENT_ROW));
      if (random.nextInt(3) == 0) {
        cache.putRow(key, createRow(step));
        expected.put(key, createRow(step));
      } else if (random.nextInt(3) == 0) {
        cache.deleteRow(key);
        expected.remove(key);
      }
      if (step % 10_000 == 0) {
        restartCache();
        assertThat(store.countRows(KeySpace.NAMED_DECISION)).isEqualTo(expected.size());
      } else if (step % 2_500 == 0) {
        storeCheckpoint();
      }
    }
  }

  @Test
  void readsStoreForFewNewNamesOnceRestartedCacheHasScanned() {
    int storedCount = 20_000;
    putNewRows(0, storedCount);
    assertThat(store.readCount).isLessThan(storedCount / 50);

    restartCache();
    int scanLookupCount =
        Math.ceilDiv(storedCount, NamedDecisionFilter.ROWS_PER_SCAN_STEP)
            * NamedDecisionFilter.LOOKUPS_PER_SCAN_STEP;
    // The scan also passes the rows that are added meanwhile.
    putNewRows(storedCount, storedCount + 2 * scanLookupCount);
    store.readCount = 0;
    putNewRows(100_000, 110_000);
    assertThat(store.readCount).isLessThan(10_000 / 50);
  }

  @Test
  @ExpectedToFail(
      value = "The filter is not stored, and learns 4 stored names for each lookup",
      withExceptions = IllegalStateException.class)
  void readsStoreForFewNewNamesRightAfterARestart() {
    putNewRows(0, 100_000);
    restartCache();
    store.readCount = 0;

    putNewRows(100_000, 110_000);

    if (store.readCount >= 10_000 / 50) {
      throw new IllegalStateException("10,000 new names took read_count=" + store.readCount);
    }
  }

  @Test
  void saturatedFilterForgetsDeletedKeysAndKeepsUnstoredOnes() {
    NamedDecisionFilter filter = new NamedDecisionFilter(rows, SMALLEST_WORD_COUNT);
    RowKey unstoredKey = createKey(0);
    assertThat(filter.mayContain(unstoredKey)).isFalse();
    rows.putRow(unstoredKey, createRow(0).toByteArray());
    filter.addKey(unstoredKey);
    for (int index = 1;
        index <= NamedDecisionFilter.MAX_KEYS_PER_WORD * SMALLEST_WORD_COUNT;
        index++) {
      filter.addKey(createKey(index));
    }

    assertThat(filter.mayContain(unstoredKey)).isTrue();
    for (int index = 0; index < NamedDecisionFilter.LOOKUPS_PER_SCAN_STEP; index++) {
      filter.mayContain(createKey(index));
    }
    assertThat(filter.mayContain(unstoredKey)).isTrue();
    assertThat(filter.mayContain(createKey(1))).isFalse();
  }

  private void putNewRows(int fromIndex, int toIndex) {
    for (int index = fromIndex; index < toIndex; index++) {
      assertThat(cache.getRow(createKey(index))).isEqualTo(ABSENT_ROW);
      cache.putRow(createKey(index), createRow(index));
    }
  }

  private void storeCheckpoint() {
    cache.flushRows();
    Checkpoint checkpoint = new Checkpoint(1);
    rows.captureChanges(checkpoint);
    checkpoint.writeTo(store);
    rows.onCheckpointStored(1);
  }

  private void restartCache() {
    storeCheckpoint();
    rows = new WriteBuffer(store, 0);
    cache = new DecisionRowCache(rows, ABSENT_ROW);
  }

  private static RowKey createKey(int index) {
    return new RowKey(KeySpace.NAMED_DECISION.createKey(index));
  }

  private static NamedDecisionRow createRow(long date) {
    return NamedDecisionRow.newBuilder().setDate(date).build();
  }
}
