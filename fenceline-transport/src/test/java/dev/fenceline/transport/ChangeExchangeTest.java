package dev.fenceline.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.MemberSecrets;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.crypto.CertificateAuthority;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.ReceiptPin;
import java.io.IOException;
import java.nio.file.Files;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each node has a cluster directory of its own, so it learns changes only over its connections. */
class ChangeExchangeTest extends TransportFixture {
  @ParameterizedTest
  @CsvSource({"coordinator-0,replica-0-0", "replica-0-0,replica-0-1", "replica-0-1,replica-0-0"})
  void dialerLearnsTheKeyOfItsPeerFromThatPeer(String dialerName, String serverName)
      throws Exception {
    Principal dialer = Principal.parseName(dialerName);
    Principal server = Principal.parseName(serverName);
    ClusterDirectory outdated = copyDirectory(dialer);
    rotateKey(server);
    rotateKey(server);
    startNode(server);
    var node = new NettyNode(outdated, dialer);
    resources.add(node);

    new TestNode(node, node.start(environment -> new RecordingEndpoint())).connectTo(server);

    waitUntil(() -> ClusterDirectory.open(outdated.getRoot()).getConfig().getGeneration() == 4);
  }

  @Test
  void serverLearnsTheNewKeyOfAClientAndDisconnectsTheOldOne() throws Exception {
    startNode(copyDirectory(REPLICA_0), REPLICA_0);
    TestNode retired = startNode(copyDirectory(COORDINATOR), COORDINATOR);
    retired.connectTo(REPLICA_0);
    rotateKey(COORDINATOR);

    startNode(COORDINATOR).connectTo(REPLICA_0);

    waitUntil(() -> retired.endpoint().disconnectCount.get() >= 3);
    assertThat(retired.endpoint().connected).hasSize(1);
  }

  @Test
  void refusesAKeyThatTheOperatorHasNotSigned() throws Exception {
    TestNode server = startNode(copyDirectory(REPLICA_0), REPLICA_0);
    rotateKey(COORDINATOR, REPLICA_1);

    TestNode client = startNode(COORDINATOR);
    client.getConnection(REPLICA_0);

    waitUntil(() -> client.endpoint().disconnectCount.get() >= 2);
    assertThat(server.endpoint().connected).isEmpty();
    assertThat(server.node().getEnvironment().config().getGeneration()).isZero();
  }

  @Test
  void serverLearnsOfANewMemberFromThatMember() throws Exception {
    TestNode server = startNode(copyDirectory(REPLICA_0), REPLICA_0);
    Principal added = Principal.ofCoordinator(7);
    MemberSecrets secrets = generateSecrets(added);
    applyChange(
        MembershipChanges.createMemberChange(
            directory.getConfig(),
            added,
            new ClusterConfig.Member(
                secrets.getPublicKey(), "localhost", 0, 0, Set.of(), List.of())),
        Principal.OPERATOR);
    secrets.writeTo(directory);

    startNode(added).connectTo(REPLICA_0);

    waitUntil(() -> server.endpoint().connected.size() == 1);
  }

  @Test
  void clientWithoutAConnectionLearnsEarlierAndLaterChanges() throws Exception {
    createPolledCluster(1);
    NettyNode client = createNode(copyDirectory(COORDINATOR), COORDINATOR);
    rotateKey(Principal.ofCoordinator(1));
    List<TestNode> servers = startFirstGroup();

    client.fetchChanges();
    waitUntil(() -> client.getEnvironment().config().getGeneration() == 1);
    rotateKey(Principal.ofCoordinator(1));

    waitUntil(() -> client.getEnvironment().config().getGeneration() == 2);
    assertThat(servers).allMatch(server -> server.endpoint().connected.isEmpty());
  }

  @Test
  void replicaLearnsAChangeFromAGroupThatSharesNoTerminal() throws Exception {
    createPolledCluster(2);
    Principal replica = Principal.ofReplica(1, 0);
    NettyNode outdated = createNode(copyDirectory(replica), replica);
    outdated.fetchChanges();

    rotateKey(COORDINATOR);
    startFirstGroup();

    waitUntil(() -> outdated.getEnvironment().config().getGeneration() == 1);
  }

  @Test
  void clientFindsAMovedReplicaAlthoughItsOnlyConnectionCarriesNoChange() throws Exception {
    createPolledCluster(1);
    Principal outdated = Principal.ofReplica(0, 6);
    startNode(copyDirectory(outdated), outdated);
    NettyNode node = createNode(copyDirectory(COORDINATOR), COORDINATOR);
    node.fetchChanges();
    var client = new TestNode(node, node.start(environment -> new RecordingEndpoint()));
    client.connectTo(outdated);

    moveReplica(REPLICA_0, "127.0.0.99");
    IntStream.range(0, outdated.index()).forEach(index -> startNode(Principal.ofReplica(0, index)));

    Connection moved = node.call(() -> node.getConnection(REPLICA_0));
    waitUntil(() -> node.call(moved::isConnected));
  }

  @Test
  void replicaLearnsAChangeFromALedgerShard() throws Exception {
    createPolledCluster(1);
    Principal shard = Principal.ofConsumer(0);
    ClusterConfig.Member entry =
        directory.getConfig().getMember(shard).withAddress("127.0.0.98", getPort(REPLICA_0), 0);
    applyChange(
        MembershipChanges.createMemberChange(directory.getConfig(), shard, entry),
        Principal.OPERATOR);
    NettyNode outdated = createNode(copyDirectory(REPLICA_0), REPLICA_0);
    outdated.fetchChanges();

    moveReplica(Principal.ofReplica(0, 1), "127.0.0.99");
    startNode(shard).node().listen();

    waitUntil(() -> outdated.getEnvironment().config().getGeneration() == 2);
  }

  @Test
  void memberThatWasOffLearnsOfItsRetirementAndOfNoLaterChange() throws Exception {
    createPolledCluster(1);
    NettyNode retired = createNode(copyDirectory(COORDINATOR), COORDINATOR);
    CompletableFuture<ConfigException> retirement = new CompletableFuture<>();
    retired.addRetirementHandler(retirement::complete);
    rotateKey(COORDINATOR);
    rotateKey(Principal.ofCoordinator(1));
    startFirstGroup();

    retired.fetchChanges();

    waitUntil(retirement::isDone);
    assertThat(retired.call(() -> retired.getEnvironment().config().getGeneration())).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"replica-0-0,replica-0-1", "replica-0-1,replica-0-0"})
  void toolWithTheKeyOfAReplicaDisplacesNoConnection(String ownerName, String peerName)
      throws Exception {
    Principal owner = Principal.parseName(ownerName);
    Principal peer = Principal.parseName(peerName);
    TestNode server = startNode(peer);
    NettyNode ownerNode = createNode(directory, owner);
    new TestNode(ownerNode, ownerNode.start(environment -> new RecordingEndpoint()))
        .connectTo(peer);
    waitUntil(() -> server.endpoint().connected.size() == 1);
    int disconnectCount = server.endpoint().disconnectCount.get();

    NettyNode node = NettyNode.createAuxiliary(directory, owner);
    resources.add(node);
    var tool = new TestNode(node, node.start(environment -> new RecordingEndpoint()));
    tool.sendFrame(tool.connectTo(peer), createFrame(1));

    waitUntil(() -> server.endpoint().frames.size() == 1);
    assertThat(server.endpoint().connected).hasSize(1);
    assertThat(server.endpoint().disconnectCount).hasValue(disconnectCount);
  }

  @Test
  void repeatsAFailedSaveOfAChange() throws Exception {
    ClusterDirectory host = copyDirectory(REPLICA_0);
    TestNode server = startNode(host, REPLICA_0);
    Files.createDirectories(host.getLearnedFile());
    rotateKey(COORDINATOR);
    startNode(COORDINATOR).connectTo(REPLICA_0);
    waitUntil(() -> server.node().getEnvironment().config().getGeneration() == 1);
    CompletableFuture.runAsync(() -> {}, server.node()::execute).join();

    Files.delete(host.getLearnedFile());

    waitUntil(() -> host.reloadFiles().getConfig().getGeneration() == 1);
  }

  @Test
  void repeatsAFailedReadOfTheClusterFile() throws Exception {
    ClusterDirectory host = copyDirectory(REPLICA_0);
    var membership = new Membership(host.getConfig());
    var files =
        new MembershipFiles(
            host, membership, new NodeLoop(createNode(directory, COORDINATOR).getEventLoop()));
    rotateKey(COORDINATOR);
    Files.writeString(host.getClusterFile(), "{");
    var modifiedTime = Files.getLastModifiedTime(host.getClusterFile());
    files.reloadIfModified();

    host.withConfig(directory.getConfig()).saveClusterFile();
    Files.setLastModifiedTime(host.getClusterFile(), modifiedTime);
    files.reloadIfModified();

    waitUntil(() -> membership.getConfig().getGeneration() == 1);
  }

  /** Gives the replicas one free port, on different loopback addresses. */
  private void createPolledCluster(int groupCount) throws IOException {
    int port = getPort(REPLICA_0);
    directory =
        new ClusterGenerator(ClusterLayout.createLocal(groupCount, 2, 2, 1, 15_900), Map.of())
            .writeTo(temporaryDirectory.resolve("polled"));
    Map<Principal, ClusterConfig.Member> members =
        new LinkedHashMap<>(directory.getConfig().members());
    int hostNumber = 1;
    for (Principal replica : directory.getConfig().getPrincipals(Principal.Role.REPLICA)) {
      members.put(replica, members.get(replica).withAddress("127.0.0." + hostNumber++, port, 0));
    }
    directory = directory.withConfig(directory.getConfig().withMembers(members));
    directory.saveClusterFile();
  }

  private void moveReplica(Principal replica, String host) throws IOException {
    ClusterConfig config = directory.getConfig();
    applyChange(
        MembershipChanges.createMemberChange(
            config, replica, config.moveMembers(List.of(replica), host).getMember(replica)),
        Principal.OPERATOR);
    directory.saveClusterFile();
  }

  private List<TestNode> startFirstGroup() {
    return IntStream.range(0, Quorums.GROUP_SIZE)
        .mapToObj(index -> startNode(Principal.ofReplica(0, index)))
        .toList();
  }

  private NettyNode createNode(ClusterDirectory source, Principal principal) {
    var node = new NettyNode(source, principal);
    resources.add(node);
    return node;
  }

  private MemberSecrets generateSecrets(Principal principal) throws IOException {
    return new MemberSecrets(
        principal,
        new CertificateAuthority(
            directory.getConfig().certificateAuthority(),
            Files.readString(directory.getAuthorityKeyFile())));
  }

  private void rotateKey(Principal principal) throws IOException {
    rotateKey(principal, Principal.OPERATOR);
  }

  private void rotateKey(Principal principal, Principal signer) throws IOException {
    ClusterConfig config = directory.getConfig();
    MemberSecrets secrets = generateSecrets(principal);
    MembershipChange.Builder change =
        MembershipChanges.createMemberChange(
            config, principal, config.getMember(principal).withPublicKey(secrets.getPublicKey()));
    long startEpoch = config.getGeneration() + 1L;
    change.getMemberBuilder().setStartEpoch(startEpoch);
    applyChange(change, signer);
    if (principal.role() == Principal.Role.REPLICA) {
      applyChange(
          MembershipChange.newBuilder().setPin(ReceiptPin.newBuilder().setStartEpoch(startEpoch)),
          signer);
    }
    secrets.writeTo(directory);
    directory.saveClusterFile();
  }

  private void applyChange(MembershipChange.Builder change, Principal signer) {
    ClusterConfig config = directory.getConfig();
    directory =
        directory.withConfig(
            MembershipChanges.applyChanges(
                config,
                List.of(
                    MembershipChanges.signChange(config, directory.loadKeyring(signer), change))));
  }

  private ClusterDirectory copyDirectory(Principal principal) throws IOException {
    ClusterDirectory copy =
        ClusterDirectory.ofConfig(
            temporaryDirectory.resolve(principal.toString()), directory.getConfig());
    directory.copyKeys(copy, List.of(principal));
    copy.saveClusterFile();
    return copy;
  }
}
