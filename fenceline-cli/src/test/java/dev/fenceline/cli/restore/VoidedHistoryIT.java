package dev.fenceline.cli.restore;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.fenceline.admin.restore.NetworkRecoveryAccess;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.FreePorts;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.RestoreInspection;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.testkit.fixture.SigningGroup;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real processes after an acceptance that a release before 0.2.0 has left unfinished. */
class VoidedHistoryIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  @Test
  void failsTheAuditOfAGroupWhoseNewBlocksAnotherGroupRefuses() throws Exception {
    int basePort = FreePorts.findRange(new ClusterLayout.Size(2, 1, 1, 0).getLocalPortCount());
    ClusterLayout layout = ClusterLayout.createLocal(2, 1, 1, 0, basePort);
    try (LocalCluster cluster =
            LocalCluster.initialize(root, layout, Map.of(Setting.MIN_FREE_DISK_BYTES, 0L));
        var access = new NetworkRecoveryAccess(cluster.getDirectory(), 0, TIMEOUT)) {
      cluster.startWithoutGateway();
      // The inspection gives group 0 a head.
      access
          .submitStep(
              0,
              RestoreRequest.newBuilder()
                  .setInspect(RestoreInspection.getDefaultInstance())
                  .build())
          .join();

      // Unlike an acceptance, this adds no RestoreStart to the membership log.
      CommitProof proof = createSuspendedProof(cluster.getDirectory());
      access.submitStep(1, RestoreRequest.newBuilder().setVoidLostBlocks(proof).build()).join();

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                CommandResult audit = runCommand("audit", "--directory", root);
                assertThat(audit.errors()).contains("group=1 refuses the new blocks of group=0");
                assertThat(audit.exitCode()).isEqualTo(1);
              });
    }
  }

  private static CommitProof createSuspendedProof(ClusterDirectory directory) {
    var original = new SigningGroup(directory, 0);
    SigningGroup restored = original.createRestoredGroup(original.appendBlock());
    return restored.createProof(restored.getHeadSequence());
  }
}
