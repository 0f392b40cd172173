package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.StateMachine.Reservation;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.ParsedAttempt;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a replica asks one other group about which attempts, and which of its replicas. One
 * batch is outstanding at a time, so the requests follow the speed of that group. Silence backs off
 * the whole group; an answer that settles nothing backs off only its attempts. See
 * journal/resolver-flow-control.md.
 */
final class ResolveWindow {
  /** The limit of a batch that follows an unanswered one. */
  static final int SAMPLE_REQUEST_COUNT = 4;

  /** The first timeout for a group with which this one shares a terminal. */
  static final long NEIGHBOR_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  /** Each timeout costs a handshake, and a slow hot group gets those of all other groups. */
  static final long REMOTE_TIMEOUT_NANOS = 4 * NEIGHBOR_TIMEOUT_NANOS;

  /** For the leader. Each step from the leader adds this to it, and to the maximum interval. */
  static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** Between the leader's requests for one attempt. */
  static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The last request for an attempt. Once it is answered, the next is due at {@code dueNanos}. */
  private record SentRequest(
      ParsedAttempt attempt, ByteString batchDigest, int replicaIndex, long dueNanos) {}

  private final int leaderDistance;

  /** The first two timeouts may be those of faulty replicas. Each further one doubles. */
  private final long minTimeoutNanos;

  private final RandomGenerator random;
  private final Map<ByteString, SentRequest> requestsByAttempt = new HashMap<>();
  private final int firstReplicaIndex;
  private int replicaOffset;
  private long selectionNanos;

  /** Whether a timeout runs since {@code startNanos}, for a handshake or a reply. */
  private boolean isTimerRunning;

  private long startNanos;

  /** The outstanding batch, unless it awaits a handshake. */
  private @Nullable ByteString batchDigest;

  /** The timeouts since the last reply within {@code minTimeoutNanos}. */
  private int timeoutCount;

  private boolean isLastBatchAnswered = true;

  /** {@code leaderDistance} is that of the asking replica from its own leader. */
  ResolveWindow(
      int leaderDistance,
      int firstReplicaIndex,
      long minTimeoutNanos,
      RandomGenerator random,
      long nowNanos) {
    this.leaderDistance = leaderDistance;
    this.minTimeoutNanos = minTimeoutNanos;
    this.random = random;
    this.firstReplicaIndex = firstReplicaIndex;
    this.selectionNanos = nowNanos;
    this.startNanos = nowNanos;
  }

  int getReplicaIndex() {
    return (firstReplicaIndex + replicaOffset) % Quorums.GROUP_SIZE;
  }

  long getLastBatchNanos() {
    return startNanos;
  }

  boolean isAwaitingHandshake() {
    return isTimerRunning && batchDigest == null;
  }

  boolean isAwaitingReply() {
    return batchDigest != null;
  }

  /** Returns the attempt with this id if it has been requested, and is still overdue. */
  @Nullable ParsedAttempt findAttempt(ByteString attemptId) {
    SentRequest request = requestsByAttempt.get(attemptId);
    return request == null ? null : request.attempt;
  }

  /** Forgets the attempts outside {@code overdue}, and ends a batch that has timed out. */
  void update(List<Reservation> overdue, long nowNanos) {
    requestsByAttempt
        .keySet()
        .retainAll(overdue.stream().map(next -> next.attempt().id()).collect(Collectors.toSet()));
    long timeoutNanos =
        Math.min(
            minTimeoutNanos << Math.clamp(timeoutCount - 1L, 0, 16),
            MAX_TIMEOUT_NANOS * (1 + leaderDistance));
    if (isTimerRunning && nowNanos - startNanos >= timeoutNanos) {
      timeoutCount++;
      isLastBatchAnswered = false;
      skipReplica(nowNanos);
    } else if (overdue.isEmpty() && isAwaitingHandshake()) {
      isTimerRunning = false;
    }
  }

  /** Abandons the outstanding batch, and asks the next replica for its attempts. */
  void skipReplica(long nowNanos) {
    requestsByAttempt.replaceAll(
        (_, request) ->
            request.batchDigest.equals(batchDigest)
                ? new SentRequest(
                    request.attempt, request.batchDigest, request.replicaIndex, nowNanos)
                : request);
    isTimerRunning = false;
    batchDigest = null;
    selectNextReplica(nowNanos);
  }

  /**
   * Returns the reservations of the next batch in random order, and starts its timeout. A reply may
   * be a replay or a false refusal, so a repeated request goes to another replica.
   */
  List<Reservation> startBatch(List<Reservation> overdue, long nowNanos) {
    List<Reservation> due = new ArrayList<>();
    boolean isRepeated = false;
    for (Reservation reservation : overdue) {
      SentRequest request = requestsByAttempt.get(reservation.attempt().id());
      if (request == null
          || (nowNanos - request.dueNanos >= 0 && !request.batchDigest.equals(batchDigest))) {
        due.add(reservation);
        isRepeated |= request != null && request.replicaIndex == getReplicaIndex();
      }
    }
    if (!due.isEmpty() && !isTimerRunning) {
      if (isRepeated && nowNanos - selectionNanos >= minTimeoutNanos) {
        selectNextReplica(nowNanos);
      }
      isTimerRunning = true;
      startNanos = nowNanos;
    }
    Collections.shuffle(due, random);
    return isLastBatchAnswered ? due : due.subList(0, Math.min(due.size(), SAMPLE_REQUEST_COUNT));
  }

  /**
   * An attempt is due again after a quarter to a half of its age. The jitter keeps it from falling
   * in step with the rotation, and always reaching a liar.
   */
  void recordBatch(ByteString digest, List<Reservation> reservations, long nowNanos) {
    batchDigest = digest;
    double share = random.nextDouble(0.5, 1);
    for (Reservation reservation : reservations) {
      long intervalNanos =
          Math.min(
              TimeUnit.MILLISECONDS.toNanos(reservation.ageMs()) / 2,
              MAX_INTERVAL_NANOS + MAX_TIMEOUT_NANOS * leaderDistance);
      requestsByAttempt.put(
          reservation.attempt().id(),
          new SentRequest(
              reservation.attempt(),
              digest,
              getReplicaIndex(),
              nowNanos + (long) (share * intervalNanos)));
    }
  }

  /** Records the results or the refusal of a batch. */
  void recordReply(ByteString digest, long nowNanos) {
    if (digest.equals(batchDigest)) {
      batchDigest = null;
      isTimerRunning = false;
      isLastBatchAnswered = true;
      timeoutCount = nowNanos - startNanos < minTimeoutNanos ? 0 : timeoutCount;
    }
  }

  /** Each replica costs a handshake, so a follower rotates among 3, of which one is honest. */
  private void selectNextReplica(long nowNanos) {
    replicaOffset =
        (replicaOffset + 1) % (leaderDistance == 0 ? Quorums.GROUP_SIZE : Quorums.WEAK_QUORUM);
    selectionNanos = nowNanos;
  }
}
