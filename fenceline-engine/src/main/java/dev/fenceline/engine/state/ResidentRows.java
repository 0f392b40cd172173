package dev.fenceline.engine.state;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Collection;
import java.util.Map;

/**
 * Persists objects that always stay in memory. One that is added and removed between two
 * checkpoints, as most are, costs no write.
 */
public final class ResidentRows {
  /** An object that is stored as one row. */
  public interface Source {
    MessageLite createRow();
  }

  private final KeySpace space;
  private final Long2ObjectLinkedOpenHashMap<Source> changedRows =
      new Long2ObjectLinkedOpenHashMap<>();
  private final LongOpenHashSet capturedIds = new LongOpenHashSet();
  private final LongArrayList deletedIds = new LongArrayList();

  public ResidentRows(KeySpace space) {
    this.space = space;
  }

  /** Returns the stored rows in ascending id order. Call it once, before any other method. */
  public <T> Collection<T> loadRows(StateReader reader, Parser<T> parser) {
    Map<Long, T> rows = space.loadRows(reader, parser);
    capturedIds.addAll(rows.keySet());
    return rows.values();
  }

  public void putRow(long id, Source source) {
    changedRows.put(id, source);
  }

  public void deleteRow(long id) {
    changedRows.remove(id);
    if (capturedIds.remove(id)) {
      deletedIds.add(id);
    }
  }

  public void captureChanges(Checkpoint checkpoint) {
    for (long id : deletedIds.toLongArray()) {
      checkpoint.addChange(writer -> writer.delete(space.createKey(id)));
    }
    deletedIds.clear();
    while (!changedRows.isEmpty()) {
      long id = changedRows.firstLongKey();
      MessageLite row = changedRows.removeFirst().createRow();
      capturedIds.add(id);
      checkpoint.addChange(writer -> writer.put(space.createKey(id), row.toByteArray()));
    }
  }
}
