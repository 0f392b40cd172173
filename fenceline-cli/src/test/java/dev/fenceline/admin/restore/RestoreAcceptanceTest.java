package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Receipt;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An acceptance imports all that the sources have, or leaves the group suspended. */
class RestoreAcceptanceTest extends RecoveryTestBase {
  /** Who knows the history that a first restore began. */
  enum Source {
    CERTIFICATE,
    LEDGER,
    OTHER_GROUP
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staysSuspendedIfAHomeThatAwaitsALostVoteFailsOnce(boolean failsInspection)
      throws IOException {
    planner.commitEffects(1, false, Planner.createLine(0));
    Planner.Run run =
        planner.startDecision(
            1, true, List.of(List.of(Planner.createLine(0), Planner.createLine(1))));
    planner.deliverMessages(message -> message.group() == 0 || message.request().hasCommit());
    cluster.recordBlocks(0);
    restoreGroup(0, 0);
    cluster.isStepLost =
        (group, step) ->
            group == 1 && (failsInspection ? step.hasInspect() : step.hasCompleteAttempt());

    if (failsInspection) {
      assertRefused(List.of(), "UNREACHABLE: group=1: UNAVAILABLE: timeout");
    } else {
      assertThatThrownBy(() -> resumeGroups(List.of())).hasMessageContaining("timeout");
    }
    assertThat(cluster.groups.get(0).isSuspended()).isTrue();
    cluster.isStepLost = (_, _) -> false;
    resumeGroups(List.of());
    assertKeepsWinner(run);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void importsACommitWhoseTimestampIsBelowTheBackupsClock(boolean isQueued) throws IOException {
    if (isQueued) {
      planner.startDecision(2, false, List.of(List.of(Planner.createLine(1))));
      planner.deliverMessage(0);
    }
    Planner.Run run =
        planner.startDecision(
            0, true, List.of(List.of(Planner.createLine(0), Planner.createLine(1))));
    planner.deliverMessages(
        message -> message.run().equals(run) && !message.request().hasCertifiedResults());
    planner.commitEffects(0, false, Planner.createLease(0, 0));
    int keptSequence = cluster.groups.get(0).blocks.size();
    planner.deliverMessages(message -> message.run().equals(run));
    IntStream.range(0, 200)
        .forEach(index -> planner.commitEffects(1, false, Planner.createLease(1, 2L * index)));
    restoreGroup(0, keptSequence);

    assertThat(resumeGroups(List.of()).missingNames()).isEmpty();
    assertKeepsWinner(run);
    assertThat(cluster.groups.get(0).readOutcome(run.getDecision()).getBranch().getPartsList())
        .hasSize(2);
  }

  @Test
  void findsThePartsThatPrecedeAnotherGroupsReconstructedOutcomes() throws IOException {
    cluster.hasLegacyRecords = true;
    IntStream.range(0, 200).forEach(_ -> planner.commitEffects(0, false, Planner.createLine(0)));
    planner.commitEffects(1, false, Planner.createLine(1));
    List<Planner.Run> fees =
        Stream.generate(() -> planner.commitEffects(1, false, Planner.createLine(0)))
            .limit(100)
            .toList();
    cluster.recordBlocks(0);
    restoreGroup(0, 0);
    resumeGroups(List.of());
    // The middle of group 0's history is then among its 200 reconstructed outcomes.
    IntStream.range(0, 300).forEach(_ -> cluster.appendBlock(0));
    restoreGroup(1, 1);

    resumeGroups(List.of());

    fees.forEach(this::assertKeepsWinner);
  }

  @Test
  void acceptsAFreshBackupAlthoughIdleGroupsHavePruned() throws IOException {
    planner.commitEffects(
        0, true, Planner.createLine(0), Planner.createLine(1), Planner.createLine(2));
    cluster.pruneBlocks();
    restoreGroup(0, cluster.groups.get(0).blocks.size());
    resumeGroups(List.of());
  }

  @Test
  void staysSuspendedIfAnotherGroupHasPrunedWhatFollowsTheBackup() throws IOException {
    planner.commitEffects(0, false, Planner.createLine(0));
    planner.commitEffects(0, true, Planner.createLine(1));
    cluster.pruneBlocks();
    restoreGroup(0, 1);
    assertRefused(List.of(), "UNREACHABLE: group=1: it has pruned blocks");
  }

  @ParameterizedTest
  @EnumSource
  void refusesABackupOfADroppedHistory(Source source) throws IOException {
    IntStream.range(0, 40).forEach(_ -> planner.commitEffects(0, false, Planner.createLine(0)));
    EngineGroup original = cluster.groups.get(0);
    restoreGroup(0, 2);
    resumeGroups(List.of());
    Planner.Run run = planner.commitEffects(0, false, Planner.createLease(0, 0));
    ClusterConfig currentFile = cluster.getVerifier().getConfig();
    if (source == Source.LEDGER) {
      cluster.recordBlocks(0);
    }
    if (source != Source.OTHER_GROUP) {
      List.of(1, 2)
          .forEach(group -> cluster.groups.set(group, new EngineGroup(cluster.config, group)));
    }
    cluster.setClusterFile(source == Source.OTHER_GROUP ? currentFile : cluster.config);
    cluster.acceptsLosses = true;
    List<String> files =
        planner.writeHistory(
            directory, source == Source.CERTIFICATE ? List.of(run) : List.of(), false);

    cluster.restoreGroup(original, 40);
    assertRefused(files, "one that ends at or below sequence=2");
    cluster.restoreGroup(original, 2);
    resumeGroups(files);
  }

  @Test
  void acceptsALaterBackupAfterARestoreThatWasNeverSigned() throws IOException {
    IntStream.range(0, 4).forEach(_ -> planner.commitEffects(0, false, Planner.createLine(0)));
    EngineGroup original = cluster.groups.get(0);
    restoreGroup(0, 2);
    assertRefusedAfterFence();
    cluster.restoreGroup(original, 4);
    resumeGroups(List.of());
  }

  @Test
  void endsTheEarlierHistoryOfEachSuspendedGroupBeforeAnyGroupVoidsIt() throws IOException {
    restoreGroup(0, 0);
    restoreGroup(1, 0);
    Set<Integer> voidedGroups = new HashSet<>();
    cluster.isStepLost =
        (group, step) -> {
          if (step.hasVoidLostBlocks()) {
            Receipt head = Restores.parseSignedReceipt(step.getVoidLostBlocks());
            assertThat(cluster.getLog().getRestartEpoch(head.getGroup()))
                .isEqualTo(Restores.getRestartEpoch(head));
            voidedGroups.add(head.getGroup());
          }
          return false;
        };

    assertRefusedAfterFence();
    assertThat(voidedGroups).containsExactlyInAnyOrder(0, 1);
    assertThat(cluster.getLog().listRestores(0)).isEmpty();
  }

  @Test
  void ignoresNoGroupBecauseTheMembershipLogIsLocked() {
    restoreGroup(0, 0);
    cluster.isMembershipLocked = true;
    cluster.acceptsLosses = true;

    assertThatThrownBy(() -> resumeGroups(List.of())).hasMessageContaining("membership lock");
    assertThat(cluster.groups.get(0).isSuspended()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsAVoteThatOnlyARestoreWithoutAcceptanceHasDropped(boolean isParallel)
      throws IOException {
    Planner.Run run =
        planner.startDecision(
            1, isParallel, List.of(List.of(Planner.createLine(0), Planner.createLine(1))));
    planner.deliverMessages(message -> message.group() == 0);
    EngineGroup original = cluster.groups.get(0);
    // Each restore advances the clock, and the attempt must not expire.
    cluster.timeMs -= 5_000;
    restoreGroup(0, 0);
    assertRefusedAfterFence();
    cluster.timeMs -= 5_000;
    cluster.restoreGroup(original, original.blocks.size());
    resumeGroups(List.of());

    planner.deliverMessages(_ -> true);
    assertThat(run.certificate).isPresent();
    assertKeepsWinner(run);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void refusesBlocksThatAnotherGroupsAcceptanceHasNotRead(int homeGroup) throws IOException {
    cluster.appendBlock(0);
    cluster.appendBlock(1);
    planner.commitEffects(homeGroup, false, Planner.createLine(0), Planner.createLine(1));
    EngineGroup original = cluster.groups.get(1);
    restoreGroup(0, 1);
    restoreGroup(1, 1);
    resumeGroups(List.of());

    cluster.restoreGroup(original, original.blocks.size());

    EngineCluster.Acceptance refused = cluster.acceptRestores(directory, List.of());
    assertThat(refused.hasResumed()).isFalse();
    assertThat(refused.summary()).contains("one that ends at or below sequence=1");
    cluster.restoreGroup(original, 1);
    resumeGroups(List.of());
  }

  @Test
  void refusesARestartEpochBelowThatOfAnEarlierRestore() throws IOException {
    planner.commitEffects(0, false, Planner.createLine(0));
    EngineGroup original = cluster.groups.get(0);
    restoreGroup(0, 1);
    resumeGroups(List.of());
    cluster.groups.set(0, original.createRestored(1, cluster.groups.get(0).epoch - 1));
    cluster.acceptsLosses = true;
    assertRefused(List.of(), "CONFLICT: group=1: it knows a history of group=0 that has passed");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void neverResumesWithABlockThatTheGroupHasReplaced(int recordedCount) throws IOException {
    planner.commitEffects(0, false, Planner.createLine(0));
    EngineGroup deposedLeader = cluster.dropPreparedBlock(0);
    EngineGroup majority = cluster.groups.get(0);
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(0));
    cluster.appendBlock(0);
    cluster.records.put(0, majority.blocks.subList(0, 1 + recordedCount));
    cluster.restoreGroup(deposedLeader, 2);
    cluster.acceptsLosses = true;

    assertRefused(
        planner.writeHistory(directory, recordedCount == 0 ? List.of(run) : List.of(), false),
        "another block at sequence=2 than the backup holds; restore the group again from");
  }

  @Test
  void staysSuspendedIfTheExternalServiceMayHaveDeliveredMoreThanItsRecord() throws IOException {
    planner.commitEffects(0, false, Planner.createLine(0));
    cluster.recordBlocks(0);
    restoreGroup(0, 0);
    cluster.ledgerStatus.addRecoveriesBuilder().setThroughSequence(9);
    assertRefused(List.of(), "its recovery is unfinished");
    assertRefused(
        List.of(), "external recover --directory D --index I --group 0 --commands execute");
    cluster.ledgerStatus.clear().setStreamError("POSITION_ACKNOWLEDGED: group=0");
    assertRefused(List.of(), "its delivery has stopped with POSITION_ACKNOWLEDGED");
    cluster.ledgerStatus.setStreamError("RESTORE_PENDING: group=0");
    resumeGroups(List.of());
  }

  @Test
  void reportsAMissingPartWhoseCertificateOnlyAnInterruptedRunHad() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(0));
    restoreGroup(0, 0);
    List<String> files = planner.writeHistory(directory, List.of(run), false);
    cluster.isStepLost = (_, step) -> step.hasRecordMissingPart();
    assertThatThrownBy(() -> resumeGroups(files)).hasMessageContaining("timeout");
    cluster.isStepLost = (_, _) -> false;
    assertThat(resumeGroups(List.of()).missingNames()).containsExactly(run.getDecision().getName());
  }

  @Test
  void importsTheOutcomeOfABoundAttemptThatAnInterruptedRunHasEnded() throws IOException {
    Planner.Run run =
        planner.startDecision(
            0, true, List.of(List.of(Planner.createLine(0), Planner.createLine(1))));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());
    cluster.appendBlock(0);
    int keptSequence = cluster.groups.get(0).blocks.size();
    planner.deliverMessages(_ -> true);
    cluster.recordBlocks(0);
    restoreGroup(0, keptSequence);
    cluster.isStepLost = (_, step) -> step.hasImportOutcome();
    assertThatThrownBy(() -> resumeGroups(List.of())).hasMessageContaining("timeout");
    cluster.isStepLost = (_, _) -> false;
    resumeGroups(List.of());
    assertKeepsWinner(run);
  }

  @Test
  void reportsThePartOfACommitThatOnlyAnotherRestoredParticipantHasRecorded() throws IOException {
    Planner.Run run =
        planner.startDecision(
            2, true, List.of(List.of(Planner.createLine(0), Planner.createLine(1))));
    planner.deliverMessages(message -> message.group() != 2 || message.request().hasCommit());
    cluster.recordBlocks(1);
    restoreGroup(0, 0);
    restoreGroup(1, 0);
    assertThat(resumeGroups(List.of()).missingNames()).containsExactly(run.getDecision().getName());
    assertApplied(1, run);
    assertKeepsWinner(run);
  }

  @Test
  void trustsAShardWhoseDataTheOperatorHasDeclaredCurrentDuringTheSuspension() throws IOException {
    planner.commitEffects(0, false, Planner.createLine(0));
    cluster.recordBlocks(0);
    restoreGroup(0, 0);
    cluster.ledgerStatus.addRecoveriesBuilder().setThroughSequence(9);
    var recovery =
        cluster.ledgerStatus.addRecoveriesBuilder().setEndEpoch(cluster.groups.get(0).epoch + 1);
    recovery.setSkipsCommands(true);
    assertRefused(List.of(), "its recovery is unfinished");
    recovery.setSkipsCommands(false);
    resumeGroups(List.of());
  }

  @Test
  void staysSuspendedIfAShardMayRunOnAnOldCopyOfItsData() throws IOException {
    planner.commitEffects(0, false, Planner.createLine(0));
    cluster.recordBlocks(0);
    planner.commitEffects(0, false, Planner.createLine(0));
    restoreGroup(0, 0);
    cluster.ledgerStatus.setIsPositionUnverified(true).setStreamError("RESTORE_PENDING: group=0");
    assertRefused(List.of(), "its data may be an old copy");
    var recovery = cluster.ledgerStatus.addRecoveriesBuilder().setEndEpoch(1).setIsComplete(true);
    assertRefused(List.of(), "its data may be an old copy");
    recovery.setEndEpoch(cluster.groups.get(0).epoch + 1).setIsComplete(false);
    resumeGroups(List.of());
  }

  @Test
  void staysSuspendedIfARecoveryHasDiscardedEntries() throws IOException {
    planner.commitEffects(0, false, Planner.createLine(0));
    restoreGroup(0, 0);
    long endEpoch = cluster.groups.get(0).epoch + 1;
    cluster.ledgerStatus.addRecoveriesBuilder().setEndEpoch(endEpoch).setHasLostEntries(true);
    assertRefused(List.of(), "its recovery is unfinished");
  }

  @Test
  void remembersAMissingPartAcrossASecondRestore() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, Planner.createLine(0), Planner.createLine(1));
    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      restoreGroup(0, 0);
      assertThat(resumeGroups(List.of()).missingNames())
          .containsExactly(run.getDecision().getName());
      assertMissing(0, run);
      cluster.recordBlocks(0);
    }
  }

  private void assertRefusedAfterFence() throws IOException {
    cluster.isLedgerDown = true;
    assertRefused(List.of(), "UNREACHABLE: the external service");
    cluster.isLedgerDown = false;
  }
}
