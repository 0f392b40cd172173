package dev.fenceline.server.snapshot;

import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.SnapshotMessage;
import dev.fenceline.server.storage.StateStore;
import java.util.function.LongConsumer;

/** Serves this replica's checkpoints to peers, and replaces its state with a peer's. */
@SuppressWarnings("UnusedVariable")
public final class SnapshotTransfer {
  public SnapshotTransfer(Environment environment, StateStore store, LongConsumer onInstalled) {}

  /** Takes ownership of {@code view}. */
  public void onCheckpointStored(long sequence, StateStore.View view) {
    view.close();
  }

  public void onMessage(int senderIndex, SnapshotMessage message) {}

  public void requestSnapshot(long committedSequence) {}

  public void cancelRequest() {}

  public long getOldestRetainedSequence() {
    return Long.MAX_VALUE;
  }
}
