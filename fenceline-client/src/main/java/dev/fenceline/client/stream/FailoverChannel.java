package dev.fenceline.client.stream;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.FailoverResult;
import dev.fenceline.protocol.wire.FailoverUpdate;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Refusal;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Submit;
import dev.fenceline.protocol.wire.SubmitReply;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Orders a consumer's failover updates. Use it only on the scheduler's thread. */
public final class FailoverChannel {
  private static final long RETRY_INTERVAL_MS = 700;

  /** Each send allows one verification for each replica, which bounds what a liar can cause. */
  private record PendingUpdate(
      int group, Frame frame, BitSet awaitedReplicas, CompletableFuture<FailoverResult> result) {}

  private final StreamContext context;
  private final Map<ByteString, PendingUpdate> updatesByDigest = new LinkedHashMap<>();

  FailoverChannel(StreamContext context) {
    this.context = context;
  }

  /**
   * Repeats {@code update} until the group has certified a result, or the caller has completed the
   * future. That fails with {@link RefusalException} if the result is a refusal.
   */
  public CompletableFuture<FailoverResult> submitUpdate(int group, FailoverUpdate update) {
    Batches.Signed signed =
        Batches.signBatch(
            context.environment().keyring(),
            group,
            List.of(Request.newBuilder().setFailover(update).build()),
            context.createRequestId());
    Frame frame =
        Frame.newBuilder().setSubmit(Submit.newBuilder().setBatch(signed.batch())).build();
    var pending = new PendingUpdate(group, frame, new BitSet(), new CompletableFuture<>());
    updatesByDigest.put(signed.digest(), pending);
    sendUpdate(signed.digest(), /* isBroadcast= */ false);
    return pending.result();
  }

  /** Takes a result from a verified stream, so that a leader cannot delay it by its reply. */
  void onStreamResult(FailoverResult result) {
    PendingUpdate pending = updatesByDigest.remove(result.getBatchDigest());
    if (pending != null) {
      pending.result().complete(result);
    }
  }

  void onConnected(Connection connection) {
    for (PendingUpdate pending : updatesByDigest.values()) {
      if (connection.getPeer().isReplicaOf(pending.group()) && !pending.result().isDone()) {
        connection.send(pending.frame());
      }
    }
  }

  void onSubmitReply(Principal replica, SubmitReply reply) {
    ByteString digest = reply.getBatchDigest();
    PendingUpdate pending = updatesByDigest.get(digest);
    if (pending == null
        || !replica.isReplicaOf(pending.group())
        || reply.getResultsCount() != 1
        || !pending.awaitedReplicas().get(replica.index())) {
      return;
    }
    pending.awaitedReplicas().clear(replica.index());
    Result result = context.verifyReply(pending.group(), reply);
    if (result.getFailover().getBatchDigest().equals(digest)) {
      onStreamResult(result.getFailover());
    } else if (result.getRefused().getBatchDigest().equals(digest)) {
      updatesByDigest.remove(digest);
      Refusal refusal = result.getRefused().getRefusal();
      pending
          .result()
          .completeExceptionally(
              new RefusalException(refusal.getCode(), Reason.fromRefusal(refusal)));
    }
  }

  /** Sends to the leader first. A retry goes to every replica, and followers forward it. */
  private void sendUpdate(ByteString digest, boolean isBroadcast) {
    PendingUpdate pending = updatesByDigest.get(digest);
    if (pending == null || pending.result().isDone()) {
      updatesByDigest.remove(digest);
      return;
    }
    pending.awaitedReplicas().set(0, Quorums.GROUP_SIZE);
    context.sendToLeader(pending.group(), pending.frame(), isBroadcast);
    context.schedule(RETRY_INTERVAL_MS, () -> sendUpdate(digest, /* isBroadcast= */ true));
  }
}
