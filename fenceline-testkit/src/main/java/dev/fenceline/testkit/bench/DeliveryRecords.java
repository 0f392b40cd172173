package dev.fenceline.testkit.bench;

import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.LedgerRecordQuery;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the save times from all shards of each group. One record is not enough: a shard that was
 * down has the times of its replay. Methods throw {@link CompletionException} if no shard answers.
 */
final class DeliveryRecords {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeliveryRecords.class);

  /** What one shard's record has. The network thread writes it until the read completes. */
  private static final class ShardSaves {
    final Int2LongMap microsByIndex = new Int2LongOpenHashMap();
    long firstMicros = Long.MAX_VALUE;
  }

  private final LedgerClient ledger;
  private final Map<Integer, List<Principal>> answeringShards = new HashMap<>();

  /** For each group, the time of the earliest delivery that was read from any record. */
  private final Map<Integer, Long> firstDeliveryMicros = new HashMap<>();

  /** Probes all shards concurrently, so that any number of lost ones costs one timeout. */
  DeliveryRecords(LedgerClient ledger, Set<Integer> groups) {
    this.ledger = ledger;
    Map<Integer, CompletableFuture<List<Principal>>> probes = new HashMap<>();
    groups.forEach(group -> probes.put(group, ledger.listAnsweringShards(group)));
    probes.forEach(
        (group, probe) -> {
          answeringShards.put(group, new ArrayList<>(ledger.listShards(group)));
          ledger.listShards(group).stream()
              .filter(shard -> !probe.join().contains(shard))
              .forEach(shard -> excludeShard(shard, group, "no answer within the timeout"));
        });
  }

  /**
   * Returns, by commit index, the earliest time at which a shard had saved the effects of {@code
   * group}. {@code indexes} maps a branch id's prefix to that index.
   */
  Int2LongMap readEarliestSaves(
      int group, long sinceMicros, Long2IntMap indexes, IntPredicate isIncluded) {
    Map<Principal, CompletableFuture<ShardSaves>> reads = new HashMap<>();
    for (Principal shard : getAnsweringShards(group)) {
      ShardSaves saves = new ShardSaves();
      LedgerClient.DeliveryVisitor visitor =
          (prefix, micros) -> {
            saves.firstMicros = Math.min(saves.firstMicros, micros);
            int index = indexes.get(prefix);
            if (isIncluded.test(index)) {
              // A branch can have several deliveries in one group.
              saves.microsByIndex.mergeLong(index, micros, Math::max);
            }
          };
      reads.put(
          shard, ledger.readDeliveries(shard, group, sinceMicros, visitor).thenApply(_ -> saves));
    }
    Int2LongMap earliest = new Int2LongOpenHashMap();
    for (ShardSaves saves : awaitReplies(group, reads)) {
      if (saves.firstMicros < Long.MAX_VALUE) {
        firstDeliveryMicros.merge(group, saves.firstMicros, Math::min);
      }
      for (Int2LongMap.Entry save : Int2LongMaps.fastIterable(saves.microsByIndex)) {
        earliest.mergeLong(save.getIntKey(), save.getLongValue(), Math::min);
      }
    }
    return earliest;
  }

  /** Returns the time of the earliest delivery that was read if every record is pruned, or 0. */
  long readRetainedSinceMicros(int group) {
    LedgerRecordQuery query =
        LedgerRecordQuery.newBuilder().setFromSequence(Long.MAX_VALUE).build();
    Map<Principal, CompletableFuture<Boolean>> reads = new HashMap<>();
    for (Principal shard : getAnsweringShards(group)) {
      reads.put(
          shard,
          ledger
              .readRecordPage(shard, group, query)
              .thenApply(page -> page.getFirstRetainedSequence() > 1));
    }
    boolean isEveryRecordPruned = !awaitReplies(group, reads).contains(false);
    return isEveryRecordPruned ? firstDeliveryMicros.getOrDefault(group, 0L) : 0;
  }

  private List<Principal> getAnsweringShards(int group) {
    return Objects.requireNonNull(answeringShards.get(group));
  }

  /** Excludes the shards whose read fails. */
  private <T> List<T> awaitReplies(int group, Map<Principal, CompletableFuture<T>> reads) {
    List<T> replies = new ArrayList<>();
    reads.forEach(
        (shard, read) -> {
          try {
            replies.add(read.join());
          } catch (CompletionException exception) {
            excludeShard(shard, group, String.valueOf(exception.getCause()));
          }
        });
    return replies;
  }

  private void excludeShard(Principal shard, int group, String cause) {
    List<Principal> remaining = getAnsweringShards(group);
    remaining.remove(shard);
    String message =
        "cannot read the record of group=%d from %s: %s".formatted(group, shard, cause);
    if (remaining.isEmpty()) {
      throw new CompletionException(new IOException(message));
    }
    LOGGER.warn("{}; delivery_latency_ms uses only {}", message, remaining);
  }
}
