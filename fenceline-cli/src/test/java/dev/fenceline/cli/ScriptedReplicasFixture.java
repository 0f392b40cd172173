package dev.fenceline.cli;

import com.google.protobuf.ByteString;
import dev.fenceline.cli.cluster.FreePorts;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.evidence.EvidenceVerifier;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.ReceiptPin;
import dev.fenceline.protocol.wire.Refusal;
import dev.fenceline.protocol.wire.StreamPage;
import dev.fenceline.testkit.fixture.SampleBranch;
import dev.fenceline.testkit.fixture.SigningGroup;
import dev.fenceline.testkit.fixture.StreamSource;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/**
 * One group in this process, whose blocks and statuses a test chooses, for the operator's tools.
 */
public abstract class ScriptedReplicasFixture {
  @TempDir protected Path root;
  protected ClusterDirectory directory;
  protected SigningGroup group;
  protected final List<StreamSource> sources = new ArrayList<>();
  private final List<NettyNode> nodes = new ArrayList<>();

  @BeforeEach
  void startReplicas() throws IOException {
    var size = new ClusterLayout.Size(1, 1, 1, 0);
    ClusterLayout layout =
        ClusterLayout.createLocal(1, 1, 1, 0, FreePorts.findRange(size.getLocalPortCount()));
    directory = new ClusterGenerator(layout, Map.of()).writeTo(root);
    group = new SigningGroup(directory, 0);
    for (Principal replica : directory.getConfig().getPrincipals(Principal.Role.REPLICA)) {
      var node = new NettyNode(directory, replica);
      nodes.add(node);
      sources.add(node.start(environment -> new StreamSource(environment.scheduler(), group)));
      node.listen();
    }
  }

  @AfterEach
  void stopReplicas() {
    nodes.forEach(NettyNode::close);
  }

  /** Appends a block that commits the decision {@code name}, and returns its certificate. */
  protected Certificate commitDecision(SigningGroup target, String name) {
    long sequence = target.getHeadSequence() + 1;
    var branch =
        new SampleBranch(
            directory.getConfig(),
            SampleBranch.createDecision(directory.getConfig(), 0, name),
            List.of(new Effect.ExternalCommand("T01/quay/crane", name)));
    target.appendBlock(branch.createVerdict(sequence, sequence));
    return target.createCertificate(sequence, 0);
  }

  /** Returns evidence that block 1 of a new, empty group has two versions. */
  protected Evidence forkGroup() {
    SigningGroup rival = group.createFork(0);
    return EvidenceVerifier.createEvidence(
        commitDecision(group, "first").getProof(),
        List.of(),
        commitDecision(rival, "rival").getProof());
  }

  /** Returns {@code config} after the two changes that replace a key. It informs no replica. */
  protected ClusterConfig replaceKey(ClusterConfig config, int index, ReceiptPin.Builder pin) {
    return replaceKey(config, index, pin, ByteString.EMPTY);
  }

  protected ClusterConfig replaceKey(
      ClusterConfig config, int index, ReceiptPin.Builder pin, ByteString lostReceiptsDigest) {
    return replaceKey(config, index, pin, lostReceiptsDigest, config.log().getKeyEpoch(0) + 1);
  }

  protected ClusterConfig replaceKey(
      ClusterConfig config,
      int index,
      ReceiptPin.Builder pin,
      ByteString lostReceiptsDigest,
      long startEpoch) {
    Keyring operator = directory.loadKeyring(Principal.OPERATOR);
    Principal replica = Principal.ofReplica(0, index);
    ByteString key = Ed25519Keyring.encodePublicKey(Ed25519Keyring.generateKeyPair().getPublic());
    MembershipChange.Builder change =
        MembershipChanges.createMemberChange(
            config, replica, config.getMember(replica).withPublicKey(key));
    change.getMemberBuilder().setStartEpoch(startEpoch).setLostReceiptsDigest(lostReceiptsDigest);
    var membership = new Membership(config);
    for (MembershipChange.Builder step :
        List.of(change, MembershipChange.newBuilder().setPin(pin.setStartEpoch(startEpoch)))) {
      membership.learnChange(
          MembershipChanges.signChange(membership.getConfig(), operator, step), operator);
    }
    return membership.getConfig();
  }

  protected static ReceiptPin.Builder createPin(SigningGroup history, long sequence) {
    return ReceiptPin.newBuilder()
        .setSequence(sequence)
        .setReceiptHash(
            Digests.computeDigest(
                Digests.Domain.RECEIPT, history.getBlock(sequence).receiptBytes()));
  }

  protected CommandResult runOnCluster(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(Arrays.stream(arguments), Stream.of("--directory", root)).toArray());
  }

  protected void pruneBlocks(long prunedSequence) {
    StreamPage refusal =
        StreamPage.newBuilder()
            .setRefusal(Refusal.newBuilder().setCode(ErrorCode.DATE_OUT_OF_RETENTION))
            .setPrunedSequence(prunedSequence)
            .build();
    for (StreamSource source : sources) {
      source.setPageFilter(
          page ->
              page.getFromSequence() > prunedSequence
                  ? page
                  : refusal.toBuilder().setFromSequence(page.getFromSequence()).build());
    }
  }
}
