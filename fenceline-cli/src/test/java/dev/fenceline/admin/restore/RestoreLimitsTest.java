package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.server.storage.backup.DroppedBlocks;
import dev.fenceline.server.storage.backup.LogSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores with a slow clock, a replaced block or a dropped mark. */
class RestoreLimitsTest extends RecoveryTestBase {

  @Test
  void declaresTheLossOfAnEarlierRestoreThatNoHolderKnows() throws IOException {
    restoreAgainWithLowerEpoch();

    assertRefused(List.of(), "CONFLICT: the membership log");
  }

  @Test
  @ExpectedToFail(
      value = "Only the clock orders two restores if nothing has a record of the first",
      withExceptions = AssertionError.class)
  void declaresTheLossOfAnEarlierRestoreThatNoMembershipLogKnows() throws IOException {
    Receipt lost = restoreAgainWithLowerEpoch();
    cluster.setClusterFile(cluster.config);

    acceptOrThrow(Set.of());

    Receipt head = cluster.groups.get(0).engine.getLastReceipt();
    assertThat(Restores.findLoss(head, lost.getEpoch(), lost.getSequence())).isNotNull();
  }

  /** The state of the backup is at {@code checkpointSequence}, and its log ends at sequence 2. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void resumesFromABackupWithBlocksThatASignedRestoreHasDropped(long checkpointSequence)
      throws IOException {
    Planner.Run kept = planner.commitEffects(0, false, Planner.createLine(0));
    cluster.recordBlocks(0);
    Planner.Run dropped = planner.commitEffects(0, false, Planner.createLine(0));
    EngineGroup original = cluster.groups.get(0);
    cluster.restoreGroup(original, 1);
    resumeGroups(List.of());
    cluster.restoreGroup(original, 2);
    assertRefused(List.of(), "CONFLICT");

    restoreCutBackup(original, checkpointSequence);
    resumeGroups(saveHistory(kept, dropped));

    assertKeepsWinner(kept);
    assertKeepsWinner(dropped);
    assertMissing(0, dropped);
    assertThat(readBalance(0)).isOne();
  }

  @Test
  void keepsAnUnrecordedCommitOfABackupWithADroppedCheckpoint() throws IOException {
    Planner.Run kept = planner.commitEffects(0, false, Planner.createLine(0));
    Planner.Run dropped = planner.commitEffects(0, false, Planner.createLine(0));
    EngineGroup original = cluster.storeCheckpoint(0);
    cluster.restoreGroup(original, 1);
    resumeGroups(List.of());
    cluster.backups.add(original.getBackup());

    // The second time, the latest restore has kept no block, and only its plan has them.
    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      cluster.restoreGroup(original, 0);
      resumeGroups(List.of());

      assertKeepsWinner(kept);
      assertThat(readOutcome(dropped)).isEqualTo(DecisionOutcome.getDefaultInstance());
      assertThat(readBalance(0)).isOne();
    }
  }

  @Test
  void asksForTheBackupIfTheRecordIsIncomplete() throws IOException {
    planner.commitEffects(0, false, Planner.createLine(0));
    EngineGroup original = cluster.storeCheckpoint(0);
    cluster.restoreGroup(original, 1);
    resumeGroups(List.of());
    cluster.isLedgerRemoved = true;
    cluster.restoreGroup(original, 0);

    assertRefused(List.of(), "0:backup");
    cluster.backups.add(original.getBackup());
    assertThat(cluster.acceptRestores(directory, List.of()).summary()).doesNotContain("0:backup");
  }

  @Test
  void takesNoBlockOfABackupThatMissesTheSignedRestorePoint() throws IOException {
    EngineGroup rival = cluster.groups.get(0).createCopy(0);
    planner.commitEffects(0, false, Planner.createLine(0));
    planner.commitEffects(0, false, Planner.createLine(0));
    EngineGroup original = cluster.groups.set(0, rival);
    planner.commitEffects(0, false, Planner.createLine(0));
    cluster.storeCheckpoint(0);
    cluster.restoreGroup(original, 1);
    resumeGroups(List.of());
    cluster.backups.add(rival.getBackup());

    restoreCutBackup(original, 2);
    resumeGroups(List.of());

    assertThat(readBalance(0)).isZero();
  }

  private void restoreCutBackup(EngineGroup original, long checkpointSequence) {
    long restorePoint =
        DroppedBlocks.findRestorePoint(
                summarizeLog(original, 2), cluster.getVerifier().getConfig().log().listRestores(0))
            .orElseThrow();
    LogSummary cut =
        DroppedBlocks.createCutInput(
                original, summarizeLog(original, restorePoint), checkpointSequence, restorePoint)
            .log();
    cluster.restoreGroup(original, (int) cut.committed().getSequence());
  }

  private static LogSummary summarizeLog(EngineGroup group, long lastSequence) {
    CommitProof proof = group.createProof(group.blocks.get((int) lastSequence - 1));
    return LogSummary.EMPTY.addRecord(
        LogRecord.newBuilder().setCommitProof(proof).build().toByteString());
  }

  /** Returns the last receipt of the history that the second restore loses. */
  private Receipt restoreAgainWithLowerEpoch() throws IOException {
    planner.commitEffects(0, false, Planner.createLine(0));
    EngineGroup original = cluster.groups.get(0);
    cluster.restoreGroup(original, 1);
    acceptOrThrow(Set.of());
    requireCommit(planner.commitEffects(0, false, Planner.createLine(0)));
    Receipt lost = cluster.groups.get(0).engine.getLastReceipt();
    List.of(1, 2)
        .forEach(group -> cluster.groups.set(group, new EngineGroup(cluster.config, group)));
    cluster.groups.set(0, original.createRestored(1, lost.getEpoch() - 1));
    return lost;
  }

  @Test
  void refusesWithoutAShardOrAGroup() throws IOException {
    loseRecordedCommit();

    assertRefused(List.of(), "--accept-loss 0:external-service");
    assertRefusedWithoutGroup(1, List.of());
  }

  @Test
  @ExpectedToFail(
      value = "No remaining source names the decision",
      withExceptions = AssertionError.class)
  void keepsAWinnerThatOnlyAShardWhichIsGivenUpHad() throws IOException {
    Planner.Run run = loseRecordedCommit();
    acceptOrThrow(Set.of("0:external-service"));

    assertKeepsWinner(run);
  }

  @Test
  @ExpectedToFail(value = "Both outcomes have certificates", withExceptions = AssertionError.class)
  void keepsTheWinnerOfACertificateThatFollowsARival() throws IOException {
    Planner.Run run = loseRecordedCommit();
    acceptOrThrow(Set.of("0:external-service"));
    planner.retryDecision(run, false, List.of(List.of(Planner.createLease(0, 0))));
    planner.deliverMessages(_ -> true);
    new RestoreAcceptance(cluster, directory, EngineCluster.parseFiles(saveCertificates(run)))
        .importLateCertificates();

    assertKeepsWinner(run);
  }

  @Test
  @ExpectedToFail(
      value = "That group may hold the only trace of a commit",
      withExceptions = AssertionError.class)
  void resumesWhileAnotherGroupIsDown() throws IOException {
    loseGroups(0);
    cluster.isStepLost = (group, _) -> group == 1;

    resumeGroups(List.of());
  }

  private Planner.Run loseRecordedCommit() {
    Planner.Run run = requireCommit(planner.commitEffects(0, false, Planner.createLine(0)));
    cluster.recordBlocks(0);
    loseGroups(0);
    cluster.isLedgerRemoved = true;
    return run;
  }

  @Test
  @ExpectedToFail(
      value =
          "The survivors and every source equal those of a run in which the block has committed",
      withExceptions = AssertionError.class)
  void keepsNoPreparedBlockWhoseReplacementNoSourceHas() throws IOException {
    requireCommit(planner.commitEffects(0, false, Planner.createLine(0)));
    EngineGroup deposedLeader = cluster.dropPreparedBlock(0);
    requireCommit(planner.commitEffects(0, false, Planner.createLine(0)));
    BlockResults replacement = cluster.groups.get(0).blocks.get(1);
    cluster.restoreGroup(deposedLeader, 2);

    acceptOrThrow(Set.of());

    assertThat(cluster.groups.get(0).blocks.get(1)).isEqualTo(replacement);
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
