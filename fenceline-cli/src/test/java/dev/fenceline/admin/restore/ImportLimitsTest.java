package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.Request;
import java.io.IOException;
import java.util.List;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** Acceptances that lack a verdict or a rival block. */
class ImportLimitsTest extends RecoveryTestBase {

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
    assertThat(resumeGroups(List.of()).missingNames()).isEmpty();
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
}
