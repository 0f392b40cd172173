package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Receipt;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores with a slow clock, a replaced block or a dropped mark. */
class RestoreLimitsTest extends RecoveryTestBase {

  @Test
  void declaresTheLossOfAnEarlierRestoreThatNoHolderKnows() throws IOException {
    checkSecondRestoreWithLowerEpoch(true);
  }

  @Test
  @ExpectedToFail(
      value = "Only the clock orders two restores if nothing has a record of the first",
      withExceptions = AssertionError.class)
  void declaresTheLossOfAnEarlierRestoreThatNoMembershipLogKnows() throws IOException {
    checkSecondRestoreWithLowerEpoch(false);
  }

  @Test
  @ExpectedToFail(
      value = "A backup cannot be cut back to a signed restore point",
      withExceptions = AssertionError.class)
  void resumesFromABackupWithBlocksThatASignedRestoreHasDropped() throws IOException {
    planner.commitEffects(0, false, Planner.createLine(0));
    planner.commitEffects(0, false, Planner.createLine(0));
    EngineGroup original = cluster.groups.get(0);
    cluster.restoreGroup(original, 1);
    resumeGroups(List.of());
    cluster.restoreGroup(original, 2);

    assertThat(cluster.acceptRestores(directory, List.of()).hasResumed()).isTrue();
  }

  private void checkSecondRestoreWithLowerEpoch(boolean keepsMembershipLog) throws IOException {
    planner.commitEffects(0, false, Planner.createLine(0));
    EngineGroup original = cluster.groups.get(0);
    cluster.restoreGroup(original, 1);
    resumeGroups(List.of());
    planner.commitEffects(0, false, Planner.createLine(0));
    Receipt lost = cluster.groups.get(0).engine.getLastReceipt();
    List.of(1, 2)
        .forEach(group -> cluster.groups.set(group, new EngineGroup(cluster.config, group)));
    cluster.groups.set(0, original.createRestored(1, lost.getEpoch() - 1));
    if (!keepsMembershipLog) {
      cluster.setClusterFile(cluster.config);
    }

    boolean hasResumed = cluster.acceptRestores(directory, List.of()).hasResumed();

    Receipt head = cluster.groups.get(0).engine.getLastReceipt();
    assertThat(hasResumed && Restores.findLoss(head, lost.getEpoch(), lost.getSequence()) == null)
        .as("the group has resumed, and its receipts do not declare the block as lost")
        .isFalse();
  }

  @Test
  void raisesNoForkAlarmBeforeTheAcceptanceOfAReplacedBlock() throws InvalidCertificateException {
    planner.commitEffects(0, false, Planner.createLine(0));
    EngineGroup deposedLeader = cluster.dropPreparedBlock(0);
    EngineGroup majority = cluster.groups.get(0);
    planner.commitEffects(0, false, Planner.createLine(0));
    cluster.restoreGroup(deposedLeader, 2);

    List<Fork> alarms = new ArrayList<>();
    ForkDetector detector = new ForkDetector(cluster.getVerifier(), alarms::add);
    for (EngineGroup group : List.of(majority, cluster.groups.get(0))) {
      CommitProof proof = group.createProof(group.blocks.getLast());
      detector.observeProof(proof, cluster.getVerifier().verifyProof(proof));
    }

    assertThat(alarms).extracting(Fork::description).isEmpty();
  }
}
