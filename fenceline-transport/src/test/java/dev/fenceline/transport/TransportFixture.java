package dev.fenceline.transport;

import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.ReadReply;
import dev.fenceline.protocol.wire.StatusRequest;
import dev.fenceline.protocol.wire.Submit;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A one-group cluster directory on free loopback ports, and nodes that a test starts from it. */
abstract class TransportFixture {
  static final Principal REPLICA_0 = Principal.ofReplica(0, 0);
  static final Principal REPLICA_1 = Principal.ofReplica(0, 1);
  static final Principal COORDINATOR = Principal.ofCoordinator(0);

  record TestNode(NettyNode node, RecordingEndpoint endpoint) {
    Connection getConnection(Principal peer) {
      return node.call(() -> node.getConnection(peer));
    }

    Connection connectTo(Principal peer) {
      Connection connection = getConnection(peer);
      waitUntil(() -> node.call(connection::isConnected));
      return connection;
    }

    boolean sendFrame(Connection connection, Frame frame) {
      return node.call(() -> connection.send(frame));
    }
  }

  @TempDir Path temporaryDirectory;
  ClusterDirectory directory;
  final List<AutoCloseable> resources = new ArrayList<>();

  @BeforeEach
  void createCluster() throws IOException {
    directory = generateCluster("cluster");
    Set<Integer> ports = new HashSet<>();
    while (ports.size() < 2) {
      ports.add(findFreePort());
    }
    Iterator<Integer> portIterator = ports.iterator();
    directory =
        changePort(
            changePort(directory, REPLICA_0, portIterator.next()), REPLICA_1, portIterator.next());
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  ClusterDirectory generateCluster(String name) throws IOException {
    return new ClusterGenerator(ClusterLayout.createLocal(1, 1, 2, 1, 15_900), Map.of())
        .writeTo(temporaryDirectory.resolve(name));
  }

  /** Rewrites the cluster file of {@code source} with another port for {@code principal}. */
  static ClusterDirectory changePort(ClusterDirectory source, Principal principal, int port)
      throws IOException {
    String oldText = "\"port\":" + source.getConfig().getMember(principal).port() + ",";
    Files.writeString(
        source.getClusterFile(),
        Files.readString(source.getClusterFile()).replace(oldText, "\"port\":" + port + ","));
    return ClusterDirectory.open(source.getRoot());
  }

  int getPort(Principal principal) {
    return directory.getConfig().getMember(principal).port();
  }

  TestNode startNode(Principal principal) {
    return startNode(directory, principal);
  }

  TestNode startNode(ClusterDirectory source, Principal principal) {
    var node = new NettyNode(source, principal);
    resources.add(node);
    RecordingEndpoint endpoint = node.start(environment -> new RecordingEndpoint());
    if (principal.role() == Principal.Role.REPLICA) {
      node.listen();
    }
    return new TestNode(node, endpoint);
  }

  static int findFreePort() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }

  static void waitUntil(Callable<Boolean> condition) {
    await().pollInterval(Duration.ofMillis(5)).atMost(Duration.ofSeconds(30)).until(condition);
  }

  static Frame createFrame(long number) {
    return Frame.newBuilder().setStatus(StatusRequest.newBuilder().setRequestId(number)).build();
  }

  /** Returns a frame that a replica may send, and that holds all of {@code request}. */
  static Frame createEcho(Frame request) {
    return Frame.newBuilder()
        .setReadReply(ReadReply.newBuilder().setAnswer(request.toByteString()))
        .build();
  }

  static Frame createLargeFrame(int byteCount) {
    Submit.Builder submit = Submit.newBuilder();
    for (int remaining = byteCount; remaining > 0; remaining -= Limits.MAX_PART_BYTES) {
      submit.addParts(ByteString.copyFrom(new byte[Math.min(remaining, Limits.MAX_PART_BYTES)]));
    }
    return Frame.newBuilder().setSubmit(submit).build();
  }
}
