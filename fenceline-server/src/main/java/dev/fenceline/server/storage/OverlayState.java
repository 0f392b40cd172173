package dev.fenceline.server.storage;

import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.StateReader;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies checkpoints in memory, over a state that stays unchanged. */
public final class OverlayState implements StateReader, Checkpoint.Writer {
  private final StateReader base;

  /** An empty value is a deletion. */
  private final NavigableMap<byte[], Optional<byte[]>> changes =
      new TreeMap<>(Arrays::compareUnsigned);

  /** The end of each deleted range of {@code base}, by its start. The ranges are disjoint. */
  private final NavigableMap<byte[], byte[]> deletedRanges = new TreeMap<>(Arrays::compareUnsigned);

  public OverlayState(StateReader base) {
    this.base = base;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    Optional<byte[]> change = changes.get(key);
    if (change != null) {
      return change.orElse(null);
    }
    return isInDeletedRange(key) ? null : base.get(key);
  }

  @Override
  public void scan(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
    if (Arrays.compareUnsigned(fromKey, toKey) >= 0) {
      return;
    }
    byte[][] nextKey = {fromKey};
    boolean[] isRunning = {true};
    base.scan(
        fromKey,
        toKey,
        (key, value) -> {
          if (!changes.containsKey(key) && !isInDeletedRange(key)) {
            isRunning[0] = scanChanges(nextKey[0], key, visitor) && visitor.visitRow(key, value);
            nextKey[0] = key;
          }
          return isRunning[0];
        });
    if (isRunning[0]) {
      scanChanges(nextKey[0], toKey, visitor);
    }
  }

  private boolean scanChanges(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
    for (Map.Entry<byte[], Optional<byte[]>> change : changes.subMap(fromKey, toKey).entrySet()) {
      if (change.getValue().isPresent()
          && !visitor.visitRow(change.getKey(), change.getValue().get())) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    changes.put(key, Optional.of(value));
  }

  @Override
  public void delete(byte[] key) {
    changes.put(key, Optional.empty());
  }

  @Override
  public void deleteRange(byte[] fromKey, byte[] toKey) {
    changes.subMap(fromKey, toKey).clear();
    byte[] start = isInDeletedRange(fromKey) ? deletedRanges.floorKey(fromKey) : fromKey;
    byte[] end = isInDeletedRange(toKey) ? deletedRanges.floorEntry(toKey).getValue() : toKey;
    deletedRanges.subMap(start, end).clear();
    deletedRanges.put(start, end);
  }

  private boolean isInDeletedRange(byte[] key) {
    Map.Entry<byte[], byte[]> range = deletedRanges.floorEntry(key);
    return range != null && Arrays.compareUnsigned(key, range.getValue()) < 0;
  }
}
