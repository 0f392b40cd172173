package dev.fenceline.admin.restore;

import static dev.fenceline.admin.restore.Planner.createLine;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Candidate;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores group 2 while group 1 already serves the zone of a move that is still open. */
class OpenMoveRestoreTest extends MovedZoneTestBase {
  private Planner.Run run;
  private int keptSequence;

  OpenMoveRestoreTest() {
    super(ProtocolVersion.LATEST);
  }

  @BeforeEach
  void loseAVoteForTheTarget() throws IOException {
    replaceShardWithApplication();
    boolean[] isActivated = {false};
    access.isStepLost =
        step -> {
          isActivated[0] |= step.hasActivate();
          return isActivated[0] && !step.hasActivate();
        };
    assertThatIOException().isThrownBy(() -> moveZone(0, 1)).withMessage("timeout");
    keptSequence = getSequence(2);
    Attempt.Builder attempt = Attempt.newBuilder().setHomeGroup(1);
    attempt.getDecisionBuilder().setHome(ZONE).setDate(cluster.timeMs / 60_000 * 60).setName("fee");
    run = planner.startAttempt(attempt, true, List.of(List.of(createLine(1), createLine(2))));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());
    assertThat(run.certificate).isPresent();
  }

  @Test
  void keepsAWinnerWhoseHomeIsTheTargetOfAnOpenMove() throws IOException {
    restoreGroup(2, keptSequence);
    resumeGroups(saveHistory(run));

    assertKeepsWinner(run);
  }

  @Test
  void repairsNoPartThatTheTargetHasCompensated() throws IOException {
    planner.deliverMessages(_ -> true);
    Attempt.Builder attempt =
        Attempt.newBuilder()
            .setHomeGroup(1)
            .setDecision(Restores.getCompensation(run.getDecision()));
    Planner.Run compensation =
        planner.startAttempt(
            attempt, false, List.of(List.of(new Effect.ExpectVersion("T01/z1/unused", 0))));
    planner.deliverMessages(_ -> true);
    requireCommit(compensation);
    restoreGroup(2, keptSequence);

    resumeGroups(saveHistory(run));

    assertThat(repairParts(saveHistory(run))).containsExactly(PartStatus.State.COMPENSATED);
  }

  @Test
  @ExpectedToFail(
      value = "A repair is one part, and its group does not serve the zone",
      withExceptions = AssertionError.class)
  void repairsAPartThatTheTargetOfACancelledMoveHadCommitted() throws IOException {
    planner.deliverMessages(_ -> true);
    planner.routing = access.getConfig().getShardMap().listRoutings().getLast();
    Planner.Run lost =
        requireCommit(planner.commitEffects(1, false, createLine(0), Planner.createLease(1, 0)));
    restoreGroup(0, 1);
    restoreGroup(1, 1);
    cluster.acceptRestores(directory, saveHistory(lost));

    List<PartStatus.State> states = repairParts(saveHistory(lost));

    if (!states.contains(PartStatus.State.INFEASIBLE)
        && !states.contains(PartStatus.State.REPAIRED)) {
      throw new IllegalStateException("no repair was tried: states=" + states);
    }
    assertThat(states).doesNotContain(PartStatus.State.INFEASIBLE);
  }

  /** A restore of both groups loses the activation, and cancels the move. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsTheBranchOfACommitInTheTargetsZone(boolean isCancelled) throws IOException {
    if (isCancelled) {
      restoreGroup(0, 1);
      restoreGroup(1, 1);
      resumeGroups(List.of());
      assertThat(cluster.getLog().listZoneMoves().getFirst().state())
          .isEqualTo(ZoneMove.State.CANCELLED);
    }
    Effect line = createLine(0);
    Candidate branch =
        Candidate.newBuilder()
            .addParts(
                Restores.describePart(1, ByteString.copyFrom(PartCodec.encodePart(List.of(line)))))
            .build();

    assertThat(
            SuppliedBranch.splitEffects(
                access.getConfig(),
                run.getDecision(),
                Digests.computeBranchId(run.getDecision(), branch),
                List.of(line)))
        .isPresent();
  }
}
