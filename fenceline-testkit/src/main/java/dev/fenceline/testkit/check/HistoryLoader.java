package dev.fenceline.testkit.check;

import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.json.JsonFields;
import dev.fenceline.testkit.history.CallParser;
import dev.fenceline.testkit.history.HistoryHeader;
import dev.fenceline.testkit.history.HistoryReader;
import dev.fenceline.testkit.history.LineReader;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads each history on one thread, and parses and checks its lines on a pool. */
final class HistoryLoader implements AutoCloseable {
  private static final int BATCH_BYTES = 1 << 20;

  /** The checker ignores launches, since a commit line repeats what it needs of them. */
  private static final byte[] LAUNCH_PREFIX =
      "{\"type\":\"launch\"".getBytes(StandardCharsets.US_ASCII);

  private final HistoryIndex index;
  private final CheckReport report;
  private final ExecutorService parsers;
  private final Semaphore batchPermits;
  private final BlockingQueue<CallChecker> idleCheckers = new LinkedBlockingQueue<>();
  private final Supplier<CallChecker> checkerFactory;

  HistoryLoader(
      ClusterConfig config, HistoryIndex index, CheckReport report, CheckOptions options) {
    this.index = index;
    this.report = report;
    this.parsers = Executors.newFixedThreadPool(options.threadCount());
    this.batchPermits = new Semaphore(2 * options.threadCount());
    this.checkerFactory = () -> new CallChecker(config, index, report, options.signatureInterval());
  }

  void loadHistory(int historyIndex, Path file) throws IOException, InterruptedException {
    HistoryHeader header;
    try (HistoryReader reader = new HistoryReader(file)) {
      header = reader.getHeader();
    }
    var origin = new CallChecker.Origin(historyIndex, header);
    List<Future<Boolean>> batches = new ArrayList<>();
    try (LineReader reader = new LineReader(file)) {
      readLine(reader);
      long firstCallIndex = 0;
      for (List<byte[]> lines = readBatch(reader); !lines.isEmpty(); lines = readBatch(reader)) {
        batchPermits.acquire();
        batches.add(submitBatch(file, origin, firstCallIndex, lines));
        firstCallIndex += lines.size();
      }
    }
    boolean hasFooter = Tasks.awaitAll(batches).contains(true);
    index.addRun(header.runId(), hasFooter);
    if (!hasFooter) {
      report.addNote(
          file
              + " has no footer and may lack calls, so an outcome that no call asked for is not detected");
    }
  }

  @Override
  public void close() {
    parsers.close();
  }

  private static List<byte[]> readBatch(LineReader reader) throws IOException {
    List<byte[]> lines = new ArrayList<>();
    for (long byteCount = 0; byteCount < BATCH_BYTES; ) {
      byte[] line = readLine(reader);
      if (line == null || (!reader.isLineTerminated() && !isJson(line))) {
        break;
      }
      lines.add(line);
      byteCount += line.length;
    }
    return lines;
  }

  private static byte @Nullable [] readLine(LineReader reader) throws IOException {
    try {
      return reader.readLine();
    } catch (EOFException _) {
      return null;
    }
  }

  private static boolean isJson(byte[] line) {
    try {
      return Json.parseValue(line).isObject();
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  /** The result is whether the batch has the footer. */
  private Future<Boolean> submitBatch(
      Path file, CallChecker.Origin origin, long firstCallIndex, List<byte[]> lines) {
    return parsers.submit(
        () -> {
          CallChecker checker = Objects.requireNonNullElseGet(idleCheckers.poll(), checkerFactory);
          boolean hasFooter = false;
          long callIndex = firstCallIndex;
          try {
            for (byte[] line : lines) {
              hasFooter |= checkLine(checker, origin, line);
              callIndex++;
            }
            report.addCount(CheckReport.Counter.CALLS, lines.size() - (hasFooter ? 1 : 0));
            return hasFooter;
          } catch (IllegalArgumentException exception) {
            throw new IOException(
                "%s, non-blank line %d: %s".formatted(file, callIndex + 2, exception.getMessage()),
                exception);
          } finally {
            idleCheckers.add(checker);
            batchPermits.release();
          }
        });
  }

  private static boolean checkLine(CallChecker checker, CallChecker.Origin origin, byte[] line) {
    int length = LAUNCH_PREFIX.length;
    if (line.length > length && Arrays.equals(line, 0, length, LAUNCH_PREFIX, 0, length)) {
      return false;
    }
    JsonFields fields = new JsonFields(Json.parseValue(line));
    if (fields.getText("type").equals("footer")) {
      return true;
    }
    checker.checkCall(origin, CallParser.parseCall(fields));
    return false;
  }
}
