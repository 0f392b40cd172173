package dev.fenceline.engine.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The changes between the previous checkpoint and the state after one block, applied in order. */
public final class Checkpoint {
  /** Receives the changes. */
  public interface Writer {
    void put(byte[] key, byte[] value);

    void delete(byte[] key);

    /** Deletes {@code [fromKey, toKey)}. */
    void deleteRange(byte[] fromKey, byte[] toKey);
  }

  private final long sequence;
  private final List<Consumer<Writer>> changes = new ArrayList<>();

  private long retainedByteCount;
  private long flushedByteCount;

  /** The last sequence of this checkpoint's interval in the {@link ChangeIndex}. */
  private long indexedSequence;

  private int indexedChangeCount;

  public Checkpoint(long sequence) {
    this.sequence = sequence;
  }

  public long getSequence() {
    return sequence;
  }

  /** Adds changes. {@code change} may run on another thread, so it reads only immutable data. */
  public void addChange(Consumer<Writer> change) {
    changes.add(change);
  }

  /** Returns the memory that the replica cannot free until this checkpoint is stored. */
  public long getRetainedByteCount() {
    return retainedByteCount;
  }

  public void addRetainedBytes(long byteCount) {
    retainedByteCount += byteCount;
  }

  /** Returns the approximate size of the resources and lease pages among the changes. */
  public long getFlushedByteCount() {
    return flushedByteCount;
  }

  void addFlushedBytes(long byteCount) {
    flushedByteCount += byteCount;
  }

  /** Adds the changes so far to the {@link ChangeIndex}, in intervals of this many blocks. */
  public void indexChanges(long intervalBlockCount) {
    indexedSequence = Math.ceilDiv(sequence, intervalBlockCount) * intervalBlockCount;
    indexedChangeCount = changes.size();
  }

  public void writeTo(Writer writer) {
    ChangeIndex.IndexingWriter indexingWriter =
        new ChangeIndex.IndexingWriter(writer, indexedSequence);
    for (int index = 0; index < changes.size(); index++) {
      changes.get(index).accept(index < indexedChangeCount ? indexingWriter : writer);
    }
    indexingWriter.flushIndexRows();
  }
}
