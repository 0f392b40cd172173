package dev.fenceline.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.MemoryStateReader;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class WriteBufferTest {
  private static final class TestStore implements StateReader, Checkpoint.Writer {
    final Map<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    final List<RowKey> writtenKeys = new ArrayList<>();

    @Override
    public byte[] get(byte[] key) {
      return rows.get(key);
    }

    @Override
    public void scan(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void put(byte[] key, byte[] value) {
      writtenKeys.add(new RowKey(key));
      rows.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
      writtenKeys.add(new RowKey(key));
      rows.remove(key);
    }

    @Override
    public void deleteRange(byte[] fromKey, byte[] toKey) {
      throw new UnsupportedOperationException();
    }
  }

  private final TestStore store = new TestStore();

  @Test
  void matchesTreeMapUnderRandomOperations() {
    Random random = new Random(1);
    WriteBuffer buffer = new WriteBuffer(store, 7);
    Map<byte[], byte[]> expected = new TreeMap<>(Arrays::compareUnsigned);
    ArrayDeque<Checkpoint> checkpoints = new ArrayDeque<>();
    for (int step = 1; step <= 50_000; step++) {
      byte[] key = createKey(random.nextInt(random.nextBoolean() ? 10 : 1000));
      assertThat(buffer.getRow(new RowKey(key))).isEqualTo(expected.get(key));
      if (random.nextInt(4) == 0) {
        buffer.deleteRow(new RowKey(key));
        expected.remove(key);
      } else {
        byte[] value = new byte[1 + random.nextInt(40)];
        random.nextBytes(value);
        buffer.putRow(new RowKey(key), value);
        expected.put(key, value);
      }
      if (random.nextInt(500) == 0 || step == 50_000) {
        checkpoints.add(new Checkpoint(step));
        buffer.captureChanges(checkpoints.getLast());
      }
      if (random.nextInt(500) == 0 && !checkpoints.isEmpty()) {
        storeCheckpoint(buffer, checkpoints.remove());
      }
    }
    checkpoints.forEach(checkpoint -> storeCheckpoint(buffer, checkpoint));
    assertThat(store.rows).hasSameSizeAs(expected);
    expected.forEach((key, value) -> assertThat(store.get(key)).isEqualTo(value));
  }

  @Test
  void hidesADeletedRangeWhetherOrNotItsCheckpointIsStored() {
    MemoryStateReader reader = new MemoryStateReader();
    WriteBuffer buffer = new WriteBuffer(reader, 7);
    reader.put(createKey(1), createKey(1));
    reader.put(createKey(5), createKey(5));
    buffer.putRow(new RowKey(createKey(2)), createKey(2));
    buffer.deleteRangeAtCheckpoint(createKey(1), createKey(5));
    buffer.putRow(new RowKey(createKey(3)), createKey(3));
    Checkpoint checkpoint = new Checkpoint(1);
    buffer.captureChanges(checkpoint);
    buffer.putRow(new RowKey(createKey(4)), createKey(4));

    for (int round = 0; round < 2; round++) {
      assertThat(IntStream.rangeClosed(1, 5))
          .filteredOn(index -> buffer.getRow(new RowKey(createKey(index))) != null)
          .containsExactly(4, 5);
      assertThat(buffer.readPage(createKey(0), createKey(9), 2).values())
          .containsExactly(createKey(4), createKey(5));
      checkpoint.writeTo(reader);
      buffer.onCheckpointStored(1);
    }
  }

  @Test
  void distinguishesKeysWithEqualHashes() {
    RowArrays rows = new RowArrays(null);
    for (int index = 0; index < 200; index++) {
      rows.putRow(createKey(index), -1, createKey(index + 1));
    }
    for (int index = 0; index < 200; index++) {
      assertThat(rows.getValue(createKey(index), -1)).isEqualTo(createKey(index + 1));
    }
    assertThat(rows.getValue(createKey(200), -1)).isNull();
  }

  private void storeCheckpoint(WriteBuffer buffer, Checkpoint checkpoint) {
    store.writtenKeys.clear();
    checkpoint.writeTo(store);
    assertThat(store.writtenKeys).isSorted().doesNotHaveDuplicates();
    buffer.onCheckpointStored(checkpoint.getSequence());
  }

  /** Keys differ in length, and have bytes of both signs. */
  private static byte[] createKey(int index) {
    return BigInteger.valueOf(index).toByteArray();
  }
}
