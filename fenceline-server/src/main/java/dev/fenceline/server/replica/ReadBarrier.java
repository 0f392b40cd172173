package dev.fenceline.server.replica;

import dev.fenceline.engine.StateMachine;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.SharedCapacity;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.ErrorCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;

/**
 * Holds answers until they are safe to send. A waiter is evaluated on the executed state, waits
 * until the entries that were unsettled on its resources are settled, and then until the block that
 * settled them, and so every block that the replica had commit-voted for, is committed.
 */
final class ReadBarrier {

  /** For all principals together. */
  private static final long MAX_WAITING_BYTES = 20 << 20;

  private static final long RESERVED_WAITING_BYTES = 4 << 20;

  /** A request that waits at the barrier. */
  abstract static class Waiter {
    final Connection connection;
    private int byteCount;
    private long arrivalNanos;
    private long requiredSequence;

    Waiter(Connection connection) {
      this.connection = connection;
    }

    /** Evaluates the request on {@code engine}: at first, and again after a suspension. */
    abstract void evaluate(StateMachine engine);

    /** Returns true, and captures the answer, once the barrier of {@link #evaluate} is cleared. */
    abstract boolean tryCapture(StateMachine engine);

    /** Sends the captured answer. */
    abstract void release();

    /** Called on each tick while the barrier is not cleared. */
    void onDelayed() {}
  }

  private final Scheduler scheduler;
  private final ExecutionChain chain;
  private final long timeoutNanos;
  private final List<Waiter> suspendedWaiters = new ArrayList<>();
  private final List<Waiter> awaitingSettlement = new ArrayList<>();
  private final Deque<Waiter> awaitingCommit = new ArrayDeque<>();
  private final SharedCapacity<Principal> waitingBytes =
      new SharedCapacity<>(MAX_WAITING_BYTES, RESERVED_WAITING_BYTES);

  ReadBarrier(Environment environment, ExecutionChain chain) {
    this.scheduler = environment.scheduler();
    this.chain = chain;
    this.timeoutNanos = environment.config().getSetting(Setting.PROVISIONAL_TTL_MS) * 1_000_000;
  }

  void checkCapacity(Principal principal) throws RefusalException {
    if (!waitingBytes.hasRoom(principal)) {
      throw new RefusalException(
          ErrorCode.RESOURCE_EXHAUSTED, principal + " has too many requests at the read barrier");
    }
  }

  /** Adds an evaluated waiter that retains about {@code byteCount} bytes. */
  void addWaiter(Waiter waiter, int byteCount) {
    chargeWaiter(waiter, byteCount);
    waiter.arrivalNanos = scheduler.getMonotonicNanos();
    enqueueWaiter(waiter);
    releaseCommitted();
  }

  /** Counts retained bytes against the capacity of the waiter's principal. */
  void chargeWaiter(Waiter waiter, int byteCount) {
    waiter.byteCount += byteCount;
    waitingBytes.addUsage(waiter.connection.getPeer(), byteCount);
  }

  void onBlockExecuted() {
    awaitingSettlement.removeIf(this::tryAdvance);
  }

  void releaseCommitted() {
    while (!awaitingCommit.isEmpty()
        && awaitingCommit.getFirst().requiredSequence <= chain.getCommittedSequence()) {
      Waiter waiter = awaitingCommit.removeFirst();
      releaseQuota(waiter);
      waiter.release();
    }
  }

  /**
   * Voids every evaluation, because the state that it used is being replaced. The new state may
   * lack blocks that the replica has commit-voted for, so neither an answer nor a hint is sent
   * until {@link #resumeWaiters}.
   */
  void suspendWaiters() {
    suspendedWaiters.addAll(awaitingSettlement);
    suspendedWaiters.addAll(awaitingCommit);
    awaitingSettlement.clear();
    awaitingCommit.clear();
  }

  /** Evaluates the suspended waiters as if they had just arrived. Requires an active replica. */
  void resumeWaiters() {
    for (Waiter waiter : suspendedWaiters) {
      waiter.evaluate(chain.getEngine());
      enqueueWaiter(waiter);
    }
    suspendedWaiters.clear();
    releaseCommitted();
  }

  /** Drops waiters without an answer. */
  void dropWaiters(Predicate<Waiter> condition) {
    Predicate<Waiter> drop =
        waiter -> {
          boolean isDropped = condition.test(waiter);
          if (isDropped) {
            releaseQuota(waiter);
          }
          return isDropped;
        };
    suspendedWaiters.removeIf(drop);
    awaitingSettlement.removeIf(drop);
    awaitingCommit.removeIf(drop);
  }

  /** Drops the waiters that clients have sent again or given up. */
  void onTick(long nowNanos) {
    dropWaiters(
        waiter ->
            nowNanos - waiter.arrivalNanos > timeoutNanos || !waiter.connection.isConnected());
    awaitingSettlement.forEach(Waiter::onDelayed);
  }

  private void enqueueWaiter(Waiter waiter) {
    if (!tryAdvance(waiter)) {
      awaitingSettlement.add(waiter);
    }
  }

  private boolean tryAdvance(Waiter waiter) {
    if (!waiter.tryCapture(chain.getEngine())) {
      return false;
    }
    waiter.requiredSequence = chain.getExecutedSequence();
    awaitingCommit.add(waiter);
    return true;
  }

  private void releaseQuota(Waiter waiter) {
    waitingBytes.addUsage(waiter.connection.getPeer(), -waiter.byteCount);
  }
}
