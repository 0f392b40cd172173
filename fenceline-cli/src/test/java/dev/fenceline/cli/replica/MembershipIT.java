package dev.fenceline.cli.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateJson;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The procedures of docs/membership.md, on one group of real processes under load. */
class MembershipIT {
  private static final String ZONE = "T02/finance";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  @Test
  void changesMembersWithoutAFailedDecision() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.initialize(root, 1, 1, 1, Map.of(Setting.MIN_FREE_DISK_BYTES, 0L))) {
      cluster.start(cluster.getDirectory().getConfig().getPrincipals(Principal.Role.REPLICA));
      try (var load = new CommitLoad(root);
          FencelineClient runningClient = FencelineClient.open(root, 0)) {
        runningClient.connect(List.of("T01")).join();
        load.startLoad();
        addTerminal();
        Outcome.Committed early = commitCommand(runningClient, "early");
        addEditAndRevokeCoordinator();
        replaceThreeKeys(early);
        load.stopLoad();
        load.verifyCommits();
      } finally {
        cluster.kill(cluster.listMembers());
      }
    }
  }

  private void addTerminal() {
    assertThat(runCommand("terminal", "add", "T02", "--groups", 0).errors())
        .contains("coordinators [0]");
    runCommand("terminal", "add", "T02", "--groups", 0, "--grant", 0).getOutput();
  }

  private void addEditAndRevokeCoordinator() {
    assertThat(runCommand("member", "add", "coordinator-7", "--terminals", "T03").errors())
        .contains("unknown terminal");
    runCommand("member", "add", "coordinator-7", "--terminals", "T02").getOutput();
    try (FencelineClient client = FencelineClient.open(root.resolve("members/coordinator-7"), 7)) {
      commitCommand(client, "added");

      runCommand("member", "edit", "coordinator-7", "--terminals", "").getOutput();
      assertThatThrownBy(() -> commitCommand(client, "suspended")).hasMessageContaining("grant");

      runCommand("member", "revoke", "coordinator-7").getOutput();
      await()
          .atMost(CommitLoad.TIMEOUT)
          .until(() -> client.getOperations().countActiveReplicas().join().get(0) == 0);
    }
    runCommand("member", "rotate", "operator").getOutput();
  }

  private void replaceThreeKeys(Outcome.Committed early) throws IOException {
    Path certificate =
        Files.writeString(
            root.resolve("certificate.json"),
            CertificateJson.formatCertificate(early.certificate()).toString());
    for (int index = 0; index < MembershipLog.EXPIRY_KEY_COUNT; index++) {
      assertThat(runCommand("member", "rotate", Principal.ofReplica(0, index)).getOutput())
          .contains("Restarted");
      assertThat(runCommand("certificate", "verify", certificate).getOutput()).startsWith("VALID");
    }
    Files.delete(root.resolve("receipts/group-0.txt"));
    assertThat(runCommand("certificate", "verify", certificate).output())
        .startsWith("INVALID")
        .contains("pinned");
  }

  private CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(Arrays.stream(arguments), Stream.of("--directory", root)).toArray());
  }

  private static Outcome.Committed commitCommand(FencelineClient client, String name) {
    return (Outcome.Committed)
        client
            .commit(
                client.createDecisionId(ZONE, name),
                List.of(Branch.of(new Effect.ExternalCommand(ZONE + "/crane", name))),
                CommitLoad.TIMEOUT)
            .join();
  }
}
