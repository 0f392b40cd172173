package dev.fenceline.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WorkerTest extends TransportFixture {
  private final RecordingEndpoint endpoint = new RecordingEndpoint();
  private final AtomicInteger preparedCount = new AtomicInteger();
  private final Semaphore workerPermits = new Semaphore(0);
  private TestNode client;
  private Connection connection;

  @BeforeEach
  void connectClient() {
    var server = new NettyNode(directory, REPLICA_0);
    resources.add(server);
    resources.add(() -> workerPermits.release(1_000_000));
    server.start(
        environment -> {
          server.enableWorker(
              (peer, frame) -> {
                workerPermits.acquireUninterruptibly();
                return source -> {
                  preparedCount.addAndGet(server.isOnLoop() && peer.equals(COORDINATOR) ? 1 : 0);
                  endpoint.onFrame(source, frame);
                };
              });
          return endpoint;
        });
    server.listen();
    client = startNode(COORDINATOR);
    connection = client.connectTo(REPLICA_0);
  }

  @Test
  void deliversPreparedAndSmallFramesOnceAndInOrder() {
    workerPermits.release(1_000_000);
    waitUntil(
        () -> {
          assertDeliveredInOrder(sendMixedFrames());
          return preparedCount.get() > 100;
        });
  }

  @Test
  void deliversFramesWhileTheWorkerIsBlocked() throws InterruptedException {
    assertDeliveredInOrder(sendMixedFrames());
    assertThat(preparedCount).hasValue(0);

    workerPermits.release(1_000_000);
    assertDeliveredInOrder(sendMixedFrames());
  }

  @Test
  void deliversQueuedFramesBeforeTheDisconnection() {
    Frame frame = createLargeFrame(InputQueue.MIN_PREPARED_BYTES);
    AtomicInteger disconnectCountAtDelivery = new AtomicInteger(-1);
    endpoint.frameHandler =
        (source, received) -> disconnectCountAtDelivery.set(endpoint.disconnectCount.get());
    client.sendFrame(connection, frame);
    client.node().execute(connection::close);

    waitUntil(() -> endpoint.disconnectCount.get() == 1);
    assertThat(endpoint.frames).containsExactly(frame);
    assertThat(disconnectCountAtDelivery).hasValue(0);
  }

  private List<Frame> sendMixedFrames() {
    List<Frame> frames = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      frames.add(
          index % 3 == 0
              ? createFrame(index)
              : createLargeFrame(InputQueue.MIN_PREPARED_BYTES + 500 * index));
    }
    frames.forEach(frame -> assertThat(client.sendFrame(connection, frame)).isTrue());
    return frames;
  }

  private void assertDeliveredInOrder(List<Frame> expected) throws InterruptedException {
    for (Frame frame : expected) {
      assertThat(endpoint.takeFrame()).isEqualTo(frame);
    }
  }
}
