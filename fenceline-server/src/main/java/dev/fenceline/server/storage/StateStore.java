package dev.fenceline.server.storage;

import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.StateReader;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** A replica's committed state at its last checkpoint. Callbacks run on the scheduler thread. */
public interface StateStore extends StateReader {
  /** An immutable view of the rows at one checkpoint. Any thread may read it. */
  interface View extends StateReader, AutoCloseable {
    @Override
    void close();
  }

  /** Receives the rows of a download. Any thread may use it. */
  interface RowWriter extends Checkpoint.Writer, AutoCloseable {
    /** Blocks while it does the disk writes that an installation would otherwise wait for. */
    default void flushRows() {}

    @Override
    void close();
  }

  /**
   * A new state under construction, which leaves the current one intact. Closing it discards the
   * rows unless they were installed.
   */
  interface Replacement extends RowWriter {}

  /**
   * Applies a checkpoint atomically, in the background and in call order. Once reads return its
   * rows, passes a view of exactly that checkpoint to {@code onStored}, which must close it.
   */
  void storeCheckpoint(Checkpoint checkpoint, Consumer<View> onStored);

  /** Blocks until reads return the rows of every checkpoint passed so far. */
  void awaitCheckpoints();

  /**
   * Makes every checkpoint passed so far, and the rows of every closed writer, durable in the
   * background. Then passes a view of them, which must be closed, with its checkpoint's sequence.
   */
  void flushRows(ObjLongConsumer<View> onDurable);

  /** Returns the sequence of the last checkpoint that survives a power loss, or 0. */
  long getDurableSequence();

  /** Returns an empty replacement. It blocks, so only background work may call it. */
  Replacement createReplacement();

  /**
   * Returns a replacement with the rows of every checkpoint passed so far. It copies no data, but
   * blocks, so only background work may call it.
   */
  Replacement cloneState();

  /**
   * Returns a writer to the current state, for background work on rows that no checkpoint puts.
   * Reads return its changes once it is closed. They become durable in order, with a later
   * checkpoint or {@link #flushRows}.
   */
  RowWriter openWriter();

  /** Durably and atomically makes {@code replacement} the state. Older views keep their rows. */
  void installReplacement(Replacement replacement, long sequence);

  /** Returns whether so little space is left that new commits must be refused. */
  boolean isNearlyFull();

  /** Returns the approximate size on disk of the rows in {@code [fromKey, toKey)}. */
  long estimateBytes(byte[] fromKey, byte[] toKey);

  /** Measures the free space of the store's volume. */
  long getFreeDiskBytes();

  /** Sets the space that admitted work will still take, which then does not count as available. */
  void setPendingWriteBytes(long byteCount);

  /**
   * Measures the free space, less the pending writes and the next compaction. It may be negative.
   */
  long getAvailableDiskBytes();

  /**
   * Deletes a state that was set aside as damaged, if a rebuild needs its space. Returns whether it
   * did. Call it in the background, once 3 peers have vouched for a replacement.
   */
  boolean reclaimDamagedState();

  /** Runs slow work off the scheduler thread, in call order, and then {@code onDone} on it. */
  void runInBackground(Runnable work, Runnable onDone);
}
