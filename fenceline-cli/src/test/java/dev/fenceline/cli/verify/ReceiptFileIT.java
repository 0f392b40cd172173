package dev.fenceline.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.cli.ScriptedReplicasFixture;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateJson;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReceiptPin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReceiptFileIT extends ScriptedReplicasFixture {
  @Test
  void writesNothingWhileAnotherCommandSavesReceipts() throws Exception {
    group.appendBlock();
    var file = new ReceiptFile(directory, 0);

    try (var _ = file.acquireLock(Duration.ZERO)) {
      assertThatThrownBy(() -> saveReceipts(Duration.ofMillis(100)))
          .hasMessageContaining("another command");
      assertThat(file.getPath()).doesNotExist();
    }
    assertThat(saveReceipts(Duration.ofMinutes(1))).contains("sequence=1");
  }

  @Test
  void linksACertificateToThePinPastDamagedLines() throws Exception {
    for (int count = 0; count < 3; count++) {
      group.appendBlock();
    }
    saveReceipts(Duration.ofMinutes(1));
    var file = new ReceiptFile(directory.withConfig(pinReceipt(3)), 0);
    List<String> lines = new ArrayList<>(Files.readAllLines(file.getPath()));
    Receipt spliced = group.getBlock(2).receipt().toBuilder().setEpoch(9).build();
    lines.addAll(
        2,
        List.of("AAAA", "not Base64", Base64.getEncoder().encodeToString(spliced.toByteArray())));
    Files.write(file.getPath(), lines);

    assertThat(file.linksToPin(group.getBlock(1).receiptBytes())).isTrue();
    assertThat(file.linksToPin(spliced.toByteString())).isFalse();
  }

  @Test
  void rejectsADroppedBlockThatARetiredKeyHasSigned() throws Exception {
    Certificate dropped = commitDecision(group.createFork(0), "dropped");
    Certificate kept = commitDecision(group, "kept");
    group.appendBlock();
    saveReceipts(Duration.ofMinutes(1));
    directory.withConfig(pinReceipt(2)).saveClusterFile();

    assertThat(verifyCertificate(dropped)).startsWith("INVALID").contains("sequence=1");
    assertThat(verifyCertificate(kept)).startsWith("VALID");
  }

  @Test
  @ExpectedToFail(
      value = "Only receipts distinguish the two blocks",
      withExceptions = AssertionError.class)
  void rejectsADroppedBlockWithoutSavedReceipts() throws Exception {
    Certificate dropped = commitDecision(group.createFork(0), "dropped");
    group.appendBlock();
    group.appendBlock();
    directory.withConfig(pinReceipt(2)).saveClusterFile();

    assertThat(verifyCertificate(dropped)).startsWith("INVALID");
  }

  private String verifyCertificate(Certificate certificate) throws IOException {
    Path file = root.resolve("certificate.json");
    Files.writeString(file, CertificateJson.formatCertificate(certificate).toString());
    return runOnCluster("certificate", "verify", file).output();
  }

  private String saveReceipts(Duration timeout) throws IOException, InterruptedException {
    return ReceiptDownload.saveReceipts(directory, Principal.OPERATOR, 0, timeout);
  }

  private ClusterConfig pinReceipt(long sequence) {
    return replaceKey(
        directory.getConfig(),
        0,
        ReceiptPin.newBuilder()
            .setSequence(sequence)
            .setReceiptHash(
                Digests.computeDigest(
                    Digests.Domain.RECEIPT, group.getBlock(sequence).receiptBytes())));
  }
}
