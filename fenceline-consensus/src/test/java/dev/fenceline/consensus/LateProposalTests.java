package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.MILLISECOND;
import static dev.fenceline.consensus.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.config.Setting;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Followers that read a proposal more than {@code clock_tolerance_ms} after it was sent. */
final class LateProposalTests {
  private TestGroup group = TestGroup.createWarm(Map.of());

  @Test
  void commitsProposalThatArrivedDuringFollowerStall() {
    assertThat(isCommittedAfterStall(5 * SECOND)).isTrue();
    assertThat(group.getHighestEpoch()).isZero();
  }

  @Test
  void commitsAfterStallThatIsShorterThanOneTick() {
    group = TestGroup.createWarm(Map.of(Setting.LEADER_TIMEOUT_MS, 60_000L));
    assertThat(isCommittedAfterStall(3 * SECOND)).isTrue();
  }

  @Test
  void refusesLateProposalWhoseTimeIsBeforeItsParents() {
    // The parent is 1 s old. The stall alone would excuse this time.
    group.getReplica(0).wallClockOffsetMillis = -1_500;
    assertThat(isCommittedAfterStall(5 * SECOND)).isFalse();
  }

  @Test
  void refusesProposalThatWasAlreadyTooOldBeforeTheStall() {
    group.runFor(10 * SECOND);
    group.getReplica(0).wallClockOffsetMillis = -2_500;
    assertThat(isCommittedAfterStall(5 * SECOND)).isFalse();
  }

  @Test
  void refusesOldProposalLongAfterTheStall() {
    assertThat(isCommittedAfterStall(5 * SECOND)).isTrue();
    group.runFor(SECOND);
    group.getReplica(0).wallClockOffsetMillis = -2_500;
    assertThat(isCommittedAfterStall(0)).isFalse();
  }

  /** Proposes a block while all followers are paused, and returns whether it then commits. */
  private boolean isCommittedAfterStall(long stallNanos) {
    TestReplica leader = group.getReplica(0);
    List<TestReplica> followers = group.replicas.subList(1, group.replicas.size());
    long request = group.submitRequest(0);
    followers.forEach(TestReplica::pause);
    leader.execute(() -> leader.application.addRequest(request));
    group.runFor(stallNanos);
    followers.forEach(TestReplica::resume);
    group.runFor(100 * MILLISECOND);
    return group.checker.isCommitted(request);
  }
}
