package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.postLine;
import static dev.fenceline.engine.TestGroup.isCleared;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.engine.query.Barrier;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.AdvanceClockRequest;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Request;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimestampWindowTest {
  private static final String ACCOUNT = "T01/z1/account";
  private static final int WINDOW_MS = 250;
  private static final Request ADVANCE_CLOCK =
      Request.newBuilder().setAdvanceClock(AdvanceClockRequest.getDefaultInstance()).build();

  private final TestCluster cluster = new TestCluster();
  private final TestGroup home = cluster.getGroup(0);
  private final TestGroup participant = cluster.getGroup(1);

  /** With a negative skew the participant's hybrid clock is ahead of its block time. */
  @ParameterizedTest
  @ValueSource(longs = {0, -3_600_000})
  void ordersLaunchAfterCommitThatParticipantHasNotLearned(long skewMs) {
    advanceClock(0);
    participant.clockSkewMs = skewMs;
    home.clockSkewMs = WINDOW_MS - 10;
    Attempt attempt = createAttempt(WINDOW_MS);
    long firstTimestamp =
        cluster
            .commitAttempt(attempt, cluster.reserveAttempt(1, attempt))
            .getOutcome()
            .getCommitTimestamp();
    Barrier barrier = createLaunchBarrier();
    advanceClock(WINDOW_MS - 50);
    assertThat(isCleared(barrier)).isFalse();
    assertThat(isClockAdvanceDue()).isFalse();

    cluster.timeMs += 50;
    assertThat(isClockAdvanceDue()).isTrue();
    assertThat(isCleared(barrier)).isFalse();
    long blocker = barrier.findBlocker();
    assertThat(participant.engine.takeReleasedBlockers()).isEmpty();
    advanceClock(0);
    assertThat(participant.engine.takeReleasedBlockers()).containsExactly(blocker);
    assertThat(isCleared(barrier)).isTrue();
    assertThat(isClockAdvanceDue()).isFalse();
    Attempt next =
        cluster.createAttempt(
            cluster.createDecision().toBuilder().setHome("T01/z1").build(),
            List.of(List.of(postLine(ACCOUNT, 1))));
    assertThat(cluster.commitAttempt(next).getOutcome().getCommitTimestamp())
        .isGreaterThan(firstTimestamp);
    assertThat(participant.engine.getReservationCount()).isEqualTo(1);
  }

  @Test
  void holdsLaunchBehindReservationWithoutWindow() {
    cluster.reserveAttempt(1, createAttempt(0));
    advanceClock(3_600_000);
    assertThat(isCleared(createLaunchBarrier())).isFalse();
    assertThat(isClockAdvanceDue()).isFalse();
  }

  @Test
  void releasesAttemptPastItsWindowAndCommitsTheRetry() {
    home.clockSkewMs = 1000;
    Attempt attempt = createAttempt(WINDOW_MS);
    Reply verdict = cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt));
    assertThat(verdict.getReleaseReason()).isEqualTo(ReleaseReason.TIMESTAMP_WINDOW_EXCEEDED);
    cluster.finalizeVerdict(1, verdict);
    Attempt retry = cluster.createRetry(attempt);
    assertThat(
            cluster.commitAttempt(retry, cluster.reserveAttempt(1, retry)).getOutcome().getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
  }

  @Test
  void refusesClockAdvanceFromAnotherGroup() {
    assertThat(participant.submitRequest(Principal.ofReplica(0, 0), ADVANCE_CLOCK).getErrorCode())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  private Attempt createAttempt(int windowMs) {
    return cluster.createAttempt(postLine(ACCOUNT, 1)).toBuilder()
        .setTimestampWindowMs(windowMs)
        .build();
  }

  private void advanceClock(long delayMs) {
    cluster.timeMs += delayMs;
    participant.submitRequest(Principal.ofReplica(1, 0), ADVANCE_CLOCK);
  }

  private boolean isClockAdvanceDue() {
    return participant.engine.isClockAdvanceDue(cluster.timeMs + participant.clockSkewMs);
  }

  private Barrier createLaunchBarrier() {
    return participant.createLaunchBarrier(postLine(ACCOUNT, 1));
  }
}
