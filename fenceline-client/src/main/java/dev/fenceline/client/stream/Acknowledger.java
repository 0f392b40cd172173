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
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a group how far its consumer has durably processed, so that the group can prune and can
 * detect an outdated store. Only a certified result confirms an acknowledgement.
 */
final class Acknowledger {
  private static final long INTERVAL_MS = 4_000;
  private static final long FIRST_RETRY_DELAY_MS = 1_000;
  private static final int MAX_PENDING_BATCHES = 16;

  /** Blocks that hold only maintenance results are acknowledged once there are this many. */
  static final int MAX_MAINTENANCE_BLOCKS = 1024;

  private final StreamContext context;
  private final int group;

  /** Keeps a replica from confirming a batch with the result of an earlier stream's. */
  private final long nonce;

  private long durableSequence;
  private long durableEpoch;
  private long sentSequence;
  private long confirmedSequence;
  private boolean hasConfirmation;

  /** The last block with a result other than maintenance. */
  private long significantSequence;

  /** The last block whose acknowledgement a zone move awaits. */
  private long urgentSequence;

  private long nextSendTimeMs;
  private long retryDelayMs = FIRST_RETRY_DELAY_MS;

  /** The digests of the unconfirmed batches, by their sequence. */
  private final NavigableMap<Long, ByteString> pendingDigests = new TreeMap<>();

  /** Each send allows one verification for each replica, which bounds what a liar can cause. */
  private final BitSet awaitedReplicas = new BitSet();

  private final NavigableMap<Long, CompletableFuture<Void>> confirmations = new TreeMap<>();

  Acknowledger(StreamContext context, int group, long startSequence) {
    this.context = context;
    this.group = group;
    this.nonce = context.createRequestId();
    // An earlier process may have stopped before it acknowledged its last blocks.
    this.significantSequence = startSequence;
    this.nextSendTimeMs = context.getTimeMs() + Math.floorMod(nonce, INTERVAL_MS);
  }

  /** Returns the sequence of the last acknowledgement that was sent, or 0. */
  long getSentSequence() {
    return sentSequence;
  }

  void onBlock(StreamBlock block) {
    if (block.hasZoneMoveResult()) {
      urgentSequence = block.receipt().getSequence();
    }
    if (!block.isMaintenance()) {
      significantSequence = block.receipt().getSequence();
    }
  }

  boolean isUrgent() {
    return confirmedSequence < urgentSequence;
  }

  void setDurableBlock(long epoch, long sequence) {
    if (sequence > durableSequence) {
      durableEpoch = epoch;
      durableSequence = sequence;
    }
  }

  /** Completes once the group has certified a durable {@code sequence}, or a later one. */
  CompletableFuture<Void> requestConfirmation(long sequence) {
    return hasConfirmation && sequence <= confirmedSequence
        ? CompletableFuture.completedFuture(null)
        : confirmations.computeIfAbsent(sequence, unused -> new CompletableFuture<>());
  }

  void failConfirmations(RuntimeException cause) {
    while (!confirmations.isEmpty()) {
      confirmations.pollFirstEntry().getValue().completeExceptionally(cause);
    }
  }

  boolean isAcknowledgementNeeded() {
    return Math.min(significantSequence, durableSequence) > confirmedSequence
        || durableSequence - confirmedSequence >= MAX_MAINTENANCE_BLOCKS
        || !confirmations.isEmpty();
  }

  /** Makes the next acknowledgement due, unless one awaits its reply. */
  void skipInterval() {
    if (pendingDigests.isEmpty()) {
      nextSendTimeMs = context.getTimeMs();
    }
  }

  /** Sends to the leader first. A retry goes to every replica, and followers forward it. */
  void sendIfDue() {
    if (!confirmations.isEmpty() || isUrgent()) {
      skipInterval();
    }
    if (context.getTimeMs() >= nextSendTimeMs) {
      sendIfNeeded(/* isBroadcast= */ !pendingDigests.isEmpty());
    }
  }

  void sendIfNeeded(boolean isBroadcast) {
    if (!isAcknowledgementNeeded()) {
      return;
    }
    nextSendTimeMs = context.getTimeMs() + retryDelayMs;
    retryDelayMs = Math.min(INTERVAL_MS, retryDelayMs * 2);
    Request request =
        Request.newBuilder()
            .setAcknowledge(
                ConsumerAcknowledgement.newBuilder()
                    .setEpoch(durableEpoch)
                    .setSequence(durableSequence))
            .build();
    Batches.Signed signed =
        Batches.signBatch(context.environment().keyring(), group, List.of(request), nonce);
    sentSequence = durableSequence;
    pendingDigests.put(durableSequence, signed.digest());
    if (pendingDigests.size() > MAX_PENDING_BATCHES) {
      pendingDigests.pollFirstEntry();
    }
    awaitedReplicas.set(0, Quorums.GROUP_SIZE);
    Frame frame =
        Frame.newBuilder().setSubmit(Submit.newBuilder().setBatch(signed.batch())).build();
    context.sendToLeader(group, frame, isBroadcast);
  }

  void onSubmitReply(int replicaIndex, SubmitReply reply) {
    long sequence =
        pendingDigests.entrySet().stream()
            .filter(pending -> pending.getValue().equals(reply.getBatchDigest()))
            .mapToLong(Map.Entry::getKey)
            .findFirst()
            .orElse(-1);
    if (sequence < 0 || reply.getResultsCount() != 1 || !awaitedReplicas.get(replicaIndex)) {
      return;
    }
    awaitedReplicas.clear(replicaIndex);
    Result result = context.verifyReply(group, reply);
    if (!result.getAcknowledged().getBatchDigest().equals(reply.getBatchDigest())) {
      return;
    }
    confirmedSequence = sequence;
    hasConfirmation = true;
    pendingDigests.headMap(sequence, true).clear();
    retryDelayMs = FIRST_RETRY_DELAY_MS;
    nextSendTimeMs = context.getTimeMs() + INTERVAL_MS;
    while (!confirmations.isEmpty() && confirmations.firstKey() <= sequence) {
      confirmations.pollFirstEntry().getValue().complete(null);
    }
  }
}
