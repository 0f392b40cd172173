package dev.fenceline.server.replica;

import dev.fenceline.consensus.Consensus;
import dev.fenceline.engine.StateMachine;
import dev.fenceline.engine.query.Barrier;
import dev.fenceline.engine.query.ResourceScan;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.SharedCapacity;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.InputFailures;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.ReadReply;
import dev.fenceline.protocol.wire.Refusal;
import dev.fenceline.protocol.wire.ScanAnswer;
import dev.fenceline.protocol.wire.ScanRequest;
import java.util.HashMap;
import java.util.Map;

/** Answers the pages of snapshots. Each passes the read barrier, and then the {@link ScanQueue}. */
final class ScanService {
  private static final int BYTES_PER_SCAN = 16 << 10;

  /** For the scans of all principals, at the barrier and in the queues. */
  private static final long MAX_WAITING_BYTES = 8 << 20;

  private static final long RESERVED_WAITING_BYTES = 1 << 20;

  private final Consensus consensus;
  private final ExecutionChain chain;
  private final BackgroundExecution background;
  private final ReadBarrier readBarrier;
  private final RestoreStatus restoreStatus;
  private final FileWithdrawals withdrawals;
  private final ScanQueue queue;
  private final Map<ReadKey, Scan> scans = new HashMap<>();
  private final SharedCapacity<Principal> waitingBytes =
      new SharedCapacity<>(MAX_WAITING_BYTES, RESERVED_WAITING_BYTES);

  ScanService(
      Environment environment,
      Consensus consensus,
      ExecutionChain chain,
      BackgroundExecution background,
      ReadBarrier readBarrier,
      RestoreStatus restoreStatus,
      FileWithdrawals withdrawals) {
    this.consensus = consensus;
    this.chain = chain;
    this.background = background;
    this.readBarrier = readBarrier;
    this.restoreStatus = restoreStatus;
    this.withdrawals = withdrawals;
    this.queue =
        new ScanQueue(
            environment.scheduler(),
            this::runWhenIdle,
            environment.config().getSetting(Setting.SCAN_CPU_PERCENT));
  }

  void onScan(Connection connection, ScanRequest request) {
    Scan earlier = scans.get(new ReadKey(connection, request.getRequestId()));
    if (!request.hasQuery()) {
      if (earlier != null) {
        earlier.isCancelled = true;
      }
      return;
    }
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
    runWhenIdle(() -> InputFailures.runFrameHandler(connection, () -> startScan(scan)));
  }

  private void startScan(Scan scan) {
    scan.releaseScan();
    if (consensus.isActive()) {
      scans.put(scan.key, scan);
      queue.runCharged(() -> readBarrier.addWaiter(scan, scan.byteCount));
    } else {
      scan.sendRefusal(
          new RefusalException(ErrorCode.UNAVAILABLE, "the replica is recovering").getRefusal());
    }
  }

  /** Collects the output of a finished execution first, so that no scan is charged for it. */
  private void runWhenIdle(Runnable task) {
    background.runWhenIdle(
        () -> {
          chain.awaitExecution();
          task.run();
        });
  }

  private final class Scan extends ReadBarrier.Waiter implements ScanQueue.Job {
    private final ReadKey key;
    private final ResourceScan progress;
    private final boolean isBarrierOnly;
    private final int byteCount;
    private boolean isDigestOnly;
    private boolean isCancelled;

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

    @Override
    public long getByteCount() {
      return progress.getByteCount();
    }

    @Override
    public boolean runStep() {
      try {
        if (!isCancelled && connection.isConnected()) {
          ScanAnswer page = chain.getEngine().runScanStep(progress);
          if (page == null) {
            return false;
          }
          sendPage(page);
        }
      } catch (RefusalException exception) {
        sendRefusal(exception.getRefusal());
      } catch (RuntimeException exception) {
        InputFailures.handleFailure(connection, exception);
      }
      releaseScan();
      return true;
    }

    @Override
    Barrier createBarrier(StateMachine engine) throws RefusalException {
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
        queue.addJob(connection.getPeer(), this);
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
