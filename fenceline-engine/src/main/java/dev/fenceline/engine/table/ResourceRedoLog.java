package dev.fenceline.engine.table;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.resource.Commit;
import dev.fenceline.engine.resource.ResolvedEffect;
import dev.fenceline.engine.resource.ResolvedPart;
import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.Outbox;
import dev.fenceline.engine.state.RowCache;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.RedoBlock;
import dev.fenceline.protocol.wire.RedoRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/**
 * Lets the rows of resources lag behind the checkpoint. Between two flushes a checkpoint stores
 * only the order in which commits changed the resources; the parts are already in the outbox. A
 * restored engine repeats those changes, which recreates the same dirty rows.
 */
public final class ResourceRedoLog {
  /** These limits bound the work of a restart, and the memory that cannot be evicted. */
  private static final int MAX_PART_BYTES = 64 << 20;

  private static final int MAX_DIRTY_PAGES = 80_000;
  static final int MAX_DIRTY_RESOURCES = 16_000;
  public static final int MAX_CHANGED_BYTES = 128 << 20;

  private static final int MIN_SCATTERED_BYTES = 8 << 20;

  /** Pruning advances only at a flush, so a short retention needs frequent ones. */
  private static final int MIN_FLUSHES_PER_RETENTION = 16;

  private final long flushIntervalMs;
  private final ResourceTable resources;
  private final RowCache cache;
  private final ExecutionRules rules;
  private final List<Long> rowSequences = new ArrayList<>();
  private final List<RedoBlock.Builder> pendingBlocks = new ArrayList<>();
  private long partByteCount;
  private long flushedAtMs;
  private boolean isFlushRequired;

  /** A replay splits pages by the checkpoint's rules, so the log must not span two versions. */
  private int checkpointFormatVersion;

  public ResourceRedoLog(
      ClusterConfig config,
      ExecutionRules rules,
      ResourceTable resources,
      RowCache cache,
      long flushedAtMs) {
    this.flushIntervalMs =
        Math.min(
            config.getSetting(Setting.RESOURCE_FLUSH_INTERVAL_MS),
            config.getSetting(Setting.RETENTION_SECONDS) * 1000 / MIN_FLUSHES_PER_RETENTION);
    this.resources = resources;
    this.cache = cache;
    this.rules = rules;
    this.flushedAtMs = flushedAtMs;
    this.checkpointFormatVersion = rules.getFormatVersion();
  }

  public void replayRows(StateReader reader, Outbox outbox, long prunedSequence) {
    for (var row : KeySpace.REDO.loadRows(reader, RedoRow.parser()).entrySet()) {
      rowSequences.add(row.getKey());
      for (RedoBlock block : row.getValue().getBlocksList()) {
        replayBlock(block, outbox.getBlock(block.getSequence()), prunedSequence);
        cache.evictEntries();
      }
    }
  }

  /** Records a block's next commits in execution order, after their results have locations. */
  public void recordCommits(long sequence, int firstAppliedIndex, List<Commit> commits) {
    if (pendingBlocks.isEmpty() || pendingBlocks.getLast().getSequence() != sequence) {
      pendingBlocks.add(
          RedoBlock.newBuilder().setSequence(sequence).setFirstAppliedIndex(firstAppliedIndex));
    }
    RedoBlock.Builder block = pendingBlocks.getLast();
    long firstLocation = Outbox.createLocation(sequence, firstAppliedIndex);
    for (Commit commit : commits) {
      partByteCount += commit.part.bytes.length;
      if (commit.appliedLocations.isEmpty()) {
        block
            .addCommits(0)
            .addQueuedParts(commit.part.toByteString())
            .addAllQueuedLeaseOrigins(listLeaseOrigins(commit));
      } else {
        block.addCommits((int) (commit.appliedLocations.getLong(0) - firstLocation) + 1);
      }
    }
  }

  /** Makes the next checkpoint write all rows, after a change that the log cannot repeat. */
  public void requireFlush() {
    isFlushRequired = true;
  }

  public boolean isFull() {
    return partByteCount >= MAX_PART_BYTES
        || cache.getChangeCount() >= MAX_DIRTY_PAGES
        || resources.getDirtyResourceCount() >= MAX_DIRTY_RESOURCES
        || (rules.limitsCheckpointBytes() && cache.getChangedByteCount() >= MAX_CHANGED_BYTES);
  }

  public long getFlushedAtMs() {
    return flushedAtMs;
  }

  /** Adds either the log's new row or all dirty rows, and returns true in the latter case. */
  public boolean captureChanges(Checkpoint checkpoint, long nowMs) {
    RedoRow row =
        RedoRow.newBuilder()
            .addAllBlocks(pendingBlocks.stream().map(RedoBlock.Builder::build).toList())
            .build();
    pendingBlocks.clear();
    boolean isUpgrade = checkpointFormatVersion != rules.getFormatVersion();
    checkpointFormatVersion = rules.getFormatVersion();
    if (isUpgrade
        || isFlushRequired
        || isFull()
        || areChangesScattered()
        || nowMs - flushedAtMs >= flushIntervalMs) {
      resources.flushResources(checkpoint);
      for (long sequence : rowSequences) {
        checkpoint.addChange(writer -> writer.delete(KeySpace.REDO.createKey(sequence)));
      }
      rowSequences.clear();
      partByteCount = 0;
      isFlushRequired = false;
      flushedAtMs = nowMs;
      return true;
    }
    if (row.getBlocksCount() > 0) {
      byte[] key = KeySpace.REDO.createKey(checkpoint.getSequence());
      rowSequences.add(checkpoint.getSequence());
      checkpoint.addChange(writer -> writer.put(key, row.toByteArray()));
    }
    return false;
  }

  /**
   * Returns whether the changed pages have fewer than two changes each. Waiting then saves few
   * writes, while a large flush is spilled and staged, which triples them.
   */
  private boolean areChangesScattered() {
    return rules.limitsCheckpointBytes()
        && cache.getChangedByteCount() >= MIN_SCATTERED_BYTES
        && cache.getChangedLeaseCount() < 2L * cache.getChangeCount();
  }

  /** A block's commits share one list, so a commit without origins must not leave a gap. */
  private List<Long> listLeaseOrigins(Commit commit) {
    return commit.hasLeaseOrigins || !rules.logsEveryLeaseOrigin()
        ? commit.listLeaseOrigins()
        : Collections.nCopies(commit.part.listLeaseEffects().size(), 0L);
  }

  private void replayBlock(RedoBlock block, BlockResults results, long prunedSequence) {
    List<ResolvedPart> appliedParts = new ArrayList<>();
    for (int index = block.getFirstAppliedIndex(); index < results.getResultsCount(); index++) {
      long location = Outbox.createLocation(block.getSequence(), index);
      Applied applied = Outbox.parseApplied(results, location);
      if (!applied.hasDecision()) {
        // The declarations of restored reservations follow the block's last Applied result.
        break;
      }
      ResolvedPart part = resources.resolveTrustedPart(applied.getPart().toByteArray());
      part.restoreLeaseOrigins(PartCodec.decodeLeaseOrigins(applied).iterator());
      appliedParts.add(part);
      for (ResolvedEffect effect : part.effects) {
        if (applied.getVersions(effect.index) > effect.resource.version) {
          resources.incrementVersion(effect.resource);
          effect.resource.history.appendLocation(location, prunedSequence);
        }
      }
    }
    Iterator<ByteString> queuedParts = block.getQueuedPartsList().iterator();
    Iterator<Long> queuedOrigins = block.getQueuedLeaseOriginsList().iterator();
    for (int commit : block.getCommitsList()) {
      ResolvedPart part =
          commit == 0
              ? resources.resolveTrustedPart(queuedParts.next().toByteArray())
              : appliedParts.get(commit - 1);
      if (commit == 0) {
        part.restoreLeaseOrigins(queuedOrigins);
      }
      partByteCount += part.bytes.length;
      resources.commitPart(part);
    }
  }
}
