package dev.fenceline.cli.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Acceptances that lack a verdict or a rival block. */
class ImportLimitsTest {
  @TempDir Path directory;

  private final EngineCluster cluster = new EngineCluster();
  private final Planner planner = new Planner(cluster);

  @Test
  void importsACommitBehindALosingReservationOfAResumedHome() throws IOException {
    Planner.Run winner = restoreWithALosingReservation();
    resumeGroup(2, List.of());
    assertThat(resumeGroup(0, planner.writeHistory(directory, List.of(winner), true))).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A suspended home gives no verdict, so its reservation blocks the import",
      withExceptions = AssertionError.class)
  void importsACommitBehindALosingReservationOfASuspendedHome() throws IOException {
    Planner.Run winner = restoreWithALosingReservation();
    assertThat(resumeGroup(0, planner.writeHistory(directory, List.of(winner), true))).isEmpty();
  }

  @Test
  void importsAPartAboveTheBackupOfAVoterWithoutAPart() throws IOException {
    assertThat(importAfterALostVote(/* keptSequence= */ 0)).isEmpty();
  }

  @Test
  void importsAPartBelowTheBackupOfAVoterWithoutAPart() throws IOException {
    assertThat(importAfterALostVote(/* keptSequence= */ 1)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Only a holder of the rival block shows that a kept prepared block was replaced",
      withExceptions = AssertionError.class)
  void neverResumesWithAReplacedBlockThatNoHolderContradicts() throws IOException {
    planner.commitEffects(0, false, Planner.createLine(0));
    EngineGroup deposedLeader = cluster.dropPreparedBlock(0);
    planner.commitEffects(0, false, Planner.createLine(0));
    cluster.restoreGroup(deposedLeader, 2);

    assertThat(cluster.acceptRestore(0, directory, List.of()).hasResumed()).isFalse();
  }

  /**
   * Group 0 loses its vote against the first branch. Its block 1 precedes that vote, and has a
   * timestamp above the winner's. Returns the decisions that later acceptances of the other groups
   * name as missing.
   */
  private Set<String> importAfterALostVote(int keptSequence) throws IOException {
    Planner.Run run =
        planner.startDecision(
            1, true, List.of(List.of(Planner.createLease(0, 0)), List.of(Planner.createLine(2))));
    planner.deliverMessages(message -> message.group() != 0);
    planner.commitEffects(0, false, Planner.createLease(0, 0));
    planner.deliverMessages(_ -> true);
    cluster.restoreGroup(cluster.groups.get(0), keptSequence);
    resumeGroup(0, List.of());
    cluster.restoreGroup(cluster.groups.get(1), 0);
    cluster.restoreGroup(cluster.groups.get(2), 0);
    List<String> files = planner.writeHistory(directory, List.of(run), true);
    Set<String> missingNames = new HashSet<>(resumeGroup(2, files));
    missingNames.addAll(resumeGroup(1, files));
    return missingNames;
  }

  /** Returns a lost commit whose lease group 0's backup reserves for an attempt of group 2. */
  private Planner.Run restoreWithALosingReservation() {
    planner.commitEffects(1, false, Planner.createLease(1, 0));
    planner.commitEffects(2, true, Planner.createLease(0, 0), Planner.createLease(1, 0));
    Planner.Run winner = planner.commitEffects(0, false, Planner.createLease(0, 0));
    cluster.restoreGroup(cluster.groups.get(0), 1);
    cluster.restoreGroup(cluster.groups.get(2), 0);
    return winner;
  }

  /** Returns the names of the decisions with missing effects. */
  private Set<String> resumeGroup(int group, List<String> files) throws IOException {
    EngineCluster.Acceptance acceptance = cluster.acceptRestore(group, directory, files);
    if (!acceptance.hasResumed()) {
      throw new IllegalStateException(acceptance.summary());
    }
    return acceptance.missingNames();
  }
}
