package dev.fenceline.admin.restore;

import static dev.fenceline.admin.restore.Planner.createLine;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.wire.Attempt;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Restores group 2 while group 1 already serves the zone of a move that is still open. */
class OpenMoveRestoreTest extends MovedZoneTestBase {
  private Planner.Run run;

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
    int keptSequence = getSequence(2);
    Attempt.Builder attempt = Attempt.newBuilder().setHomeGroup(1);
    attempt.getDecisionBuilder().setHome(ZONE).setDate(cluster.timeMs / 60_000 * 60).setName("fee");
    run = planner.startAttempt(attempt, true, List.of(List.of(createLine(1), createLine(2))));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());
    assertThat(run.certificate).isPresent();
    restoreGroup(2, keptSequence);
    resumeGroups(saveHistory(run));
  }

  @Test
  void keepsAWinnerWhoseHomeIsTheTargetOfAnOpenMove() {
    assertKeepsWinner(run);
  }
}
