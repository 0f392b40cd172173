package dev.fenceline.testkit.check;

import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.testkit.history.Call;
import dev.fenceline.testkit.history.HistoryReader;
import dev.fenceline.testkit.history.HistoryRecordBytes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Reads each history on one thread, and parses and checks its lines on a pool. */
final class HistoryLoader implements AutoCloseable {
  private static final int BATCH_BYTES = 1 << 20;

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
    try (HistoryReader reader = new HistoryReader(file)) {
      var origin = new CallChecker.Origin(historyIndex, reader.getHeader());
      List<Future<Integer>> batches = new ArrayList<>();
      for (var entries = readBatch(reader); !entries.isEmpty(); entries = readBatch(reader)) {
        batchPermits.acquire();
        batches.add(submitBatch(reader, origin, entries));
      }
      Tasks.awaitAll(batches).forEach(count -> report.addCount(CheckReport.Counter.CALLS, count));
      index.addRun(reader.getHeader().runId(), reader.hasFooter());
      if (!reader.hasFooter()) {
        report.addNote(
            file
                + " has no footer and may lack calls, so an outcome that no call asked for is not detected");
      }
    }
  }

  @Override
  public void close() {
    parsers.close();
  }

  private static List<HistoryRecordBytes> readBatch(HistoryReader reader) throws IOException {
    List<HistoryRecordBytes> entries = new ArrayList<>();
    for (long byteCount = 0; byteCount < BATCH_BYTES; ) {
      HistoryRecordBytes entry = reader.readCallRecord();
      if (entry == null) {
        break;
      }
      entries.add(entry);
      byteCount += entry.content().length;
    }
    return entries;
  }

  /** The result is the number of calls in the batch. */
  private Future<Integer> submitBatch(
      HistoryReader reader, CallChecker.Origin origin, List<HistoryRecordBytes> entries) {
    return parsers.submit(
        () -> {
          CallChecker checker = Objects.requireNonNullElseGet(idleCheckers.poll(), checkerFactory);
          try {
            for (HistoryRecordBytes entry : entries) {
              checkRecord(checker, origin, reader, entry);
            }
            return entries.size();
          } finally {
            idleCheckers.add(checker);
            batchPermits.release();
          }
        });
  }

  /** Ignores a launch, since a commit record repeats what the checker needs of it. */
  private void checkRecord(
      CallChecker checker,
      CallChecker.Origin origin,
      HistoryReader reader,
      HistoryRecordBytes entry)
      throws IOException {
    try {
      if (!reader.isLaunch(entry)) {
        Call call = reader.parseCall(entry);
        checker.checkCall(origin, call);
        index.addCallEnd(reader.getHeader(), call.span().endNanos());
      }
    } catch (IllegalArgumentException exception) {
      throw reader.createError(entry, exception);
    }
  }
}
