package dev.fenceline.server.replica;

import dev.fenceline.engine.StateMachine;
import dev.fenceline.engine.query.Barrier;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.SharedCapacity;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.InputFailures;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Refusal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds answers until they are safe to send. A waiter is evaluated on the executed state, waits
 * until the entries that were unsettled on its resources are settled, and then until the block that
 * settled them, and so every block that the replica had commit-voted for, is committed.
 *
 * <p>A block wakes only the waiters whose blocker it releases. They continue in later tasks, so the
 * vote on that block does not wait for them.
 */
final class ReadBarrier {

  /** A request that waits at the barrier. */
  abstract static class Waiter {
    final Connection connection;
    private final SharedCapacity<Principal> capacity;
    private int byteCount;
    private long arrivalNanos;
    private long requiredSequence;
    private Barrier barrier = Barrier.CLEARED;
    private @Nullable Refusal refusal;

    /** The waiter's bytes count against {@code capacity}. */
    Waiter(Connection connection, SharedCapacity<Principal> capacity) {
      this.connection = connection;
      this.capacity = capacity;
    }

    /** Evaluates the request on {@code engine}: at first, and again after a suspension. */
    abstract Barrier createBarrier(StateMachine engine) throws RefusalException;

    /** Computes the answer, once the barrier is cleared. */
    abstract void captureAnswer(StateMachine engine) throws RefusalException;

    abstract void sendAnswer();

    /** A refusal can depend on the executed state too, so it also waits for the commit. */
    abstract void sendRefusal(Refusal cause);

    /** Returns the flow in which slow answers are paced, or null if they never wait for that. */
    ReadPacer.@Nullable Flow getFlow(StateMachine engine) {
      return null;
    }

    /** Returns a lower bound on the time that the captured answer has taken, on any clock. */
    long getMinCaptureNanos() {
      return 0;
    }

    /** Called on each tick while the barrier is not cleared. */
    void onDelayed() {}

    /** Called once, when the waiter is answered or dropped. */
    void onRemoved() {}
  }

  private enum Stage {
    ARRIVED,
    WOKEN,
    /** The barrier is cleared, and the flow has its turn. */
    PACED
  }

  private final Scheduler scheduler;
  private final ExecutionChain chain;
  private final BackgroundExecution background;
  private final Runnable onSliceFinished;
  private final long timeoutNanos;
  private final List<Waiter> suspendedWaiters = new ArrayList<>();
  private final Map<Long, List<Waiter>> waitersByBlocker = new LinkedHashMap<>();
  private final Deque<Waiter> wokenWaiters = new ArrayDeque<>();
  private final ReadPacer<Waiter> pacer;
  private final Deque<Waiter> awaitingCommit = new ArrayDeque<>();
  private boolean isSliceScheduled;

  ReadBarrier(
      Environment environment,
      ExecutionChain chain,
      BackgroundExecution background,
      Runnable onSliceFinished) {
    this.background = background;
    this.onSliceFinished = onSliceFinished;
    this.scheduler = environment.scheduler();
    this.chain = chain;
    this.pacer = new ReadPacer<>(scheduler, background::runWhenIdle, this::runPacedWaiter);
    this.timeoutNanos = environment.config().getSetting(Setting.PROVISIONAL_TTL_MS) * 1_000_000;
  }

  static void checkCapacity(SharedCapacity<Principal> capacity, Principal principal)
      throws RefusalException {
    if (!capacity.hasRoom(principal)) {
      throw new RefusalException(
          ErrorCode.RESOURCE_EXHAUSTED, principal + " has too many requests at the read barrier");
    }
  }

  /** Adds a waiter that retains about {@code byteCount} bytes. */
  void addWaiter(Waiter waiter, int byteCount) {
    chargeWaiter(waiter, byteCount);
    restartTimeout(waiter);
    advanceWaiter(waiter, Stage.ARRIVED);
    releaseCommitted();
  }

  void restartTimeout(Waiter waiter) {
    waiter.arrivalNanos = scheduler.getMonotonicNanos();
  }

  /**
   * Adds a part of {@code source} that has passed its barrier, with {@code byteCount} of its bytes.
   */
  void addClearedWaiter(Waiter waiter, Waiter source, int byteCount) {
    source.byteCount -= byteCount;
    waiter.byteCount = byteCount;
    waiter.arrivalNanos = source.arrivalNanos;
    wokenWaiters.add(waiter);
    scheduleSlice();
  }

  /** Counts retained bytes against the capacity of the waiter's principal. */
  void chargeWaiter(Waiter waiter, int byteCount) {
    waiter.byteCount += byteCount;
    waiter.capacity.addUsage(waiter.connection.getPeer(), byteCount);
  }

  void onBlockExecuted() {
    for (long blocker : chain.getEngine().takeReleasedBlockers()) {
      List<Waiter> waiters = waitersByBlocker.remove(blocker);
      if (waiters != null) {
        wokenWaiters.addAll(waiters);
      }
    }
    scheduleSlice();
  }

  void releaseCommitted() {
    while (!awaitingCommit.isEmpty()
        && awaitingCommit.getFirst().requiredSequence <= chain.getDecidedSequence()) {
      Waiter waiter = awaitingCommit.removeFirst();
      releaseQuota(waiter);
      if (waiter.refusal == null) {
        waiter.sendAnswer();
      } else {
        waiter.sendRefusal(waiter.refusal);
      }
    }
  }

  /**
   * Voids every evaluation, because the state that it used is being replaced. The new state may
   * lack blocks that the replica has commit-voted for, so no answer is sent until {@link
   * #resumeWaiters}.
   */
  void suspendWaiters() {
    waitersByBlocker.values().forEach(suspendedWaiters::addAll);
    suspendedWaiters.addAll(wokenWaiters);
    pacer.removeReads(suspendedWaiters::add);
    suspendedWaiters.addAll(awaitingCommit);
    waitersByBlocker.clear();
    wokenWaiters.clear();
    awaitingCommit.clear();
    // A barrier keeps its state machine in the heap.
    for (Waiter waiter : suspendedWaiters) {
      waiter.barrier = Barrier.CLEARED;
    }
  }

  /** Evaluates the suspended waiters as if they had just arrived. Requires an active replica. */
  void resumeWaiters() {
    for (Waiter waiter : suspendedWaiters) {
      advanceWaiter(waiter, Stage.ARRIVED);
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
    waitersByBlocker.values().removeIf(waiters -> waiters.removeIf(drop) && waiters.isEmpty());
    wokenWaiters.removeIf(drop);
    pacer.removeReads(drop);
    awaitingCommit.removeIf(drop);
  }

  /** Drops the waiters that clients have sent again or given up. */
  void onTick(long nowNanos) {
    dropWaiters(
        waiter ->
            nowNanos - waiter.arrivalNanos > timeoutNanos || !waiter.connection.isConnected());
    if (!waitersByBlocker.isEmpty()) {
      background.runWhenIdle(this::notifyDelayedWaiters);
    }
  }

  private void notifyDelayedWaiters() {
    List<Waiter> delayed = new ArrayList<>();
    waitersByBlocker.values().forEach(delayed::addAll);
    // A barrier may be called only once the output of a background execution is collected.
    chain.awaitExecution();
    delayed.forEach(Waiter::onDelayed);
    onSliceFinished.run();
  }

  private void scheduleSlice() {
    if (!isSliceScheduled && !wokenWaiters.isEmpty()) {
      isSliceScheduled = true;
      scheduler.execute(() -> background.runWhenIdle(this::runSlice));
    }
  }

  private void runSlice() {
    isSliceScheduled = false;
    for (int byteCount = 0; byteCount < SliceQueue.SLICE_BYTES && !wokenWaiters.isEmpty(); ) {
      Waiter waiter = wokenWaiters.remove();
      advanceWaiter(waiter, Stage.WOKEN);
      byteCount += waiter.byteCount;
    }
    releaseCommitted();
    onSliceFinished.run();
    scheduleSlice();
  }

  private void runPacedWaiter(Waiter waiter) {
    advanceWaiter(waiter, Stage.PACED);
    releaseCommitted();
  }

  private void advanceWaiter(Waiter waiter, Stage stage) {
    StateMachine engine = chain.getEngine();
    try {
      if (stage == Stage.ARRIVED) {
        waiter.refusal = null;
        waiter.barrier = waiter.createBarrier(engine);
      }
      long blocker = stage == Stage.PACED ? Barrier.NO_BLOCKER : waiter.barrier.findBlocker();
      if (blocker != Barrier.NO_BLOCKER) {
        waitersByBlocker.computeIfAbsent(blocker, _ -> new ArrayList<>()).add(waiter);
        return;
      }
      ReadPacer.Flow flow = waiter.getFlow(engine);
      if (flow == null) {
        waiter.captureAnswer(engine);
      } else if (stage != Stage.PACED && pacer.tryDeferRead(flow, waiter)) {
        return;
      } else {
        long startNanos = scheduler.getMonotonicNanos();
        waiter.captureAnswer(engine);
        pacer.recordRead(
            flow,
            Math.max(scheduler.getMonotonicNanos() - startNanos, waiter.getMinCaptureNanos()));
      }
    } catch (RefusalException exception) {
      waiter.refusal = exception.getRefusal();
    } catch (RuntimeException exception) {
      InputFailures.handleFailure(waiter.connection, exception);
      releaseQuota(waiter);
      return;
    }
    waiter.requiredSequence = chain.getExecutedSequence();
    awaitingCommit.add(waiter);
  }

  private void releaseQuota(Waiter waiter) {
    waiter.capacity.addUsage(waiter.connection.getPeer(), -waiter.byteCount);
    waiter.onRemoved();
  }
}
