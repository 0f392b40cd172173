package dev.fenceline.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.MemberSecrets;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.crypto.CertificateAuthority;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.ReceiptPin;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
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

  private void rotateKey(Principal principal) throws IOException {
    rotateKey(principal, Principal.OPERATOR);
  }

  private void rotateKey(Principal principal, Principal signer) throws IOException {
    ClusterConfig config = directory.getConfig();
    var secrets =
        new MemberSecrets(
            principal,
            new CertificateAuthority(
                config.certificateAuthority(), Files.readString(directory.getAuthorityKeyFile())));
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
