package dev.fenceline.testkit.bench;

import dev.fenceline.client.BranchId;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.testkit.workload.PlannedDecision;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers each commit in about 30 bytes, and after the run joins them with the external service's
 * record. A decision is delivered once, for every group, some shard has saved its effects.
 */
final class DeliveryLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeliveryLog.class);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int NEVER_DELIVERED = Integer.MAX_VALUE;

  private final LongArrayList branchIdPrefixes = new LongArrayList();
  private final LongArrayList launchNanos = new LongArrayList();
  private final LongArrayList choiceNanos = new LongArrayList();
  private final IntArrayList coordinators = new IntArrayList();
  private final BitSet skippedIndexes = new BitSet();
  private final BitSet hotIndexes = new BitSet();
  private final IntArrayList missingGroupCounts = new IntArrayList();

  /** For each group, the commits whose delivery in it has not been seen. */
  private final Map<Integer, BitSet> undelivered = new TreeMap<>();

  synchronized void addCommit(PlannedDecision plan, BranchId winner, List<Integer> groups) {
    if (plan.category() != PlannedDecision.Category.DISRUPTIVE && !groups.isEmpty()) {
      for (int group : groups) {
        undelivered.computeIfAbsent(group, _ -> new BitSet()).set(choiceNanos.size());
      }
      addEntry(plan, LedgerClient.getPrefix(winner.bytes()), groups.size());
    }
  }

  synchronized void addFailure(PlannedDecision plan) {
    if (plan.category() != PlannedDecision.Category.DISRUPTIVE) {
      addEntry(plan, 0, NEVER_DELIVERED);
    }
  }

  /**
   * Call it after the last commit. A delivery that is still missing after a timeout is infinite.
   */
  void recordLatencies(LedgerClient ledger, RunContext run) throws InterruptedException {
    if (!undelivered.keySet().stream().allMatch(ledger::isConsumed)) {
      return;
    }
    var records = new DeliveryRecords(ledger, undelivered.keySet());
    long[] deliveredMicros = readDeliveryTimes(records, run.clock());
    skipPrunedDeliveries(records, run.clock());
    for (int index = 0; index < deliveredMicros.length; index++) {
      if (skippedIndexes.get(index)) {
        continue;
      }
      long choiceMicros = run.clock().convertToUnixMicros(choiceNanos.getLong(index));
      long nanos =
          missingGroupCounts.getInt(index) == 0
              ? (deliveredMicros[index] - choiceMicros) * 1000
              : LatencyHistogram.INFINITE;
      run.measurements().recordDelivery(restorePlan(index), nanos);
    }
  }

  private long[] readDeliveryTimes(DeliveryRecords records, RunContext.Clock clock)
      throws InterruptedException {
    Long2IntOpenHashMap indexes = new Long2IntOpenHashMap(branchIdPrefixes.size());
    indexes.defaultReturnValue(-1);
    for (int index = 0; index < branchIdPrefixes.size(); index++) {
      // A retry of a committed branch is not a second delivery.
      if (indexes.putIfAbsent(branchIdPrefixes.getLong(index), index) >= 0) {
        markDuplicate(index);
      }
    }
    long[] deliveredMicros = new long[branchIdPrefixes.size()];
    long deadlineNanos = clock.getNanos() + CATCH_UP_TIMEOUT.toNanos();
    long sinceMicros = clock.originUnixMicros();
    while (true) {
      long passStartMicros = clock.convertToUnixMicros(clock.getNanos());
      for (Map.Entry<Integer, BitSet> group : undelivered.entrySet()) {
        BitSet pending = group.getValue();
        IntPredicate isPending = index -> index >= 0 && pending.get(index);
        Int2LongMap saveMicros =
            records.readEarliestSaves(group.getKey(), sinceMicros, indexes, isPending);
        for (Int2LongMap.Entry save : Int2LongMaps.fastIterable(saveMicros)) {
          int index = save.getIntKey();
          deliveredMicros[index] = Math.max(deliveredMicros[index], save.getLongValue());
          pending.clear(index);
          missingGroupCounts.set(index, missingGroupCounts.getInt(index) - 1);
        }
      }
      undelivered.values().removeIf(BitSet::isEmpty);
      if (undelivered.isEmpty() || clock.getNanos() > deadlineNanos) {
        return deliveredMicros;
      }
      sinceMicros = passStartMicros - 2_000_000;
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** A commit that precedes what is left of a pruned record has an unknown delivery time. */
  private void skipPrunedDeliveries(DeliveryRecords records, RunContext.Clock clock) {
    int duplicateCount = skippedIndexes.cardinality();
    undelivered.forEach(
        (group, pending) -> {
          long firstMicros = records.readRetainedSinceMicros(group);
          pending.stream()
              .filter(index -> clock.convertToUnixMicros(choiceNanos.getLong(index)) < firstMicros)
              .forEach(skippedIndexes::set);
        });
    if (skippedIndexes.cardinality() > duplicateCount) {
      LOGGER.warn(
          "delivery_latency_ms omits {} commits that precede the external service's retained"
              + " record; raise `ledger --record-retention-seconds` to measure them",
          skippedIndexes.cardinality() - duplicateCount);
    }
  }

  private void markDuplicate(int index) {
    if (missingGroupCounts.getInt(index) != NEVER_DELIVERED) {
      undelivered.values().forEach(pending -> pending.clear(index));
      skippedIndexes.set(index);
    }
  }

  private void addEntry(PlannedDecision plan, long branchIdPrefix, int groupCount) {
    hotIndexes.set(branchIdPrefixes.size(), plan.category() == PlannedDecision.Category.HOT);
    branchIdPrefixes.add(branchIdPrefix);
    launchNanos.add(plan.firstLaunchNanos());
    choiceNanos.add(plan.getChoiceNanos());
    coordinators.add(plan.coordinator());
    missingGroupCounts.add(groupCount);
  }

  /** Returns a plan with the fields by which {@link Measurements} selects its scopes. */
  private PlannedDecision restorePlan(int index) {
    long launch = launchNanos.getLong(index);
    return new PlannedDecision(
        launch,
        choiceNanos.getLong(index) - launch,
        coordinators.getInt(index),
        "",
        "",
        PlannedDecision.Action.COMMIT,
        List.of(),
        hotIndexes.get(index) ? PlannedDecision.Category.HOT : PlannedDecision.Category.ORDINARY,
        launch,
        1);
  }
}
