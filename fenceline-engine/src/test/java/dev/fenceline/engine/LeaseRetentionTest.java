package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.acquireLease;
import static dev.fenceline.engine.TestCluster.postLine;
import static dev.fenceline.engine.TestCluster.releaseLease;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.engine.decision.DecisionMigration;
import dev.fenceline.engine.decision.NamedDecisionRows;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.config.RetentionPolicy;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.restore.RepairIds;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.OutcomeAnswer;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseRetentionTest {
  private static final String HOME_ACCOUNT = "T01/z0/account";
  private static final String ACCOUNT = "T01/z1/account";
  private static final String HOME_BERTH = "T01/z0/berth";
  private static final long RETENTION_SECONDS = 60;
  private static final long START_TIME = TestCluster.START_TIME_MS / 1000;
  private static final long LEASE_END = START_TIME + 30 * 86_400;

  private final TestCluster cluster =
      new TestCluster(
          Map.of(
              Setting.RESOURCE_FLUSH_INTERVAL_MS,
              0L,
              Setting.RETENTION_SECONDS,
              RETENTION_SECONDS,
              Setting.CLOCK_JUMP_THRESHOLD_SECONDS,
              2 * RetentionPolicy.MAX_EXTENDED_SECONDS),
          1);
  private final RetentionPolicy policy = RetentionPolicy.fromConfig(cluster.config);
  private final TestGroup home = cluster.getGroup(0);
  private final TestGroup participant = cluster.getGroup(1);

  @ParameterizedTest
  @CsvSource({
    "T01/z0/berth, false",
    "T01/z1/berth, false",
    "T01/z0/berth, true",
    "T01/z1/berth, true"
  })
  void keepsACommitInEveryGroupUntilItsLastLeaseIsPastRetention(String berth, boolean isParallel) {
    Attempt attempt =
        createAttempt(
                cluster.createDecision(),
                acquireLease(berth, LEASE_END - 10, LEASE_END),
                postLine(HOME_ACCOUNT, 1),
                postLine(ACCOUNT, 1))
            .setIsParallel(isParallel)
            .build();
    DecisionKey decision = attempt.getDecision();
    Reply verdict = commitInBothGroups(attempt);
    assertThat(computeRetainedUntil(verdict)).isEqualTo(LEASE_END + RETENTION_SECONDS);

    pruneAt(LEASE_END + RETENTION_SECONDS);

    assertThat(home.engine.getPrunedSequence())
        .isGreaterThanOrEqualTo(verdict.getOutcome().getSequence());
    assertRetained(decision, verdict.getOutcome(), home, participant);

    pruneAt(LEASE_END + RETENTION_SECONDS + 2);

    OutcomeAnswer answer = lookUpName(decision);
    assertThat(answer.hasOutcome()).isFalse();
    assertThat(answer.getFirstCoveredDate()).isEqualTo(LEASE_END + 2);
    assertThat(cluster.abortDecision(decision).getErrorCode())
        .isEqualTo(ErrorCode.DATE_OUT_OF_RETENTION);
    assertNoDecisionRows();
  }

  @Test
  void keepsACommitForTheRetentionAfterAVerdictThatAnOutageHasDelayed() {
    Attempt attempt =
        createAttempt(cluster.createDecision(), postLine(HOME_ACCOUNT, 1), postLine(ACCOUNT, 1))
            .setIsParallel(true)
            .build();
    cluster.commitAttempt(attempt);
    cluster.reserveAttempt(1, attempt);
    long verdictTime = START_TIME + 3 * RETENTION_SECONDS;
    pruneAt(verdictTime);
    DecisionOutcome outcome = commitInBothGroups(attempt).getOutcome();

    pruneAt(verdictTime + RETENTION_SECONDS);

    assertRetained(attempt.getDecision(), outcome, home, participant);
    assertNoDecisionRows();
  }

  @Test
  void promisesOnlyTheRetentionOfAParticipantThatAppliedItsPartBeforeAnOutage() {
    Attempt attempt =
        createAttempt(
                cluster.createDecision(),
                acquireLease(HOME_BERTH, 0, START_TIME + 10),
                postLine(ACCOUNT, 1))
            .setIsParallel(true)
            .build();
    Reply homeVote = cluster.commitAttempt(attempt);
    cluster.reserveAttempt(1, attempt);
    Request.Builder votes = Request.newBuilder();
    votes
        .getCertifiedResultsBuilder()
        .setProof(homeVote.certificate().getProof())
        .addVotes(homeVote.certificate().getIncluded());
    participant.submitRequest(Principal.ofReplica(1, 0), votes.build());
    assertThat(participant.readResource(ACCOUNT).getBalance()).isOne();
    long verdictTime = START_TIME + RETENTION_SECONDS;
    pruneAt(verdictTime);
    DecisionOutcome outcome = commitInBothGroups(attempt).getOutcome();

    long retainedUntil = computeRetainedUntil(cluster.commitAttempt(attempt));

    assertThat(retainedUntil).isEqualTo(START_TIME + 10 + RETENTION_SECONDS);
    pruneAt(retainedUntil);
    assertRetained(attempt.getDecision(), outcome, home, participant);
    // A retry that has waited for the verdict must still find it.
    pruneAt(verdictTime + RETENTION_SECONDS);
    assertRetained(attempt.getDecision(), outcome, home);
  }

  @ParameterizedTest
  @CsvSource({"V3, false", "V5, false", "V5, true"})
  void promisesOnlyTheRetentionOfAParticipantThatStaysAtVersion3(
      RulesVersion homeRules, boolean isParallel) {
    participant.rules = RulesVersion.V3;
    home.rules = homeRules;
    Attempt booking = createBooking().toBuilder().setIsParallel(isParallel).build();
    DecisionOutcome outcome = commitInBothGroups(booking).getOutcome();
    home.rules = RulesVersion.V5;

    long retainedUntil = computeRetainedUntil(cluster.commitAttempt(booking));

    assertThat(retainedUntil).isEqualTo(START_TIME + RETENTION_SECONDS);
    pruneAt(retainedUntil - 1);
    assertRetained(booking.getDecision(), outcome, home, participant);
  }

  @Test
  void keepsAPartThatAFaultyCompensationHasOutsideTheGroupsOfItsOriginal() {
    Attempt booking = cluster.createAttempt(acquireLease(HOME_BERTH, 0, LEASE_END));
    cluster.commitAttempt(booking);
    Attempt compensation = createCompensation(booking.getDecision()).clearRetentionDate().build();

    pruneAt(computeRetainedUntil(commitInBothGroups(compensation)));

    assertThat(
            readApplied(participant, compensation.getDecision())
                .getAppliedEffects()
                .getAppliedList())
        .hasSize(1)
        .isEqualTo(participant.appliedResults);
  }

  @Test
  void keepsThePartOfAFaultyCompensationWhoseVerdictFollowsThePruningOfItsDate() {
    Attempt booking = cluster.createAttempt(acquireLease(HOME_BERTH, 0, LEASE_END));
    cluster.commitAttempt(booking);
    Attempt compensation = createCompensation(booking.getDecision()).clearRetentionDate().build();
    Reply verdict = cluster.commitAttempt(compensation, cluster.reserveAttempt(1, compensation));

    pruneAt(START_TIME + 3 * RETENTION_SECONDS);
    cluster.finalizeVerdict(1, verdict);
    pruneAt(computeRetainedUntil(verdict));

    assertThat(
            readApplied(participant, compensation.getDecision())
                .getAppliedEffects()
                .getAppliedList())
        .hasSize(1)
        .isEqualTo(participant.appliedResults);
  }

  @Test
  void keepsACommitFor400DaysAtMost() {
    Attempt attempt = cluster.createAttempt(acquireLease(HOME_BERTH, 0, Long.MAX_VALUE));
    Reply verdict = cluster.commitAttempt(attempt);
    long expectedEnd = START_TIME + 400 * 86_400;
    assertThat(computeRetainedUntil(verdict)).isEqualTo(expectedEnd);

    pruneAt(expectedEnd);
    assertRetained(attempt.getDecision(), verdict.getOutcome(), home);
    pruneAt(expectedEnd + 2 * RETENTION_SECONDS);
    assertNoDecisionRows();
  }

  @Test
  void keepsItsRetentionWhenALaterCommitReplacesTheLease() {
    Attempt booking = cluster.createAttempt(acquireLease(HOME_BERTH, 0, LEASE_END));
    DecisionOutcome outcome = cluster.commitAttempt(booking).getOutcome();
    Attempt extension =
        cluster.createAttempt(
            releaseLease(HOME_BERTH, 0), acquireLease(HOME_BERTH, 0, LEASE_END + 1000));
    DecisionOutcome extended = cluster.commitAttempt(extension).getOutcome();

    pruneAt(LEASE_END);
    assertRetained(booking.getDecision(), outcome, home);
    pruneAt(LEASE_END + 1000);
    assertRetained(extension.getDecision(), extended, home);
    assertThat(lookUpName(booking.getDecision()).hasOutcome()).isFalse();
  }

  @Test
  void compensatesAnOldCommitOnceAndKeepsItUntilTheParticipantHasSettled() {
    DecisionKey original = commitBooking();
    pruneAt(LEASE_END);
    Attempt compensation = createCompensation(original).build();
    Reply vote = cluster.reserveAttempt(1, compensation);
    assertThat(
            cluster
                .resolveAttempt(Principal.ofReplica(1, 0), compensation)
                .result()
                .getVerdict()
                .hasRelease())
        .isFalse();
    DecisionOutcome outcome = cluster.commitAttempt(compensation, vote).getOutcome();
    assertThat(outcome.getKind()).isEqualTo(OutcomeKind.COMMITTED);

    pruneAt(LEASE_END + RETENTION_SECONDS);
    assertThat(cluster.commitAttempt(createCompensation(original).build()).getOutcome())
        .isEqualTo(outcome);
    pruneAt(LEASE_END + 1000);
    cluster.finalizeVerdict(1, cluster.resolveAttempt(Principal.ofReplica(1, 0), compensation));

    assertThat(participant.readResource(ACCOUNT).getBalance()).isZero();
    assertNoDecisionRows();
  }

  @Test
  void keepsAnEarlierAbortOfTheCompensationAsLongAsTheCommit() {
    Attempt booking = createBooking();
    cluster.abortDecision(booking.getDecision().toBuilder().setIsCompensation(true).build());
    commitInBothGroups(booking);
    pruneAt(LEASE_END);

    assertThat(
            commitInBothGroups(createCompensation(booking.getDecision()).build())
                .getOutcome()
                .getKind())
        .isEqualTo(OutcomeKind.ABORTED);
  }

  /** The home could otherwise prune the verdict while a participant waits for it. */
  @Test
  void releasesACompensationThatOverstatesTheRetentionDate() {
    Attempt compensation =
        createCompensation(commitBooking()).setRetentionDate(LEASE_END + 1).build();

    assertThat(commitInBothGroups(compensation).getReleaseReason())
        .isEqualTo(ReleaseReason.INVALID_ATTEMPT);
  }

  /** {@link TestGroup} compares the results of replicas that have and lack the deletion. */
  @Test
  void forgetsAReleaseAndADeclineAtTheCheckpointThatPrunesTheirDate() {
    Attempt compensation =
        createCompensation(commitBooking()).setIsParallel(true).setNonce(-1).build();
    Principal sender = TestCluster.getSender(compensation);
    Request resolve = TestCluster.createResolve(compensation);
    for (TestGroup group : List.of(home, participant)) {
      assertThat(group.submitRequest(sender, resolve).getReleaseReason())
          .isEqualTo(ReleaseReason.CANCELLED);
    }

    pruneAt(LEASE_END + 2 * RETENTION_SECONDS);

    assertThat(cluster.commitAttempt(compensation).getErrorCode())
        .isEqualTo(ErrorCode.DATE_OUT_OF_RETENTION);
    assertThat(home.submitRequest(Principal.ofReplica(1, 0), resolve).getReleaseReason())
        .isEqualTo(ReleaseReason.OUT_OF_RETENTION);
    assertThat(participant.submitRequest(Principal.ofReplica(0, 0), resolve).getReleaseReason())
        .isEqualTo(ReleaseReason.OUT_OF_RETENTION);
    assertThat(cluster.reserveAttempt(1, compensation).getReleaseReason())
        .isEqualTo(ReleaseReason.EXPIRED);
  }

  @Test
  void findsTheLongestCommitOfANameAmongMoreDatesThanItsRowLists() {
    DecisionKey.Builder decision = cluster.createDecision().toBuilder();
    cluster.abortDecision(decision.build());
    Attempt booking =
        createAttempt(
                decision.setDate(START_TIME + 1).build(), acquireLease(HOME_BERTH, 0, LEASE_END))
            .build();
    DecisionOutcome outcome = cluster.commitAttempt(booking).getOutcome();
    List<DecisionOutcome> aborts = new ArrayList<>();
    for (int index = 0; index <= NamedDecisionRows.MAX_LISTED_DATE_COUNT; index++) {
      aborts.add(
          cluster.abortDecision(decision.setDate(START_TIME + 2 + index).build()).getOutcome());
    }
    assertThat(cluster.abortDecision(decision.setDate(START_TIME + 2).build()).getOutcome())
        .isEqualTo(aborts.getFirst());

    pruneAt(LEASE_END);

    assertThat(home.store.countRows(KeySpace.NAMED_DECISION)).isEqualTo(2);
    assertRetained(booking.getDecision(), outcome, home);
  }

  @Test
  void deletesABoundedNumberOfRowsAtEachCheckpoint() {
    commitFees(NamedDecisionRows.MIN_SWEPT_ROW_COUNT + 100);
    cluster.timeMs += 1_000_000;
    for (int block = 0; block < 8; block++) {
      long previousCount = home.store.countRows(KeySpace.NAMED_DECISION);
      home.acknowledgeBlocks(0);
      assertThat(previousCount - home.store.countRows(KeySpace.NAMED_DECISION))
          .isLessThanOrEqualTo(NamedDecisionRows.MIN_SWEPT_ROW_COUNT);
    }

    assertThat(home.store.countRows(KeySpace.NAMED_DECISION)).isZero();
  }

  @Test
  void keepsTheCommitsOfVersion3AndPrunesNothingAheadOfTheirMigration() {
    setRules(RulesVersion.V3);
    Attempt booking = createBooking();
    Reply verdict = commitInBothGroups(booking);
    assertThat(computeRetainedUntil(verdict)).isEqualTo(START_TIME + RETENTION_SECONDS);
    DecisionKey aborted = cluster.createDecision();
    cluster.abortDecision(aborted);
    List<Attempt> fees = commitFees(DecisionMigration.MAX_ROWS_PER_STEP);
    assertThat(home.store.countRows(KeySpace.NAMED_DECISION)).isZero();

    setRules(RulesVersion.V4);
    for (int step = 1; step == 1 || home.engine.isDecisionMigrationDue(); step++) {
      assertThat(step).isLessThan(5);
      pruneAt(START_TIME + step * 1000L);
      assertRetained(booking.getDecision(), verdict.getOutcome(), home, participant);
      assertThat(home.engine.getPrunedSequence()).isZero();
      migrateDecisions();
    }

    pruneAt(LEASE_END);

    assertThat(home.store.countRows(KeySpace.DECISION)).isZero();
    assertThat(lookUpName(aborted).hasOutcome()).isFalse();
    assertThat(fees)
        .allMatch(
            fee -> readApplied(home, fee.getDecision()).getAppliedEffects().getAppliedCount() == 1);
    assertRetained(booking.getDecision(), verdict.getOutcome(), home, participant);
    assertThat(computeRetainedUntil(cluster.commitAttempt(booking)))
        .isEqualTo(START_TIME + RetentionPolicy.MAX_EXTENDED_SECONDS);
    commitInBothGroups(createCompensation(booking.getDecision()).build());
    assertThat(participant.readResource(ACCOUNT).getBalance()).isZero();
  }

  /** At the second age, only a participant that switches later can have pruned its part. */
  @ParameterizedTest
  @ValueSource(longs = {RETENTION_SECONDS, RETENTION_SECONDS / 2})
  void promisesNoLongerRetentionForACommitThatMayBePrunedAtTheSwitch(long ageSeconds) {
    setRules(RulesVersion.V3);
    Attempt booking = createBooking();
    Reply verdict = commitInBothGroups(booking);
    cluster.timeMs += ageSeconds * 1000;
    setRules(RulesVersion.V4);
    migrateDecisions();
    pruneAt(LEASE_END);

    Reply replay = cluster.commitAttempt(booking);
    assertThat(replay.getOutcome()).isEqualTo(verdict.getOutcome());
    assertThat(computeRetainedUntil(replay)).isEqualTo(computeRetainedUntil(verdict));
  }

  @Test
  void answersThatItHasNoPartUntilItHasPrunedTheGuaranteedRetentionDate() {
    Attempt booking = cluster.createAttempt(acquireLease(HOME_BERTH, 0, LEASE_END));
    cluster.commitAttempt(booking);
    Query.Builder query =
        Query.newBuilder()
            .setAppliedEffects(booking.getDecision())
            .setGuaranteedRetentionDate(LEASE_END);

    pruneAt(LEASE_END);
    assertThat(readApplied(participant, booking.getDecision()).hasRefusal()).isTrue();
    assertThat(participant.readAnswer(query).hasAppliedEffects()).isTrue();
    assertThat(home.readAnswer(query).getAppliedEffects().getAppliedCount()).isOne();

    pruneAt(LEASE_END + 2 * RETENTION_SECONDS);
    assertThat(home.readAnswer(query).getRefusal().getCode())
        .isEqualTo(ErrorCode.DATE_OUT_OF_RETENTION);
  }

  @Test
  void keepsTheAbortOfARepairAsLongAsItsMark() {
    DecisionKey repair =
        RepairIds.createRepairId(cluster.config, cluster.createDecision(), 0).orElseThrow();
    DecisionOutcome outcome = cluster.abortDecision(repair).getOutcome();
    pruneAt(LEASE_END);

    assertThat(home.readAnswer(Query.newBuilder().setOutcome(repair)).getOutcome().getOutcome())
        .isEqualTo(outcome);
  }

  /** A planner's commit under the repair's name is pruned before the mark, as is an import. */
  @Test
  void recordsNoSecondOutcomeForARepairWhoseDateIsPruned() {
    DecisionKey original = cluster.createDecision();
    DecisionKey repair = RepairIds.createRepairId(cluster.config, original, 0).orElseThrow();
    Request.Builder request = Request.newBuilder();
    request
        .getRestoreBuilder()
        .getRecordMissingPartBuilder()
        .setDecision(original)
        .setRepair(repair);
    home.submitRequest(Principal.OPERATOR, request.build());
    cluster.commitAttempt(createAttempt(repair, postLine(HOME_ACCOUNT, 1)).build()).getOutcome();
    pruneAt(LEASE_END);
    request.getAbortBuilder().setDecision(original).setAbortsRepair(true);

    Reply reply = home.submitRequest(Principal.ofCoordinator(0), request.build());

    assertThat(reply.result().getVerdict().getDecision()).isEqualTo(repair);
    assertThat(reply.result().getVerdict().hasOutcome()).isFalse();
  }

  @Test
  void keepsTheCompensationOfACommitOfVersion3() {
    setRules(RulesVersion.V3);
    DecisionKey original = commitBooking();
    DecisionOutcome outcome = commitInBothGroups(createCompensation(original).build()).getOutcome();
    setRules(RulesVersion.V4);
    migrateDecisions();
    pruneAt(LEASE_END);

    assertThat(commitInBothGroups(createCompensation(original).build()).getOutcome())
        .isEqualTo(outcome);
    assertThat(participant.readResource(ACCOUNT).getBalance()).isZero();
  }

  @Test
  void keepsACommitThatIsPartlyAppliedAtTheSwitch() {
    setRules(RulesVersion.V3);
    Attempt blocker = cluster.createAttempt(postLine(ACCOUNT, 1));
    cluster.reserveAttempt(1, blocker);
    Attempt booking = commitRemoteBooking();
    setRules(RulesVersion.V4);
    migrateDecisions();
    cluster.cancelAttempt(blocker);
    migrateDecisions();
    pruneAt(LEASE_END);

    assertThat(participant.appliedResults).hasSize(2);
    assertThat(
            readApplied(participant, booking.getDecision())
                .getAppliedEffects()
                .getApplied(0)
                .getVersionsList())
        .containsExactly(1L, 1L);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 10 * RETENTION_SECONDS})
  void keepsAPartlyAppliedCommitThatLeavesTheBacklogInTheLastBlockOfTheMigration(
      long queuedSeconds) {
    setRules(RulesVersion.V3);
    Attempt blocker = cluster.createAttempt(postLine(ACCOUNT, 1));
    cluster.reserveAttempt(1, blocker);
    Attempt booking = commitRemoteBooking();
    cluster.timeMs += 1_100;
    setRules(RulesVersion.V5);
    migrateDecisions();
    pruneAt(START_TIME + queuedSeconds);
    cluster.cancelAttempt(blocker);
    assertThat(participant.engine.isBacklogDue()).isTrue();
    migrateDecisions();
    migrateDecisions();

    pruneAt(LEASE_END);

    assertThat(participant.engine.isDecisionMigrationDue()).isFalse();
    assertThat(readApplied(participant, booking.getDecision()).getAppliedEffects().getAppliedList())
        .extracting(Applied::getVersionsList)
        .containsExactly(List.of(1L, 1L));
  }

  @Test
  void keepsACommitWhoseParticipantVotedUnderVersion3() {
    participant.rules = RulesVersion.V3;
    Attempt booking =
        createAttempt(cluster.createDecision(), acquireLease("T01/z1/berth", 0, LEASE_END)).build();
    Reply verdict = commitInBothGroups(booking);
    setRules(RulesVersion.V4);
    migrateDecisions();
    pruneAt(LEASE_END);

    assertRetained(booking.getDecision(), verdict.getOutcome(), participant);
  }

  private void assertRetained(DecisionKey decision, DecisionOutcome expected, TestGroup... groups) {
    assertThat(lookUpName(decision).getOutcome()).isEqualTo(expected);
    assertThat(cluster.abortDecision(decision).getOutcome()).isEqualTo(expected);

    DecisionKey current = withCurrentDate(decision);
    Request.Builder abort = Request.newBuilder();
    abort.getAbortBuilder().setDecision(current).setIsDateImplicit(true);
    assertThat(
            List.of(
                home.submitRequest(Principal.ofCoordinator(0), abort.build()),
                cluster.commitAttempt(
                    createAttempt(current, postLine(HOME_ACCOUNT, 1))
                        .setIsDateImplicit(true)
                        .build())))
        .map(reply -> reply.result().getVerdict().getRelease().getDecidedDate())
        .containsOnly(decision.getDate());
    for (TestGroup group : groups) {
      assertThat(readApplied(group, decision).getAppliedEffects().getAppliedList())
          .hasSize(1)
          .isEqualTo(
              group.appliedResults.stream()
                  .filter(applied -> applied.getDecision().equals(decision))
                  .toList());
    }
  }

  /** Waits until the rows of released retries are past retention too. */
  private void assertNoDecisionRows() {
    pruneAt(cluster.timeMs / 1000 + 2 * RETENTION_SECONDS);
    for (TestGroup group : List.of(home, participant)) {
      assertThat(List.of(KeySpace.NAMED_DECISION, KeySpace.APPLIED_COPY, KeySpace.RELEASE))
          .allMatch(space -> group.store.countRows(space) == 0);
    }
  }

  private Attempt.Builder createAttempt(DecisionKey decision, Effect... effects) {
    return cluster.createAttempt(decision, List.of(List.of(effects))).toBuilder().removeFences(2);
  }

  private Attempt createBooking() {
    return createAttempt(
            cluster.createDecision(), acquireLease(HOME_BERTH, 0, LEASE_END), postLine(ACCOUNT, 1))
        .build();
  }

  /** Commits a lease and a line that are both in the participant. */
  private Attempt commitRemoteBooking() {
    Attempt booking =
        createAttempt(
                cluster.createDecision(),
                acquireLease("T01/z1/berth", 0, LEASE_END),
                postLine(ACCOUNT, 1))
            .build();
    commitInBothGroups(booking);
    return booking;
  }

  private DecisionKey commitBooking() {
    return commitInBothGroups(createBooking()).result().getVerdict().getDecision();
  }

  private Attempt.Builder createCompensation(DecisionKey original) {
    return createAttempt(
            original.toBuilder().setIsCompensation(true).build(), postLine(ACCOUNT, -1))
        .setRetentionDate(lookUpName(original).getRetentionDate());
  }

  private List<Attempt> commitFees(int count) {
    List<Attempt> fees =
        Stream.generate(() -> cluster.createAttempt(postLine(HOME_ACCOUNT, 1)))
            .limit(count)
            .toList();
    home.executeBlock(
        fees.stream()
            .map(
                fee ->
                    home.createBatch(
                        Principal.ofCoordinator(0), TestCluster.createCommit(fee, null, List.of())))
            .toList());
    return fees;
  }

  private Reply commitInBothGroups(Attempt attempt) {
    Reply vote = cluster.reserveAttempt(1, attempt);
    Reply verdict;
    if (attempt.getIsParallel()) {
      cluster.commitAttempt(attempt);
      Request.Builder resolve = TestCluster.createResolve(attempt).toBuilder();
      resolve.getResolveBuilder().addVotes(vote.certificate());
      verdict = home.submitRequest(Principal.ofCoordinator(0), resolve.build());
    } else {
      verdict = cluster.commitAttempt(attempt, vote);
    }
    cluster.finalizeVerdict(1, verdict);
    return verdict;
  }

  private long computeRetainedUntil(Reply verdict) {
    return policy.computeRetainedUntil(verdict.result().getVerdict());
  }

  private DecisionKey withCurrentDate(DecisionKey decision) {
    return decision.toBuilder().setDate(cluster.timeMs / 1000).build();
  }

  private OutcomeAnswer lookUpName(DecisionKey decision) {
    return home.readAnswer(
            Query.newBuilder().setOutcome(withCurrentDate(decision)).setIsDateImplicit(true))
        .getOutcome();
  }

  private static Answer readApplied(TestGroup group, DecisionKey decision) {
    return group.readAnswer(Query.newBuilder().setAppliedEffects(decision));
  }

  private void setRules(RulesVersion rules) {
    cluster.groups.forEach(group -> group.rules = rules);
  }

  private void migrateDecisions() {
    Request.Builder request = Request.newBuilder();
    request.getMigrateDecisionsBuilder();
    for (TestGroup group : List.of(home, participant)) {
      assertThat(
              group
                  .submitRequest(Principal.ofReplica(group.group, 0), request.build())
                  .result()
                  .hasAcknowledged())
          .isTrue();
    }
  }

  /** Prunes every earlier block and date that is past retention at {@code time}. */
  private void pruneAt(long time) {
    for (long timeMs : new long[] {cluster.timeMs + 1000, time * 1000}) {
      cluster.timeMs = timeMs;
      cluster.groups.forEach(group -> group.executeBlock(List.of()));
    }
    home.acknowledgeBlocks(0);
    participant.acknowledgeBlocks(0);
    participant.acknowledgeBlocks(1);
    cluster.reportWatermark();
    home.executeBlock(List.of());
  }
}
