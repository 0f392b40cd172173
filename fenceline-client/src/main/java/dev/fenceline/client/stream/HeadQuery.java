package dev.fenceline.client.stream;

import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.runtime.ConnectionFailures;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Finds a proven block at or after those that its {@link HeadKind} selects. */
final class HeadQuery implements HeadTracker.Listener {
  // Most reservations settle within milliseconds, so the interval starts short and then doubles.
  private static final long MIN_POLL_INTERVAL_MS = 50;
  private static final long MAX_POLL_INTERVAL_MS = 500;

  private final StreamContext context;
  private final int group;
  private final HeadKind kind;
  private final long startMs;
  private final Duration timeout;
  private final CompletableFuture<Position> result;
  private final HeadTracker heads;

  /** The first report of each replica. Any 5 of them bound the certified blocks. */
  private final Map<Integer, Long> executedSequences = new TreeMap<>();

  private final Map<Integer, SettlementBarrier> barriers = new TreeMap<>();

  private Position highestHead;

  HeadQuery(
      StreamContext context,
      int group,
      HeadKind kind,
      Duration timeout,
      CompletableFuture<Position> result) {
    this.context = context;
    this.group = group;
    this.kind = kind;
    this.startMs = context.getTimeMs();
    this.timeout = timeout;
    this.result = result;
    this.heads = new HeadTracker(context, group, this);
    this.highestHead = Position.createStart(group);
  }

  int getGroup() {
    return group;
  }

  HeadTracker getHeads() {
    return heads;
  }

  boolean isDone() {
    return result.isDone();
  }

  void failQuery(DeliveryException.Code code, String message) {
    result.completeExceptionally(new DeliveryException(code, group, message));
  }

  void pollUntilDone() {
    if (Duration.ofMillis(context.getTimeMs() - startMs).compareTo(timeout) >= 0) {
      failQuery(DeliveryException.Code.UNAVAILABLE, describeTimeout());
    }
    if (!isDone()) {
      heads.pollHeads();
      long intervalMs = Math.max(MIN_POLL_INTERVAL_MS, context.getTimeMs() - startMs);
      context.schedule(Math.min(intervalMs, MAX_POLL_INTERVAL_MS), this::pollUntilDone);
    }
  }

  private String describeTimeout() {
    var failures = ConnectionFailures.collectFailures(context.environment(), group);
    if (failures.preventsQuorum()) {
      return "no connection to a quorum: " + failures.formatCauses();
    }
    return executedSequences.size() >= Quorums.QUORUM && needsSettlement()
        ? "an earlier reservation or commit is not settled within the timeout; the status page lists the waiting reservations"
        : "no 5 active replicas reported the head within the timeout";
  }

  @Override
  public boolean needsSettlement() {
    return kind == HeadKind.APPLIED;
  }

  @Override
  public void onActiveStatus(int replicaIndex, ReplicaStatus status, Position head) {
    if (context.forkDetector().isForked(group)) {
      failQuery(DeliveryException.Code.GROUP_DISTRUSTED, "the group has forked");
    }
    if (status.hasPendingRestore() && !context.getHead(group).getIsSuspended()) {
      // If the replica is honest, the group's next block proves the restore.
      return;
    }
    executedSequences.putIfAbsent(replicaIndex, status.getExecutedSequence());
    // Only a head of an abandoned restore has a later epoch than the group's.
    if (head.isAfter(highestHead) || highestHead.getEpoch() > context.getHead(group).getEpoch()) {
      boolean keepsProof = kind == HeadKind.CERTIFIED_OR_SUSPENDED && head.getSequence() > 0;
      highestHead = keepsProof ? Position.parseProof(status.getHead().toByteArray()) : head;
    }
    barriers
        .computeIfAbsent(replicaIndex, unused -> new SettlementBarrier(status.getSettlement()))
        .addReport(status.getSettlement(), highestHead);
    long coveredCount =
        executedSequences.values().stream()
            .filter(sequence -> sequence <= highestHead.getSequence())
            .count();
    if (coveredCount < Quorums.QUORUM) {
      return;
    }
    if (context.getHead(group).getIsSuspended() && kind != HeadKind.CERTIFIED_OR_SUSPENDED) {
      // Later blocks will reinstate effects that were delivered before the restore.
      failQuery(DeliveryException.Code.RESTORE_PENDING, Restores.describeSuspension(group));
    } else if (!needsSettlement()
        || barriers.values().stream().filter(barrier -> barrier.isPassedAt(highestHead)).count()
            >= Quorums.QUORUM) {
      result.complete(highestHead);
    }
  }
}
