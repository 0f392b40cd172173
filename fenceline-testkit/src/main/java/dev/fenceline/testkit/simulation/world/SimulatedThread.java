package dev.fenceline.testkit.simulation.world;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * A thread of a process other than its event loop. Its tasks run in order, each after a random
 * delay, and what they pass to the event loop arrives after another one.
 */
public final class SimulatedThread implements Executor {
  private final SimulatedProcess process;
  private final RandomGenerator random;
  private final long maxDelayNanos;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

  public SimulatedThread(SimulatedProcess process, RandomGenerator random, long maxDelayNanos) {
    this.process = process;
    this.random = random;
    this.maxDelayNanos = maxDelayNanos;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    process.schedule(
        drawDelayNanos(), () -> process.runOffEventLoop(tasks.remove(), drawDelayNanos()));
  }

  private long drawDelayNanos() {
    return random.nextLong(maxDelayNanos) >> random.nextInt(4);
  }
}
