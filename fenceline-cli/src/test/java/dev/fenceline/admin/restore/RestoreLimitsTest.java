package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.Receipt;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores with a slow clock, a replaced block or a dropped mark. */
class RestoreLimitsTest {
  @TempDir Path directory;

  private final EngineCluster cluster = new EngineCluster();
  private final Planner planner = new Planner(cluster);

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

  private void checkSecondRestoreWithLowerEpoch(boolean keepsMembershipLog) throws IOException {
    planner.commitEffects(0, false, Planner.createLine(0));
    EngineGroup original = cluster.groups.get(0);
    cluster.restoreGroup(original, 1);
    resumeGroup(0, List.of());
    planner.commitEffects(0, false, Planner.createLine(0));
    Receipt lost = cluster.groups.get(0).engine.getLastReceipt();
    List.of(1, 2)
        .forEach(group -> cluster.groups.set(group, new EngineGroup(cluster.config, group)));
    cluster.groups.set(0, original.createRestored(1, lost.getEpoch() - 1));
    if (!keepsMembershipLog) {
      cluster.acceptedRestores.clear();
    }

    boolean hasResumed = cluster.acceptRestore(0, directory, List.of()).hasResumed();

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

  @Test
  void remembersAMissingPartThatAnotherGroupsAcceptanceHasMarked() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(0), Planner.createLine(1));
    cluster.restoreGroup(cluster.groups.get(0), 0);
    cluster.restoreGroup(cluster.groups.get(1), 0);
    resumeGroup(1, List.of());
    planner.commitEffects(1, false, Planner.createLine(1));
    int keptSequence = cluster.groups.get(1).blocks.size();
    resumeGroup(0, planner.writeHistory(directory, List.of(run), false));
    if (readRefusalCode(1, run) != ErrorCode.EFFECTS_LOST) {
      throw new IllegalStateException("the acceptance of group=0 set no mark in group=1");
    }

    cluster.restoreGroup(cluster.groups.get(1), keptSequence);
    resumeGroup(1, List.of());

    assertThat(readRefusalCode(1, run)).isEqualTo(ErrorCode.EFFECTS_LOST);
  }

  private ErrorCode readRefusalCode(int group, Planner.Run run) {
    return cluster
        .groups
        .get(group)
        .readAnswer(Query.newBuilder().setAppliedEffects(run.getDecision()))
        .getRefusal()
        .getCode();
  }

  private void resumeGroup(int group, List<String> files) throws IOException {
    EngineCluster.Acceptance acceptance = cluster.acceptRestore(group, directory, files);
    if (!acceptance.hasResumed()) {
      throw new IllegalStateException(acceptance.summary());
    }
  }
}
