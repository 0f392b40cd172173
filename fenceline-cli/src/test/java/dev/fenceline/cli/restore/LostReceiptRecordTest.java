package dev.fenceline.cli.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.cli.verify.CertificateFiles;
import dev.fenceline.protocol.certificate.CertificateJson;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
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
  @Test
  void recordsTheLostReceiptsOfTheExternalServiceAndOfCertificates(@TempDir Path directory)
      throws IOException {
    var cluster = new EngineCluster();
    var planner = new Planner(cluster);
    Planner.Run kept = planner.commitEffects(0, false, Planner.createLine(0));
    int keptSequence = cluster.groups.get(0).blocks.size();
    Planner.Run recorded = planner.commitEffects(0, false, Planner.createLine(0));
    cluster.recordBlocks(0);
    Planner.Run saved = planner.commitEffects(0, false, Planner.createLine(0));
    cluster.restoreGroup(cluster.groups.get(0), keptSequence);

    cluster.acceptRestore(
        0, directory, planner.writeHistory(directory, List.of(kept, saved), true));

    assertThat(Files.readAllLines(directory.resolve("restores/group-0-lost-receipts.txt")))
        .contains(formatReceiptHash(recorded), formatReceiptHash(saved))
        .doesNotContain(formatReceiptHash(kept));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksARestoreAsRecordedOnlyAfterAValidCertificate(boolean isValid, @TempDir Path directory)
      throws IOException {
    var cluster = new EngineCluster();
    Certificate.Builder certificate =
        new Planner(cluster)
            .commitEffects(0, false, Planner.createLine(0)).certificate.orElseThrow().toBuilder();
    if (!isValid) {
      certificate.getProofBuilder().clearSignatures();
    }
    Path file =
        Files.writeString(
            directory.resolve("certificate.json"),
            CertificateJson.formatCertificate(certificate.build()).toString());
    var files = CommandLine.populateCommand(new CertificateFiles(), "--certificate=" + file);
    Receipt head =
        Receipt.newBuilder().addRestores(Restore.newBuilder().setRestartEpoch(7)).build();

    AcceptRestoreCommand.recordLostCertificates(
        directory, cluster, head, files, new PrintWriter(Writer.nullWriter()));

    List<String> lines =
        Files.readAllLines(directory.resolve("restores/group-0-lost-receipts.txt"));
    assertThat(lines.contains("restart_epoch=7")).isEqualTo(isValid);
  }

  private static String formatReceiptHash(Planner.Run run) {
    return Digests.formatHex(
        Digests.computeDigest(
            Digests.Domain.RECEIPT, run.certificate.orElseThrow().getProof().getReceipts(0)));
  }
}
