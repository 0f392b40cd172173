package dev.fenceline.cli.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.crypto.Digests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  private static String formatReceiptHash(Planner.Run run) {
    return Digests.formatHex(
        Digests.computeDigest(
            Digests.Domain.RECEIPT, run.certificate.orElseThrow().getProof().getReceipts(0)));
  }
}
