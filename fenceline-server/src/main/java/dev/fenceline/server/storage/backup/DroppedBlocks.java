package dev.fenceline.server.storage.backup;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.Restore;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Cuts a backup back to the restore point of a signed restore that has dropped some of its blocks.
 * A state cannot be rewound, so a backup whose checkpoint is above that point keeps no block.
 */
public final class DroppedBlocks {
  private DroppedBlocks() {}

  /** Returns the highest sequence that {@code log} may keep, if it has a dropped commit. */
  public static OptionalLong findRestorePoint(LogSummary log, List<Restore> restores) {
    BlockId committed = log.committed();
    Restore pending = log.pendingRestore();
    // An unsigned restore has added no commit, and a restart from its blocks keeps the same cut.
    long lastSequence =
        pending.getRestartEpoch() == 0 ? committed.getSequence() : pending.getKeptSequence();
    return restores.stream()
        .filter(restore -> Restores.isLost(restore, committed.getEpoch(), lastSequence))
        .mapToLong(Restore::getKeptSequence)
        .min();
  }

  /** Returns the log record {@code bytes}, unless it is a commit proof above {@code sequence}. */
  public static Optional<ByteString> removeProofAbove(long sequence, ByteString bytes) {
    return Optional.of(bytes)
        .filter(_ -> LogSummary.EMPTY.addRecord(bytes).committed().getSequence() <= sequence);
  }

  /**
   * Returns what {@code backup} keeps up to {@code restorePoint}.
   *
   * @param remaining the summary of its log after {@link #removeProofAbove}
   */
  public static <T> RestartChoice.Input<T> createCutInput(
      T backup, LogSummary remaining, long checkpointSequence, long restorePoint) {
    BlockId kept =
        LogSummary.createRank(
            remaining.committed().getEpoch(),
            Math.max(remaining.committed().getSequence(), checkpointSequence));
    return new RestartChoice.Input<>(
        backup,
        checkpointSequence > restorePoint
            ? LogSummary.EMPTY
            : new LogSummary(
                remaining.epoch(), kept, kept, remaining.pendingRestore(), remaining.isSuspended()),
        List.of());
  }
}
