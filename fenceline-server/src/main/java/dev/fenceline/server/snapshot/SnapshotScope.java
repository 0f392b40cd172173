package dev.fenceline.server.snapshot;

import dev.fenceline.protocol.wire.SnapshotContent;
import dev.fenceline.protocol.wire.SnapshotMessage;

/** Identifies the rows of one transfer. snapshot.proto defines the components. */
record SnapshotScope(SnapshotContent content, long firstSequence, long sequence) {
  static SnapshotScope ofLiveState(long sequence) {
    return new SnapshotScope(SnapshotContent.SNAPSHOT_CONTENT_LIVE_STATE, 0, sequence);
  }

  static SnapshotScope ofChanges(long firstSequence, long sequence) {
    return new SnapshotScope(SnapshotContent.SNAPSHOT_CONTENT_CHANGES, firstSequence, sequence);
  }

  static SnapshotScope ofHistory(long firstSequence, long lastSequence) {
    return new SnapshotScope(SnapshotContent.SNAPSHOT_CONTENT_HISTORY, firstSequence, lastSequence);
  }

  static SnapshotScope fromMessage(SnapshotMessage message) {
    return new SnapshotScope(
        message.getContent(), message.getFirstSequence(), message.getSequence());
  }

  boolean isLiveState() {
    return content == SnapshotContent.SNAPSHOT_CONTENT_LIVE_STATE;
  }

  boolean isChanges() {
    return content == SnapshotContent.SNAPSHOT_CONTENT_CHANGES;
  }

  boolean isHistory() {
    return content == SnapshotContent.SNAPSHOT_CONTENT_HISTORY;
  }

  boolean isValid() {
    return isLiveState()
        ? firstSequence == 0
        : (isChanges() || isHistory()) && firstSequence >= 1 && firstSequence <= sequence;
  }

  SnapshotMessage.Builder createMessage() {
    return SnapshotMessage.newBuilder()
        .setContent(content)
        .setFirstSequence(firstSequence)
        .setSequence(sequence);
  }

  @Override
  public String toString() {
    return isLiveState()
        ? "the snapshot at sequence=" + sequence
        : "the %s from sequence=%d to sequence=%d"
            .formatted(isChanges() ? "changes" : "history", firstSequence, sequence);
  }
}
