package dev.fenceline.server.replica;

import dev.fenceline.engine.StateMachine;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.ConsumerPosition;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a replica that is short of disk space requests a block. It may refuse every commit,
 * and only blocks advance retention, and cause the checkpoints and flushes that free pruned files.
 */
final class PruningTrigger {
  /** A consumer acknowledges after 1,024 maintenance blocks, so 4 times in a retention period. */
  private static final int BLOCKS_PER_RETENTION = 4096;

  /** Without a block for {@code clock_jump_threshold_seconds}, pruning would pause. */
  private static final int BLOCKS_PER_JUMP_THRESHOLD = 64;

  private static final long MIN_INTERVAL_MS = 1_000;

  /** A consumer that is further behind has stopped, or causes blocks by its acknowledgements. */
  private static final int MAX_CONSUMER_LAG_BLOCKS = 2048;

  private final DiskReserve diskReserve;
  private final long intervalNanos;
  private long lastSequence = -1;
  private long intervalStartNanos;

  PruningTrigger(ClusterConfig config, DiskReserve diskReserve) {
    this.diskReserve = diskReserve;
    long intervalMs =
        Math.min(
            config.getSetting(Setting.RETENTION_SECONDS) * 1000 / BLOCKS_PER_RETENTION,
            config.getSetting(Setting.CLOCK_JUMP_THRESHOLD_SECONDS)
                * 1000
                / BLOCKS_PER_JUMP_THRESHOLD);
    intervalNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(MIN_INTERVAL_MS, intervalMs));
  }

  /** Returns true at most once in each interval without a block. */
  boolean pollBlockRequest(StateMachine engine, long nowNanos) {
    long sequence = engine.getLastReceipt().getSequence();
    if (sequence != lastSequence) {
      lastSequence = sequence;
      intervalStartNanos = nowNanos;
    }
    if (nowNanos - intervalStartNanos < intervalNanos) {
      return false;
    }
    intervalStartNanos = nowNanos;
    if (!diskReserve.needsPruningBlocks()
        || engine.getPruningPausedAtSequence() != 0
        || engine.getLastReceipt().getIsSuspended()) {
      return false;
    }
    List<ConsumerPosition> positions = engine.listConsumerPositions();
    return !positions.isEmpty()
        && positions.stream()
            .allMatch(
                position ->
                    sequence - position.getAcknowledgedSequence() <= MAX_CONSUMER_LAG_BLOCKS);
  }
}
