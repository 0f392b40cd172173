package dev.fenceline.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Frame;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SchedulingTest extends TransportFixture {
  @Test
  void runsTasksInOrderAndSkipsCancelledTimers() {
    NettyNode node = startNode(COORDINATOR).node();
    List<String> events = new CopyOnWriteArrayList<>();

    node.execute(
        () -> {
          node.schedule(1_000_000, () -> events.add("cancelled timer")).cancel();
          node.execute(() -> events.add("first task"));
          node.execute(
              () -> {
                events.add("second task");
                node.schedule(2_000_000, () -> events.add("timer"));
              });
          events.add("caller");
        });

    waitUntil(() -> events.contains("timer"));
    assertThat(events).containsExactly("caller", "first task", "second task", "timer");
  }

  @Test
  void selfSubmittingTaskStarvesNeitherReadsNorWrites() throws Exception {
    TestNode server = startNode(REPLICA_0);
    server.endpoint().frameHandler = (source, frame) -> source.send(createEcho(frame));
    submitRepeatedly(server.node());
    TestNode client = startNode(COORDINATOR);

    client.sendFrame(client.connectTo(REPLICA_0), createFrame(1));

    assertThat(client.endpoint().takeFrame()).isEqualTo(createEcho(createFrame(1)));
  }

  @Test
  void flushesOutputBeforeATaskThatIsKnownToBeSlow() throws Exception {
    TestNode server = startNode(REPLICA_0);
    TestNode client = startNode(COORDINATOR);
    Connection connection = client.connectTo(REPLICA_0);
    var isBlocking = new AtomicBoolean();
    Runnable slowTask =
        () -> {
          do {
            LockSupport.parkNanos(20_000_000);
          } while (isBlocking.get());
        };
    resources.add(0, () -> isBlocking.set(false));

    client.node().execute(slowTask);
    client
        .node()
        .execute(
            () -> {
              isBlocking.set(true);
              connection.send(createFrame(1));
              client.node().execute(slowTask);
            });

    assertThat(server.endpoint().takeFrame()).isEqualTo(createFrame(1));
  }

  @Test
  void backlogOnOneConnectionDoesNotDelayAnother() throws Exception {
    TestNode server = startNode(REPLICA_0);
    TestNode busyClient = startNode(COORDINATOR);
    TestNode quietClient = startNode(Principal.ofCoordinator(1));
    Connection busy = busyClient.connectTo(REPLICA_0);
    Connection quiet = quietClient.connectTo(REPLICA_0);
    var release = new CompletableFuture<Void>();
    resources.add(0, () -> release.complete(null));
    server.endpoint().frameHandler = (connection, frame) -> release.join();
    for (int count = 0; count < 1_000; count++) {
      busyClient.sendFrame(busy, createLargeFrame(4_096));
    }
    quietClient
        .node()
        .call(
            () -> {
              quiet.send(createFrame(1));
              quiet.flush();
              return true;
            });

    release.complete(null);

    int precedingCount = 0;
    while (!server.endpoint().takeFrame().hasStatus()) {
      precedingCount++;
    }
    assertThat(precedingCount).isLessThan(64);
  }

  @Test
  void smallCostlyFramesOfOnePrincipalDoNotDelayAnother() throws Exception {
    TestNode server = startNode(REPLICA_0);
    TestNode busyClient = startNode(COORDINATOR);
    TestNode quietClient = startNode(Principal.ofCoordinator(1));
    Connection busy = busyClient.connectTo(REPLICA_0);
    Connection quiet = quietClient.connectTo(REPLICA_0);
    server.endpoint().frameHandler =
        (connection, frame) -> {
          if (frame.equals(createFrame(1))) {
            quietClient
                .node()
                .call(
                    () -> {
                      quiet.send(createLargeFrame(1));
                      quiet.flush();
                      return true;
                    });
          }
          LockSupport.parkNanos(TimeSlice.LENGTH_NANOS / 4);
        };
    List<Frame> costly =
        LongStream.rangeClosed(1, 500).mapToObj(TransportFixture::createFrame).toList();

    busyClient.node().execute(() -> costly.forEach(busy::send));

    waitUntil(() -> server.endpoint().frames.size() == costly.size() + 1);
    List<Frame> delivered = List.copyOf(server.endpoint().frames);
    assertThat(delivered.indexOf(createLargeFrame(1))).isBetween(1, 32);
    assertThat(delivered).filteredOn(Frame::hasStatus).isEqualTo(costly);
  }

  @Test
  void runsAnotherThreadsEarlierTaskBeforeACallbacksTask() {
    NettyNode node = startNode(COORDINATOR).node();
    List<String> events = new CopyOnWriteArrayList<>();

    node.execute(
        () -> {
          CompletableFuture.runAsync(() -> node.execute(() -> events.add("earlier"))).join();
          node.execute(() -> events.add("later"));
        });

    waitUntil(() -> events.size() == 2);
    assertThat(events).containsExactly("earlier", "later");
  }

  private static void submitRepeatedly(Scheduler scheduler) {
    scheduler.execute(() -> submitRepeatedly(scheduler));
  }
}
