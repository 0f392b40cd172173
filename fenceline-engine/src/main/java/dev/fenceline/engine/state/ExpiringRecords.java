package dev.fenceline.engine.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.SharedCapacity;
import dev.fenceline.protocol.wire.ExpiringRecord;
import dev.fenceline.protocol.wire.ExpiringRecordsRow;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory map whose records expire on the group clock. All records added between two
 * checkpoints share one row, which is deleted once the last of them has expired.
 */
public final class ExpiringRecords {
  public static final int NO_OWNER = -1;

  /**
   * The owner of records that newer ones evict, in the order of their addition. Their expiries must
   * not decrease. A restart repeats the additions of the stored rows, and so the same evictions.
   */
  public static final int EVICTABLE_OWNER = Integer.MIN_VALUE;

  private static final int MAX_EVICTABLE_BYTES = 8 << 20;

  public static final int LIMIT_BYTES = 32 << 20;
  private static final int RESERVE_BYTES = 1 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 160;

  private record Entry(RowKey key, ByteString value, long expiryMs, int owner) {
    int getByteCount() {
      return ENTRY_OVERHEAD_BYTES + key.getBytes().length + value.size();
    }
  }

  private final Map<RowKey, Entry> entries = new HashMap<>();
  private final LongKeyHeap<Entry> expiryQueue = new LongKeyHeap<>();
  private final Int2IntOpenHashMap countsByOwner = new Int2IntOpenHashMap();
  private final SharedCapacity<Integer> bytesByOwner =
      new SharedCapacity<>(LIMIT_BYTES, RESERVE_BYTES);
  private final Map<Long, Long> rowExpiriesBySequence = new LinkedHashMap<>();
  private final ArrayDeque<Entry> evictionQueue = new ArrayDeque<>();
  private List<Entry> addedEntries = new ArrayList<>();
  private long addedExpiryMs;

  public ExpiringRecords(StateReader reader, long nowMs) {
    KeySpace.EXPIRING_RECORDS
        .loadRows(reader, ExpiringRecordsRow.parser())
        .forEach((sequence, row) -> restoreRow(sequence, row, nowMs));
  }

  /** Returns the owner of the records other than votes that {@code sender} has caused. */
  public static int getSenderOwner(Principal sender) {
    return NO_OWNER - 1 - sender.encode();
  }

  public @Nullable ByteString getValue(RowKey key) {
    Entry entry = entries.get(key);
    return entry == null ? null : entry.value();
  }

  public int getRecordCount(int owner) {
    return countsByOwner.get(owner);
  }

  public boolean hasRoom(int owner) {
    return bytesByOwner.hasRoom(owner);
  }

  /** Adds a record unless {@code key} has one. */
  public void addRecord(RowKey key, ByteString value, long expiryMs, int owner) {
    Entry entry = new Entry(key, value, expiryMs, owner);
    if (insertEntry(entry)) {
      addedEntries.add(entry);
      addedExpiryMs = Math.max(addedExpiryMs, expiryMs);
    }
  }

  public void removeExpired(long nowMs) {
    while (!expiryQueue.isEmpty() && expiryQueue.getLowestKey() <= nowMs) {
      removeEntry(expiryQueue.removeFirst());
    }
    while (!evictionQueue.isEmpty() && evictionQueue.element().expiryMs() <= nowMs) {
      removeEntry(evictionQueue.remove());
    }
  }

  public void captureChanges(Checkpoint checkpoint, long nowMs) {
    for (var rows = rowExpiriesBySequence.entrySet().iterator(); rows.hasNext(); ) {
      Map.Entry<Long, Long> row = rows.next();
      if (row.getValue() <= nowMs) {
        byte[] key = KeySpace.EXPIRING_RECORDS.createKey(row.getKey());
        checkpoint.addChange(writer -> writer.delete(key));
        rows.remove();
      }
    }
    List<Entry> added = addedEntries;
    if (addedExpiryMs > nowMs) {
      byte[] key = KeySpace.EXPIRING_RECORDS.createKey(checkpoint.getSequence());
      rowExpiriesBySequence.put(checkpoint.getSequence(), addedExpiryMs);
      checkpoint.addChange(writer -> writer.put(key, encodeRow(added)));
    }
    addedEntries = new ArrayList<>();
    addedExpiryMs = 0;
  }

  private void restoreRow(long sequence, ExpiringRecordsRow row, long nowMs) {
    for (ExpiringRecord stored : row.getRecordsList()) {
      rowExpiriesBySequence.merge(sequence, stored.getExpiryMs(), Math::max);
      if (stored.getExpiryMs() > nowMs) {
        RowKey key = new RowKey(stored.getKey().toByteArray());
        insertEntry(new Entry(key, stored.getValue(), stored.getExpiryMs(), stored.getOwner()));
      }
    }
  }

  private boolean insertEntry(Entry entry) {
    if (entries.putIfAbsent(entry.key(), entry) != null) {
      return false;
    }
    countsByOwner.addTo(entry.owner(), 1);
    bytesByOwner.addUsage(entry.owner(), entry.getByteCount());
    if (entry.owner() == EVICTABLE_OWNER) {
      evictionQueue.add(entry);
      while (bytesByOwner.getUsage(EVICTABLE_OWNER) > MAX_EVICTABLE_BYTES) {
        removeEntry(evictionQueue.remove());
      }
    } else {
      expiryQueue.addElement(entry.expiryMs(), entry);
    }
    return true;
  }

  private void removeEntry(Entry entry) {
    entries.remove(entry.key());
    countsByOwner.addTo(entry.owner(), -1);
    bytesByOwner.addUsage(entry.owner(), -entry.getByteCount());
  }

  private static byte[] encodeRow(List<Entry> entries) {
    ExpiringRecordsRow.Builder row = ExpiringRecordsRow.newBuilder();
    for (Entry entry : entries) {
      row.addRecords(
          ExpiringRecord.newBuilder()
              .setKey(UnsafeByteOperations.unsafeWrap(entry.key().getBytes()))
              .setValue(entry.value())
              .setExpiryMs(entry.expiryMs())
              .setOwner(entry.owner()));
    }
    return row.build().toByteArray();
  }
}
