package dev.fenceline.transport;

import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Frame;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Orders the work of one event loop iteration: reads, then timers, then tasks, then one flush for
 * each session with output. Output leaves earlier only if it would otherwise wait behind slow work.
 */
final class NodeLoop implements Scheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeLoop.class);

  /** Output is flushed before a task whose class usually runs for longer than this. */
  private static final long SLOW_TASK_NANOS = 200_000;

  /** Output that has waited this long is flushed as soon as the current callback returns. */
  private static final long MAX_OUTPUT_DELAY_NANOS = 1_000_000;

  /** After this time, tasks that other tasks submit wait for the next poll of the sockets. */
  private static final long NESTED_TASK_BUDGET_NANOS = 200_000;

  private static final class TaskCost {
    long averageNanos;
  }

  private final EventLoop eventLoop;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

  /** Other threads' tasks. They precede each task that the loop's own thread submits later. */
  private final Queue<Runnable> externalTasks = new ConcurrentLinkedQueue<>();

  private final ArrayDeque<Session> unflushedSessions = new ArrayDeque<>();

  /** The deadline of each session that has deferred frames, earliest first. */
  private final Map<Session, Long> deferralDeadlines = new LinkedHashMap<>();

  private final Map<Class<?>, TaskCost> taskCosts = new HashMap<>();
  private final Runnable finishIterationTask = this::finishIteration;
  private volatile Consumer<Throwable> failureHandler =
      failure -> LOGGER.error("A callback failed", failure);
  private boolean isFinishPending;
  private boolean isDeferralTimerSet;
  private volatile boolean isStopped;
  private long oldestOutputNanos;
  private @Nullable Frame lastFrame;
  private byte[] lastFrameBytes = new byte[0];

  NodeLoop(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Future<?> future = eventLoop.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public void execute(Runnable task) {
    if (eventLoop.inEventLoop()) {
      takeExternalTasks();
      tasks.add(task);
      requestFinish();
      return;
    }
    externalTasks.add(task);
    try {
      eventLoop.execute(this::takeExternalTasks);
    } catch (RejectedExecutionException exception) {
      externalTasks.remove(task);
      LOGGER.debug("Dropped a task because the node is closed");
    }
  }

  void setFailureHandler(Consumer<Throwable> handler) {
    failureHandler = handler;
  }

  void reportFailure(Throwable failure) {
    failureHandler.accept(failure);
  }

  /** Flushes the output and runs no further callback. */
  void stop() {
    flushSessions();
    List.copyOf(deferralDeadlines.keySet()).forEach(Session::flush);
    isStopped = true;
  }

  /** Like {@link #stop}, without the flush. Any thread may call it. */
  void abort() {
    isStopped = true;
  }

  boolean isStopped() {
    return isStopped;
  }

  /** Serializes {@code frame}, or reuses the bytes if it was the last frame sent. */
  @SuppressWarnings("ReferenceEquality")
  byte[] encodeFrame(Frame frame) {
    if (frame != lastFrame) {
      lastFrameBytes = FrameCodec.encodeFrame(frame);
      lastFrame = frame;
    }
    return lastFrameBytes;
  }

  void requestFlush(Session session) {
    if (unflushedSessions.isEmpty()) {
      oldestOutputNanos = System.nanoTime();
    }
    unflushedSessions.add(session);
    requestFinish();
  }

  void requestDeferredFlush(Session session) {
    deferralDeadlines.put(session, System.nanoTime() + Connection.MAX_DEFERRAL_NANOS);
    if (!isDeferralTimerSet) {
      isDeferralTimerSet = true;
      schedule(Connection.MAX_DEFERRAL_NANOS, this::flushDeferredOutput);
    }
  }

  void cancelDeferredFlush(Session session) {
    deferralDeadlines.remove(session);
  }

  void flushOverdueOutput() {
    if (!unflushedSessions.isEmpty()
        && System.nanoTime() - oldestOutputNanos > MAX_OUTPUT_DELAY_NANOS) {
      flushSessions();
    }
  }

  /** Runs {@code callback} unless the node is closed, and reports what it throws. */
  void runCallback(Runnable callback) {
    if (isStopped) {
      return;
    }
    try {
      callback.run();
    } catch (Throwable failure) {
      reportFailure(failure);
    }
  }

  private void takeExternalTasks() {
    for (Runnable task = externalTasks.poll(); task != null; task = externalTasks.poll()) {
      tasks.add(task);
      requestFinish();
    }
  }

  private void requestFinish() {
    if (!isFinishPending && !isStopped) {
      isFinishPending = true;
      eventLoop.execute(finishIterationTask);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void finishIteration() {
    long startNanos = System.nanoTime();
    do {
      for (int remaining = tasks.size(); remaining > 0; remaining--) {
        runTask(tasks.remove());
      }
    } while (!tasks.isEmpty() && System.nanoTime() - startNanos < NESTED_TASK_BUDGET_NANOS);
    flushSessions();
    isFinishPending = !tasks.isEmpty();
    if (isFinishPending) {
      // Unlike execute, schedule lets the loop poll its sockets first.
      eventLoop.schedule(finishIterationTask, 0, TimeUnit.NANOSECONDS);
    }
  }

  private void runTask(Runnable task) {
    TaskCost cost = taskCosts.computeIfAbsent(task.getClass(), taskClass -> new TaskCost());
    if (cost.averageNanos > SLOW_TASK_NANOS) {
      flushSessions();
    }
    long startNanos = System.nanoTime();
    runCallback(task);
    cost.averageNanos += (System.nanoTime() - startNanos - cost.averageNanos) / 4;
    flushOverdueOutput();
  }

  private void flushDeferredOutput() {
    while (!deferralDeadlines.isEmpty()) {
      Map.Entry<Session, Long> earliest = deferralDeadlines.entrySet().iterator().next();
      long delayNanos = earliest.getValue() - System.nanoTime();
      if (delayNanos > MAX_OUTPUT_DELAY_NANOS) {
        schedule(delayNanos, this::flushDeferredOutput);
        return;
      }
      earliest.getKey().flush();
    }
    isDeferralTimerSet = false;
  }

  private void flushSessions() {
    for (Session session = unflushedSessions.poll();
        session != null;
        session = unflushedSessions.poll()) {
      session.flush();
    }
  }
}
