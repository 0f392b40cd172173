package dev.fenceline.admin.restore;

import static dev.fenceline.admin.restore.Planner.createLine;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ZoneMoveRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** Restores the source of a move of protocol version 4, which copies no names of commits. */
class Version4MoveRestoreTest extends MovedZoneTestBase {
  Version4MoveRestoreTest() {
    super(ProtocolVersion.V4);
  }

  @BeforeEach
  void removeShard() throws IOException {
    replaceShardWithApplication();
  }

  @Test
  void signsNothingWithoutTheNamesOfTheMovedCommits() throws IOException {
    commitInOtherZone(createLine(0));
    moveZone(0, 1);
    restoreGroup(0, 1);

    assertRefused(
        List.of(), "--accept-loss 0:move-2 gives up that source: those decisions are undecided");
    assertThat(cluster.getLog().listRestores(0)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "The source is lost before the upgrade, so nothing names the commit",
      withExceptions = AssertionError.class)
  void keepsAWinnerWhoseNameTheMoveHasNotCopied() throws IOException {
    Planner.Run run = commitInOtherZone(createLine(0));
    moveZone(0, 1);
    restoreGroup(0, 1);
    acceptOrThrow(Set.of("0:move-2"));

    assertKeepsWinner(run);
  }

  /** {@code finalize-upgrade} copies them, and so does the restore of another group. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesTheNamesOfAnEndedMoveAtTheUpgrade(boolean isUpgradedByRestore) throws IOException {
    Planner.Run run = commitInOtherZone(createLine(0));
    moveZone(0, 1);
    if (isUpgradedByRestore) {
      restoreGroup(2, getSequence(2));
      resumeGroups(List.of());
    } else {
      cluster.finalizeUpgrade();
      mover.copyMissingNames();
    }
    restoreGroup(0, 1);

    resumeGroups(List.of());

    assertKeepsWinner(run);
  }

  /** The restored source is far below the sequence of the seal. */
  @Test
  void endsTheUpgradeBesideASourceThatHasLostTheSeal() throws IOException {
    commitInOtherZone(createLine(0));
    moveZone(0, 1);
    restoreGroup(0, 1);
    cluster.finalizeUpgrade();

    assertTimeoutPreemptively(Duration.ofSeconds(30), mover::copyMissingNames);

    assertRefused(List.of(), "--accept-loss 0:move-2");
  }

  @Test
  void copiesTheNamesOfAMoveThatIsSealedBeforeTheUpgrade() throws IOException {
    Planner.Run run = commitInOtherZone(createLine(0));
    access.isStepLost = ZoneMoveRequest::hasActivate;
    assertThatIOException().isThrownBy(() -> moveZone(0, 1)).withMessage("timeout");
    access.isStepLost = _ -> false;
    cluster.finalizeUpgrade();
    mover.finishMove(cluster.getLog().findOpenZoneMove());
    restoreGroup(0, 1);

    resumeGroups(List.of());

    assertKeepsWinner(run);
  }

  /** Only a move that precedes the loss has copied the effect. */
  @CartesianTest
  void marksTheMovedPartOfALateOutcome(
      @Values(booleans = {false, true}) boolean precedesLoss,
      @Values(booleans = {false, true}) boolean restoresAgain)
      throws IOException {
    Planner.Run run = commitInOtherZone(createLine(0));
    if (precedesLoss) {
      moveZone(0, 1);
    }
    restoreGroup(0, 1);
    acceptOrThrow(Set.of("0:move-2"));
    if (!precedesLoss) {
      moveZone(0, 1);
    }
    int keptSequence = getSequence(0);

    new RestoreAcceptance(cluster, directory, EngineCluster.parseFiles(saveCertificates(run)))
        .importLateCertificates();
    if (restoresAgain) {
      Planner.Run lookup = planner.abortDecision(run);
      restoreGroup(0, keptSequence);
      resumeGroups(saveCertificates(lookup));
    }

    // A compensation fails on a missing remainder, and omits a part that is lost entirely.
    Answer answer =
        cluster.groups.get(0).readAnswer(Query.newBuilder().setAppliedEffects(run.getDecision()));
    assertThat(answer.getAppliedEffects().getIsRemainderMissing()).isEqualTo(precedesLoss);
    assertMissing(0, run);
  }
}
