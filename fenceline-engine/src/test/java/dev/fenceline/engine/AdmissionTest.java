package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.acquireLease;
import static dev.fenceline.engine.TestCluster.createReserve;
import static dev.fenceline.engine.TestCluster.postLine;
import static dev.fenceline.engine.TestCluster.releaseLease;
import static dev.fenceline.protocol.wire.CandidateStatus.BLOCKED;
import static dev.fenceline.protocol.wire.CandidateStatus.INFEASIBLE;
import static dev.fenceline.protocol.wire.CandidateStatus.RESERVED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.engine.admission.Admission;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.CandidateVote;
import dev.fenceline.protocol.wire.FailureReason;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ReleaseReason;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionTest {
  private static final String BERTH = "T01/z1/berth";
  private static final String ACCOUNT = "T01/z1/account";

  private TestCluster cluster = new TestCluster();

  @Test
  void reservesDisjointWindowsAndBlocksOverlaps() {
    cluster.commitRemotely(acquireLease(BERTH, 0, 10));
    assertThat(reserveEffects(acquireLease(BERTH, 10, 20))).isEqualTo(RESERVED);
    assertThat(reserveEffects(acquireLease(BERTH, 20, 30))).isEqualTo(RESERVED);
    assertThat(reserveEffects(acquireLease(BERTH, 29, 31))).isEqualTo(BLOCKED);
    assertThat(reserveEffects(acquireLease(BERTH, 9, 11))).isEqualTo(INFEASIBLE);
  }

  @Test
  void blocksPartsThatDependOnReservedEffects() {
    cluster.commitRemotely(acquireLease(BERTH, 0, 10));
    reserveEffects(releaseLease(BERTH, 0), acquireLease(BERTH, 20, 30));
    assertThat(reserveEffects(acquireLease(BERTH, 5, 6))).isEqualTo(BLOCKED);
    assertThat(reserveEffects(releaseLease(BERTH, 0))).isEqualTo(BLOCKED);
    assertThat(reserveEffects(releaseLease(BERTH, 20))).isEqualTo(BLOCKED);
    assertThat(reserveEffects(new Effect.ReleaseLease(BERTH, 20, "other"))).isEqualTo(INFEASIBLE);
  }

  @Test
  void runsEffectsOfOneBranchInOrder() {
    cluster.commitRemotely(acquireLease(BERTH, 0, 10));
    assertThat(reserveEffects(acquireLease(BERTH, 5, 15), releaseLease(BERTH, 0)))
        .isEqualTo(INFEASIBLE);
    assertThat(reserveEffects(acquireLease(BERTH, 20, 30), acquireLease(BERTH, 25, 35)))
        .isEqualTo(INFEASIBLE);
    assertThat(reserveEffects(releaseLease(BERTH, 0), releaseLease(BERTH, 0)))
        .isEqualTo(INFEASIBLE);
    assertThat(
            reserveEffects(
                releaseLease(BERTH, 0),
                acquireLease(BERTH, 5, 15),
                releaseLease(BERTH, 5),
                acquireLease(BERTH, 0, 6)))
        .isEqualTo(RESERVED);
  }

  @Test
  void reservesGapsBetweenSeveralWindowsOfOnePart() {
    reserveEffects(
        acquireLease(BERTH, 40, 50), acquireLease(BERTH, 0, 10), acquireLease(BERTH, 10, 20));
    assertThat(reserveEffects(acquireLease(BERTH, 20, 40), acquireLease(BERTH, Long.MIN_VALUE, 0)))
        .isEqualTo(RESERVED);
    assertThat(reserveEffects(acquireLease(BERTH, 50, Long.MAX_VALUE))).isEqualTo(RESERVED);
    assertThat(reserveEffects(acquireLease(BERTH, 10, 11))).isEqualTo(BLOCKED);
    assertThat(reserveEffects(releaseLease(BERTH, 10))).isEqualTo(BLOCKED);
    assertThat(reserveEffects(releaseLease(BERTH, 11))).isEqualTo(INFEASIBLE);
    assertThat(reserveEffects(releaseLease(BERTH, Long.MAX_VALUE))).isEqualTo(INFEASIBLE);
  }

  @Test
  void escrowsDebits() {
    cluster.commitRemotely(postLine(ACCOUNT, 100));
    assertThat(reserveEffects(postLine(ACCOUNT, -60, 0))).isEqualTo(RESERVED);
    assertThat(reserveEffects(postLine(ACCOUNT, -40, 0))).isEqualTo(RESERVED);
    assertThat(reserveEffects(postLine(ACCOUNT, -1, 0))).isEqualTo(BLOCKED);
    assertThat(reserveEffects(postLine(ACCOUNT, -101, 0))).isEqualTo(INFEASIBLE);
  }

  @Test
  void protectsReservedMinimumFromUnconditionalDebit() {
    cluster.commitRemotely(postLine(ACCOUNT, 100));
    reserveEffects(postLine(ACCOUNT, -60, 0));
    assertThat(reserveEffects(postLine(ACCOUNT, -41))).isEqualTo(BLOCKED);
    assertThat(reserveEffects(postLine(ACCOUNT, 1000))).isEqualTo(RESERVED);
    assertThat(reserveEffects(postLine(ACCOUNT, -500, 0))).isEqualTo(BLOCKED);
  }

  @Test
  void escrowsAgainstOverflow() {
    cluster.commitRemotely(postLine(ACCOUNT, Long.MIN_VALUE));
    assertThat(reserveEffects(postLine(ACCOUNT, -1))).isEqualTo(INFEASIBLE);
    assertThat(reserveEffects(postLine(ACCOUNT, Long.MAX_VALUE), postLine(ACCOUNT, Long.MAX_VALUE)))
        .isEqualTo(RESERVED);
    assertThat(reserveEffects(postLine(ACCOUNT, 1))).isEqualTo(RESERVED);
    assertThat(reserveEffects(postLine(ACCOUNT, 1))).isEqualTo(BLOCKED);
  }

  @Test
  void countsRivalsOfOneDecisionOnce() {
    cluster.commitRemotely(postLine(ACCOUNT, 100));
    List<Effect> branch = List.of(postLine(ACCOUNT, -60, 0), acquireLease(BERTH, 0, 10));
    Attempt attempt = cluster.createAttempt(cluster.createDecision(), List.of(branch, branch));
    assertThat(cluster.reserveAttempt(1, attempt).listStatuses())
        .containsExactly(RESERVED, RESERVED);
    assertThat(cluster.reserveAttempt(1, cluster.createRetry(attempt)).listStatuses())
        .containsExactly(RESERVED, RESERVED);
    assertThat(reserveEffects(postLine(ACCOUNT, -40, 0))).isEqualTo(RESERVED);
  }

  @Test
  void checksExpectedVersionsAgainstReservedWrites() {
    assertThat(reserveEffects(new Effect.ExpectVersion(BERTH, 0))).isEqualTo(RESERVED);
    assertThat(reserveEffects(new Effect.ExpectVersion(BERTH, 0))).isEqualTo(RESERVED);
    assertThat(reserveEffects(acquireLease(BERTH, 0, 10))).isEqualTo(BLOCKED);
    reserveEffects(postLine(ACCOUNT, 1));
    assertThat(reserveEffects(new Effect.ExpectVersion(ACCOUNT, 0))).isEqualTo(BLOCKED);
    assertThat(reserveEffects(new Effect.ExpectVersion(ACCOUNT, 1))).isEqualTo(BLOCKED);
    assertThat(reserveEffects(new Effect.ExpectVersion(ACCOUNT, 2))).isEqualTo(INFEASIBLE);
  }

  @Test
  void neverFallsToLowerRankBecauseOfReservation() {
    reserveEffects(acquireLease(BERTH, 0, 10));
    Attempt attempt =
        cluster.createAttempt(
            cluster.createDecision(),
            List.of(List.of(acquireLease(BERTH, 0, 10)), List.of(acquireLease(BERTH, 10, 20))));
    Reply vote = cluster.reserveAttempt(1, attempt);
    assertThat(vote.listStatuses()).containsExactly(BLOCKED, BLOCKED);
    assertThat(cluster.commitAttempt(attempt, vote).getReleaseReason())
        .isEqualTo(ReleaseReason.CONTENDED);
    assertThat(reserveEffects(acquireLease(BERTH, 10, 20))).isEqualTo(RESERVED);
  }

  @Test
  void neverFallsToLowerRankInHomeGroupBecauseOfRemoteReservation() {
    reserveEffects(acquireLease(BERTH, 0, 10));
    Attempt attempt =
        cluster.createAttempt(
            cluster.createDecision(),
            List.of(
                List.of(acquireLease(BERTH, 0, 10)), List.of(acquireLease("T01/z0/berth", 0, 10))));
    assertThat(
            cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt)).getReleaseReason())
        .isEqualTo(ReleaseReason.CONTENDED);
  }

  @Test
  void keepsWindowForOldestBlockedDecision() {
    Attempt holder = cluster.createAttempt(acquireLease(BERTH, 0, 10));
    Attempt older = cluster.createAttempt(acquireLease(BERTH, 0, 10));
    Attempt younger = cluster.createAttempt(acquireLease(BERTH, 0, 10));
    cluster.reserveAttempt(1, holder);
    Reply olderProof = cluster.reserveAttempt(1, older);
    Reply youngerProof = cluster.reserveAttempt(1, younger);
    cluster.cancelAttempt(holder);

    assertThat(reserveEffects(acquireLease(BERTH, 5, 6))).isEqualTo(BLOCKED);
    assertThat(reserveEffects(acquireLease(BERTH, 10, 20))).isEqualTo(RESERVED);
    assertThat(retryAttempt(younger, youngerProof).listStatuses()).containsExactly(BLOCKED);
    assertThat(retryAttempt(older, olderProof).listStatuses()).containsExactly(RESERVED);
  }

  @Test
  void claimsHomePartWhileBlockedInAnotherGroup() {
    String homeBerth = "T01/z0/berth";
    reserveEffects(acquireLease(BERTH, 0, 10));
    Attempt first =
        cluster.createAttempt(acquireLease(homeBerth, 0, 10), acquireLease(BERTH, 0, 10));
    Reply ageProof = cluster.commitAttempt(first, cluster.reserveAttempt(1, first));
    Attempt second = cluster.createRetry(first);
    Reply vote =
        cluster
            .getGroup(1)
            .submitRequest(Principal.ofCoordinator(0), createReserve(second, ageProof));
    cluster
        .getGroup(0)
        .submitRequest(
            Principal.ofCoordinator(0), TestCluster.createCommit(second, ageProof, List.of(vote)));

    Attempt younger = cluster.createAttempt(acquireLease(homeBerth, 5, 6));
    assertThat(cluster.commitAttempt(younger).getReleaseReason())
        .isEqualTo(ReleaseReason.CONTENDED);
    cluster.abortDecision(first.getDecision());
    assertThat(cluster.commitAttempt(cluster.createRetry(younger)).getOutcome().getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
  }

  @Test
  void keepsFundsForBlockedLargeDebit() {
    cluster.commitRemotely(postLine(ACCOUNT, 100));
    Attempt small = cluster.createAttempt(postLine(ACCOUNT, -20, 0));
    cluster.reserveAttempt(1, small);
    assertThat(reserveEffects(postLine(ACCOUNT, -90, 0))).isEqualTo(BLOCKED);
    cluster.cancelAttempt(small);
    Attempt early = cluster.createAttempt(postLine(ACCOUNT, -11, 0));
    assertThat(cluster.reserveAttempt(1, early).listStatuses()).containsExactly(RESERVED);
    cluster.cancelAttempt(early);
    cluster.timeMs += 100;
    assertThat(reserveEffects(postLine(ACCOUNT, -11, 0))).isEqualTo(BLOCKED);
    assertThat(reserveEffects(postLine(ACCOUNT, -10, 0))).isEqualTo(RESERVED);
  }

  @Test
  void failsBlockedDebitOnceVisibleBalanceWasTooLow() {
    cluster.commitRemotely(postLine(ACCOUNT, 100));
    Attempt rival = cluster.createAttempt(postLine(ACCOUNT, -80, 0));
    Reply rivalVote = cluster.reserveAttempt(1, rival);
    Attempt waiting = cluster.createAttempt(postLine(ACCOUNT, -50, 0));
    Reply ageProof = cluster.reserveAttempt(1, waiting);
    cluster.finalizeVerdict(1, cluster.commitAttempt(rival, rivalVote));
    reserveEffects(postLine(ACCOUNT, 1000));

    cluster.timeMs += 4 * Setting.CLAIM_LIFETIME_MS.getDefaultValue();
    assertThat(retryAttempt(waiting, ageProof).listStatuses()).containsExactly(INFEASIBLE);
    Attempt lowerRanks =
        cluster.createAttempt(
            waiting.getDecision(),
            List.of(List.of(postLine(ACCOUNT, -21, 0)), List.of(postLine(ACCOUNT, -20, 0))));
    assertThat(retryAttempt(lowerRanks, ageProof).listStatuses())
        .containsExactly(INFEASIBLE, RESERVED);
    assertThat(cluster.reserveAttempt(1, cluster.createRetry(waiting)).listStatuses())
        .containsExactly(BLOCKED);
  }

  @Test
  void ignoresBalanceThatOmitsCreditReservedBeforeBlock() {
    cluster.commitRemotely(postLine(ACCOUNT, 100));
    Attempt rival = cluster.createAttempt(postLine(ACCOUNT, -80, 0));
    Reply verdict = cluster.commitAttempt(rival, cluster.reserveAttempt(1, rival));
    reserveEffects(postLine(ACCOUNT, 1000));
    Attempt waiting = cluster.createAttempt(postLine(ACCOUNT, -50, 0));
    Reply ageProof = cluster.reserveAttempt(1, waiting);
    cluster.finalizeVerdict(1, verdict);

    assertThat(cluster.getGroup(1).readResource(ACCOUNT).getBalance()).isEqualTo(20);
    assertThat(retryAttempt(waiting, ageProof).listStatuses()).containsExactly(BLOCKED);
  }

  @Test
  void keepsFundsForAllOlderDebitsTogether() {
    cluster.commitRemotely(postLine(ACCOUNT, 100));
    Attempt holder = cluster.createAttempt(postLine(ACCOUNT, -100, 0));
    cluster.reserveAttempt(1, holder);
    assertThat(reserveEffects(postLine(ACCOUNT, -40, 0))).isEqualTo(BLOCKED);
    assertThat(reserveEffects(postLine(ACCOUNT, -40, 0))).isEqualTo(BLOCKED);
    cluster.cancelAttempt(holder);
    cluster.timeMs += 100;
    assertThat(reserveEffects(postLine(ACCOUNT, -21, 0))).isEqualTo(BLOCKED);
    assertThat(reserveEffects(postLine(ACCOUNT, -20, 0))).isEqualTo(RESERVED);
  }

  @Test
  void delaysCreditsUntilAnUncoveredDebitHasItsAnswer() {
    cluster.commitRemotely(postLine(ACCOUNT, 100));
    Attempt rival = cluster.createAttempt(postLine(ACCOUNT, -80, 0));
    Reply rivalVote = cluster.reserveAttempt(1, rival);
    Attempt waiting = cluster.createAttempt(postLine(ACCOUNT, -50, 0));
    Reply ageProof = cluster.reserveAttempt(1, waiting);
    cluster.timeMs += 100;
    assertThat(reserveEffects(postLine(ACCOUNT, 10))).isEqualTo(BLOCKED);
    cluster.finalizeVerdict(1, cluster.commitAttempt(rival, rivalVote));
    assertThat(reserveEffects(postLine(ACCOUNT, 1000))).isEqualTo(RESERVED);
    assertThat(retryAttempt(waiting, ageProof).listStatuses()).containsExactly(INFEASIBLE);
  }

  @Test
  void admitsCreditsWhileADebitWaitsForAStalledReservation() {
    cluster.commitRemotely(postLine(ACCOUNT, 100));
    reserveEffects(postLine(ACCOUNT, -80, 0));
    Attempt waiting = cluster.createAttempt(postLine(ACCOUNT, -50, 0));
    Reply ageProof = cluster.reserveAttempt(1, waiting);
    for (int retryCount = 0; retryCount < 15; retryCount++) {
      cluster.timeMs += 50;
      assertThat(retryAttempt(waiting, ageProof).listStatuses()).containsExactly(BLOCKED);
    }
    cluster.commitRemotely(postLine(ACCOUNT, 30));
    assertThat(retryAttempt(waiting, ageProof).listStatuses()).containsExactly(RESERVED);
  }

  @Test
  void extendsClaimOfDecisionWhoseRetriesAreSlow() {
    Attempt holder = cluster.createAttempt(acquireLease(BERTH, 0, 10));
    cluster.reserveAttempt(1, holder);
    Attempt waiting = cluster.createAttempt(acquireLease(BERTH, 0, 20));
    Reply ageProof = cluster.reserveAttempt(1, waiting);
    cluster.timeMs += 400;
    assertThat(retryAttempt(waiting, ageProof).listStatuses()).containsExactly(BLOCKED);
    cluster.cancelAttempt(holder);
    cluster.timeMs += 800;
    assertThat(reserveEffects(acquireLease(BERTH, 0, 10))).isEqualTo(BLOCKED);
    cluster.timeMs += 500;
    assertThat(reserveEffects(acquireLease(BERTH, 10, 20))).isEqualTo(RESERVED);
  }

  @ParameterizedTest
  @CsvSource({"V2, 1", "V3, 0"})
  void namesTheFirstEffectThatFailsOnTheCommittedState(RulesVersion rules, int expectedIndex) {
    cluster.getGroup(1).rules = rules;
    cluster.commitRemotely(postLine(ACCOUNT, 62));
    reserveEffects(postLine(ACCOUNT, 20));
    Attempt attempt = cluster.createAttempt(postLine(ACCOUNT, -78, 0), postLine(ACCOUNT, 23, 60));

    CandidateVote vote = cluster.reserveAttempt(1, attempt).getVote().getCandidates(0);
    assertThat(vote.getStatus()).isEqualTo(INFEASIBLE);
    assertThat(vote.getFailure().getEffectIndex()).isEqualTo(expectedIndex);
  }

  @Test
  void namesNoResourceWhoseFailureAReservationCanPrevent() {
    cluster.commitRemotely(postLine(ACCOUNT, 7));
    reserveEffects(postLine(ACCOUNT, 70));
    Attempt attempt =
        cluster.createAttempt(postLine(ACCOUNT, -32, 0), postLine(ACCOUNT + "-empty", -1, 0));

    CandidateVote vote = cluster.reserveAttempt(1, attempt).getVote().getCandidates(0);
    assertThat(vote.getStatus()).isEqualTo(INFEASIBLE);
    assertThat(vote.getFailure().getEffectIndex()).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "7, 70, -32, -500, 0, 1, BELOW_MINIMUM_BALANCE",
    "7, 70, -50, -50, 0, 0, DEPENDS_ON_RESERVATIONS",
    "62, 20, -78, 23, 60, 0, DEPENDS_ON_RESERVATIONS",
    "100, -38, -78, 23, 60, 0, DEPENDS_ON_RESERVATIONS",
    "60, 10, -50, -50, 0, 1, BELOW_MINIMUM_BALANCE",
    "7, 10, -50, -50, 0, 0, BELOW_MINIMUM_BALANCE"
  })
  void namesALedgerLineAsFailedOnlyIfItFailsUnderEveryOutcome(
      long balance,
      long reservedAmount,
      long firstAmount,
      long secondAmount,
      long secondMinimum,
      int expectedIndex,
      FailureReason expectedReason) {
    cluster.commitRemotely(postLine(ACCOUNT, balance));
    reserveEffects(postLine(ACCOUNT, reservedAmount));

    assertFailure(
        expectedIndex,
        expectedReason,
        postLine(ACCOUNT, firstAmount, 0),
        postLine(ACCOUNT, secondAmount, secondMinimum));
  }

  @Test
  void namesNoLeaseAsOverlappingWhoseRivalHasAReservedRelease() {
    cluster.commitRemotely(acquireLease(BERTH, 0, 10), acquireLease(BERTH, 20, 30));
    reserveEffects(releaseLease(BERTH, 0));

    assertFailure(
        0,
        FailureReason.DEPENDS_ON_RESERVATIONS,
        acquireLease(BERTH, 0, 10),
        acquireLease(BERTH, 20, 30));
    assertFailure(
        1, FailureReason.BELOW_MINIMUM_BALANCE, acquireLease(BERTH, 0, 10), postLine(BERTH, -1, 0));
  }

  @Test
  void namesAStaleVersionAfterADebitThatAReservedCreditCovers() {
    cluster.commitRemotely(postLine(ACCOUNT, 7));
    reserveEffects(postLine(ACCOUNT, 70));

    assertFailure(
        1,
        FailureReason.VERSION_MISMATCH,
        postLine(ACCOUNT, -32, 0),
        new Effect.ExpectVersion(ACCOUNT, 0));
  }

  private void assertFailure(int expectedIndex, FailureReason expectedReason, Effect... effects) {
    CandidateVote vote =
        cluster.reserveAttempt(1, cluster.createAttempt(effects)).getVote().getCandidates(0);
    assertThat(vote.getStatus()).isEqualTo(INFEASIBLE);
    assertThat(vote.getFailure().getEffectIndex()).isEqualTo(expectedIndex);
    assertThat(vote.getFailure().getReason()).isEqualTo(expectedReason);
  }

  @Test
  void keepsFundsForABlockedDebitAfterAPastClockJump() {
    advanceHybridClock();
    cluster.commitRemotely(postLine(ACCOUNT, 100));
    reserveEffects(postLine(ACCOUNT, -1, 0));
    Attempt older = cluster.createAttempt(postLine(ACCOUNT, -100, 0));
    Reply ageProof = cluster.reserveAttempt(1, older);
    cluster.timeMs += 100;
    retryAttempt(older, ageProof);

    assertThat(reserveEffects(postLine(ACCOUNT, -50, 0))).isEqualTo(BLOCKED);
  }

  @Test
  void endsAnAgeOnTimeAfterAPastClockJump() {
    advanceHybridClock();
    Attempt holder = cluster.createAttempt(acquireLease(BERTH, 0, 10));
    cluster.reserveAttempt(1, holder);
    Attempt older = cluster.createAttempt(acquireLease(BERTH, 0, 20));
    Reply olderProof = cluster.reserveAttempt(1, older);
    Attempt younger = cluster.createAttempt(acquireLease(BERTH, 10, 20));
    Reply youngerProof = cluster.reserveAttempt(1, younger);
    cluster.cancelAttempt(holder);
    for (int second = 1; second <= 32; second++) {
      cluster.timeMs += 1_000;
      renewClaim(older, olderProof, acquireLease(BERTH, 0, 20));
    }

    Attempt retry =
        cluster.createAttempt(younger.getDecision(), List.of(List.of(acquireLease(BERTH, 10, 20))));
    assertThat(retryAttempt(retry, youngerProof).listStatuses()).containsExactly(RESERVED);
  }

  /** Reserves a retry, which claims what it reserves, and releases it. */
  private void renewClaim(Attempt attempt, Reply ageProof, Effect effect) {
    Attempt retry = cluster.createAttempt(attempt.getDecision(), List.of(List.of(effect)));
    cluster.getGroup(1).submitRequest(Principal.ofCoordinator(0), createReserve(retry, ageProof));
    cluster.cancelAttempt(retry);
  }

  @Test
  void limitsClaimsToHalfOfTheQuota() {
    cluster = new TestCluster(Map.of(Setting.RESERVATION_QUOTA_BYTES, 8192L), 1);
    reserveEffects(acquireLease(BERTH, 0, 10));
    for (int count = 0; count < 40; count++) {
      assertThat(reserveEffects(acquireLease(BERTH, 0, 10))).isEqualTo(BLOCKED);
    }

    assertThat(
            cluster.reserveAttempt(1, cluster.createAttempt(postLine(ACCOUNT, 1))).listStatuses())
        .containsExactly(RESERVED);
  }

  @Test
  void keepsTheClaimOfADecisionThatNoReservationInDoubtBlocks() {
    reserveEffects(acquireLease(BERTH, 50, 60));
    cluster.timeMs += Admission.IN_DOUBT_AGE_MS;
    reserveEffects(acquireLease(BERTH, 0, 10));

    assertThat(reserveEffects(acquireLease(BERTH, 55, 70))).isEqualTo(BLOCKED);
    assertThat(reserveEffects(acquireLease(BERTH, 60, 70))).isEqualTo(RESERVED);
    assertThat(reserveEffects(acquireLease(BERTH, 5, 20))).isEqualTo(BLOCKED);
    assertThat(reserveEffects(acquireLease(BERTH, 10, 20))).isEqualTo(BLOCKED);
  }

  /** Leaves the hybrid clock of group 1 an hour ahead of its block time. */
  private void advanceHybridClock() {
    cluster.getGroup(0).clockSkewMs = 3_600_000;
    cluster.commitRemotely(postLine(ACCOUNT, 0));
  }

  @Test
  void dropsClaimOfDeadCoordinator() {
    Attempt holder = cluster.createAttempt(acquireLease(BERTH, 0, 10));
    cluster.reserveAttempt(1, holder);
    assertThat(reserveEffects(acquireLease(BERTH, 0, 10))).isEqualTo(BLOCKED);
    cluster.cancelAttempt(holder);
    cluster.timeMs += Setting.CLAIM_LIFETIME_MS.getDefaultValue();
    assertThat(reserveEffects(acquireLease(BERTH, 0, 10))).isEqualTo(RESERVED);
    cluster.timeMs += 5_000;
    cluster.getGroup(1).executeBlock(List.of());
    assertThat(cluster.getGroup(1).store.countRows(KeySpace.CLAIM)).isZero();
  }

  @Test
  void ignoresClaimThatBecameInfeasible() {
    Attempt winner = cluster.createAttempt(acquireLease(BERTH, 0, 10));
    Reply vote = cluster.reserveAttempt(1, winner);
    assertThat(reserveEffects(acquireLease(BERTH, 5, 15))).isEqualTo(BLOCKED);
    cluster.finalizeVerdict(1, cluster.commitAttempt(winner, vote));
    assertThat(reserveEffects(acquireLease(BERTH, 10, 20))).isEqualTo(RESERVED);
  }

  @Test
  void declinesAgeProofOfAnotherDecision() {
    reserveEffects(acquireLease(BERTH, 0, 10));
    Reply proof = cluster.reserveAttempt(1, cluster.createAttempt(acquireLease(BERTH, 0, 10)));
    assertThat(retryAttempt(cluster.createAttempt(postLine(ACCOUNT, 1)), proof).getReleaseReason())
        .isEqualTo(ReleaseReason.INVALID_ATTEMPT);
  }

  @Test
  void appliesReservationQuotaPerCoordinator() {
    cluster = new TestCluster(Map.of(Setting.RESERVATION_QUOTA_BYTES, 1024L), 1);
    Attempt first = cluster.createAttempt(postLine(ACCOUNT, 1));
    cluster.reserveAttempt(1, first);
    reserveEffects(postLine(ACCOUNT, 1));
    Attempt excess = cluster.createAttempt(postLine(ACCOUNT, 1));
    assertThat(cluster.reserveAttempt(1, excess).getReleaseReason())
        .isEqualTo(ReleaseReason.QUOTA_EXCEEDED);
    assertThat(
            cluster.reserveAttempt(1, excess.toBuilder().setCoordinator(1).build()).listStatuses())
        .containsExactly(RESERVED);
    cluster.cancelAttempt(first);
    assertThat(reserveEffects(postLine(ACCOUNT, 1))).isEqualTo(RESERVED);
  }

  @Test
  void blocksDisjointWindowsWithExclusiveReservations() {
    cluster = new TestCluster(Map.of(Setting.EXCLUSIVE_RESERVATIONS, 1L), 1);
    assertThat(reserveEffects(acquireLease(BERTH, 0, 10))).isEqualTo(RESERVED);
    assertThat(reserveEffects(acquireLease(BERTH, 10, 20))).isEqualTo(BLOCKED);
  }

  private CandidateStatus reserveEffects(Effect... effects) {
    return cluster.reserveAttempt(1, cluster.createAttempt(effects)).listStatuses().getFirst();
  }

  private Reply retryAttempt(Attempt attempt, Reply ageProof) {
    return cluster
        .getGroup(1)
        .submitRequest(
            Principal.ofCoordinator(0), createReserve(cluster.createRetry(attempt), ageProof));
  }
}
