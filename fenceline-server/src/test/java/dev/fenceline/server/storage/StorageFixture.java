package dev.fenceline.server.storage;

import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.fenceline.consensus.ConsensusEncoding;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockData;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.server.storage.log.FileLog;
import dev.fenceline.server.storage.rocks.RocksStateStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Opens logs and stores whose callbacks run on the test's thread. */
public final class StorageFixture implements Executor {
  public static final ByteString CLUSTER_ID = ByteString.copyFromUtf8("0123456789abcdef");
  public static final Principal REPLICA = Principal.ofReplica(3, 5);
  public static final int SEGMENT_BYTES = 16 << 10;
  public static final byte[] BLOB_ROW_KEY = StateReader.createSequenceKey((byte) 3, 0);

  private static final List<ByteString> BLOCK_HASHES = new ArrayList<>(List.of(ByteString.EMPTY));

  public final List<Throwable> failures = new CopyOnWriteArrayList<>();

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

  public static DataDirectory formatDirectory(Path path) throws IOException {
    DataDirectory.format(path, CLUSTER_ID, REPLICA);
    return openDirectory(path);
  }

  public static DataDirectory openDirectory(Path path) throws IOException {
    return DataDirectory.open(path, CLUSTER_ID, REPLICA);
  }

  public static BytesValue createRecord(Random random, int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return BytesValue.of(ByteString.copyFrom(bytes));
  }

  /** Returns the block at {@code sequence} of one fixed chain. */
  public static LogRecord createBlockRecord(long sequence) {
    ByteString block = createBlock(sequence, getBlockHash(sequence - 1));
    return LogRecord.newBuilder()
        .setBlock(BlockData.newBuilder().setBlock(block))
        .setBlockDigest(ConsensusEncoding.computeBlockDigest(block))
        .build();
  }

  public static LogRecord createCertificateRecord(long epoch, long sequence) {
    LogRecord.Builder record = LogRecord.newBuilder();
    record
        .getPrepareCertificateBuilder()
        .getBlockBuilder()
        .setEpoch(epoch)
        .setSequence(sequence)
        .setHash(getBlockHash(sequence));
    return record.build();
  }

  public static synchronized ByteString getBlockHash(long sequence) {
    while (BLOCK_HASHES.size() <= sequence) {
      ByteString parentHash = BLOCK_HASHES.getLast();
      ByteString block = createBlock(BLOCK_HASHES.size(), parentHash);
      BLOCK_HASHES.add(
          ConsensusEncoding.computeBlockHash(
              parentHash, ConsensusEncoding.computeBlockDigest(block)));
    }
    return BLOCK_HASHES.get((int) sequence);
  }

  private static ByteString createBlock(long sequence, ByteString parentHash) {
    return Block.newBuilder()
        .setSequence(sequence)
        .setParentHash(parentHash)
        .build()
        .toByteString();
  }

  public static NavigableMap<Long, ByteString> replayLog(FileLog log) {
    NavigableMap<Long, ByteString> records = new TreeMap<>();
    log.replay(records::put);
    return records;
  }

  public static void copyTree(Path source, Path target) throws IOException {
    DurableFiles.deleteRecursively(target);
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(source.relativize(file)));
      }
    }
  }

  public static List<Path> findFiles(Path directory, String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }

  /** Returns bytes that no compression shrinks, so that a test knows the size of its files. */
  public static byte[] createRandomBytes(int byteCount) {
    byte[] bytes = new byte[byteCount];
    new Random(byteCount).nextBytes(bytes);
    return bytes;
  }

  /** Writes a row for which the next flush creates a blob file. */
  public static void writeBlobRow(Checkpoint.Writer writer) {
    writer.put(BLOB_ROW_KEY, createRandomBytes(4 << 20));
  }

  public static void flipBit(Path file, int offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offset] ^= 4;
    Files.write(file, content);
  }

  public FileLog openLog(DataDirectory data) throws IOException {
    return openLog(data, 0);
  }

  public FileLog openLog(DataDirectory data, int inlineSyncBytes) throws IOException {
    tasks.clear();
    return FileLog.open(
        data, new FileLog.Options(SEGMENT_BYTES, inlineSyncBytes), this, failures::add);
  }

  public RocksStateStore openStore(DataDirectory data, long flushIntervalMs) throws IOException {
    return RocksStateStore.open(
        data,
        new RocksStateStore.Options(1 << 20, flushIntervalMs, 0, 1, 0, 1 << 30, 0),
        this,
        failures::add);
  }

  public void syncLog(FileLog log) {
    AtomicBoolean isDurable = new AtomicBoolean();
    log.sync(() -> isDurable.set(true));
    runUntil(isDurable::get);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  public void runUntil(BooleanSupplier condition) {
    await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(1))
        .atMost(Duration.ofSeconds(60))
        .until(
            () -> {
              for (Runnable task; (task = tasks.poll()) != null; ) {
                task.run();
              }
              return condition.getAsBoolean();
            });
  }
}
