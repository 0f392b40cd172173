package dev.fenceline.server.storage;

import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic {@link StateStore} for tests and simulation. A checkpoint becomes visible after a
 * random delay and durable after another one. All work runs on the scheduler thread.
 */
public final class MemoryStateStore implements StateStore {
  private static final long MAX_VISIBILITY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_DURABILITY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_WORK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** {@code number} orders the versions, since several can have one {@code sequence}. */
  private record Version(long number, long sequence, MemoryRows rows) {}

  private record PendingCheckpoint(Version version, Consumer<View> onStored) {}

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Deque<PendingCheckpoint> pendingCheckpoints = new ArrayDeque<>();
  private final Deque<Runnable> pendingWork = new ArrayDeque<>();
  private Version latest;
  private Version visible;
  private Version durable;
  private long crashCount;
  private boolean isInBackground;
  private boolean isNearlyFull;
  private long freeDiskBytes = Long.MAX_VALUE;
  private long pendingWriteBytes;
  private long damagedStateBytes;

  /** Creates an empty store whose delays come from a fixed seed. */
  public MemoryStateStore(Scheduler scheduler) {
    this(scheduler, new SplittableRandom(0));
  }

  /** Creates an empty store whose delays come from {@code random}. */
  public MemoryStateStore(Scheduler scheduler, RandomGenerator random) {
    this(scheduler, random, new Version(0, 0, new MemoryRows()));
  }

  private MemoryStateStore(Scheduler scheduler, RandomGenerator random, Version initial) {
    this.scheduler = scheduler;
    this.random = random;
    latest = initial;
    visible = initial;
    durable = initial;
  }

  /** Drops whatever is not durable, and every pending callback. The store stays usable. */
  public void crash() {
    crashCount++;
    pendingCheckpoints.clear();
    pendingWork.clear();
    latest = durable;
    visible = durable;
  }

  /** Returns an independent store with the durable rows: a restart, or a copy of the disk. */
  public MemoryStateStore copyDurableState(Scheduler newScheduler) {
    return new MemoryStateStore(newScheduler, random, durable);
  }

  public void setNearlyFull(boolean value) {
    isNearlyFull = value;
  }

  public void setFreeDiskBytes(long value) {
    freeDiskBytes = value;
  }

  /** Sets the space that {@link #reclaimDamagedState} frees. */
  public void setDamagedStateBytes(long value) {
    damagedStateBytes = value;
  }

  @Override
  public boolean reclaimDamagedState() {
    boolean isReclaimed = damagedStateBytes > 0;
    freeDiskBytes += damagedStateBytes;
    damagedStateBytes = 0;
    return isReclaimed;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return visible.rows.get(key);
  }

  @Override
  public void scan(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
    visible.rows.scan(fromKey, toKey, visitor);
  }

  @Override
  public void storeCheckpoint(Checkpoint checkpoint, Consumer<View> onStored) {
    MemoryRows rows = latest.rows.copyRows();
    checkpoint.writeTo(rows);
    latest = new Version(latest.number + 1, checkpoint.getSequence(), rows);
    pendingCheckpoints.add(new PendingCheckpoint(latest, onStored));
    scheduleUnlessCrashed(MAX_VISIBILITY_DELAY_NANOS, this::publishCheckpoint);
  }

  private void publishCheckpoint() {
    PendingCheckpoint pending = pendingCheckpoints.remove();
    publishVersion(pending.version);
    pending.onStored.accept(pending.version.rows);
  }

  private void publishVersion(Version version) {
    visible = selectLater(visible, version);
    scheduleUnlessCrashed(
        MAX_DURABILITY_DELAY_NANOS, () -> durable = selectLater(durable, version));
  }

  private static Version selectLater(Version current, Version candidate) {
    return candidate.number > current.number ? candidate : current;
  }

  @Override
  public void awaitCheckpoints() {
    visible = latest;
  }

  @Override
  public void flushRows(ObjLongConsumer<View> onDurable) {
    Version version = latest;
    pendingCheckpoints.add(
        new PendingCheckpoint(
            version,
            view -> {
              durable = selectLater(durable, version);
              onDurable.accept(view, version.sequence);
            }));
    scheduleUnlessCrashed(MAX_VISIBILITY_DELAY_NANOS, this::publishCheckpoint);
  }

  @Override
  public long getDurableSequence() {
    return durable.sequence;
  }

  @Override
  public Replacement createReplacement() {
    checkInBackground();
    return new MemoryRows();
  }

  @Override
  public Replacement cloneState() {
    checkInBackground();
    return latest.rows.copyRows();
  }

  private void checkInBackground() {
    if (!isInBackground) {
      throw new IllegalStateException("opening a replacement would block the event loop");
    }
  }

  @Override
  public RowWriter openWriter() {
    List<Consumer<MemoryRows>> changes = new ArrayList<>();
    return new RowWriter() {
      @Override
      public void put(byte[] key, byte[] value) {
        changes.add(rows -> rows.put(key, value));
      }

      @Override
      public void delete(byte[] key) {
        changes.add(rows -> rows.delete(key));
      }

      @Override
      public void deleteRange(byte[] fromKey, byte[] toKey) {
        changes.add(rows -> rows.deleteRange(fromKey, toKey));
      }

      @Override
      public void close() {
        MemoryRows rows = latest.rows.copyRows();
        changes.forEach(change -> change.accept(rows));
        latest = new Version(latest.number + 1, latest.sequence, rows);
        publishVersion(latest);
      }
    };
  }

  @Override
  public void installReplacement(Replacement replacement, long sequence) {
    latest = new Version(latest.number + 1, sequence, (MemoryRows) replacement);
    visible = latest;
    durable = latest;
  }

  @Override
  public long estimateBytes(byte[] fromKey, byte[] toKey) {
    long[] byteCount = {0};
    scan(
        fromKey,
        toKey,
        (key, value) -> {
          byteCount[0] += key.length + value.length;
          return true;
        });
    return byteCount[0];
  }

  @Override
  public boolean isNearlyFull() {
    return isNearlyFull || getAvailableDiskBytes() < 0;
  }

  @Override
  public long getFreeDiskBytes() {
    return freeDiskBytes;
  }

  @Override
  public void setPendingWriteBytes(long byteCount) {
    pendingWriteBytes = byteCount;
  }

  @Override
  public long getAvailableDiskBytes() {
    return freeDiskBytes - pendingWriteBytes;
  }

  @Override
  public void runInBackground(Runnable work, Runnable onDone) {
    pendingWork.add(
        () -> {
          isInBackground = true;
          work.run();
          isInBackground = false;
          onDone.run();
        });
    scheduleUnlessCrashed(MAX_WORK_DELAY_NANOS, () -> pendingWork.remove().run());
  }

  private void scheduleUnlessCrashed(long maxDelayNanos, Runnable task) {
    long expectedCrashCount = crashCount;
    scheduler.schedule(
        random.nextLong(maxDelayNanos),
        () -> {
          if (crashCount == expectedCrashCount) {
            task.run();
          }
        });
  }
}
