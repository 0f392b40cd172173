package dev.fenceline.server.replica;

import dev.fenceline.consensus.Consensus;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.OrderTimes;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Measures the time from a batch's arrival to its commit, and at the leader each stage of it. */
final class OrderTimer {
  private static final int SAMPLE_COUNT = 1024;
  private static final long MAX_SAMPLE_AGE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record BlockTimes(long proposalNanos, long preparedNanos) {}

  private final Environment environment;
  private final Scheduler scheduler;
  private final Consensus consensus;
  private final ReplicaObserver observer;
  private final NavigableMap<Long, BlockTimes> timesBySequence = new TreeMap<>();
  private final int[] samplesMicros = new int[SAMPLE_COUNT];
  private final long[] sampleTimesNanos = new long[SAMPLE_COUNT];
  private long sampleCount;

  OrderTimer(Environment environment, Consensus consensus, ReplicaObserver observer) {
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.consensus = consensus;
    this.observer = observer;
  }

  void recordPreparedBlock(long sequence, long proposalNanos) {
    timesBySequence.put(sequence, new BlockTimes(proposalNanos, scheduler.getMonotonicNanos()));
  }

  /** Returns the batch's stages, or null unless this replica has proposed its block. */
  @Nullable OrderTimes recordCommittedBatch(long sequence, PendingBatch batch) {
    long nowNanos = scheduler.getMonotonicNanos();
    int slot = (int) (sampleCount++ % SAMPLE_COUNT);
    sampleTimesNanos[slot] = nowNanos;
    samplesMicros[slot] = Math.max(1, toMicros(nowNanos - batch.arrivalNanos));
    BlockTimes block = timesBySequence.get(sequence);
    if (block == null) {
      return null;
    }
    OrderTimes times =
        OrderTimes.newBuilder()
            .setLeaderQueueUs(toMicros(block.proposalNanos - batch.arrivalNanos))
            .setPreparePhaseUs(toMicros(block.preparedNanos - block.proposalNanos))
            .setCommitPhaseUs(toMicros(nowNanos - block.preparedNanos))
            .setQuorumRoundTripUs(
                environment.config().getProtocolVersion().reportsRoundTrips()
                    ? toMicros(consensus.getQuorumRoundTripNanos())
                    : 0)
            .setQuorumSyncUs(
                environment.config().getProtocolVersion().reportsSyncLatency()
                    ? toMicros(consensus.getQuorumSyncNanos())
                    : 0)
            .setBlockIntervalMultiple(
                environment.config().getProtocolVersion().adaptsToCpuContention()
                    ? consensus.getBlockIntervalMultiple()
                    : 0)
            .build();
    observer.onBatchOrdered(times);
    return times;
  }

  /** Forgets the blocks up to {@code sequence}. */
  void removeBlocks(long sequence) {
    timesBySequence.headMap(sequence, true).clear();
  }

  void addLatencies(ReplicaStatus.Builder status) {
    long nowNanos = scheduler.getMonotonicNanos();
    int[] samples =
        IntStream.range(0, (int) Math.min(sampleCount, SAMPLE_COUNT))
            .filter(slot -> nowNanos - sampleTimesNanos[slot] < MAX_SAMPLE_AGE_NANOS)
            .map(slot -> samplesMicros[slot])
            .toArray();
    if (samples.length > 0) {
      Arrays.sort(samples);
      status
          .setOrderLatencyP50Us(samples[samples.length / 2])
          .setOrderLatencyP99Us(samples[samples.length * 99 / 100]);
    }
  }

  private static int toMicros(long nanos) {
    return Math.clamp(nanos / 1000, 0, Integer.MAX_VALUE);
  }
}
