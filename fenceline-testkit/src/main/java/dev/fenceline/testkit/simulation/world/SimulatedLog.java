package dev.fenceline.testkit.simulation.world;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.fenceline.consensus.WriteAheadLog;
import dev.fenceline.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A write-ahead log on a simulated disk. It outlives the processes that open it. */
public final class SimulatedLog implements WriteAheadLog {
  /** By position; null once discarded. */
  private final List<@Nullable ByteString> records = new ArrayList<>();

  private final LongSupplier syncDelayNanos;
  private final ArrayDeque<Runnable> pendingCallbacks = new ArrayDeque<>();
  private @Nullable Scheduler scheduler;
  private Runnable onWriteFailure = () -> {};
  private int firstPosition;
  private int discardablePosition;
  private int durableCount;
  private int inheritedCount;
  private int damagedPosition = -1;
  private boolean mayHaveLostRecords;
  private Consumer<MessageLite> appendListener = _ -> {};
  private boolean isSyncRunning;
  private boolean isFull;
  private int stallCount;
  private @Nullable Runnable stalledSync;

  /** Creates a formatted, empty log. */
  public SimulatedLog(LongSupplier syncDelayNanos) {
    this.syncDelayNanos = syncDelayNanos;
  }

  /** Attaches the log to a new process. Only now are discarded records deleted for a replay. */
  public void open(Scheduler scheduler, Runnable onWriteFailure) {
    this.scheduler = scheduler;
    this.onWriteFailure = onWriteFailure;
    pendingCallbacks.clear();
    stalledSync = null;
    isSyncRunning = false;
    if (damagedPosition >= firstPosition) {
      truncateRecords(damagedPosition);
      mayHaveLostRecords = true;
    }
    damagedPosition = -1;
    durableCount = records.size();
    inheritedCount = durableCount;
  }

  /** Keeps a random prefix of the unsynced records, and deletes some discardable ones. */
  public void loseUnsyncedRecords(RandomGenerator random) {
    truncateRecords(
        stallCount > 0 || random.nextBoolean()
            ? durableCount
            : random.nextInt(durableCount, records.size() + 1));
    discardablePosition = Math.min(discardablePosition, records.size());
    deleteRecordsBefore(random.nextInt(firstPosition, discardablePosition + 1));
  }

  /** Damages one synced record. Reads of it fail at once, and the next replay stops there. */
  public void corruptRecord(RandomGenerator random) {
    if (damagedPosition < 0 && durableCount > firstPosition) {
      damagedPosition = random.nextInt(firstPosition, durableCount);
    }
  }

  public boolean isDamaged() {
    return damagedPosition >= firstPosition;
  }

  /** While the disk is full, a sync fails and stops the process. */
  public void setFull(boolean isFull) {
    this.isFull = isFull;
  }

  /** Lets no write reach the disk, and no sync finish, until the returned action runs. */
  public Runnable stallSyncs() {
    stallCount++;
    return () -> {
      if (--stallCount == 0 && stalledSync != null) {
        Objects.requireNonNull(scheduler).execute(stalledSync);
        stalledSync = null;
      }
    };
  }

  /** Returns a copy of the synced records, as a backup of the disk would hold them. */
  public SimulatedLog copyDurableRecords() {
    SimulatedLog copy = new SimulatedLog(syncDelayNanos);
    copy.records.addAll(records.subList(0, durableCount));
    copy.firstPosition = firstPosition;
    copy.discardablePosition = firstPosition;
    copy.durableCount = durableCount;
    copy.damagedPosition = damagedPosition;
    copy.mayHaveLostRecords = mayHaveLostRecords;
    return copy;
  }

  /** Returns the records that a power loss could drop, in order. */
  public List<ByteString> listUnsyncedRecords() {
    return records.subList(durableCount, records.size()).stream().filter(Objects::nonNull).toList();
  }

  /** Returns the last retained, synced record that matches {@code condition}. */
  public @Nullable ByteString findLastSyncedRecord(Predicate<ByteString> condition) {
    return findLastRecord(durableCount, condition);
  }

  /** Returns the last retained record of an earlier process that matches {@code condition}. */
  public @Nullable ByteString findLastInheritedRecord(Predicate<ByteString> condition) {
    return findLastRecord(inheritedCount, condition);
  }

  private @Nullable ByteString findLastRecord(int endPosition, Predicate<ByteString> condition) {
    for (int position = endPosition - 1; position >= firstPosition; position--) {
      ByteString record = records.get(position);
      if (record != null && condition.test(record)) {
        return record;
      }
    }
    return null;
  }

  private void truncateRecords(int count) {
    records.subList(count, records.size()).clear();
    durableCount = Math.min(durableCount, count);
    discardablePosition = Math.min(discardablePosition, count);
  }

  private void deleteRecordsBefore(int position) {
    for (; firstPosition < Math.min(position, durableCount); firstPosition++) {
      records.set(firstPosition, null);
    }
  }

  @Override
  public void replay(Visitor visitor) {
    for (int position = firstPosition; position < records.size(); position++) {
      visitor.visitRecord(position, Objects.requireNonNull(records.get(position)));
    }
  }

  @Override
  public boolean mayHaveLostRecords() {
    return mayHaveLostRecords;
  }

  /** No simulated fault formats a disk again. */
  @Override
  public ByteString getId() {
    return ByteString.EMPTY;
  }

  @Override
  public void setMayHaveLostRecords(boolean value) {
    mayHaveLostRecords = value;
  }

  public void setAppendListener(Consumer<MessageLite> listener) {
    appendListener = listener;
  }

  @Override
  public long append(MessageLite record) {
    appendListener.accept(record);
    records.add(record.toByteString());
    return records.size() - 1L;
  }

  @Override
  public void sync(Runnable onDurable) {
    pendingCallbacks.add(onDurable);
    if (!isSyncRunning) {
      startSync();
    }
  }

  /** One sync at a time covers the records and callbacks that preceded its start. */
  private void startSync() {
    isSyncRunning = true;
    int recordCount = records.size();
    int callbackCount = pendingCallbacks.size();
    Objects.requireNonNull(scheduler)
        .schedule(syncDelayNanos.getAsLong(), () -> finishSync(recordCount, callbackCount));
  }

  private void finishSync(int recordCount, int callbackCount) {
    if (stallCount > 0) {
      stalledSync = () -> finishSync(recordCount, callbackCount);
      return;
    }
    if (isFull) {
      onWriteFailure.run();
      return;
    }
    durableCount = recordCount;
    for (int index = 0; index < callbackCount && !pendingCallbacks.isEmpty(); index++) {
      pendingCallbacks.removeFirst().run();
    }
    isSyncRunning = false;
    if (!pendingCallbacks.isEmpty()) {
      startSync();
    }
  }

  @Override
  public @Nullable ByteString read(long position) {
    boolean isReadable = position >= 0 && position < records.size() && position != damagedPosition;
    return isReadable ? records.get((int) position) : null;
  }

  @Override
  public void discardBefore(long position) {
    // Like a segmented file, the log deletes whole runs of records, later than it may.
    discardablePosition = (int) Math.max(discardablePosition, Math.min(position, records.size()));
    deleteRecordsBefore(discardablePosition & ~7);
  }
}
