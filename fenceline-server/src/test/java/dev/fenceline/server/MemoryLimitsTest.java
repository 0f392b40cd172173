package dev.fenceline.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import dev.fenceline.engine.state.RowCache;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.Setting;
import java.io.File;
import java.lang.reflect.Field;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Adds up the limits in the code, and compares them with docs/memory.md and the systemd unit. */
class MemoryLimitsTest {
  private static final long MIB = 1 << 20;
  private static final int COORDINATOR_COUNT = 40;

  // journal/replica-memory.md has the basis of these figures.
  private static final long JVM_NATIVE_BYTES = 128 * MIB;
  private static final long ALLOCATOR_BYTES = 96 * MIB;
  private static final long MIN_KERNEL_BYTES = 96 * MIB;
  private static final long IDLE_HEAP_BYTES = 12 * MIB;
  private static final int BYTES_PER_UNSETTLED_EFFECT = 384;
  private static final int BYTES_PER_QUOTA_BYTE = 3;

  private final long heapBytes = readMebibytes("bin/jvm/server.options", "-Xmx");
  private final long cacheBytes =
      RowCache.computeSpillThreshold(Setting.ENGINE_CACHE_BYTES.getDefaultValue());
  private final long unsettledBytes =
      getConstant("engine.resource.Quotas.TOTAL_BYTES")
          + getConstant("engine.resource.Quotas.RESERVE_BYTES")
          + COORDINATOR_COUNT * getConstant("engine.resource.Quotas.GUARANTEED_BYTES");
  private final long unsettledEffectCount =
      unsettledBytes / getConstant("engine.resource.Quotas.LIMIT_BYTES_PER_EFFECT");
  private final long blockCost =
      getConstant("engine.access.BlockBudget.LIMIT")
          + getConstant("engine.access.BlockBudget.RESERVE");
  private final long provisionalBytes =
      Setting.PROVISIONAL_TOTAL_BYTES.getDefaultValue()
          + Setting.PROVISIONAL_TOTAL_BYTES.getDefaultValue()
              / getConstant("engine.provisional.ProvisionalStore.LIMIT_PER_RESERVED_BYTE")
          + getConstant("engine.provisional.SegmentPool.MAX_SPARE_COUNT")
              * getConstant("engine.provisional.Segment.MAX_BYTES");

  @Test
  void fitsAllHeapLimitsInTheHeap() {
    long checkpointBytes = getConstant("engine.Engine.CHECKPOINT_RETAINED_BYTES");
    long parsedBytesPerByte = getConstant("server.replica.RequestPool.PARSED_BYTES_PER_BYTE");
    Map<String, Long> limits = new LinkedHashMap<>();
    limits.put("resources and lease pages", cacheBytes);
    limits.put(
        "decision filters and occupancy cache",
        getConstant("engine.decision.DecisionFilter.MAX_TOTAL_WORD_COUNT") * Long.BYTES
            + Long.highestOneBit(Setting.ENGINE_CACHE_BYTES.getDefaultValue() / 16));
    limits.put(
        "reservations, queued commits and claims",
        unsettledBytes * BYTES_PER_QUOTA_BYTE + unsettledEffectCount * BYTES_PER_UNSETTLED_EFFECT);
    limits.put(
        "votes and tombstones",
        getConstant("engine.state.ExpiringRecords.LIMIT_BYTES")
            + getConstant("engine.state.ExpiringRecords.RESERVE_BYTES"));
    limits.put("recent blocks", checkpointBytes + checkpointBytes / 2);
    limits.put(
        "queued checkpoints",
        heapBytes / getConstant("server.storage.rocks.RocksStateStore.HEAP_PER_PENDING_BYTE"));
    limits.put(
        "the block under execution",
        parsedBytesPerByte * getConstant("server.replica.BlockSize.MAX_BATCH_BYTES")
            + (unsettledBytes
                    + Limits.MAX_BLOCK_BYTES
                    + getConstant("engine.commit.CommitOrder.BACKLOG_BYTES_PER_BLOCK"))
                * 3
                / 2
            + blockCost / getConstant("engine.access.BlockBudget.ANSWER_BYTE_COST"));
    limits.put(
        "uncommitted blocks",
        2 * getConstant("consensus.BlockLimits.MAX_HELD_BYTES")
            + parsedBytesPerByte
                * getConstant("server.replica.ParsedBlockCache.MAX_PAYLOAD_BYTES"));
    limits.put(
        "log buffers",
        2
            * (getConstant("server.storage.log.FileLog.MAX_BUFFER_BYTES")
                + Limits.MAX_BLOCK_BYTES
                + getConstant("server.storage.log.RecordBuffer.MAX_GROWTH_BYTES")));
    limits.put(
        "request pool",
        Setting.REQUEST_POOL_BYTES.getDefaultValue()
            + getConstant("server.replica.RequestPool.RESERVE_BYTES")
            + Quorums.GROUP_SIZE
                * getConstant("server.replica.SourceQueues.MAX_MEMBER_QUEUE_BYTES"));
    limits.put(
        "waiting reads and launches",
        getConstant("server.replica.SpeculationService.MAX_WAITING_BYTES")
            + getConstant("server.replica.SpeculationService.RESERVED_WAITING_BYTES")
            + getConstant("server.replica.ReadService.MAX_WAITING_BYTES")
            + getConstant("server.replica.ReadService.RESERVED_WAITING_BYTES")
            + getConstant("server.replica.SliceQueue.MAX_TOTAL_BYTES")
            + getConstant("server.replica.PageLoadQueue.MAX_TOTAL_BYTES")
            + COORDINATOR_COUNT
                * 4096L
                * getConstant("server.replica.ReadService.MAX_DEFERRED_READS"));
    limits.put(
        "index of the provisional store",
        provisionalBytes
            / getConstant("engine.provisional.Segment.MIN_MEAN_RECORD_BYTES")
            * 4
            * Long.BYTES);
    limits.put("an idle replica", IDLE_HEAP_BYTES);
    long survivorSpaceBytes = readMebibytes("bin/jvm/server.options", "-Xmn") / 10;
    assertThat(sumDocumentedLimits("heap total", limits))
        .isLessThanOrEqualTo(heapBytes - survivorSpaceBytes);
  }

  @Test
  void fitsTheHeapAndAllNativeLimitsInTheUnitsLimit() {
    Map<String, Long> limits = new LinkedHashMap<>();
    limits.put("heap", heapBytes);
    limits.put("JVM, libraries and threads", JVM_NATIVE_BYTES);
    limits.put("provisional store", provisionalBytes);
    limits.put("buffers for clients", (long) Limits.MAX_CLIENT_BUFFER_BYTES);
    int faultyCount = Quorums.GROUP_SIZE - Quorums.QUORUM;
    limits.put(
        "buffers for the group",
        faultyCount * 3L * getConstant("transport.Session.MAX_QUEUED_BYTES")
            + (Quorums.QUORUM - 1L) * Limits.MAX_BLOCK_BYTES);
    limits.put("RocksDB block cache", Setting.ROCKSDB_CACHE_BYTES.getDefaultValue());
    limits.put(
        "RocksDB memtables and write batch",
        getConstant("server.storage.rocks.Database.MAX_MEMTABLE_BYTES")
            + heapBytes / getConstant("server.storage.rocks.RocksStateStore.HEAP_PER_BATCH_BYTE"));
    limits.put("freed memory that the C allocator keeps", ALLOCATOR_BYTES);
    assertThat(sumDocumentedLimits("process total", limits) + MIN_KERNEL_BYTES)
        .isLessThanOrEqualTo(
            readMebibytes("deploy/systemd/fenceline-replica@.service", "MemoryMax="));
  }

  @Test
  void fitsTheResourcesThatCannotBeEvictedInTheCache() {
    long resourceBytes = getConstant("engine.resource.Resource.BASE_BYTES");
    long changedCount =
        getConstant("engine.table.ResourceRedoLog.MAX_DIRTY_RESOURCES")
            + blockCost / (resourceBytes + getConstant("engine.access.BlockBudget.EFFECT_COST"));
    assertThat(
            (unsettledEffectCount
                    + changedCount
                    + getConstant("engine.table.CommitBacklog.MAX_RESOURCE_COUNT"))
                * resourceBytes)
        .isLessThanOrEqualTo(cacheBytes);
  }

  private static long sumDocumentedLimits(String totalName, Map<String, Long> limits) {
    long total = limits.values().stream().mapToLong(bytes -> Math.ceilDiv(bytes, MIB) * MIB).sum();
    limits.put(totalName, total);
    String document = readFile("docs/memory.md");
    assertThat(
            limits.entrySet().stream()
                .map(
                    limit ->
                        "| %s | %s |"
                            .formatted(limit.getKey(), Math.ceilDiv(limit.getValue(), MIB)))
                .filter(row -> !document.contains(row)))
        .as("rows that docs/memory.md lacks")
        .isEmpty();
    return total;
  }

  /** Reads a private constant, so that no class has to export its limits for this test. */
  private static long getConstant(String name) {
    int dotIndex = name.lastIndexOf('.');
    try {
      Field field =
          Class.forName("dev.fenceline." + name.substring(0, dotIndex))
              .getDeclaredField(name.substring(dotIndex + 1));
      field.setAccessible(true);
      return field.getLong(null);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot read the constant " + name, exception);
    }
  }

  private static long readMebibytes(String file, String prefix) {
    return MIB
        * Long.parseLong(
            Pattern.compile(prefix + "(\\d+)[mM]")
                .matcher(readFile(file))
                .results()
                .findFirst()
                .orElseThrow()
                .group(1));
  }

  private static String readFile(String name) {
    return contentOf(new File("..", name), StandardCharsets.UTF_8);
  }
}
