package dev.fenceline.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class ConnectionTest extends TransportFixture {
  @Test
  void deliversFramesInOrderInBothDirections() throws Exception {
    TestNode server = startNode(REPLICA_0);
    server.endpoint().frameHandler = (source, frame) -> source.send(createEcho(frame));
    TestNode client = startNode(COORDINATOR);
    Connection connection = client.connectTo(REPLICA_0);
    List<Frame> frames = new ArrayList<>();
    for (int index = 0; index < 2_000; index++) {
      frames.add(index == 1_000 ? createLargeFrame(2_000_000) : createFrame(index));
    }

    client.node().execute(() -> frames.forEach(connection::send));

    for (Frame expected : frames) {
      assertThat(client.endpoint().takeFrame()).isEqualTo(createEcho(expected));
    }
    assertThat(server.endpoint().connected)
        .extracting(Connection::getPeer)
        .containsExactly(COORDINATOR);
  }

  @Test
  void groupPeersThatDialSimultaneouslyShareOneConnection() throws Exception {
    TestNode first = startNode(REPLICA_0);
    TestNode second = startNode(REPLICA_1);
    first.getConnection(REPLICA_1);
    Connection toFirst = second.connectTo(REPLICA_0);
    Connection toSecond = first.connectTo(REPLICA_1);

    first.sendFrame(toSecond, createFrame(1));
    second.sendFrame(toFirst, createFrame(2));

    assertThat(second.endpoint().takeFrame()).isEqualTo(createFrame(1));
    assertThat(first.endpoint().takeFrame()).isEqualTo(createFrame(2));
    assertThat(first.endpoint().connected).containsExactly(toSecond);
    assertThat(second.endpoint().connected).containsExactly(toFirst);
  }

  @Test
  void reportsDisconnectionAndReconnectsAfterRestart() throws Exception {
    TestNode server = startNode(REPLICA_0);
    TestNode client = startNode(COORDINATOR);
    Connection connection = client.connectTo(REPLICA_0);

    server.node().close();
    waitUntil(() -> client.endpoint().disconnectCount.get() >= 3);
    assertThat(client.sendFrame(connection, createFrame(1))).isFalse();
    TestNode restarted = startNode(REPLICA_0);

    assertThat(client.connectTo(REPLICA_0)).isSameAs(connection);
    client.sendFrame(connection, createFrame(2));
    assertThat(restarted.endpoint().takeFrame()).isEqualTo(createFrame(2));
  }

  @Test
  void groupPeerAtNewAddressReplacesItsSilentPredecessor() throws Exception {
    TestNode first = startNode(REPLICA_0);
    TestNode predecessor = startNode(REPLICA_1);
    Connection connection = first.connectTo(REPLICA_1);
    blockLoop(predecessor);

    TestNode successor = startNode(changePort(directory, REPLICA_1, findFreePort()), REPLICA_1);
    successor.connectTo(REPLICA_0);
    first.sendFrame(connection, createFrame(7));

    assertThat(successor.endpoint().takeFrame()).isEqualTo(createFrame(7));
    assertThat(first.endpoint().connected).containsExactly(connection, connection);
  }

  @Test
  void clientFollowsAnAddressChangeInTheClusterFile() throws Exception {
    TestNode client = startNode(COORDINATOR);
    client.getConnection(REPLICA_0);

    TestNode server = startNode(changePort(directory, REPLICA_0, findFreePort()), REPLICA_0);
    client.sendFrame(client.connectTo(REPLICA_0), createFrame(3));

    assertThat(server.endpoint().takeFrame()).isEqualTo(createFrame(3));
  }

  @Test
  void boundsTheQueueOfASlowPeerAndServesOthers() throws Exception {
    TestNode slowServer = startNode(REPLICA_0);
    TestNode healthyServer = startNode(REPLICA_1);
    TestNode client = startNode(COORDINATOR);
    Connection slow = client.connectTo(REPLICA_0);
    Connection healthy = client.connectTo(REPLICA_1);
    CountDownLatch release = blockLoop(slowServer);

    int acceptedCount = 0;
    while (acceptedCount < 100 && client.sendFrame(slow, createLargeFrame(1 << 20))) {
      acceptedCount++;
    }

    assertThat(acceptedCount).isBetween(8, 99);
    assertThat(client.node().call(slow::isWritable)).isFalse();
    client.sendFrame(healthy, createFrame(1));
    assertThat(healthyServer.endpoint().takeFrame()).isEqualTo(createFrame(1));
    release.countDown();
    waitUntil(() -> client.node().call(slow::isWritable));
  }

  @Test
  void closedConnectionIsReplacedByANewObject() {
    TestNode server = startNode(REPLICA_0);
    TestNode client = startNode(COORDINATOR);
    Connection connection = client.connectTo(REPLICA_0);

    client.node().execute(connection::close);

    waitUntil(() -> server.endpoint().disconnectCount.get() == 1);
    assertThat(client.connectTo(REPLICA_0)).isNotSameAs(connection);
  }

  private CountDownLatch blockLoop(TestNode target) throws InterruptedException {
    var isBlocked = new CountDownLatch(1);
    var release = new CountDownLatch(1);
    resources.add(0, release::countDown);
    target
        .node()
        .execute(
            () -> {
              isBlocked.countDown();
              try {
                release.await();
              } catch (InterruptedException exception) {
                throw new IllegalStateException(exception);
              }
            });
    isBlocked.await();
    return release;
  }
}
