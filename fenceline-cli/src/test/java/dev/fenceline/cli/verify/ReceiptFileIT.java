package dev.fenceline.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.admin.receipt.ReceiptDownload;
import dev.fenceline.admin.receipt.ReceiptFile;
import dev.fenceline.cli.ScriptedReplicasFixture;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateJson;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.Receipt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReceiptFileIT extends ScriptedReplicasFixture {
  enum Damage {
    INVALID_BASE64,
    ALTERED_HASH,
    ALTERED_SEQUENCE,
    TRUNCATED_LINE,
    ZEROED_PAGES,
    PREVIOUS_LINE
  }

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

  @ParameterizedTest
  @EnumSource
  void repairsADamagedEndAtTheNextSave(Damage damage) throws Exception {
    IntStream.range(0, 4).forEach(_ -> group.appendBlock());
    saveReceipts(Duration.ofMinutes(1));
    Path path = new ReceiptFile(directory, 0).getPath();
    String text = Files.readString(path);
    Receipt.Builder last = group.getBlock(4).receipt().toBuilder();
    String lastLine = formatLine(last.build());
    String thirdLine = formatLine(group.getBlock(3).receipt());
    Files.writeString(
        path,
        switch (damage) {
          case INVALID_BASE64 -> text.replace(lastLine, "not Base64\n");
          case ALTERED_HASH -> text.replace(lastLine, formatLine(last.clearBlockHash().build()));
          case ALTERED_SEQUENCE -> text.replace(lastLine, formatLine(last.setSequence(99).build()));
          case TRUNCATED_LINE -> text.substring(0, text.length() - 9);
          case ZEROED_PAGES -> text.replace(lastLine, "\0".repeat(20_000));
          case PREVIOUS_LINE -> text.replace(thirdLine, "AAAA\n");
        });
    group.appendBlock();

    assertThat(saveReceipts(Duration.ofMinutes(1))).endsWith("through sequence=5.");
    var file = new ReceiptFile(directory.withConfig(pinReceipt(5)), 0);
    assertThat(file.linksToPin(group.getBlock(1).receiptBytes())).isTrue();
    String repaired = Files.readString(path);
    saveReceipts(Duration.ofMinutes(1));
    assertThat(Files.readString(path)).isEqualTo(repaired);
  }

  @ParameterizedTest
  @CsvSource({"3, through sequence=6.", "4, 'It has a gap of pruned blocks, through sequence=4.'"})
  void reportsAGapOnlyIfAnUnsavedBlockIsPruned(long prunedSequence, String expectedEnd)
      throws Exception {
    IntStream.range(0, 3).forEach(_ -> group.appendBlock());
    saveReceipts(Duration.ofMinutes(1));
    IntStream.range(0, 3).forEach(_ -> group.appendBlock());
    pruneBlocks(prunedSequence);

    assertThat(saveReceipts(Duration.ofMinutes(1))).endsWith(expectedEnd);
    var file = new ReceiptFile(directory.withConfig(pinReceipt(6)), 0);
    assertThat(file.linksToPin(group.getBlock(1).receiptBytes())).isEqualTo(prunedSequence == 3);
  }

  @Test
  void linksACertificateWithTheRepositoryAfterTheHostAndTheGroupHaveLostItsReceipt()
      throws Exception {
    Path repository = root.resolve("repository");
    for (int sequence = 2; sequence <= 4; sequence += 2) {
      IntStream.range(0, 2).forEach(_ -> group.appendBlock());
      runOnCluster("certificate", "save-receipts", "--repository", repository).getOutput();
      pruneBlocks(sequence - 1);
    }
    var file = new ReceiptFile(directory.withConfig(pinReceipt(4)), 0);
    assertThat(file.getPath()).doesNotExist();

    runOnCluster("certificate", "import-receipts", repository.resolve("receipts")).getOutput();

    assertThat(file.linksToPin(group.getBlock(1).receiptBytes())).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Without receipts, 3 retired keys and 2 faulty members could have signed it",
      withExceptions = AssertionError.class)
  void verifiesACertificateOfAnExpiredKeySetWithoutSavedReceipts() throws Exception {
    Certificate kept = commitDecision(group, "kept");
    group.appendBlock();
    group.appendBlock();
    ClusterConfig config = directory.getConfig();
    for (int index = 0; index < 3; index++) {
      config = replaceKey(config, index, createPin(group, 3));
    }
    directory.withConfig(config).saveClusterFile();

    assertThat(verifyCertificate(kept)).startsWith("VALID");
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

  private static String formatLine(Receipt receipt) {
    return Base64.getEncoder().encodeToString(receipt.toByteArray()) + "\n";
  }

  private String saveReceipts(Duration timeout) throws IOException, InterruptedException {
    return ReceiptDownload.saveReceipts(directory, Principal.OPERATOR, 0, timeout);
  }

  private ClusterConfig pinReceipt(long sequence) {
    return replaceKey(directory.getConfig(), 0, createPin(group, sequence));
  }
}
