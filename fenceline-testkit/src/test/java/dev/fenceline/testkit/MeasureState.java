package dev.fenceline.testkit;

import com.google.protobuf.ByteString;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.engine.Engine;
import dev.fenceline.engine.block.BlockInput;
import dev.fenceline.engine.block.BlockOutput;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.batch.RequiredParts;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.CommitRequest;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.server.storage.DataDirectory;
import dev.fenceline.server.storage.rocks.RocksStateStore;
import dev.fenceline.testkit.workload.DecisionSource;
import dev.fenceline.testkit.workload.PlannedDecision;
import dev.fenceline.testkit.workload.ProfileOptions;
import dev.fenceline.testkit.workload.ProfileWorkload;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/**
 * Executes the port mix on one replica's engine and RocksDB store, without consensus or a log, and
 * reports the size of the state. See docs/storage.md.
 */
public final class MeasureState {
  private static final int DECISIONS_PER_SECOND = 1000;
  private static final int DECISIONS_PER_BLOCK = 20;
  private static final int COMMITS_PER_REPORT = 100_000;
  private static final long START_TIME_MS = 1_800_000_000_000L;
  private static final long DAY_SECONDS = 86_400;
  private static final Principal REPLICA = Principal.ofReplica(0, 0);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final ClusterConfig config = createConfig();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Path outputDirectory;
  private final DataDirectory data;
  private final DecisionSource source;
  private final boolean hasFutureLeases;
  private RocksStateStore store;
  private Engine engine;
  private Long leaseOffsetSeconds;
  private long attemptCount;
  private long commitCount;
  private long executionCpuNanos;

  private MeasureState(Path outputDirectory, boolean hasFutureLeases) throws IOException {
    this.outputDirectory = outputDirectory;
    this.hasFutureLeases = hasFutureLeases;
    DataDirectory.format(outputDirectory, config.clusterId(), REPLICA);
    data = DataDirectory.open(outputDirectory, config.clusterId(), REPLICA);
    var options = ProfileOptions.createPort(DECISIONS_PER_SECOND, 7 * DAY_SECONDS, 1);
    source = new ProfileWorkload(config, options, "state").openAllSources(START_TIME_MS / 1000);
    openState();
  }

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 3 || !List.of("past", "future").contains(arguments[1])) {
      System.err.println("Usage: MeasureState NEW_DIRECTORY past|future SECONDS");
      System.exit(2);
    }
    long deadlineNanos = System.nanoTime() + Long.parseLong(arguments[2]) * 1_000_000_000L;
    var measurement = new MeasureState(Path.of(arguments[0]), arguments[1].equals("future"));
    while (System.nanoTime() - deadlineNanos < 0) {
      measurement.measureInterval();
    }
    measurement.store.close();
  }

  private static ClusterConfig createConfig() {
    var layout = ClusterLayout.createLocal(1, 2, 1, 1, 16_000);
    ByteString clusterId = ByteString.copyFromUtf8("0123456789abcdef");
    return new ClusterConfig(clusterId, "", 1, layout.members(), layout.terminals(), Map.of());
  }

  private void openState() throws IOException {
    var options =
        new RocksStateStore.Options(
            config.getSetting(Setting.ROCKSDB_CACHE_BYTES),
            config.getSetting(Setting.STATE_FLUSH_INTERVAL_MS),
            config.getSetting(Setting.MIN_FREE_DISK_BYTES),
            1,
            0,
            Runtime.getRuntime().maxMemory(),
            REPLICA.index());
    store =
        RocksStateStore.open(
            data,
            options,
            tasks::add,
            failure -> {
              failure.printStackTrace();
              Runtime.getRuntime().halt(1);
            });
    var verifier = new CertificateVerifier(config, new DigestKeyring(REPLICA));
    engine = new Engine(config, 0, verifier, store, 0);
  }

  /** Executes COMMITS_PER_REPORT commits and prints a row. Reopens the state at powers of two. */
  private void measureInterval() throws IOException {
    long firstCommitCount = commitCount;
    long reportIndex = commitCount / COMMITS_PER_REPORT + 1;
    executionCpuNanos = 0;
    boolean isCheckpoint = false;
    while (!isCheckpoint || commitCount < reportIndex * COMMITS_PER_REPORT) {
      isCheckpoint = executeBlock();
      if (attemptCount > 2 * commitCount + 1000) {
        throw new IllegalStateException("commits=" + commitCount + " of attempts=" + attemptCount);
      }
    }
    store.flushCheckpoints();
    runTasks();
    List<File> files;
    try (Stream<Path> paths = Files.list(outputDirectory)) {
      files = paths.map(Path::toFile).flatMap(MeasureState::listFiles).toList();
    }
    long byteCount = files.stream().mapToLong(File::length).sum();
    System.out.printf(
        "attempts=%d commits=%d mb=%d bytes_per_commit=%d files=%d cpu_us_per_commit=%.1f %s",
        attemptCount,
        commitCount,
        byteCount / 1_000_000,
        byteCount / commitCount,
        files.size(),
        executionCpuNanos / 1e3 / (commitCount - firstCommitCount),
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith("VmRSS"))
            .findFirst()
            .orElseThrow()
            .replaceAll("\\s+", ""));
    if (Long.bitCount(reportIndex) == 1) {
      store.close();
      tasks.clear();
      long startNanos = System.nanoTime();
      openState();
      System.out.printf(" reopen_ms=%d", (System.nanoTime() - startNanos) / 1_000_000);
    }
    System.out.println();
  }

  /** Tolerates files that a concurrent compaction deletes, unlike Files.walk. */
  private static Stream<File> listFiles(File file) {
    File[] children = file.listFiles();
    return children == null
        ? Stream.of(file)
        : Stream.of(children).flatMap(MeasureState::listFiles);
  }

  /** Returns whether the block produced a checkpoint. */
  private boolean executeBlock() {
    long timeMs = START_TIME_MS + attemptCount * 1000 / DECISIONS_PER_SECOND;
    Map<ByteString, byte[]> partsByDigest = new HashMap<>();
    List<Request> requests = new ArrayList<>();
    while (requests.size() < DECISIONS_PER_BLOCK) {
      PlannedDecision decision = source.readDecision();
      if (decision.action() == PlannedDecision.Action.COMMIT) {
        requests.add(createCommit(decision, timeMs, partsByDigest));
      }
    }
    var keyring = new DigestKeyring(Principal.ofCoordinator(0));
    var batch = ParsedBatch.parseBatch(config, 0, Batches.signBatch(keyring, 0, requests).batch());
    RequiredParts required = batch.listRequiredParts(1);
    List<byte[]> parts = new ArrayList<>();
    for (int index = 0; index < required.getCount(); index++) {
      parts.add(partsByDigest.get(required.getDigest(index)));
    }
    long sequence = engine.getLastReceipt().getSequence() + 1;
    var block = new BlockInput(sequence, 1, timeMs, ByteString.EMPTY, List.of(batch), parts);
    long startCpuNanos = THREADS.getCurrentThreadCpuTime();
    BlockOutput output = engine.executeBlock(block);
    executionCpuNanos += THREADS.getCurrentThreadCpuTime() - startCpuNanos;
    commitCount += output.committedDecisionCount();
    if (output.checkpoint() != null) {
      store.storeCheckpoint(
          output.checkpoint(),
          view -> {
            engine.onCheckpointStored(sequence);
            view.close();
          });
    }
    runTasks();
    return output.checkpoint() != null;
  }

  private void runTasks() {
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      task.run();
    }
  }

  private Request createCommit(
      PlannedDecision decision, long timeMs, Map<ByteString, byte[]> partsByDigest) {
    Attempt.Builder attempt = Attempt.newBuilder().setNonce(attemptCount++).setIsLast(true);
    attempt
        .getDecisionBuilder()
        .setHome(decision.home())
        .setDate(timeMs / 1000 / DAY_SECONDS * DAY_SECONDS)
        .setName(decision.name());
    attempt.addFencesBuilder().setGroup(0).setEpoch(1).setExpiryMs(timeMs + 2000);
    for (var branch : decision.branches()) {
      byte[] part = PartCodec.encodePart(branch.effects().stream().map(this::shiftLease).toList());
      ByteString digest = Digests.computeDigest(Digests.Domain.PART, part);
      partsByDigest.put(digest, part);
      attempt.addCandidatesBuilder().addPartsBuilder().setGroup(0).setDigest(digest);
    }
    return Request.newBuilder()
        .setCommit(CommitRequest.newBuilder().setAttempt(attempt.build().toByteString()))
        .build();
  }

  /** With hasFutureLeases, shifts all leases so that the first starts 28 days after the run. */
  private Effect shiftLease(Effect effect) {
    if (hasFutureLeases && effect instanceof Effect.AcquireLease lease) {
      long offset = getLeaseOffset(lease.start());
      return new Effect.AcquireLease(
          lease.resource(), lease.start() + offset, lease.end() + offset, lease.holder());
    }
    if (hasFutureLeases && effect instanceof Effect.ReleaseLease lease) {
      long offset = getLeaseOffset(lease.start());
      return new Effect.ReleaseLease(lease.resource(), lease.start() + offset, lease.holder());
    }
    return effect;
  }

  private long getLeaseOffset(long leaseStart) {
    if (leaseOffsetSeconds == null) {
      leaseOffsetSeconds = START_TIME_MS / 1000 + 28 * DAY_SECONDS - leaseStart;
    }
    return leaseOffsetSeconds;
  }
}
