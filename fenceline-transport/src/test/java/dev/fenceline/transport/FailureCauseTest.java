package dev.fenceline.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.runtime.Connection;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class FailureCauseTest extends TransportFixture {
  @Test
  void namesARefusedConnectionUntilThePeerStarts() {
    TestNode client = startNode(COORDINATOR);
    assertCause(client, "connection refused");

    startNode(REPLICA_0);
    assertThat(client.node().call(client.connectTo(REPLICA_0)::getFailureCause)).isNull();
  }

  @Test
  void namesTheMemberAtAStaleAddress() throws IOException {
    startNode(REPLICA_1);
    ClusterDirectory stale =
        changePort(changePort(directory, REPLICA_1, findFreePort()), REPLICA_0, getPort(REPLICA_1));
    assertCause(startNode(stale, COORDINATOR), "the certificate belongs to \"replica-0-1\"");
  }

  @Test
  void namesAnotherCluster() throws IOException {
    startNode(changePort(generateCluster("other"), REPLICA_0, getPort(REPLICA_0)), REPLICA_0);
    assertCause(startNode(COORDINATOR), "another cluster");
  }

  @Test
  void namesTheLimitThatOtherProcessesWithItsKeyHaveReached() {
    startNode(REPLICA_0);
    for (int count = 0; count < Acceptor.MAX_CONNECTIONS_PER_PRINCIPAL; count++) {
      startNode(COORDINATOR).connectTo(REPLICA_0);
    }
    assertCause(startNode(COORDINATOR), "other processes with this key");
  }

  private static void assertCause(TestNode client, String expectedCause) {
    Connection connection = client.getConnection(REPLICA_0);
    waitUntil(() -> client.node().call(connection::getFailureCause) != null);
    assertThat(client.node().call(connection::getFailureCause)).contains(expectedCause);
  }
}
