package dev.fenceline.testkit.history;

import dev.fenceline.protocol.json.ExactIntegers;
import dev.fenceline.protocol.json.Json;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/**
 * Writes a history file, binary if its name ends in {@code .bin}, and otherwise JSON Lines, which
 * are compressed if it ends in {@code .gz}. Thread-safe. Background threads encode and compress
 * batches in parallel, and append them in submission order.
 */
public final class HistoryWriter implements Closeable {
  private static final int BATCH_CALL_COUNT = 64;
  private static final int MAX_PENDING_BATCH_COUNT = 512;

  private interface Content {
    void writeTo(CallWriter encoder) throws IOException;
  }

  private static final class FastGzipStream extends GZIPOutputStream {
    FastGzipStream(OutputStream target) throws IOException {
      super(target, 1 << 14);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }

  private final Path file;
  private final OutputStream output;
  private final boolean isCompressed;
  private final boolean isBinary;
  private final boolean isCompact;
  private final Semaphore batchPermits = new Semaphore(MAX_PENDING_BATCH_COUNT);
  private final Queue<ByteArrayOutputStream> idleBuffers = new ArrayBlockingQueue<>(16);
  private final ExecutorService encoders =
      Executors.newFixedThreadPool(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8),
          Thread.ofPlatform().name("history-", 0).daemon().factory());
  private CompletableFuture<Void> lastAppend = CompletableFuture.completedFuture(null);
  private List<Call> batch = new ArrayList<>();
  private long callCount;

  public HistoryWriter(Path file, HistoryHeader header) throws IOException {
    this.file = file;
    output = Files.newOutputStream(file);
    isCompressed = file.toString().endsWith(".gz");
    isBinary = file.toString().endsWith(BinaryCallWriter.FILE_SUFFIX);
    isCompact = header.isCompact();
    submitContent(encoder -> encoder.writeHeader(header));
  }

  public boolean isCompact() {
    return isCompact;
  }

  /** Queues a call. Blocks if the disk falls behind; {@link #close} reports a write failure. */
  public synchronized void writeCall(Call call) {
    batch.add(call);
    callCount++;
    if (batch.size() == BATCH_CALL_COUNT) {
      submitBatch();
    }
  }

  @Override
  public synchronized void close() throws IOException {
    submitBatch();
    long finalCallCount = callCount;
    submitContent(encoder -> encoder.writeFooter(finalCallCount));
    try (output;
        encoders) {
      lastAppend.join();
    } catch (CompletionException exception) {
      throw new IOException("cannot write " + file + ": " + exception.getMessage(), exception);
    }
  }

  private void submitBatch() {
    List<Call> calls = batch;
    batch = new ArrayList<>(BATCH_CALL_COUNT);
    submitContent(
        encoder -> {
          for (Call call : calls) {
            encoder.writeCall(call);
          }
        });
  }

  private void submitContent(Content content) {
    batchPermits.acquireUninterruptibly();
    lastAppend =
        lastAppend
            .thenAcceptBothAsync(
                CompletableFuture.supplyAsync(() -> encodeContent(content), encoders),
                (_, bytes) -> appendBytes(bytes),
                encoders)
            .whenComplete((_, _) -> batchPermits.release());
  }

  private ByteArrayOutputStream encodeContent(Content content) {
    ByteArrayOutputStream bytes =
        Objects.requireNonNullElseGet(idleBuffers.poll(), ByteArrayOutputStream::new);
    try (CallWriter writer = openWriter(bytes)) {
      content.writeTo(writer);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return bytes;
  }

  private CallWriter openWriter(OutputStream target) throws IOException {
    if (isBinary) {
      return new BinaryCallWriter(target, isCompact);
    }
    return new CallEncoder(
        ExactIntegers.wrapGenerator(
            Json.MAPPER.createGenerator(isCompressed ? new FastGzipStream(target) : target)),
        isCompact);
  }

  private void appendBytes(ByteArrayOutputStream bytes) {
    try {
      bytes.writeTo(output);
      bytes.reset();
      idleBuffers.offer(bytes);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
