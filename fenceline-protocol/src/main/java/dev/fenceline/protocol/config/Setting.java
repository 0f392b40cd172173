package dev.fenceline.protocol.config;

import dev.fenceline.protocol.Names;
import java.util.Locale;

/** A cluster-wide integer setting. Its key in the cluster file is its name in lower case. */
public enum Setting {
  // Replicated state. Every replica must use the same values for the life of the cluster.
  RETENTION_SECONDS(7 * 86_400, 1, 3650L * 86_400),
  DATE_GRANULARITY_SECONDS(86_400, 1, 86_400),
  MAX_ATTEMPT_LIFETIME_MS(30_000, 100, 600_000),
  CLOCK_TOLERANCE_MS(2_000, 10, 600_000),
  CLOCK_JUMP_THRESHOLD_SECONDS(86_400, 10, 3650L * 86_400),
  CHECKPOINT_INTERVAL_MS(1_000, 1, 60_000),
  RESOURCE_FLUSH_INTERVAL_MS(10_000, 0, 600_000),
  RESERVATION_QUOTA_BYTES(2 << 20, 1 << 10, 8 << 20),
  CLAIM_LIFETIME_MS(250, 1, 60_000),
  // 1 lets one decision at a time reserve a resource. That saves the conflict checks, and is off
  // because it serializes hot resources. Turn it on only to compare: journal/hot-resources.md.
  EXCLUSIVE_RESERVATIONS(0, 0, 1),

  // Speculation and admission.
  ENGINE_CACHE_BYTES(scaleMemory(144 << 20), 0, 1L << 40),
  REQUEST_POOL_BYTES(24 << 20, 1 << 20, 1L << 40),
  LAUNCH_RATE_FLOOR(1_500, 1, 10_000_000),
  PAGE_LOAD_RATE(4_000, 100, 100_000_000),
  /** The share of a replica's event loop that the pages of snapshots may take. */
  SCAN_CPU_PERCENT(5, 1, 100),
  /** The results that one page may read to undo the commits after its snapshot. */
  SCAN_UNDO_BYTES(64 << 20, 1 << 10, 1L << 40),
  PROVISIONAL_TTL_MS(15_000, 100, 3_600_000),
  PROVISIONAL_QUOTA_BYTES(scaleMemory(64 << 20), 64 << 10, 1L << 40),
  PROVISIONAL_TOTAL_BYTES(scaleMemory(160 << 20), 64 << 10, 1L << 40),

  // Agreement.
  /** The silence after which a leader is suspected. Slow hosts and networks extend it. */
  LEADER_TIMEOUT_MS(350, 35, 60_000),
  MAX_LEADER_TIMEOUT_MS(8_000, 35, 600_000),
  /** How long a replica that has just started waits for a first message from the leader. */
  LEADER_STARTUP_GRACE_MS(10_000, 0, 600_000),
  /** A leader whose blocks persistently take this much longer than expected is suspected. */
  SLOW_LEADER_MARGIN_MS(100, 10, 600_000),
  /** The interval between a busy leader's blocks, and between a busy client's flushes. */
  MAX_BLOCK_INTERVAL_US(12_000, 0, 100_000),
  /** How long a commit proof waits for a round that can carry it to the followers. */
  COMMIT_PROOF_DELAY_US(2_000, 0, 50_000),
  /**
   * The least time between two commit proofs to the followers, unless blocks are large. 20,000
   * saves an eighth of the replicas' CPU time at 150 decisions/s. It is off because reads, launches
   * and the followers' replies wait for the proof. Turn it on where CPU time matters more than
   * those. See journal/round-costs.md.
   */
  COMMIT_PROOF_INTERVAL_US(0, 0, 50_000),
  /**
   * 1 confirms each block to all peers before a plain commit vote, instead of sealing the vote.
   * That needs no assumption about erased keys. It is off because it costs a message delay and 42
   * packets a block. Turn it on for hosts whose memory may be restored from an image. See
   * journal/sealed-votes.md.
   */
  DIRECT_CONFIRMATIONS(0, 0, 1),
  /** The most blocks without a prepare certificate that a saturated leader has in flight. */
  PIPELINE_DEPTH(2, 1, 6),
  /** The size of the blocks before the last checkpoint that stay in the log for lagging peers. */
  RETAINED_LOG_BYTES(32 << 20, 0, 1L << 36),

  // Storage.
  ROCKSDB_CACHE_BYTES(48 << 20, 1 << 20, 1L << 40),
  STATE_FLUSH_INTERVAL_MS(10_000, 0, 3_600_000),
  /** Checkpoints, flushes and compactions yield the core to the event loop by this nice value. */
  STATE_THREAD_NICE(8, 0, 19),
  MIN_FREE_DISK_BYTES(1 << 30, 0, 1L << 50),
  /** Log writes up to this size, or half of it on several cores, are synced on the event loop. */
  LOG_INLINE_SYNC_BYTES(64 << 10, 0, 1 << 20),
  // Checkpoints that stay available to a lagging peer, along with the blocks after them.
  SNAPSHOT_RETAINED_CHECKPOINTS(8, 2, 1024),
  SNAPSHOT_CHUNK_BYTES(256 << 10, 256, 1 << 20),
  // The rate at which a replica reads its state for all snapshot recipients together.
  SNAPSHOT_BYTES_PER_SECOND(160 << 20, 8 << 20, 1L << 34),

  // Clients.
  LAUNCH_LINGER_MS(80, 0, 1_000),
  RELAY_THRESHOLD_DECISIONS(200, 0, 1L << 40),
  /** A frame with at least this many launches asks only 3 replicas for hints. */
  ASSIGNED_HINT_LAUNCHES(4, 1, 1_000_000),
  FINALIZE_LINGER_MS(20, 0, 1_000),
  ATTEMPT_LIFETIME_MS(2_000, 50, 600_000);

  private final long defaultValue;
  private final long minimum;
  private final long maximum;

  Setting(long defaultValue, long minimum, long maximum) {
    this.defaultValue = defaultValue;
    this.minimum = minimum;
    this.maximum = maximum;
  }

  /** Throws {@link IllegalArgumentException} if no setting has {@code key}. */
  public static Setting parseKey(String key) {
    for (Setting setting : values()) {
      if (setting.getKey().equals(key)) {
        return setting;
      }
    }
    throw new IllegalArgumentException("unknown setting " + Names.quote(key));
  }

  /** bin/jvm/multicore.options sets the factor, together with the larger heap. */
  private static long scaleMemory(long byteCount) {
    return byteCount * Math.max(1, Integer.getInteger("fenceline.memoryFactor", 1));
  }

  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns whether the replicated state depends on this setting. */
  public boolean isReplicated() {
    return compareTo(EXCLUSIVE_RESERVATIONS) <= 0;
  }

  public long getDefaultValue() {
    return defaultValue;
  }

  /** Throws {@link IllegalArgumentException} if {@code value} is outside the allowed range. */
  public void checkValue(long value) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "setting %s=%d is outside the range %d to %d"
              .formatted(getKey(), value, minimum, maximum));
    }
  }
}
