package dev.fenceline.admin.restore;

import static dev.fenceline.admin.restore.Planner.createLine;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.RestoreRequest;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** Group 2 has forked, and an acceptance excludes it while attempts await it. */
class ExcludedGroupTest extends RecoveryTestBase {
  /** With {@code isShown}, group 1 has applied the commit, and no other group has heard of it. */
  @CartesianTest
  void endsEveryReservationAtomically(
      @Values(strings = {"format 1 in home 2", "format 2 in home 2", "format 2 in home 0"})
          String attempt,
      @Values(booleans = {false, true}) boolean isShown,
      @Values(booleans = {false, true}) boolean isInterrupted)
      throws IOException {
    certifyEffects(
        attempt.endsWith("2") ? 2 : 0,
        attempt.startsWith("format 2"),
        createLine(0),
        createLine(1),
        createLine(2));
    if (isShown) {
      planner.deliverMessages(message -> message.group() == 1);
    }
    prepareExclusion();

    if (isInterrupted) {
      interruptAcceptance(List.of(), RestoreRequest::hasDropExcludedVotes);
      new RestoreAcceptance(cluster, directory, EngineCluster.parseFiles(List.of()))
          .repeatAcceptance(1);
    } else {
      resumeGroups(List.of());
    }

    assertSettled(isShown ? 1 : 0);
  }

  /** Group 1 has counted the excluded home's vote, and gets the last one during the command. */
  @Test
  void derivesNoCommitAfterTheScan() throws IOException {
    certifyEffects(2, true, createLine(0), createLine(1), createLine(2));
    planner.deliverMessages(
        message ->
            message.group() == 1
                && Restores.parseFirstReceipt(message.request().getCertifiedResults().getProof())
                        .getGroup()
                    == 2);
    prepareExclusion();
    cluster.isStepLost =
        (_, step) -> {
          if (step.hasEndExcludedAttempt()) {
            planner.deliverMessages(message -> message.group() == 1);
          }
          return false;
        };

    resumeGroups(List.of());

    assertSettled(0);
  }

  @Test
  void reservesNothingForAnExcludedHome() throws IOException {
    cluster.appendBlock(0);
    cluster.appendBlock(1);
    prepareExclusion();
    resumeGroups(List.of());

    planner.startDecision(2, true, List.of(List.of(createLine(0))));
    planner.deliverMessages(message -> message.group() == 0);

    assertThat(cluster.groups.get(0).engine.getReservationCount()).isZero();
  }

  /** Only an acceptance can exclude a group, so group 1 restarts without a loss. */
  private void prepareExclusion() {
    restoreGroup(1, getSequence(1));
    cluster.forkedGroups = Set.of(2);
    cluster.excludedGroups = Set.of(2);
  }

  private void assertSettled(long expectedBalance) {
    // The excluded group's own reservations do not matter.
    cluster.groups.set(2, new EngineGroup(cluster.config, 2));
    cluster.appendBlock(2);
    planner.resolveReservations();
    assertThat(List.of(0, 1)).map(this::readBalance).containsOnly(expectedBalance);
  }
}
