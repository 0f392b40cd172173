package dev.fenceline.engine;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** A sorted map of rows that checkpoints are written to. */
public final class MemoryStateReader implements StateReader, Checkpoint.Writer {
  private final NavigableMap<byte[], byte[]> rows =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

  int outboxReadCount;
  public int readCount;

  @Override
  public byte[] get(byte[] key) {
    readCount++;
    outboxReadCount += key[0] == OUTBOX_SPACE ? 1 : 0;
    return rows.get(key);
  }

  @Override
  public void scan(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
    for (Map.Entry<byte[], byte[]> row : rows.subMap(fromKey, toKey).entrySet()) {
      if (!visitor.visitRow(row.getKey(), row.getValue())) {
        return;
      }
    }
  }

  @Override
  public void put(byte[] key, byte[] value) {
    rows.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    rows.remove(key);
  }

  @Override
  public void deleteRange(byte[] fromKey, byte[] toKey) {
    rows.subMap(fromKey, toKey).clear();
  }

  public long countRows(KeySpace space) {
    return countRows(space.createKey(0)[0]);
  }

  long countRows(byte space) {
    return rows.keySet().stream().filter(key -> key[0] == space).count();
  }

  List<ByteString> listKeysAndValues() {
    List<ByteString> content = new ArrayList<>();
    rows.forEach(
        (key, value) -> {
          content.add(UnsafeByteOperations.unsafeWrap(key));
          content.add(UnsafeByteOperations.unsafeWrap(value));
        });
    return content;
  }
}
