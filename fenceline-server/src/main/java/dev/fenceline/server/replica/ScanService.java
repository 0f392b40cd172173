package dev.fenceline.server.replica;

import dev.fenceline.consensus.Consensus;
import dev.fenceline.engine.ResourceScan;
import dev.fenceline.engine.StateMachine;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.SharedCapacity;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.InputFailures;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.runtime.TokenBucket;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.ReadReply;
import dev.fenceline.protocol.wire.Refusal;
import dev.fenceline.protocol.wire.ScanAnswer;
import dev.fenceline.protocol.wire.ScanRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Answers the pages of snapshots. Each passes the read barrier, and then runs in slices, for one
 * reader after another, within {@code scan_cpu_percent} of the event loop.
 */
final class ScanService {
  private static final int SLICE_MICROS = 250;

  /** Ends a slice on a clock that stands still during a task. */
  private static final int MAX_STEPS_PER_SLICE = 256;

  /** An idle replica saves up its share of this time, so that one listing runs at full speed. */
  private static final int BURST_SECONDS = 10;

  private static final int BYTES_PER_SCAN = 16 << 10;

  /** For the scans of all principals, at the barrier and in the queues. */
  private static final long MAX_WAITING_BYTES = 8 << 20;

  private static final long RESERVED_WAITING_BYTES = 1 << 20;

  private final Scheduler scheduler;
  private final Consensus consensus;
  private final ExecutionChain chain;
  private final BackgroundExecution background;
  private final ReadBarrier readBarrier;
  private final RestoreStatus restoreStatus;
  private final FileWithdrawals withdrawals;
  private final TokenBucket cpuMicros;
  private final long pauseNanos;
  private final Map<ReadKey, Scan> scans = new HashMap<>();

  /** The scans that have passed the barrier, by reader, in the order in which those are served. */
  private final LinkedHashMap<Principal, Deque<Scan>> queues = new LinkedHashMap<>();

  private final SharedCapacity<Principal> waitingBytes =
      new SharedCapacity<>(MAX_WAITING_BYTES, RESERVED_WAITING_BYTES);
  private boolean isSliceScheduled;

  ScanService(
      Environment environment,
      Consensus consensus,
      ExecutionChain chain,
      BackgroundExecution background,
      ReadBarrier readBarrier,
      RestoreStatus restoreStatus,
      FileWithdrawals withdrawals) {
    this.scheduler = environment.scheduler();
    this.consensus = consensus;
    this.chain = chain;
    this.background = background;
    this.readBarrier = readBarrier;
    this.restoreStatus = restoreStatus;
    this.withdrawals = withdrawals;
    long percent = environment.config().getSetting(Setting.SCAN_CPU_PERCENT);
    double microsPerSecond = percent * 10_000.0;
    this.cpuMicros = new TokenBucket(scheduler, microsPerSecond, microsPerSecond * BURST_SECONDS);
    this.pauseNanos = SLICE_MICROS * 1000L * 100 / percent;
  }

  void onScan(Connection connection, ScanRequest request) {
    Scan earlier = scans.get(new ReadKey(connection, request.getRequestId()));
    // A client repeats a scan until it has an answer.
    if (earlier != null) {
      earlier.isDigestOnly &= request.getDigestOnly();
      readBarrier.restartTimeout(earlier);
      return;
    }
    Scan scan = new Scan(connection, request);
    try {
      withdrawals.checkSelection(connection.getPeer(), request.getQuery().getSelection());
      ReadBarrier.checkCapacity(waitingBytes, connection.getPeer());
    } catch (RefusalException exception) {
      scan.sendRefusal(exception.getRefusal());
      return;
    }
    scan.retainScan();
    background.runWhenIdle(() -> startScan(scan));
  }

  private void startScan(Scan scan) {
    scan.releaseScan();
    if (consensus.isActive()) {
      scans.put(scan.key, scan);
      long startNanos = scheduler.getMonotonicNanos();
      readBarrier.addWaiter(scan, scan.byteCount);
      chargeTime(startNanos);
    } else {
      scan.sendRefusal(
          new RefusalException(ErrorCode.UNAVAILABLE, "the replica is recovering").getRefusal());
    }
  }

  private void scheduleSlice() {
    if (isSliceScheduled || queues.isEmpty()) {
      return;
    }
    isSliceScheduled = true;
    if (cpuMicros.hasTokens(1)) {
      scheduler.execute(() -> background.runWhenIdle(this::runSlice));
    } else {
      scheduler.schedule(
          pauseNanos,
          () -> {
            isSliceScheduled = false;
            scheduleSlice();
          });
    }
  }

  private void runSlice() {
    isSliceScheduled = false;
    StateMachine engine = chain.getEngine();
    long startNanos = scheduler.getMonotonicNanos();
    Map.Entry<Principal, Deque<Scan>> next = queues.pollFirstEntry();
    Deque<Scan> queue = next.getValue();
    if (queue.element().runSteps(engine, startNanos + SLICE_MICROS * 1000L)) {
      queue.remove().releaseScan();
    }
    if (!queue.isEmpty()) {
      queues.put(next.getKey(), queue);
    }
    chargeTime(startNanos);
    scheduleSlice();
  }

  private void chargeTime(long startNanos) {
    cpuMicros.takeTokens((int) ((scheduler.getMonotonicNanos() - startNanos) / 1000));
  }

  private final class Scan extends ReadBarrier.Waiter {
    private final ReadKey key;
    private final ResourceScan progress;
    private final boolean isBarrierOnly;
    private final int byteCount;
    private boolean isDigestOnly;

    Scan(Connection connection, ScanRequest request) {
      super(connection, waitingBytes);
      key = new ReadKey(connection, request.getRequestId());
      progress = new ResourceScan(request.getQuery());
      isBarrierOnly = request.getQuery().getTimestamp() == 0;
      byteCount = BYTES_PER_SCAN + 4 * request.getSerializedSize();
      isDigestOnly = request.getDigestOnly();
    }

    /** Counts the scan while it is not at the barrier, which has its own accounting. */
    void retainScan() {
      scans.put(key, this);
      waitingBytes.addUsage(connection.getPeer(), byteCount);
    }

    void releaseScan() {
      scans.remove(key, this);
      waitingBytes.addUsage(connection.getPeer(), -byteCount);
    }

    /** Returns whether the scan has ended. */
    boolean runSteps(StateMachine engine, long deadlineNanos) {
      try {
        for (int count = 0; connection.isConnected(); count++) {
          if (count == MAX_STEPS_PER_SLICE || scheduler.getMonotonicNanos() - deadlineNanos > 0) {
            return false;
          }
          ScanAnswer page = engine.runScanStep(progress);
          if (page != null) {
            sendPage(page);
            break;
          }
        }
      } catch (RefusalException exception) {
        sendRefusal(exception.getRefusal());
      } catch (RuntimeException exception) {
        InputFailures.handleFailure(connection, exception);
      }
      return true;
    }

    @Override
    StateMachine.Barrier createBarrier(StateMachine engine) throws RefusalException {
      restoreStatus.checkNotSuspended();
      return engine.createScanBarrier(connection.getPeer(), progress);
    }

    /** Later blocks do not change the page, so it is computed after the commit. */
    @Override
    void captureAnswer(StateMachine engine) {}

    @Override
    void onRemoved() {
      scans.remove(key, this);
    }

    @Override
    void sendAnswer() {
      // The followers' answers wait for the same block.
      consensus.expediteCommitProof();
      if (isBarrierOnly) {
        sendPage(ScanAnswer.getDefaultInstance());
      } else {
        retainScan();
        queues.computeIfAbsent(connection.getPeer(), _ -> new ArrayDeque<>()).add(this);
        scheduleSlice();
      }
    }

    @Override
    void sendRefusal(Refusal cause) {
      key.sendReply(ReadReply.newBuilder().setRefusal(cause));
    }

    private void sendPage(ScanAnswer page) {
      key.sendReply(
          ReadService.createReply(Answer.newBuilder().setScan(page).build(), isDigestOnly));
    }
  }
}
