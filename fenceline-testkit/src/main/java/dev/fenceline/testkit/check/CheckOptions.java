package dev.fenceline.testkit.check;

import java.time.Duration;

/**
 * The options of one check.
 *
 * @param settleTimeout how long to wait for a group or the external service to catch up
 * @param shardCount the number of checks that together hold all histories of the run
 * @param signatureInterval verifies the signatures of one certificate in this many. Every other
 *     certificate is still matched with the verified stream, by its Merkle path and its receipt.
 */
public record CheckOptions(
    Duration settleTimeout,
    int shardIndex,
    int shardCount,
    int signatureInterval,
    int threadCount) {
  public static final CheckOptions DEFAULTS =
      new CheckOptions(Duration.ofSeconds(60), 0, 1, 1, Runtime.getRuntime().availableProcessors());

  public CheckOptions {
    if (!settleTimeout.isPositive() || signatureInterval < 1 || threadCount < 1) {
      throw new IllegalArgumentException(
          "settle timeout=%d s, signature interval=%d and thread count=%d must be positive"
              .formatted(settleTimeout.toSeconds(), signatureInterval, threadCount));
    }
    if (shardIndex < 0 || shardIndex >= shardCount) {
      throw new IllegalArgumentException(
          "shard index=%d is not in the range 0 to %d".formatted(shardIndex, shardCount - 1));
    }
  }

  public CheckOptions withShard(int index, int count) {
    return new CheckOptions(settleTimeout, index, count, signatureInterval, threadCount);
  }

  /** Returns whether this shard compares the external service's record of {@code group}. */
  boolean isOwner(int group, int groupCount) {
    return (long) group * shardCount / groupCount == shardIndex;
  }
}
