package dev.fenceline.engine.state;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** The spill file of a store that has no disk. */
final class MemorySpillFile implements SpillFile {
  private final Map<Long, byte[]> rows = new ConcurrentHashMap<>();

  @Override
  public void writeRow(long position, byte[] row) {
    rows.put(position, row);
  }

  @Override
  public byte[] readRow(long position, int length) {
    return Objects.requireNonNull(rows.get(position), "the spill file is closed");
  }

  @Override
  public void close() {
    rows.clear();
  }
}
