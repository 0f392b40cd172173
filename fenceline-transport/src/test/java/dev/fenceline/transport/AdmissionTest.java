package dev.fenceline.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.crypto.Pem;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.InputFailures;
import dev.fenceline.protocol.wire.Frame;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.security.KeyPair;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest extends TransportFixture {
  private static final int SOCKET_TIMEOUT_MS = 15_000;

  @Test
  void refusesACertificateFromAnotherAuthority() throws Exception {
    TestNode server = startNode(REPLICA_0);
    // The client trusts the server, so only the server's check can fail.
    ClusterDirectory other = generateCluster("other");
    String identity = Files.readString(other.getTlsFile(COORDINATOR));
    var context =
        JdkTls.createContext(
            identity, Pem.parseCertificate(directory.getConfig().certificateAuthority()));

    assertThatThrownBy(
            () ->
                exchangeGreetings(
                    (SSLSocket)
                        context
                            .getSocketFactory()
                            .createSocket(InetAddress.getLoopbackAddress(), getPort(REPLICA_0))))
        .isInstanceOfAny(SSLException.class, SocketException.class);
    assertThat(server.endpoint().connected).isEmpty();
  }

  @Test
  void namesAnExpiredCertificateAtTheStart() throws Exception {
    Files.writeString(
        directory.getTlsFile(REPLICA_0),
        """
        -----BEGIN CERTIFICATE-----
        MIIBQjCB6qADAgECAgkA5NYBY/2WkHYwCgYIKoZIzj0EAwMwFjEUMBIGA1UEAxML
        cmVwbGljYS0wLTAwHhcNMjAwMTAxMDAwMDAwWhcNMjAwMTAyMDAwMDAwWjAWMRQw
        EgYDVQQDEwtyZXBsaWNhLTAtMDBZMBMGByqGSM49AgEGCCqGSM49AwEHA0IABMwz
        mSk3yzdlKitDHKgEy5HTEPeDtO15ulZoEoVZHt8l4S/fVAXYRoPXTRH0Is8ZFwVw
        z7iRLChMFx3ptrvT6XKjITAfMB0GA1UdDgQWBBTv0FHy4xp9y1u4+RkMk/QCjVy7
        5DAKBggqhkjOPQQDAwNHADBEAiAun3ZOIu3g2VxA9d6qPvZhj4ZBEJ4G+xIApr9D
        5RpEMAIgDQ5oPblPdc2mSzjPPyPh9e77sjr3zEBSaoumWwWWbFo=
        -----END CERTIFICATE-----
        """);
    assertThatThrownBy(() -> startNode(REPLICA_0))
        .hasMessageContainingAll("replica-0-0.tls.pem", "valid only", "to 2020-01-02T");
  }

  @Test
  void clientRefusesAnotherMemberAtTheExpectedAddress() throws Exception {
    TestNode otherMember = startNode(REPLICA_1);
    int port = getPort(REPLICA_1);
    ClusterDirectory swapped =
        changePort(changePort(directory, REPLICA_1, findFreePort()), REPLICA_0, port);
    TestNode client = startNode(swapped, COORDINATOR);

    client.getConnection(REPLICA_0);

    waitUntil(() -> client.endpoint().disconnectCount.get() >= 2);
    assertThat(client.endpoint().connected).isEmpty();
    assertThat(otherMember.endpoint().connected).isEmpty();
  }

  @Test
  void disconnectsAndRefusesAMemberThatIsRemovedFromTheClusterFile() throws Exception {
    TestNode server = startNode(REPLICA_0);
    Socket socket = openAuthenticatedSocket();

    Files.writeString(
        directory.getClusterFile(),
        Files.readString(directory.getClusterFile()).replaceAll(".*gateway_port.*\n", ""));

    assertClosed(socket);
    assertThatThrownBy(this::openAuthenticatedSocket).isInstanceOf(IOException.class);
    assertThat(server.endpoint().connected).hasSize(1);
  }

  @Test
  void reloadsAClusterFileThatWasEditedDuringTheStart() throws Exception {
    Files.writeString(
        directory.getClusterFile(),
        Files.readString(directory.getClusterFile()).replaceAll(".*gateway_port.*\n", ""));
    TestNode server = startNode(REPLICA_0);

    waitUntil(() -> !server.node().getEnvironment().config().members().containsKey(COORDINATOR));
  }

  @Test
  void disconnectsAndRefusesTheOldKeysOfAMemberThatHasNewOnes() throws Exception {
    TestNode server = startNode(REPLICA_0);
    Keyring oldKeyring = directory.loadKeyring(COORDINATOR);
    Socket oldSocket = openAuthenticatedSocket();

    KeyPair newKeys = Ed25519Keyring.generateKeyPair();
    Files.writeString(
        directory.getSigningKeyFile(COORDINATOR), Pem.formatPrivateKey(newKeys.getPrivate()));
    Files.writeString(
        directory.getClusterFile(),
        Files.readString(directory.getClusterFile())
            .replace(
                Digests.formatHex(directory.getConfig().getMember(COORDINATOR).publicKey()),
                Digests.formatHex(Ed25519Keyring.encodePublicKey(newKeys.getPublic()))));

    assertClosed(oldSocket);
    SSLSocket socket = openTlsSocket();
    ByteString oldSignature = createProof(socket).createSignature(oldKeyring);
    assertThatThrownBy(() -> exchangeGreetings(socket, oldSignature))
        .isInstanceOf(IOException.class);
    assertThat(server.endpoint().connected).hasSize(1);
    for (int count = 0; count < Acceptor.MAX_CONNECTIONS_PER_PRINCIPAL; count++) {
      openTlsSocket().startHandshake();
    }
    directory = ClusterDirectory.open(directory.getRoot());
    openAuthenticatedSocket();
  }

  @Test
  void refusesASignatureThatWasMadeForAnotherPeer() throws Exception {
    TestNode server = startNode(REPLICA_0);
    SSLSocket socket = openTlsSocket();
    ByteString signature =
        new KeyProof(
                createProof(socket).ownCertificate(),
                Pem.parseCertificate(Files.readString(directory.getTlsFile(REPLICA_1))),
                true)
            .createSignature(directory.loadKeyring(COORDINATOR));

    assertThatThrownBy(() -> exchangeGreetings(socket, signature)).isInstanceOf(IOException.class);
    assertThat(server.endpoint().connected).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ffffffff",
        "01000001",
        // The first bytes of a Submit above its limit, and of a ConsensusMessage from a
        // coordinator.
        "002000012200",
        "000010000a00",
        "00000002ffff",
        "000000020a05"
      })
  void malformedFrameClosesOnlyItsConnection(String hex) throws Exception {
    TestNode server = startNode(REPLICA_0);
    TestNode client = startNode(COORDINATOR);
    Connection connection = client.connectTo(REPLICA_0);
    Socket socket = openAuthenticatedSocket();

    socket.getOutputStream().write(HexFormat.of().parseHex(hex));

    assertClosed(socket);
    client.sendFrame(connection, createFrame(5));
    assertThat(server.endpoint().takeFrame()).isEqualTo(createFrame(5));
    assertThat(client.endpoint().connected).hasSize(1);
  }

  @Test
  void refusesAnotherWireVersion() throws Exception {
    TestNode server = startNode(REPLICA_0);
    Socket socket = openTlsSocket();

    socket.getOutputStream().write(HexFormat.of().parseHex("464e434c00000001"));

    assertClosed(socket);
    assertThat(server.endpoint().connected).isEmpty();
  }

  @Test
  void refusesTls12() throws Exception {
    startNode(REPLICA_0);
    SSLSocket socket = openTlsSocket();
    socket.setEnabledProtocols(new String[] {"TLSv1.2"});

    assertThatThrownBy(socket::startHandshake)
        .isInstanceOfAny(SSLException.class, SocketException.class);
  }

  @Test
  void limitsTheConnectionsOfOnePrincipal() throws Exception {
    TestNode server = startNode(REPLICA_0);
    Socket first = openAuthenticatedSocket();
    for (int count = 1; count < Acceptor.MAX_CONNECTIONS_PER_PRINCIPAL; count++) {
      openAuthenticatedSocket();
    }

    assertThatThrownBy(this::openAuthenticatedSocket).isInstanceOf(IOException.class);
    startNode(Principal.ofCoordinator(1)).connectTo(REPLICA_0);
    first.close();
    waitUntil(() -> server.endpoint().disconnectCount.get() == 1);
    openAuthenticatedSocket();
  }

  @Test
  void silentSocketsDisplaceEachOtherButNotAMember() throws Exception {
    startNode(REPLICA_0);
    List<Socket> sockets = new ArrayList<>();
    for (int count = 0; count <= Acceptor.MAX_UNAUTHENTICATED; count++) {
      sockets.add(new Socket(InetAddress.getLoopbackAddress(), getPort(REPLICA_0)));
    }
    resources.addAll(sockets);

    assertClosed(sockets.get(0));
    startNode(COORDINATOR).connectTo(REPLICA_0);
  }

  @Test
  void incompleteFramesPastTheSharedBudgetCloseOnlyTheirSendersConnections() throws Exception {
    TestNode server = startNode(REPLICA_0);
    TestNode neighbour = startNode(Principal.ofCoordinator(1));
    Connection connection = neighbour.connectTo(REPLICA_0);
    // Each frame lacks its last byte, and its buffer has grown to 4 MiB.
    int frameBytes = 2 << 20;
    byte[] incompleteFrame =
        ByteBuffer.allocate(FrameCodec.HEADER_BYTES + frameBytes - 1)
            .putInt(frameBytes)
            .put(createLargeFrame(1).toByteArray())
            .array();
    for (int count = 0; count < Limits.MAX_CLIENT_BUFFER_BYTES / (2 * frameBytes) + 1; count++) {
      openAuthenticatedSocket().getOutputStream().write(incompleteFrame);
    }
    waitUntil(() -> server.endpoint().disconnectCount.get() == 1);

    neighbour.sendFrame(connection, createLargeFrame(2_000_000));

    assertThat(server.endpoint().takeFrame().hasSubmit()).isTrue();
    assertThat(neighbour.endpoint().disconnectCount).hasValue(0);
  }

  @Test
  void sendsAKeepaliveOnAnIdleConnection() throws Exception {
    startNode(REPLICA_0);

    assertThat(openAuthenticatedSocket().getInputStream().readNBytes(4))
        .containsExactly(0, 0, 0, 0);
  }

  @Test
  void runsACloseHandlerOnItsLoopAfterAnAbort() {
    NettyNode node = startNode(REPLICA_0).node();
    var handlerThread = new CompletableFuture<Thread>();
    Thread loopThread =
        node.call(
            () -> {
              node.addCloseHandler(() -> handlerThread.complete(Thread.currentThread()));
              return Thread.currentThread();
            });

    node.abort();
    node.close();

    assertThat(handlerThread).isCompletedWithValue(loopThread);
  }

  @Test
  void failingHandlerClosesOnlyItsConnection() throws Exception {
    TestNode server = startNode(REPLICA_0);
    var failure = new CompletableFuture<Throwable>();
    server.node().setFailureHandler(failure::complete);
    server.endpoint().frameHandler =
        (connection, frame) -> {
          throw new IllegalStateException("planted");
        };
    Socket socket = openAuthenticatedSocket();

    socket.getOutputStream().write(FrameCodec.encodeFrame(createFrame(1)));

    assertClosed(socket);
    assertThat(failure.get(30, TimeUnit.SECONDS)).hasMessage("planted");
    openAuthenticatedSocket();
  }

  @Test
  void invalidValueClosesItsConnectionWithoutAFailureOfTheNode() throws Exception {
    TestNode server = startNode(REPLICA_0);
    var failure = new CompletableFuture<Throwable>();
    server.node().setFailureHandler(failure::complete);
    Consumer<Frame> checkIndex = frame -> Objects.checkIndex(frame.getStatus().getRequestId(), 7);
    server.endpoint().frameHandler = (connection, frame) -> checkIndex.accept(frame);
    Socket socket = openAuthenticatedSocket();

    socket.getOutputStream().write(FrameCodec.encodeFrame(createFrame(7)));

    assertClosed(socket);
    Socket nextSocket = openAuthenticatedSocket();
    assertThat(failure).isNotDone();

    server.endpoint().frameHandler =
        (connection, frame) -> InputFailures.runStateChange(() -> checkIndex.accept(frame));
    nextSocket.getOutputStream().write(FrameCodec.encodeFrame(createFrame(7)));

    assertThat(failure.get(30, TimeUnit.SECONDS))
        .hasCauseInstanceOf(IndexOutOfBoundsException.class);
  }

  private SSLSocket openTlsSocket() throws IOException {
    var context =
        JdkTls.createContext(
            Files.readString(directory.getTlsFile(COORDINATOR)),
            Pem.parseCertificate(directory.getConfig().certificateAuthority()));
    var socket =
        (SSLSocket)
            context
                .getSocketFactory()
                .createSocket(InetAddress.getLoopbackAddress(), getPort(REPLICA_0));
    resources.add(socket);
    return socket;
  }

  private Socket openAuthenticatedSocket() throws IOException {
    return exchangeGreetings(openTlsSocket());
  }

  private Socket exchangeGreetings(SSLSocket socket) throws IOException {
    return exchangeGreetings(
        socket, createProof(socket).createSignature(directory.loadKeyring(COORDINATOR)));
  }

  private Socket exchangeGreetings(SSLSocket socket, ByteString signature) throws IOException {
    socket
        .getOutputStream()
        .write(FrameCodec.encodeGreeting(new FrameCodec.Greeting(0, signature, false)));
    FrameCodec.Greeting greeting =
        FrameCodec.readGreeting(
            Unpooled.wrappedBuffer(socket.getInputStream().readNBytes(FrameCodec.GREETING_BYTES)));
    if (greeting == null) {
      throw new SocketException("the server closed the connection without a greeting");
    }
    assertThat(
            createProof(socket)
                .verifyPeerSignature(
                    Ed25519Keyring.createVerifier(directory.getConfig()),
                    REPLICA_0,
                    greeting.signature()))
        .isTrue();
    return socket;
  }

  private static KeyProof createProof(SSLSocket socket) throws IOException {
    socket.setSoTimeout(SOCKET_TIMEOUT_MS);
    Certificate peerCertificate = socket.getSession().getPeerCertificates()[0];
    Certificate[] ownCertificates = socket.getSession().getLocalCertificates();
    // The JDK sends no certificate if the server does not list its authority.
    return new KeyProof(
        ownCertificates == null ? peerCertificate : ownCertificates[0], peerCertificate, true);
  }

  /** Fails with a timeout if the server neither closes nor resets the connection. */
  private static void assertClosed(Socket socket) throws IOException {
    socket.setSoTimeout(SOCKET_TIMEOUT_MS);
    int nextByte;
    try {
      nextByte = socket.getInputStream().read();
    } catch (SocketException | SSLException exception) {
      nextByte = -1;
    }
    assertThat(nextByte).isEqualTo(-1);
  }
}
