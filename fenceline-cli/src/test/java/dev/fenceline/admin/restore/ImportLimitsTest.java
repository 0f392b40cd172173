package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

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
  void importsALateFileAfterARefusedAcceptance() throws IOException {
    assertThat(importAfterARefusedAcceptance(/* isEarlierRelease= */ false)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A report without declares_resumption counts as a resumption",
      withExceptions = AssertionError.class)
  void importsALateFileAfterARefusedAcceptanceOfAnEarlierRelease() throws IOException {
    assertThat(importAfterARefusedAcceptance(/* isEarlierRelease= */ true)).isEmpty();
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

  /** The lost blocks had applied the part, and had let the home prune the outcome. */
  @CartesianTest
  void appliesAReservedPartWhoseHomeHasPrunedTheOutcome(
      @Values(booleans = {false, true}) boolean isBackupAfterCommit,
      @Values(booleans = {false, true}) boolean resolvesDuringSuspension)
      throws IOException {
    cluster.pruneBlocks();
    planner.decisionAgeSeconds = EngineCluster.RETENTION_SECONDS - 120;
    Planner.Run run = planner.startDecision(0, false, List.of(List.of(Planner.createLine(1))));
    planner.deliverMessages(message -> !message.request().hasCertifiedResults());
    if (isBackupAfterCommit) {
      cluster.appendBlock(1);
    }
    int keptSequence = cluster.groups.get(1).blocks.size();
    planner.deliverMessages(_ -> true);
    pruneExpiredOutcomes();
    assertThat(cluster.groups.get(0).readOutcome(run.getDecision()).getBranchId()).isEmpty();

    cluster.restoreGroup(cluster.groups.get(1), keptSequence);
    if (resolvesDuringSuspension) {
      Request.Builder request = Request.newBuilder();
      request.getResolveBuilder().setAttempt(run.attempt.bytes());
      planner.messages.add(new Planner.Message(run, 0, Principal.ofReplica(1, 0), request));
      planner.deliverMessages(_ -> true);
    }
    assertThat(resumeGroup(1, List.of())).isEmpty();
    planner.resolveReservations();
    assertThat(EngineGroup.streamResults(cluster.groups.get(1).blocks))
        .filteredOn(result -> result.getApplied().getDecision().equals(run.getDecision()))
        .hasSize(1);
  }

  /** Lets 1,500 s pass, in which group 0 learns the watermarks of group 1. */
  private void pruneExpiredOutcomes() {
    for (int round = 0; round < 15; round++) {
      cluster.timeMs += 100_000;
      cluster.reportTime(1);
      cluster.reportTime(0);
      Request.Builder request = Request.newBuilder();
      request.getGetWatermarkBuilder().setHomeGroup(0);
      Request.Builder report = Request.newBuilder();
      report
          .getReportWatermarkBuilder()
          .setWatermark(
              cluster
                  .executeRequest(1, Principal.ofReplica(0, 0), request)
                  .getFirst()
                  .certificate());
      cluster.executeRequest(0, Principal.ofReplica(0, 0), report);
      cluster.recordBlocks(0);
    }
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

  /** Returns the decisions that the acceptance of a second restore names as missing. */
  private Set<String> importAfterARefusedAcceptance(boolean isEarlierRelease) throws IOException {
    List<Planner.Run> runs = List.of(planner.commitEffects(0, false, Planner.createLine(0)));
    cluster.restoreGroup(cluster.groups.get(0), 0);
    cluster.isStepLost = (group, _) -> group == 2;
    if (cluster
        .acceptRestore(0, directory, planner.writeHistory(directory, runs, false))
        .hasResumed()) {
      throw new IllegalStateException("group=0 has resumed although group=2 is unreachable");
    }
    cluster.isStepLost = (_, _) -> false;
    if (isEarlierRelease) {
      Path report =
          directory.resolve(
              "restores/group-0-%d-accept.jsonl".formatted(cluster.groups.get(0).epoch));
      Files.write(
          report,
          Files.readAllLines(report).stream()
              .filter(line -> !line.matches(".*\"type\":\"\\w+_commit\".*"))
              .map(line -> line.replace(",\"declares_resumption\":true", ""))
              .map(
                  line -> line.contains("\"name\"") ? line.replaceAll(",\"group\":\\d+", "") : line)
              .toList());
      cluster.acceptedRestores.clear();
      cluster.membershipChanges.clear();
    }

    cluster.restoreGroup(cluster.groups.get(0), 0);
    return resumeGroup(0, planner.writeHistory(directory, runs, true));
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
