package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.cli.verify.CertificateFiles;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateJson;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.SignedChange;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class LostReceiptRecordTest {
  @TempDir Path directory;

  private final EngineCluster cluster = new EngineCluster();

  @Test
  void recordsTheLostReceiptsOfTheExternalServiceAndOfCertificates() throws IOException {
    var planner = new Planner(cluster);
    Planner.Run kept = planner.commitEffects(0, false, Planner.createLine(0));
    int keptSequence = cluster.groups.get(0).blocks.size();
    Planner.Run recorded = planner.commitEffects(0, false, Planner.createLine(0));
    cluster.recordBlocks(0);
    Planner.Run saved = planner.commitEffects(0, false, Planner.createLine(0));
    cluster.restoreGroup(cluster.groups.get(0), keptSequence);

    cluster.acceptRestores(directory, planner.writeHistory(directory, List.of(kept, saved), true));

    assertThat(Files.readAllLines(directory.resolve("restores/group-0-lost-receipts.txt")))
        .contains(formatReceiptHash(recorded), formatReceiptHash(saved))
        .doesNotContain(formatReceiptHash(kept));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksARestoreAsRecordedOnlyAfterAValidCertificate(boolean isValid) throws IOException {
    Certificate.Builder certificate = commitLine(0).toBuilder();
    if (!isValid) {
      certificate.getProofBuilder().clearSignatures();
    }

    List<String> lines = recordCertificate(certificate.build(), createHead(0, 7));

    assertThat(lines.contains("restart_epoch=7")).isEqualTo(isValid);
  }

  @Test
  void marksNoRestoreForACertificateOfAnotherGroupOrOfAKeptBlock() throws IOException {
    assertThat(recordCertificate(commitLine(1), createHead(0, 7))).isEmpty();
    assertThat(recordCertificate(commitLine(0), createHead(100, 7))).isEmpty();
  }

  @Test
  void marksOnlyTheRestoreThatHasLostTheBlock() throws IOException {
    assertThat(recordCertificate(commitLine(0), createHead(0, 7, 8)))
        .contains("restart_epoch=7")
        .doesNotContain("restart_epoch=8");
  }

  @Test
  void marksARestoreThatTheHeadNoLongerDeclares() throws IOException {
    Planner.Run lost = new Planner(cluster).commitEffects(0, false, Planner.createLine(0));
    SignedChange change =
        MembershipChanges.signChange(
            cluster.config,
            new DigestKeyring(Principal.OPERATOR),
            MembershipChanges.createRestoreChange(0, 7, 0));
    cluster.setClusterFile(MembershipChanges.applyChanges(cluster.config, List.of(change)));
    Receipt head = createHead(100, 11, 12, 13, 14, 15, 16, 17, 18);

    assertThat(recordCertificate(lost.certificate.orElseThrow(), head))
        .containsExactly("", formatReceiptHash(lost), "restart_epoch=7");
  }

  private Certificate commitLine(int group) {
    return new Planner(cluster)
        .commitEffects(group, false, Planner.createLine(group))
        .certificate
        .orElseThrow();
  }

  private static Receipt createHead(long keptSequence, long... restartEpochs) {
    Receipt.Builder head = Receipt.newBuilder();
    for (long restartEpoch : restartEpochs) {
      head.addRestoresBuilder().setRestartEpoch(restartEpoch).setKeptSequence(keptSequence);
    }
    return head.build();
  }

  /** Returns the lines of the record. */
  private List<String> recordCertificate(Certificate certificate, Receipt head) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("certificate.json"),
            CertificateJson.formatCertificate(certificate).toString());
    LostCertificates.recordLostCertificates(
        ClusterDirectory.ofConfig(directory, cluster.config),
        cluster,
        head,
        CommandLine.populateCommand(new CertificateFiles(), "--certificate=" + file),
        new PrintWriter(Writer.nullWriter()));
    return Files.readAllLines(directory.resolve("restores/group-0-lost-receipts.txt"));
  }

  private static String formatReceiptHash(Planner.Run run) {
    return Digests.formatHex(
        Digests.computeDigest(
            Digests.Domain.RECEIPT, run.certificate.orElseThrow().getProof().getReceipts(0)));
  }
}
