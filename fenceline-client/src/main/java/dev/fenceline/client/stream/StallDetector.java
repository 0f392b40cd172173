package dev.fenceline.client.stream;

import dev.fenceline.client.delivery.DeliveryStatus;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.runtime.ConnectionFailures;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures a subscription's lag, and logs and names the cause of a stall. Any thread may call
 * {@link #getStatus}; the other methods run on the scheduler's.
 */
final class StallDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(StallDetector.class);

  /** Head polls ask each replica at least every 3 s. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration MAX_LAG = Duration.ofSeconds(30);

  /** Another process shows only in some polls, so its report lasts this long. */
  private static final Duration CONFLICT_DURATION = Duration.ofMinutes(1);

  private enum Stall {
    NONE,
    NO_CONNECTION,
    NO_QUORUM,
    NO_SOURCE,
    BLOCKED_HANDLER,
    UNSETTLED,
    BACKLOG,
    SECOND_PROCESS
  }

  private final Environment environment;
  private final int group;
  private final SettlementWait settlement = new SettlementWait();

  /** When each replica last reported that it votes. */
  private final long[] reportNanos = new long[Quorums.GROUP_SIZE];

  /** The fifth latest of {@link #reportNanos}. */
  private long quorumNanos;

  /** The proven head at {@link #targetNanos}, which the handler has yet to reach. */
  private long targetSequence;

  private long targetNanos;
  private long handledSequence;
  private long progressNanos;
  private long conflictEndNanos;
  private Stall stall = Stall.NONE;

  /** The handler has processed the head that a quorum reported at this time. */
  private volatile long currentNanos;

  private volatile @Nullable String cause;
  private volatile OptionalInt awaitedGroup = OptionalInt.empty();

  StallDetector(Environment environment, int group) {
    this.environment = environment;
    this.group = group;
    long nowNanos = getNowNanos();
    Arrays.fill(reportNanos, nowNanos);
    quorumNanos = nowNanos;
    targetNanos = nowNanos;
    progressNanos = nowNanos;
    conflictEndNanos = nowNanos;
    currentNanos = nowNanos;
  }

  DeliveryStatus getStatus() {
    long sinceNanos = currentNanos;
    return new DeliveryStatus(
        Duration.ofNanos(getNowNanos() - sinceNanos), Optional.ofNullable(cause), awaitedGroup);
  }

  void recordVotingReplica(int replicaIndex, ReplicaStatus status) {
    settlement.addStatus(replicaIndex, status, getNowNanos());
    reportNanos[replicaIndex] = getNowNanos();
    long[] sorted = reportNanos.clone();
    Arrays.sort(sorted);
    quorumNanos = sorted[Quorums.GROUP_SIZE - Quorums.QUORUM];
  }

  boolean isSettlementDelayed() {
    return settlement.computeWaitNanos() > 0;
  }

  void recordSecondProcess() {
    conflictEndNanos = getNowNanos() + CONFLICT_DURATION.toNanos();
  }

  /** Takes the last blocks that are proven, received, and processed by the handler. */
  void checkProgress(long headSequence, long receivedSequence, long newHandledSequence) {
    long nowNanos = getNowNanos();
    if (newHandledSequence != handledSequence || newHandledSequence >= headSequence) {
      progressNanos = nowNanos;
    }
    handledSequence = newHandledSequence;
    settlement.discardReportsBefore(nowNanos - STALL_TIMEOUT.toNanos());
    // A restore lowers the head.
    if (handledSequence >= Math.min(targetSequence, headSequence)) {
      currentNanos =
          (handledSequence >= headSequence ? quorumNanos : targetNanos)
              - settlement.computeWaitNanos();
      targetSequence = headSequence;
      targetNanos = quorumNanos;
    }
    Stall previous = stall;
    stall = classifyStall(nowNanos, receivedSequence);
    awaitedGroup = stall == Stall.UNSETTLED ? settlement.findAwaitedGroup() : OptionalInt.empty();
    cause = describeStall();
    if (stall != previous && stall == Stall.NONE) {
      LOGGER.info("Delivery of group={} has resumed", group);
    } else if (stall != previous) {
      LOGGER.warn("Delivery of group={} is stalled: {}", group, cause);
    }
  }

  private Stall classifyStall(long nowNanos, long receivedSequence) {
    if (nowNanos - quorumNanos >= STALL_TIMEOUT.toNanos()) {
      return ConnectionFailures.collectFailures(environment, group).preventsQuorum()
          ? Stall.NO_CONNECTION
          : Stall.NO_QUORUM;
    }
    if (nowNanos - progressNanos >= STALL_TIMEOUT.toNanos()) {
      return receivedSequence > handledSequence ? Stall.BLOCKED_HANDLER : Stall.NO_SOURCE;
    }
    if (settlement.computeWaitNanos() >= STALL_TIMEOUT.toNanos()) {
      return Stall.UNSETTLED;
    }
    if (nowNanos - currentNanos >= MAX_LAG.toNanos()) {
      return Stall.BACKLOG;
    }
    return nowNanos - conflictEndNanos < 0 ? Stall.SECOND_PROCESS : Stall.NONE;
  }

  private @Nullable String describeStall() {
    return switch (stall) {
      case NONE -> null;
      case NO_CONNECTION ->
          "no connection to a quorum: "
              + ConnectionFailures.collectFailures(environment, group).formatCauses();
      case NO_QUORUM ->
          "fewer than 5 replicas have reported within %d s that they vote, so this process is partitioned from the group or the group has no quorum"
              .formatted(STALL_TIMEOUT.toSeconds());
      case NO_SOURCE -> "no replica has sent the block with sequence=" + (handledSequence + 1);
      case BLOCKED_HANDLER ->
          "the handler has not processed the block with sequence=" + (handledSequence + 1);
      case UNSETTLED ->
          "a reservation waits for %s, and later commits on its resources wait for the reservation"
              .formatted(
                  awaitedGroup.isPresent() ? "group=" + awaitedGroup.getAsInt() : "its verdict");
      case BACKLOG -> "it has not been current for over %d s".formatted(MAX_LAG.toSeconds());
      case SECOND_PROCESS ->
          "another process acknowledges blocks as %s; stop one of them"
              .formatted(environment.keyring().getPrincipal());
    };
  }

  private long getNowNanos() {
    return environment.scheduler().getMonotonicNanos();
  }
}
