package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.Consensus;
import dev.fenceline.engine.StateMachine;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.InputFailures;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.ReadReply;
import dev.fenceline.protocol.wire.ReadRequest;
import dev.fenceline.protocol.wire.Refusal;
import java.util.HashMap;
import java.util.Map;

/** Answers unordered reads after the read barrier. */
final class ReadService {
  private static final int BYTES_PER_READ = 512;

  /** A principal's further reads wait for the execution in its own time slice of the event loop. */
  private static final int MAX_DEFERRED_READS = 256;

  private final Consensus consensus;
  private final RestoreStatus restoreStatus;
  private final BackgroundExecution background;
  private final ReadBarrier readBarrier;
  private final Map<Principal, Integer> deferredReadCounts = new HashMap<>();

  ReadService(
      Consensus consensus,
      BackgroundExecution background,
      ReadBarrier readBarrier,
      RestoreStatus restoreStatus) {
    this.restoreStatus = restoreStatus;
    this.consensus = consensus;
    this.background = background;
    this.readBarrier = readBarrier;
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
    try {
      if (!consensus.isActive()) {
        throw new RefusalException(ErrorCode.UNAVAILABLE, "the replica is recovering");
      }
      readBarrier.checkCapacity(connection.getPeer());
    } catch (RefusalException exception) {
      sendReply(connection, request, ReadReply.newBuilder().setRefusal(exception.getRefusal()));
      return;
    }
    readBarrier.addWaiter(
        new WaitingRead(connection, request), BYTES_PER_READ + request.getSerializedSize());
  }

  private static void sendReply(
      Connection connection, ReadRequest request, ReadReply.Builder reply) {
    connection.send(
        Frame.newBuilder().setReadReply(reply.setRequestId(request.getRequestId())).build());
  }

  private final class WaitingRead extends ReadBarrier.Waiter {
    private final ReadRequest request;
    private final ReadReply.Builder reply = ReadReply.newBuilder();

    WaitingRead(Connection connection, ReadRequest request) {
      super(connection);
      this.request = request;
    }

    @Override
    StateMachine.Barrier createBarrier(StateMachine engine) throws RefusalException {
      restoreStatus.checkNotSuspended();
      return engine.createBarrier(connection.getPeer(), request.getQuery());
    }

    /** One block can clear the barriers of all waiting reads, so capacity is checked again. */
    @Override
    void captureAnswer(StateMachine engine) throws RefusalException {
      readBarrier.checkCapacity(connection.getPeer());
      ByteString answer =
          engine.answerQuery(connection.getPeer(), request.getQuery()).toByteString();
      reply.setAnswerDigest(Digests.computeDigest(Digests.Domain.ANSWER, answer));
      reply.setAnswer(request.getDigestOnly() ? ByteString.EMPTY : answer);
      readBarrier.chargeWaiter(this, reply.getAnswer().size());
    }

    @Override
    void sendRefusal(Refusal cause) {
      sendReply(connection, request, ReadReply.newBuilder().setRefusal(cause));
    }

    @Override
    void sendAnswer() {
      sendReply(connection, request, reply);
      // The followers' answers wait for the same block.
      consensus.expediteCommitProof();
    }
  }
}
