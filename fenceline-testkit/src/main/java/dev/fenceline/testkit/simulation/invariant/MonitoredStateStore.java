package dev.fenceline.testkit.simulation.invariant;

import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.server.storage.StateStore;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Passes each state that a replica stores or installs to a listener. */
public final class MonitoredStateStore implements StateStore {
  /** Receives the rows at one checkpoint, which are valid only during the call. */
  public interface Listener {
    void onState(long sequence, StateReader rows, boolean isSnapshot);
  }

  private final StateStore store;
  private final Listener listener;

  public MonitoredStateStore(StateStore store, Listener listener) {
    this.store = store;
    this.listener = listener;
  }

  @Override
  public void storeCheckpoint(Checkpoint checkpoint, Consumer<View> onStored) {
    store.storeCheckpoint(
        checkpoint,
        view -> {
          listener.onState(checkpoint.getSequence(), view, false);
          onStored.accept(view);
        });
  }

  @Override
  public void flushRows(ObjLongConsumer<View> onDurable) {
    store.flushRows(
        (view, sequence) -> {
          listener.onState(sequence, view, false);
          onDurable.accept(view, sequence);
        });
  }

  @Override
  public void installReplacement(Replacement replacement, long sequence) {
    store.installReplacement(replacement, sequence);
    listener.onState(sequence, store, true);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return store.get(key);
  }

  @Override
  public void scan(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
    store.scan(fromKey, toKey, visitor);
  }

  @Override
  public void awaitCheckpoints() {
    store.awaitCheckpoints();
  }

  @Override
  public long getDurableSequence() {
    return store.getDurableSequence();
  }

  @Override
  public Replacement createReplacement() {
    return store.createReplacement();
  }

  @Override
  public Replacement cloneState() {
    return store.cloneState();
  }

  @Override
  public RowWriter openWriter() {
    return store.openWriter();
  }

  @Override
  public boolean isNearlyFull() {
    return store.isNearlyFull();
  }

  @Override
  public long getFreeDiskBytes() {
    return store.getFreeDiskBytes();
  }

  @Override
  public void setPendingWriteBytes(long byteCount) {
    store.setPendingWriteBytes(byteCount);
  }

  @Override
  public long estimateBytes(byte[] fromKey, byte[] toKey) {
    return store.estimateBytes(fromKey, toKey);
  }

  @Override
  public long getAvailableDiskBytes() {
    return store.getAvailableDiskBytes();
  }

  @Override
  public boolean reclaimDamagedState() {
    return store.reclaimDamagedState();
  }

  @Override
  public void runInBackground(Runnable work, Runnable onDone) {
    store.runInBackground(work, onDone);
  }
}
