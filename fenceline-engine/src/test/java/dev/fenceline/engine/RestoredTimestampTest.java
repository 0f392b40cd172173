package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.postLine;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.GroupTimeQuery;
import dev.fenceline.protocol.wire.Query;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The bound on the commits that a restored group may apply a second time. */
class RestoredTimestampTest {
  private static final String ACCOUNT = "T01/z1/account";
  private static final int WINDOW_MS = 1_000;

  private final TestCluster cluster = new TestCluster();

  @Test
  void coversAReservationOfTheBackupAndNoLaterCommit() {
    Attempt attempt =
        cluster.createAttempt(postLine(ACCOUNT, 1)).toBuilder()
            .setTimestampWindowMs(WINDOW_MS)
            .build();
    long proposal = cluster.reserveAttempt(1, attempt).getVote().getProposedTimestamp();
    assertThat(readBoundAfterBlock()).isZero();

    restoreGroup().importEverything();
    assertThat(readBoundAfterBlock()).isEqualTo(proposal + WINDOW_MS * 1000L);

    cluster.timeMs += 2 * WINDOW_MS;
    assertThat(commitLine()).isGreaterThan(readBoundAfterBlock());
  }

  @Test
  void waitsForAReservationWithoutAWindow() {
    Attempt attempt = cluster.createAttempt(postLine(ACCOUNT, 1));
    TestGroup.Reply verdict = cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt));
    restoreGroup().importEverything();
    assertThat(readBoundAfterBlock()).isZero();

    cluster.finalizeVerdict(1, verdict);
    assertThat(readBoundAfterBlock())
        .isGreaterThanOrEqualTo(verdict.getOutcome().getCommitTimestamp());
  }

  @Test
  void replacesTheBoundOfAnEarlierRestore() {
    commitLine();
    restoreGroup().importEverything();
    long timestamp = commitLine();

    TestRestore restore = restoreGroup();
    assertThat(readBoundAfterBlock()).isZero();
    restore.importEverything();
    assertThat(readBoundAfterBlock()).isGreaterThanOrEqualTo(timestamp);
  }

  private TestRestore restoreGroup() {
    return new TestRestore(cluster, 1, cluster.getGroup(1).blockResults.size());
  }

  private long commitLine() {
    Attempt attempt = cluster.createAttempt(postLine(ACCOUNT, 1));
    TestGroup.Reply verdict = cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt));
    cluster.finalizeVerdict(1, verdict);
    return verdict.getOutcome().getCommitTimestamp();
  }

  private long readBoundAfterBlock() {
    TestGroup group = cluster.getGroup(1);
    group.executeBlock(List.of());
    return group
        .readAnswer(Query.newBuilder().setGroupTime(GroupTimeQuery.getDefaultInstance()))
        .getGroupTime()
        .getMaxRestoredTimestamp();
  }
}
