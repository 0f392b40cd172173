package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.fenceline.protocol.wire.Receipt;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** What outlives a replica's process: its log and its application's last checkpoint. */
final class TestDisk {
  private static final AtomicLong DISK_COUNT = new AtomicLong();

  final NavigableMap<Long, ByteString> records = new TreeMap<>();
  long nextPosition;
  long durablePosition;
  boolean mayHaveLostRecords;
  Receipt checkpoint = Receipt.getDefaultInstance();
  int syncCount;
  private long id = DISK_COUNT.incrementAndGet();

  static TestDisk createWiped() {
    TestDisk disk = new TestDisk();
    disk.mayHaveLostRecords = true;
    return disk;
  }

  TestDisk createCopy() {
    TestDisk copy = new TestDisk();
    copy.records.putAll(records.headMap(durablePosition));
    copy.nextPosition = durablePosition;
    copy.durablePosition = durablePosition;
    copy.mayHaveLostRecords = mayHaveLostRecords;
    copy.checkpoint = checkpoint;
    copy.id = id;
    return copy;
  }

  /** Returns the highest epoch among the records from {@code position} on that are synced. */
  private long findSyncedEpoch(long position) {
    return records.subMap(position, durablePosition).values().stream()
        .map(bytes -> ConsensusLog.parseRecord(position, bytes).getVoting())
        .mapToLong(voting -> voting.getEpochProof().getEpoch())
        .max()
        .orElse(0);
  }

  /** Keeps the synced records and the first {@code keptCount} unsynced ones. */
  void losePower(long keptCount) {
    nextPosition = Math.min(nextPosition, durablePosition + keptCount);
    durablePosition = nextPosition;
    records.tailMap(nextPosition).clear();
  }

  /** Returns a process's view of the log. {@code runAfterSync} delays its argument, in order. */
  WriteAheadLog openLog(Consumer<Runnable> runAfterSync, LongConsumer onEpochSynced) {
    return new WriteAheadLog() {
      @Override
      public void replay(Visitor visitor) {
        records.forEach(visitor::visitRecord);
      }

      @Override
      public boolean mayHaveLostRecords() {
        return mayHaveLostRecords;
      }

      @Override
      public ByteString getId() {
        return ByteString.copyFromUtf8("%032d".formatted(id));
      }

      @Override
      public void setMayHaveLostRecords(boolean value) {
        mayHaveLostRecords = value;
      }

      @Override
      public long append(MessageLite record) {
        records.put(nextPosition, record.toByteString());
        return nextPosition++;
      }

      @Override
      public void sync(Runnable onDurable) {
        syncCount++;
        long position = nextPosition;
        runAfterSync.accept(
            () -> {
              long previousPosition = durablePosition;
              durablePosition = position;
              onEpochSynced.accept(findSyncedEpoch(previousPosition));
              onDurable.run();
            });
      }

      @Override
      public ByteString read(long position) {
        return records.get(position);
      }

      @Override
      public void discardBefore(long position) {
        records.headMap(position).clear();
      }
    };
  }
}
