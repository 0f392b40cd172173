package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.FinalizeRequest;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReplicaSignature;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Forged certificates, presented to a running cluster. docs/known-failures.md lists them. */
final class ForgeryScenarioTest {
  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(2));
  private final SimulatedCluster cluster = scenario.cluster;
  private final Certificate genuine =
      scenario
          .awaitCommit(scenario.startHomeLastCommit("call", Scenario.createLease("a", 0, 1)))
          .certificate();

  @Test
  void rejectsRepeatedSigners() {
    List<ReplicaSignature> signatures = genuine.getProof().getSignaturesList();
    assertRejected(
        replaceProof(
            proof ->
                proof
                    .clearSignatures()
                    .addAllSignatures(Collections.nCopies(5, signatures.getFirst()))));
    assertRejected(replaceProof(proof -> proof.setSignatures(4, signatures.get(3))));
  }

  @Test
  void rejectsAlteredEpochGroupDecisionBranchAndPhase() throws InvalidProtocolBufferException {
    Receipt receipt = Receipt.parseFrom(genuine.getProof().getReceipts(0));
    assertRejected(
        replaceProof(
            proof -> proof.setReceipts(0, receipt.toBuilder().setEpoch(7).build().toByteString())));
    assertRejected(
        replaceProof(
            proof -> proof.setReceipts(0, receipt.toBuilder().setGroup(1).build().toByteString())));
    assertRejected(replaceVerdict(verdict -> verdict.getDecisionBuilder().setName("other")));
    assertRejected(
        replaceVerdict(verdict -> verdict.getOutcomeBuilder().setBranchId(receipt.getBlockHash())));
    assertRejected(
        replaceProof(
            proof ->
                proof
                    .getSignaturesBuilderList()
                    .forEach(
                        signature ->
                            signature.setSignature(
                                cluster
                                    .createKeyring(
                                        Principal.ofReplica(0, signature.getReplicaIndex()))
                                    .sign(Keyring.Domain.PREPARE, proof.getReceipts(0))))));
  }

  private Certificate replaceProof(Consumer<CommitProof.Builder> change) {
    Certificate.Builder forged = genuine.toBuilder();
    change.accept(forged.getProofBuilder());
    return forged.build();
  }

  private Certificate replaceVerdict(Consumer<Verdict.Builder> change) {
    Result.Builder result = StreamBlock.parseResult(genuine.getIncluded().getResult()).toBuilder();
    change.accept(result.getVerdictBuilder());
    return genuine.toBuilder()
        .setIncluded(genuine.getIncluded().toBuilder().setResult(result.build().toByteString()))
        .build();
  }

  private void assertRejected(Certificate forged) {
    ClientNode sender = cluster.getCoordinator(1);
    CertificateVerifier verifier =
        new CertificateVerifier(cluster.getConfig(), cluster.createKeyring(sender.getPrincipal()));
    assertThatThrownBy(() -> verifier.verifyCertificate(forged))
        .isInstanceOf(InvalidCertificateException.class);
    assertThat(finalizeDecision(genuine).hasAcknowledged()).isTrue();
    assertThat(finalizeDecision(forged).hasRefused()).isTrue();

    Evidence.Builder receipts = Evidence.newBuilder();
    receipts.getReceiptsBuilder().setFirst(genuine.getProof()).setSecond(forged.getProof());
    Evidence.Builder outcomes = Evidence.newBuilder();
    outcomes.getOutcomesBuilder().setFirst(genuine).setSecond(forged);
    for (Evidence.Builder evidence : List.of(receipts, outcomes)) {
      scenario.sendFrame(
          sender, cluster.listReplicas(0), Frame.newBuilder().setEvidence(evidence).build());
      sender.getClient().getOperations().reportEvidence(evidence.build());
    }
    scenario.commitCommands(1, 1, Duration.ofSeconds(1));
    assertThat(cluster.getAlarms()).isEmpty();
  }

  private Result finalizeDecision(Certificate verdict) {
    return scenario.submitRequest(
        cluster.getCoordinator(1),
        1,
        Request.newBuilder().setFinalize(FinalizeRequest.newBuilder().setVerdict(verdict)).build());
  }
}
