package dev.fenceline.client.stream;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.wire.ConsumerAcknowledgement;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Submit;
import dev.fenceline.protocol.wire.SubmitReply;
import java.util.List;

/** Tells a group how far its consumer has durably processed, so that the group can prune. */
final class Acknowledger {
  private static final long INTERVAL_MS = 5_000;

  /** Blocks that hold only maintenance results are acknowledged once there are this many. */
  private static final int MAX_MAINTENANCE_BLOCKS = 1024;

  private final StreamContext context;
  private final int group;

  private long durableSequence;
  private long durableEpoch;
  private long confirmedSequence;

  /** The last block with a result other than maintenance. */
  private long significantSequence;

  private long nextSendTimeMs;
  private long pendingSequence;
  private ByteString pendingDigest = ByteString.EMPTY;
  private int retryCount;

  Acknowledger(StreamContext context, int group, long startSequence) {
    this.context = context;
    this.group = group;
    // An earlier process may have stopped before it acknowledged its last blocks.
    this.significantSequence = startSequence;
    this.nextSendTimeMs =
        context.getTimeMs() + context.environment().random().nextLong(INTERVAL_MS);
  }

  void onBlock(StreamBlock block) {
    for (ByteString result : block.results()) {
      Result.KindCase kind = StreamBlock.getKind(result);
      if (kind != Result.KindCase.ACKNOWLEDGED && kind != Result.KindCase.WATERMARK) {
        significantSequence = block.receipt().getSequence();
        return;
      }
    }
  }

  void setDurableBlock(long epoch, long sequence) {
    if (sequence > durableSequence) {
      durableEpoch = epoch;
      durableSequence = sequence;
    }
  }

  /** Sends what is still unconfirmed, without waiting for the interval. */
  void sendNow(int leaderIndex) {
    nextSendTimeMs = context.getTimeMs();
    sendIfDue(leaderIndex);
  }

  /** Sends to the leader, and each retry to another replica, which forwards it. */
  void sendIfDue(int leaderIndex) {
    boolean isNeeded =
        Math.min(significantSequence, durableSequence) > confirmedSequence
            || durableSequence - confirmedSequence >= MAX_MAINTENANCE_BLOCKS;
    if (!isNeeded || context.getTimeMs() < nextSendTimeMs) {
      return;
    }
    nextSendTimeMs = context.getTimeMs() + INTERVAL_MS;
    Request request =
        Request.newBuilder()
            .setAcknowledge(
                ConsumerAcknowledgement.newBuilder()
                    .setEpoch(durableEpoch)
                    .setSequence(durableSequence))
            .build();
    Batches.Signed signed =
        Batches.signBatch(context.environment().keyring(), group, List.of(request));
    pendingSequence = durableSequence;
    pendingDigest = signed.digest();
    context
        .getConnection(group, (leaderIndex + retryCount) % Quorums.GROUP_SIZE)
        .send(Frame.newBuilder().setSubmit(Submit.newBuilder().setBatch(signed.batch())).build());
    retryCount = (retryCount + 1) % Quorums.GROUP_SIZE;
  }

  /** A false confirmation only delays pruning until the next significant block. */
  void onSubmitReply(SubmitReply reply) {
    if (!pendingDigest.isEmpty()
        && reply.getBatchDigest().equals(pendingDigest)
        && reply.getResultsCount() == 1
        && StreamBlock.getKind(reply.getResults(0).getResult()) == Result.KindCase.ACKNOWLEDGED) {
      confirmedSequence = pendingSequence;
      pendingDigest = ByteString.EMPTY;
      retryCount = 0;
    }
  }
}
