package dev.fenceline.cli.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.Compensation;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.json.Json;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Opens what release 0.1.0 stored. src/test/releases/write-data-set shows how it was written. */
class ReleasedDataIT extends ReleasedDataTestBase {
  private static final String BERTH = "T01/quay-1/saved-berth";
  private static final String ACCOUNT = "T01/quay-2/saved-account";
  private static final DecisionId SAVED_DECISION =
      new DecisionId("T01/quay-1", 1_799_366_400L, "saved-call");

  @BeforeEach
  void unpackDataSet() throws IOException, InterruptedException {
    unpackDataSet("0.1.0.tar.xz");
  }

  @Test
  void continuesAClusterThatWasKilledUnderLoad() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      List<Principal> replicas = directory.getConfig().getPrincipals(Principal.Role.REPLICA);
      cluster.start(replicas.stream().filter(replica -> replica.group() == 1).toList());
      assertThat(countReservations(cluster)).isPositive();
      cluster.startWithoutGateway();
      await().atMost(CommitLoad.TIMEOUT).until(() -> countReservations(cluster) == 0);
      runOnCluster("check", "--history", root.resolve("history.jsonl")).getOutput();

      finalizeUpgrade();
      Principal wiped = Principal.ofReplica(0, 4);
      cluster.killMember(wiped);
      DurableFiles.deleteRecursively(directory.getDataDirectory(wiped));
      try (FencelineClient client = openClient()) {
        assertThat(client.readResource(BERTH).join().leases()).hasSize(1);
        assertThat(client.readResource(ACCOUNT).join().balance()).isEqualTo(250);
        assertThat(client.compensate(SAVED_DECISION).join().status())
            .isEqualTo(Compensation.Status.REVERSED);
      }

      // Each replica replays blocks of three rules versions, and one downloads them.
      cluster.kill(replicas);
      cluster.start(replicas);
      try (FencelineClient client = openClient()) {
        assertThat(client.readResource(BERTH).join().leases()).isEmpty();
        assertThat(client.readResource(ACCOUNT).join().balance()).isZero();
      }
      runOnCluster("audit", "--history", root.resolve("history.jsonl")).getOutput();
    }
  }

  /**
   * The backup's block 173 has a prepare certificate and no commit proof. Without {@code
   * declaresCurrentData}, the shard starts on the journal as release 0.1.0 left it.
   */
  @ParameterizedTest
  @CsvSource({"172, false, true", "173, true, true", "172, false, false", "173, true, false"})
  void restoresABackupAndImportsItsLossFromTheLedger(
      long sequence, boolean keepsPreparedBlocks, boolean declaresCurrentData) throws Exception {
    Path backup = root.resolve("backup-0");
    Path history = root.resolve("history.jsonl");
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      DurableFiles.deleteRecursively(directory.getDataDirectory(Principal.ofReplica(0, index)));
    }
    if (keepsPreparedBlocks) {
      File manifest = backup.resolve("backup.json").toFile();
      ObjectNode fields = (ObjectNode) Json.MAPPER.readTree(manifest);
      fields.putArray("final_indexes").add(0).add(1).add(2);
      Json.MAPPER.writeValue(manifest, fields);
    }
    runOnCluster(
            "restore",
            "--group=0",
            "--input",
            backup,
            "--restart-group",
            "--accept-loss-after",
            sequence)
        .getOutput();
    try (LocalCluster cluster = new LocalCluster(directory)) {
      if (declaresCurrentData) {
        cluster.start(directory.getConfig().getPrincipals(Principal.Role.REPLICA));
        runOnCluster("external", "recover", "--index=0", "--group=0", "--commands=execute")
            .getOutput();
      }
      cluster.startWithoutGateway();
      if (!declaresCurrentData) {
        CommandResult refused =
            runOnCluster("group", "accept-restore", "--group=0", "--history", history);
        assertThat(refused.exitCode()).isEqualTo(1);
        assertThat(refused.output())
            .containsOnlyOnce("UNREACHABLE")
            .contains("its data may be an old copy");
      }
      assertThat(
              runOnCluster(
                      "group",
                      "accept-restore",
                      "--group=0",
                      "--history",
                      history,
                      "--accept-loss=0:consumer-" + (declaresCurrentData ? 1 : 0))
                  .getOutput())
          .contains("without a certificate")
          .doesNotContain("MISSING");
      runOnCluster("check", "--history", history).getOutput();
      try (FencelineClient client = openClient()) {
        Branch fee = Branch.of(new Effect.PostLedgerLine(ACCOUNT, 1, 0, ""));
        assertThat(
                client
                    .commit(client.createDecisionId("T01/quay-1", "after-restore"), List.of(fee))
                    .join())
            .isInstanceOf(Outcome.Committed.class);
        assertThat(client.readResource(ACCOUNT).join().balance()).isEqualTo(251);
      }
    }
  }

  @Test
  void verifiesACertificateAndAnEvidenceFile() {
    runOnCluster("certificate", "verify", root.resolve("certificate.json")).getOutput();

    CommandResult audit =
        runOnCluster("audit", "--offline", "--evidence", root.resolve("evidence.json"));
    assertThat(audit.exitCode()).isEqualTo(1);
    assertThat(audit.output()).contains("fork in group=0");
  }
}
