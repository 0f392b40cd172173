package dev.fenceline.admin.restore;

import static dev.fenceline.admin.restore.Planner.createLine;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.ImportedOutcome;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.RestoreStart;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** Recoveries that meet what release 0.2.0 has stored. */
class Version3AcceptanceTest extends RecoveryTestBase {
  Version3AcceptanceTest() {
    super(new EngineCluster(ProtocolVersion.V3));
  }

  @Test
  void continuesAnAcceptanceOfVersion3() throws IOException {
    Planner.Run completed = planner.commitEffects(0, false, createLine(0));
    Planner.Run imported = planner.commitEffects(0, false, createLine(0));
    Planner.Run remote = planner.commitEffects(1, false, createLine(0));
    loseGroups(0);
    startImport(completed, imported);
    completeFromHistory(completed);
    assertThat(cluster.groups.get(0).createCopy(getSequence(0)).isSuspended()).isTrue();

    assertThat(resumeGroups(saveHistory(remote)).missingNames())
        .containsExactlyInAnyOrder(
            imported.getDecision().getName(), remote.getDecision().getName());

    assertThat(cluster.groups)
        .map(group -> group.engine.getRulesVersion())
        .containsOnly(RulesVersion.CURRENT);
    List.of(completed, imported, remote).forEach(this::assertKeepsWinner);
    assertThat(repairParts(saveHistory(completed, imported, remote)))
        .containsExactly(PartStatus.State.NO_REPAIR, PartStatus.State.NO_REPAIR);
    assertThat(readBalance(0)).isOne();
  }

  @Test
  void keepsACommitThatSurvivesOnlyAsRecordedVotesOfVersion3() throws IOException {
    Planner.Run run = certifyEffects(0, true, createLine(1));
    List.of(0, 1).forEach(cluster::recordBlocks);
    loseGroups(0, 1);

    assertRefused(List.of(), "UNREACHABLE: the planner of the decision");
    assertRefused(List.of(), run.getDecision().getName());
    resumeGroups(saveCertificates(run));

    assertKeepsWinner(run);
  }

  @Test
  void givesUpRecordedVotesOfVersion3Once() throws IOException {
    certifyEffects(0, true, createLine(1));
    List.of(0, 1).forEach(cluster::recordBlocks);
    loseGroups(0, 1);
    cluster.acceptsLosses = true;
    assertThat(resumeGroups(List.of()).summary()).contains("the planner of the decision");
    cluster.acceptsLosses = false;
    List.of(0, 1).forEach(cluster::recordBlocks);
    loseGroups(0, 1);

    assertThat(resumeGroups(List.of()).summary()).doesNotContain("UNREACHABLE");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void givesNoSecondWinnerToADecisionWhoseVotesAreGivenUp(int restoreCount) throws IOException {
    Planner.Run run = certifyEffects(0, true, createLine(1));
    List.of(0, 1).forEach(cluster::recordBlocks);
    cluster.acceptsLosses = true;
    for (int index = 0; index < restoreCount; index++) {
      loseGroups(0, 1);
      resumeGroups(List.of());
      cluster.isLedgerRemoved = true;
    }

    for (boolean isParallel : List.of(false, true)) {
      Planner.Run rival =
          planner.retryDecision(run, isParallel, List.of(List.of(Planner.createLease(1, 0))));
      planner.deliverMessages(_ -> true);
      planner.resolveReservations();
      assertThat(rival.certificate).isEmpty();
    }
    assertThat(planner.abortDecision(run).certificate).isEmpty();
    DecisionKey later =
        run.getDecision().toBuilder().setDate(run.getDecision().getDate() + 60).build();
    for (Query.Builder lookup :
        List.of(
            Query.newBuilder().setOutcome(run.getDecision()),
            Query.newBuilder().setOutcome(later).setIsDateImplicit(true))) {
      assertThat(cluster.groups.get(0).readAnswer(lookup).getRefusal().getCode())
          .isEqualTo(ErrorCode.EFFECTS_LOST);
    }
    new RestoreAcceptance(cluster, directory, EngineCluster.parseFiles(saveCertificates(run)))
        .importLateCertificates();
    assertKeepsWinner(run);
  }

  @Test
  void needsNoCertificateIfOnlyTheHomeHasARecordedVoteOfVersion3() throws IOException {
    certifyEffects(0, true, createLine(1));
    cluster.recordBlocks(0);
    loseGroups(0, 1);

    assertThat(resumeGroups(List.of()).summary()).doesNotContain("UNREACHABLE");
  }

  @Test
  void repairsAPartAfterARefusedAcceptanceOfVersion3() throws IOException {
    Planner.Run run = planner.commitEffects(0, false, createLine(0));
    loseGroups(0);
    publishChange(MembershipChange.newBuilder().setRestoreStart(createStart()));
    Files.writeString(
        Files.createDirectories(directory.resolve("restores"))
            .resolve("group-0-%d-accept.jsonl".formatted(cluster.groups.get(0).epoch)),
        "{\"type\":\"restore\",\"format_version\":1}\n{\"type\":\"missing_effects\",\"name\":\"decision-0\"}\n");
    loseGroups(0);

    assertThat(resumeGroups(saveHistory(run)).missingNames()).isEmpty();

    assertThat(readBalance(0)).isOne();
  }

  /** With home 0, the first acceptance does not know the commit. Build 834f8e4 logged nothing. */
  @CartesianTest
  void repairsNothingFromABackupThatPrecedesAnAcceptanceOfVersion3(
      @Values(ints = {0, 1}) int homeGroup, @Values(booleans = {false, true}) boolean isLogged)
      throws IOException {
    Planner.Run run = planner.commitEffects(homeGroup, false, createLine(0));
    loseGroups(0);
    if (isLogged) {
      startImport();
      MembershipChange.Builder resumption = MembershipChange.newBuilder();
      resumption
          .getRestoreResumptionBuilder()
          .getRestoreBuilder()
          .setRestartEpoch(cluster.groups.get(0).epoch);
      publishChange(resumption);
    } else {
      signRestore();
    }
    runStep(RestoreRequest.newBuilder().setResumeAfterTimestamp(0));
    loseGroups(0);

    assertThat(resumeGroups(saveHistory(run)).summary()).contains("gets no repair");

    repairParts(saveHistory(run));
    assertThat(readBalance(0)).isZero();
  }

  @Test
  void repairsAPartFromABackupThatFollowsAnAcceptanceOfVersion3() throws IOException {
    loseGroups(0);
    startImport();
    runStep(RestoreRequest.newBuilder().setResumeAfterTimestamp(0));
    int keptSequence = getSequence(0);
    Planner.Run run = planner.commitEffects(0, false, createLine(0));
    restoreGroup(0, keptSequence);

    assertThat(resumeGroups(saveHistory(run)).missingNames()).isEmpty();

    assertThat(readBalance(0)).isOne();
  }

  /** Group 0 has resumed alone, while home 1 stays suspended. */
  @Test
  void marksThePartOfAGroupThatVersion3HasResumedBeforeItsHome() throws IOException {
    Planner.Run run = planner.commitEffects(1, false, createLine(0), createLine(2));
    loseGroups(0, 1);
    startImport();
    runStep(RestoreRequest.newBuilder().setResumeAfterTimestamp(0));

    assertThat(resumeGroups(saveHistory(run)).missingNames()).hasSize(1);

    assertKeepsWinner(run);
    assertMissing(0, run);
  }

  @Test
  void previewsTheLossWithoutFinalizingTheUpgrade() throws IOException {
    planner.commitEffects(1, false, createLine(0));
    cluster.recordBlocks(0);
    Planner.Run lost = planner.commitEffects(1, false, createLine(0));
    loseGroups(0);

    RecoveryReport report =
        new RestoreAcceptance(cluster, directory, EngineCluster.parseFiles(List.of()))
            .previewRecovery();

    assertThat(report.listMissingParts())
        .map(part -> part.missing().getDecision())
        .containsExactly(lost.getDecision());
    assertThat(cluster.getLog().getGeneration()).isZero();
    assertThat(cluster.groups)
        .map(group -> group.engine.getRulesVersion())
        .containsOnly(RulesVersion.V3);
  }

  /** Sends group 0 the steps with which release 0.2.0 began to import {@code runs}. */
  private void startImport(Planner.Run... runs) throws IOException {
    publishChange(MembershipChange.newBuilder().setRestoreStart(createStart()));
    publishChange(MembershipChanges.createRestoreChange(0, cluster.groups.get(0).epoch, 0));
    signRestore();
    publishChange(
        MembershipChange.newBuilder().setRestoreStart(createStart().setStartsImport(true)));
    for (Planner.Run run : runs) {
      runStep(
          RestoreRequest.newBuilder()
              .setImportOutcome(
                  ImportedOutcome.newBuilder()
                      .setDecision(run.getDecision())
                      .setOutcome(Planner.parseOutcome(run.certificate.orElseThrow()))));
    }
  }

  private void signRestore() throws IOException {
    EngineGroup group = cluster.groups.get(0);
    runStep(
        RestoreRequest.newBuilder()
            .setAccept(
                Restores.signAcceptance(
                    cluster.getVerifier().getKeyring(),
                    0,
                    Restores.getLastRestore(group.engine.getLastReceipt()))));
    cluster.awaitResult(
        cluster.submitStep(
            1,
            RestoreRequest.newBuilder()
                .setVoidLostBlocks(group.createProof(group.blocks.getLast()))
                .build()));
  }

  private void completeFromHistory(Planner.Run run) throws IOException {
    DecisionOutcome outcome = Planner.parseOutcome(run.certificate.orElseThrow());
    runStep(
        RestoreRequest.newBuilder()
            .setCompleteCommit(
                Applied.newBuilder()
                    .setDecision(run.getDecision())
                    .setBranchId(outcome.getBranchId())
                    .setCommitTimestamp(outcome.getCommitTimestamp())
                    .setPart(ByteString.copyFrom(PartCodec.encodePart(run.branches.getFirst())))));
  }

  private RestoreStart.Builder createStart() {
    return RestoreStart.newBuilder().setRestartEpoch(cluster.groups.get(0).epoch);
  }

  private void publishChange(MembershipChange.Builder change) throws IOException {
    cluster.publishChange(change, cluster.getLog().getRecoveryGeneration());
    cluster.awaitMembership(0);
  }

  private void runStep(RestoreRequest.Builder step) throws IOException {
    cluster.awaitResult(
        cluster.submitStep(0, step.setRestartEpoch(cluster.groups.get(0).epoch).build()));
  }
}
