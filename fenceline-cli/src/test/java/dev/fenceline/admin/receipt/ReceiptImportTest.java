package dev.fenceline.admin.receipt;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.Receipt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReceiptImportTest {
  @TempDir Path root;

  private final List<ByteString> chain = new ArrayList<>();
  private ReceiptFile file;

  @BeforeEach
  void createChain() {
    runCommand(
            "cluster",
            "init",
            "--directory",
            root.resolve("cluster"),
            "--base-port=0",
            "--groups=2",
            "--terminals=1",
            "--coordinators=1")
        .getOutput();
    ClusterDirectory directory = ClusterDirectory.open(root.resolve("cluster"));
    file = new ReceiptFile(directory, 0);
    for (int sequence = 1; sequence <= 10; sequence++) {
      chain.add(
          Receipt.newBuilder()
              .setClusterId(directory.getConfig().clusterId())
              .setSequence(sequence)
              .setParentReceiptHash(
                  chain.isEmpty() ? ByteString.EMPTY : computeHash(chain.getLast()))
              .build()
              .toByteString());
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 6, 4, 10", "4, 10, 0, 6", "0, 10, 7, 10", "0, 0, 0, 10", "5, 10, 0, 5"})
  void keepsTheChainOfBothFiles(int firstStart, int firstEnd, int secondStart, int secondEnd)
      throws IOException {
    importFile(0, chain.subList(firstStart, firstEnd)).getOutput();
    importFile(0, chain.subList(secondStart, secondEnd)).getOutput();

    assertThat(
            file.linksHashes(computeHash(chain.getFirst()), Set.of(computeHash(chain.getLast()))))
        .isTrue();
    assertThat(Files.readAllLines(file.getPath())).hasSize(1 + chain.size());
  }

  @Test
  void refusesTheFileOfAnotherGroup() throws IOException {
    assertThat(importFile(1, chain).errors()).contains("another cluster or group");
  }

  private CommandResult importFile(int group, List<ByteString> receipts) throws IOException {
    List<String> lines = new ArrayList<>(List.of("fenceline-receipts 1"));
    receipts.forEach(
        receipt -> lines.add(Base64.getEncoder().encodeToString(receipt.toByteArray())));
    Path source = Files.createTempDirectory(root, "receipts");
    Files.write(source.resolve("group-" + group + ".txt"), lines);
    return runCommand(
        "certificate", "import-receipts", "--directory", root.resolve("cluster"), source);
  }

  private static ByteString computeHash(ByteString receipt) {
    return Digests.computeDigest(Digests.Domain.RECEIPT, receipt);
  }
}
