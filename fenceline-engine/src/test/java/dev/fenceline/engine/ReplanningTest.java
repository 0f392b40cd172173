package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.acquireLease;
import static dev.fenceline.engine.TestCluster.releaseLease;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.BlockedWindow;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.CandidateVote;
import dev.fenceline.protocol.wire.EffectFailure;
import dev.fenceline.protocol.wire.FailureReason;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ReleaseReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The berth is in group 1, and every home in group 0. */
class ReplanningTest {
  private static final String BERTH = "T01/z1/berth";
  private static final Effect BLOCK = new Effect.BlockResource(BERTH, 100, 200);
  private static final Effect UNBLOCK = new Effect.UnblockResource(BERTH, 100, 200);
  private static final BlockedWindow WINDOW =
      BlockedWindow.newBuilder().setStart(100).setEnd(200).build();

  private final TestCluster cluster = new TestCluster(Map.of(), 1);
  private final TestGroup participant = cluster.getGroup(1);

  @Test
  void namesAnOverlappingLeaseThatNeitherTheBranchNorAReservationReleases() {
    commitEffects(
        acquireLease(BERTH, 0, 10), acquireLease(BERTH, 10, 20), acquireLease(BERTH, 20, 30));
    assertThat(castVote(releaseLease(BERTH, 10)).getStatus()).isEqualTo(CandidateStatus.RESERVED);

    assertConflict(20, 30, releaseLease(BERTH, 0), acquireLease(BERTH, 5, 25));
  }

  @Test
  void namesALeaseOfTheSameBranch() {
    assertConflict(0, 10, acquireLease(BERTH, 0, 10), acquireLease(BERTH, 5, 25));
    assertConflict(0, 10, acquireLease(BERTH, 0, 10), new Effect.ReleaseLease(BERTH, 0, "other"));
  }

  @Test
  void namesOnlyALeaseWithTheStartOfAFailedRelease() {
    commitEffects(acquireLease(BERTH, 0, 10));

    assertConflict(0, 10, new Effect.ReleaseLease(BERTH, 0, "other"));
    assertThat(findFailure(releaseLease(BERTH, 5)).hasConflictingLease()).isFalse();
    assertThat(findFailure(releaseLease(BERTH, 0), releaseLease(BERTH, 0)).hasConflictingLease())
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"T02/z0/berth", "T02/z1/berth"})
  void recordsNoLeaseOrWindowOfAnotherTerminalInARejection(String berth) {
    List<EffectFailure> failures = new ArrayList<>();
    for (Effect obstacle :
        List.of(acquireLease(berth, 0, 10), new Effect.BlockResource(berth, 0, 10))) {
      Attempt attempt = cluster.createAttempt(obstacle, acquireLease(berth, 5, 25));
      TestGroup.Reply verdict =
          berth.contains("z0")
              ? cluster.commitAttempt(attempt)
              : cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt));
      failures.addAll(verdict.getOutcome().getFailuresList());
    }

    assertThat(failures)
        .hasSize(2)
        .noneMatch(failure -> failure.hasConflictingLease() || failure.hasBlockedWindow());
  }

  @Test
  void namesNoLeaseUnderVersion3() {
    participant.rules = RulesVersion.V3;
    commitEffects(acquireLease(BERTH, 0, 10));

    assertThat(findFailure(acquireLease(BERTH, 5, 25)).hasConflictingLease()).isFalse();
  }

  @Test
  void releasesALeaseOnlyWithItsEnd() {
    commitEffects(acquireLease(BERTH, 0, 10));
    assertConflict(0, 10, releaseWithEnd(0, 9));
    assertConflict(20, 30, acquireLease(BERTH, 20, 30), releaseWithEnd(20, 31));

    commitEffects(releaseWithEnd(0, 10), acquireLease(BERTH, 20, 30), releaseWithEnd(20, 30));

    assertThat(participant.readResource(BERTH).getLeasesList()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"10, BLOCKED", "20, BLOCKED", "30, INFEASIBLE"})
  void blocksAReleaseWhoseEndDependsOnAReservedExtension(long end, CandidateStatus expected) {
    commitEffects(acquireLease(BERTH, 0, 10));
    castVote(releaseLease(BERTH, 0), acquireLease(BERTH, 0, 20));

    assertThat(castVote(releaseWithEnd(0, end)).getStatus()).isEqualTo(expected);
  }

  @Test
  void keepsExistingLeasesAndRefusesNewOnesInABlockedWindow() {
    commitEffects(acquireLease(BERTH, 110, 120));
    commitEffects(BLOCK);
    assertThat(participant.readResource(BERTH).getLeasesCount()).isOne();
    assertThat(participant.readResource(BERTH).getBlockedWindowsList()).containsExactly(WINDOW);

    EffectFailure failure = findFailure(acquireLease(BERTH, 199, 300));
    assertThat(failure.getReason()).isEqualTo(FailureReason.RESOURCE_BLOCKED);
    assertThat(failure.getBlockedWindow()).isEqualTo(WINDOW);
    assertThat(findFailure(BLOCK).getReason()).isEqualTo(FailureReason.ALREADY_BLOCKED);
    assertThat(findFailure(new Effect.UnblockResource(BERTH, 100, 150)).getReason())
        .isEqualTo(FailureReason.NOT_BLOCKED);
    assertThat(findFailure(UNBLOCK, BLOCK, acquireLease(BERTH, 150, 160)).getBlockedWindow())
        .isEqualTo(WINDOW);

    commitEffects(
        releaseLease(BERTH, 110), acquireLease(BERTH, 0, 100), acquireLease(BERTH, 200, 300));
    commitEffects(UNBLOCK, acquireLease(BERTH, 100, 200));
    assertThat(participant.readResource(BERTH).getBlockedWindowsList()).isEmpty();
  }

  @Test
  void blocksNoWindowUnderAReservedAcquisition() {
    Attempt booking = cluster.createAttempt(acquireLease(BERTH, 110, 120));
    TestGroup.Reply vote = cluster.reserveAttempt(1, booking);

    assertThat(castVote(BLOCK).getStatus()).isEqualTo(CandidateStatus.BLOCKED);
    commitReserved(booking, vote);
    assertThat(participant.readResource(BERTH).getLeasesCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decidesNothingThatDependsOnAReservedChangeOfTheWindows(boolean isBlocked) {
    if (isBlocked) {
      commitEffects(BLOCK);
    }
    castVote(isBlocked ? UNBLOCK : BLOCK);

    assertThat(List.of(acquireLease(BERTH, 110, 120), BLOCK, UNBLOCK))
        .map(effect -> castVote(effect).getStatus())
        .containsOnly(CandidateStatus.BLOCKED);
  }

  @Test
  void limitsTheBlockedWindowsOfAResource() {
    commitEffects(
        IntStream.range(0, Limits.MAX_BLOCKED_WINDOWS)
            .mapToObj(start -> new Effect.BlockResource(BERTH, start, 1000))
            .toArray(Effect[]::new));

    assertThat(findFailure(BLOCK).getReason()).isEqualTo(FailureReason.TOO_MANY_BLOCKED_WINDOWS);
    commitEffects(new Effect.UnblockResource(BERTH, 0, 1000), BLOCK);
  }

  @Test
  void refusesTheNewOperationsUnderVersion3() {
    participant.rules = RulesVersion.V3;

    assertThat(List.of(releaseWithEnd(0, 10), BLOCK, UNBLOCK))
        .map(effect -> cluster.reserveAttempt(1, cluster.createAttempt(effect)).getReleaseReason())
        .containsOnly(ReleaseReason.INVALID_ATTEMPT);
  }

  private static Effect releaseWithEnd(long start, long end) {
    return new Effect.ReleaseLease(
        BERTH, start, end, ((Effect.ReleaseLease) releaseLease(BERTH, start)).holder());
  }

  private void assertConflict(long expectedStart, long expectedEnd, Effect... effects) {
    assertThat(findFailure(effects).getConflictingLease())
        .returns(expectedStart, lease -> lease.getStart())
        .returns(expectedEnd, lease -> lease.getEnd());
  }

  private EffectFailure findFailure(Effect... effects) {
    CandidateVote vote = castVote(effects);
    assertThat(vote.getStatus()).isEqualTo(CandidateStatus.INFEASIBLE);
    return vote.getFailure();
  }

  private CandidateVote castVote(Effect... effects) {
    return cluster
        .reserveAttempt(1, cluster.createAttempt(effects))
        .result()
        .getVote()
        .getCandidates(0);
  }

  private void commitEffects(Effect... effects) {
    Attempt attempt = cluster.createAttempt(effects);
    commitReserved(attempt, cluster.reserveAttempt(1, attempt));
  }

  private void commitReserved(Attempt attempt, TestGroup.Reply vote) {
    TestGroup.Reply verdict = cluster.commitAttempt(attempt, vote);
    assertThat(verdict.getOutcome().getKind()).isEqualTo(OutcomeKind.COMMITTED);
    cluster.finalizeVerdict(1, verdict);
  }
}
