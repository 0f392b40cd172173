package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.Consensus;
import dev.fenceline.engine.StateMachine;
import dev.fenceline.engine.query.Barrier;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.SharedCapacity;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.InputFailures;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReadReply;
import dev.fenceline.protocol.wire.ReadRequest;
import dev.fenceline.protocol.wire.Refusal;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers unordered reads after the read barrier. */
final class ReadService {
  private static final int BYTES_PER_READ = 512;

  /** A principal's further reads wait for the execution in its own time slice of the event loop. */
  private static final int MAX_DEFERRED_READS = 256;

  /** For the reads of all principals at the read barrier. */
  private static final long MAX_WAITING_BYTES = 20 << 20;

  private static final long RESERVED_WAITING_BYTES = 1 << 20;

  /** A record of a history is parsed from its own result, even if its block is cached. */
  private static final long MIN_NANOS_PER_HISTORY_RECORD = 2_000;

  /** A resource is busy for this many blocks after a change. */
  private static final int BUSY_BLOCK_COUNT = 128;

  private final FileWithdrawals withdrawals;
  private final Consensus consensus;
  private final RestoreStatus restoreStatus;
  private final BackgroundExecution background;
  private final ReadBarrier readBarrier;
  private final StoredOutcomes storedOutcomes;
  private final Map<Principal, Integer> deferredReadCounts = new HashMap<>();

  /** The reads whose answer is not captured. */
  private final Map<ReadKey, WaitingRead> waitingReads = new HashMap<>();

  private final SharedCapacity<Principal> waitingBytes =
      new SharedCapacity<>(MAX_WAITING_BYTES, RESERVED_WAITING_BYTES);

  ReadService(
      Consensus consensus,
      BackgroundExecution background,
      ReadBarrier readBarrier,
      StoredOutcomes storedOutcomes,
      RestoreStatus restoreStatus,
      FileWithdrawals withdrawals) {
    this.withdrawals = withdrawals;
    this.restoreStatus = restoreStatus;
    this.consensus = consensus;
    this.background = background;
    this.readBarrier = readBarrier;
    this.storedOutcomes = storedOutcomes;
  }

  void onRead(Connection connection, ReadRequest request) {
    Principal reader = connection.getPeer();
    if (!background.isRunning()
        || deferredReadCounts.getOrDefault(reader, 0) >= MAX_DEFERRED_READS) {
      startRead(connection, request);
      return;
    }
    deferredReadCounts.merge(reader, 1, Integer::sum);
    background.runWhenIdle(
        () -> {
          deferredReadCounts.merge(reader, -1, Integer::sum);
          InputFailures.runFrameHandler(connection, () -> startRead(connection, request));
        });
  }

  private void startRead(Connection connection, ReadRequest request) {
    WaitingRead read = new WaitingRead(connection, request);
    WaitingRead earlier = waitingReads.get(read.key);
    // A client repeats a read until it has an answer.
    if (earlier != null && earlier.request.equals(request)) {
      readBarrier.restartTimeout(earlier);
      return;
    }
    try {
      if (!consensus.isActive()) {
        throw new RefusalException(ErrorCode.UNAVAILABLE, "the replica is recovering");
      }
      withdrawals.checkQuery(connection.getPeer(), request.getQuery());
      ReadBarrier.checkCapacity(waitingBytes, connection.getPeer());
    } catch (RefusalException exception) {
      read.sendRefusal(exception.getRefusal());
      return;
    }
    waitingReads.put(read.key, read);
    readBarrier.addWaiter(read, BYTES_PER_READ + request.getSerializedSize());
  }

  static ReadReply.Builder createReply(Answer message, boolean isDigestOnly) {
    ByteString answer = message.toByteString();
    return ReadReply.newBuilder()
        .setAnswerDigest(Digests.computeDigest(Digests.Domain.ANSWER, answer))
        .setAnswer(isDigestOnly ? ByteString.EMPTY : answer);
  }

  private final class WaitingRead extends ReadBarrier.Waiter {
    private final ReadKey key;
    private final ReadRequest request;
    private ReadReply.Builder reply = ReadReply.newBuilder();

    /** Set if the request asks for its certificate. */
    private @Nullable DecisionOutcome outcome;

    private int historyRecordCount;

    WaitingRead(Connection connection, ReadRequest request) {
      super(connection, waitingBytes);
      this.key = new ReadKey(connection, request.getRequestId());
      this.request = request;
    }

    /**
     * A lookup of an outcome reads one row, and a commit may be waiting for it. Deferred reads of a
     * busy resource would differ between the replicas, so the client would order them.
     */
    @Override
    ReadPacer.@Nullable Flow getFlow(StateMachine engine) {
      Query query = request.getQuery();
      long recentSequence = engine.getLastReceipt().getSequence() - BUSY_BLOCK_COUNT;
      return query.hasOutcome()
              || (query.hasResource()
                  && engine.isChangedAfter(query.getResource().getResource(), recentSequence))
          ? null
          : new ReadPacer.Flow(connection.getPeer(), query.getKindCase());
    }

    @Override
    long getMinCaptureNanos() {
      return historyRecordCount * MIN_NANOS_PER_HISTORY_RECORD;
    }

    @Override
    void onRemoved() {
      waitingReads.remove(key, this);
    }

    @Override
    Barrier createBarrier(StateMachine engine) throws RefusalException {
      restoreStatus.checkNotSuspended();
      return engine.createBarrier(connection.getPeer(), request.getQuery());
    }

    /** One block can clear the barriers of all waiting reads, so capacity is checked again. */
    @Override
    void captureAnswer(StateMachine engine) throws RefusalException {
      waitingReads.remove(key, this);
      ReadBarrier.checkCapacity(waitingBytes, connection.getPeer());
      Answer message = engine.answerQuery(connection.getPeer(), request.getQuery());
      if (request.getIncludeCertificate() && message.getOutcome().hasOutcome()) {
        outcome = message.getOutcome().getOutcome();
      }
      historyRecordCount = message.getHistory().getRecordsCount();
      reply = createReply(message, request.getDigestOnly());
      readBarrier.chargeWaiter(this, reply.getAnswer().size());
    }

    @Override
    void sendRefusal(Refusal cause) {
      key.sendReply(ReadReply.newBuilder().setRefusal(cause));
    }

    @Override
    void sendAnswer() {
      Certificate certificate =
          outcome == null
              ? null
              : storedOutcomes.findCertificate(
                  key.connection().getPeer(), request.getQuery().getOutcome(), outcome);
      if (certificate != null) {
        reply.setCertificate(certificate);
      }
      key.sendReply(reply);
      // The followers' answers wait for the same block.
      consensus.expediteCommitProof();
    }
  }
}
