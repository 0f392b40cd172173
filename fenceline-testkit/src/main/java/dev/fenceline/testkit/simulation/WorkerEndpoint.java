package dev.fenceline.testkit.simulation;

import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.server.replica.Replica;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import dev.fenceline.testkit.simulation.world.SimulatedThread;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Delivers frames as the transport does with a worker thread: in order on each connection, some
 * after {@link Replica#prepareFrame}, and unprepared if the worker is late.
 */
final class WorkerEndpoint implements Endpoint {
  private static final long MAX_WORKER_DELAY_NANOS = 500_000;
  private static final long WORKER_TIMEOUT_NANOS = 400_000;

  private static final class Entry {
    final Frame frame;
    boolean isReady;
    @Nullable Consumer<Connection> preparedAction;

    Entry(Frame frame) {
      this.frame = frame;
    }
  }

  private final Replica replica;
  private final SimulatedProcess process;
  private final RandomGenerator random;
  private final SimulatedThread worker;
  private final Map<Connection, ArrayDeque<Entry>> queues = new HashMap<>();

  WorkerEndpoint(Replica replica, SimulatedProcess process, RandomGenerator random) {
    this.replica = replica;
    this.process = process;
    this.random = random;
    worker = new SimulatedThread(process, random, MAX_WORKER_DELAY_NANOS);
  }

  @Override
  public void onConnected(Connection connection) {
    replica.onConnected(connection);
  }

  @Override
  public void onFrame(Connection connection, Frame frame) {
    ArrayDeque<Entry> queue = queues.computeIfAbsent(connection, _ -> new ArrayDeque<>());
    Entry entry = new Entry(frame);
    queue.add(entry);
    Runnable markReady =
        () -> {
          entry.isReady = true;
          deliverReadyEntries(connection, queue);
        };
    // The transport selects by size, and most simulated frames are small.
    if (!replica.isPrepared(frame.getKindCase()) || random.nextInt(3) != 0) {
      markReady.run();
      return;
    }
    process.schedule(WORKER_TIMEOUT_NANOS, markReady);
    worker.execute(
        () -> {
          entry.preparedAction = replica.prepareFrame(connection.getPeer(), frame);
          process.execute(markReady);
        });
  }

  @Override
  public void onDisconnected(Connection connection) {
    ArrayDeque<Entry> queue = queues.remove(connection);
    if (queue != null) {
      queue.forEach(entry -> entry.isReady = true);
      deliverReadyEntries(connection, queue);
    }
    replica.onDisconnected(connection);
  }

  private void deliverReadyEntries(Connection connection, ArrayDeque<Entry> queue) {
    while (!queue.isEmpty() && queue.element().isReady) {
      Entry entry = queue.remove();
      if (entry.preparedAction == null) {
        replica.onFrame(connection, entry.frame);
      } else {
        entry.preparedAction.accept(connection);
      }
    }
  }
}
