package dev.fenceline.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.admin.audit.Auditor;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.ScriptedReplicasFixture;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.protocol.Fragments;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateJson;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.evidence.EvidenceFiles;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.Fragment;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.ReceiptPin;
import dev.fenceline.protocol.wire.Refusal;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.SignedChange;
import dev.fenceline.protocol.wire.StreamPage;
import dev.fenceline.testkit.fixture.SigningGroup;
import dev.fenceline.testkit.fixture.StreamSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditIT extends ScriptedReplicasFixture {
  @Test
  void comparesEveryCertificateOfOneSourceWithTheChain() throws Exception {
    SigningGroup lost = group.createFork(0);
    var auditor = new Auditor(directory, _ -> {});
    auditor.addCertificate("history", commitDecision(lost, "first"));
    for (int count = 0; count < 40; count++) {
      group.appendBlock();
    }
    auditor.addCertificate("history", commitDecision(group, "second"));

    auditor.searchCluster(Principal.OPERATOR);

    assertThat(auditor.listForks())
        .extracting(Fork::description)
        .singleElement()
        .asString()
        .endsWith("sequence=1");
  }

  @Test
  void comparesACertificateWhoseBlockArrivesInFragments() throws Exception {
    Result.Builder filler = Result.newBuilder();
    filler.getAppliedBuilder().setPart(ByteString.copyFrom(new byte[60_000]));
    group.appendBlock(Collections.nCopies(40, filler.build()).toArray(Result[]::new));
    group.appendBlock();
    for (StreamSource source : sources) {
      AtomicInteger offset = new AtomicInteger();
      source.setPageFilter(
          page -> {
            if (page.getBlocks(0).getResultsCount() == 0) {
              return page;
            }
            Fragment fragment =
                Fragments.createFragment(page.getBlocks(0).toByteArray(), offset.get());
            offset.set(Fragments.isLast(fragment) ? 0 : Fragments.getEndOffset(fragment));
            return page.toBuilder().clearBlocks().clearProof().setFragment(fragment).build();
          });
    }
    var auditor = new Auditor(directory, _ -> {});
    auditor.addCertificate("history", group.createCertificate(1, 0));

    auditor.searchCluster(Principal.OPERATOR);

    assertThat(auditor.getProofCount()).isEqualTo(1 + sources.size());
    assertThat(auditor.listFailures()).isEmpty();
  }

  @Test
  void failsIfTheGroupIsBelowACertificate() throws IOException {
    commitDecision(group, "kept");
    SigningGroup lost = group.createFork(1);
    Path certificate =
        Files.writeString(
            root.resolve("certificate.json"),
            CertificateJson.formatCertificate(commitDecision(lost, "lost")).toString());

    CommandResult audit = runOnCluster("audit", "--certificate", certificate);

    assertThat(audit.exitCode()).isEqualTo(1);
    assertThat(audit.errors()).contains("sequence=2 from", "highest proven head is sequence=1");
  }

  @ParameterizedTest
  @CsvSource({"lost, false, 0", "kept, false, 1", "kept, true, 1"})
  void comparesCertificatesFromBeforeTheOldestDeclaredRestore(
      String name, boolean isRivalBlock, int forkCount) throws Exception {
    SigningGroup rival = group.createFork(0);
    Map<String, Certificate> certificates =
        Map.of("kept", commitDecision(group, "kept"), "lost", commitDecision(group, "lost"));
    for (int index = 0; index <= 2 * Restores.MAX_RESTORES_PER_RECEIPT; index++) {
      group.restoreInPlace(index == 0 ? 1 : group.getHeadSequence());
    }
    var auditor = new Auditor(directory, _ -> {});
    if (isRivalBlock) {
      auditor.addCertificate("history", commitDecision(rival, "rival"));
    } else {
      auditor.addCertificate("history", certificates.get(name));
      auditor.addCertificate("history", commitDecision(group, name));
    }

    auditor.searchCluster(Principal.OPERATOR);

    assertThat(auditor.listForks()).hasSize(forkCount);
    assertThat(auditor.listFailures()).isEmpty();
  }

  @Test
  void distrustsReplicasThatContinueTheHistoryBeforeAnAcceptedRestore() throws IOException {
    commitDecision(group, "lost");
    MembershipChange.Builder change = MembershipChanges.createRestoreChange(0, 1_000, 0);
    ClusterConfig config = directory.getConfig();
    SignedChange signed =
        MembershipChanges.signChange(config, directory.loadKeyring(Principal.OPERATOR), change);
    directory.withConfig(MembershipChanges.applyChanges(config, List.of(signed))).saveClusterFile();

    CommandResult audit = runOnCluster("audit");

    assertThat(audit.exitCode()).isEqualTo(1);
    assertThat(audit.errors()).contains("restart_epoch=1000 has ended");
  }

  @Test
  void namesAMissingGrantThatPreventsAComparison() throws Exception {
    var warnings = new ArrayList<String>();
    var auditor = new Auditor(directory, warnings::add);
    auditor.addCertificate("history", commitDecision(group, "first"));
    group.appendBlock();
    group.appendBlock();
    Refusal denial = Refusal.newBuilder().setCode(ErrorCode.PERMISSION_DENIED).build();
    sources.forEach(
        source -> source.setPageFilter(_ -> StreamPage.newBuilder().setRefusal(denial).build()));

    auditor.searchCluster(Principal.ofCoordinator(0));

    assertThat(auditor.listFailures()).singleElement().asString().contains("lacks a grant");
    assertThat(warnings)
        .anyMatch(warning -> warning.contains("without a grant in group=0"))
        .noneMatch(warning -> warning.contains("does not serve"));
  }

  @Test
  void keepsASavedAlarmAfterTheSignersKeysAreReplaced() throws IOException {
    Evidence evidence = forkGroup();
    sources.getFirst().setStatusFilter(status -> status.addEvidence(evidence));
    assertThat(runOnCluster("cluster", "status").output()).contains("ALARM: fork in group=0");
    assertThat(runOnCluster("audit").output()).startsWith("ALARM: fork in group=0");

    replaceThreeKeys();

    assertThat(runOnCluster("audit", "--offline").output()).startsWith("ALARM: fork in group=0");
    try (FencelineClient client = FencelineClient.open(root, 0);
        EffectConsumer consumer = EffectConsumer.open(root, Principal.OPERATOR)) {
      assertThatThrownBy(() -> client.readResource("T01/quay/crane").join())
          .hasMessageContaining("fork in group=0");
      assertThatThrownBy(
              () ->
                  consumer
                      .subscribe(Position.createStart(0), _ -> {})
                      .getTermination()
                      .get(1, TimeUnit.MINUTES))
          .hasMessageContaining("fork");
    }
  }

  @Test
  void failsIfSavedEvidenceIsDamagedOrUnreadable() throws IOException {
    Path evidence = Files.createDirectory(root.resolve(EvidenceFiles.DIRECTORY_NAME));
    Path damaged = Files.writeString(evidence.resolve("group-0-0011223344556677.json"), "{");

    CommandResult audit = runOnCluster("audit", "--offline");
    assertThat(audit.exitCode()).isEqualTo(1);
    assertThat(audit.errors()).contains(damaged.toString());
    assertThatThrownBy(() -> FencelineClient.open(root, 0))
        .hasMessageContaining(damaged.toString());

    // Unlike a missing permission, a cycle of links also stops root.
    DurableFiles.deleteRecursively(evidence);
    Files.createSymbolicLink(evidence, evidence);
    assertThat(runOnCluster("audit", "--offline").errors()).contains("cannot list");
  }

  /** Each pin is below both sides of the fork. */
  private void replaceThreeKeys() throws IOException {
    ClusterConfig config = directory.getConfig();
    for (int index = 0; index < MembershipLog.EXPIRY_KEY_COUNT; index++) {
      config = replaceKey(config, index, ReceiptPin.newBuilder());
    }
    directory.withConfig(config).saveClusterFile();
  }
}
