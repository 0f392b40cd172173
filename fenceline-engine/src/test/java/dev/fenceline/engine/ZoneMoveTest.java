package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.acquireLease;
import static dev.fenceline.engine.TestCluster.postLine;
import static dev.fenceline.engine.TestCluster.releaseLease;
import static dev.fenceline.engine.TestZoneMoves.runStep;
import static dev.fenceline.engine.TestZoneMoves.submitStep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.HistoryAnswer;
import dev.fenceline.protocol.wire.HistoryQuery;
import dev.fenceline.protocol.wire.HistoryRecord;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.MemberChange;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceListQuery;
import dev.fenceline.protocol.wire.ResourceQuery;
import dev.fenceline.protocol.wire.ScanQuery;
import dev.fenceline.protocol.wire.ScanSelection;
import dev.fenceline.protocol.wire.ZoneFreeze;
import dev.fenceline.protocol.wire.ZoneMovePhase;
import dev.fenceline.protocol.wire.ZoneMoveRequest;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import dev.fenceline.protocol.wire.ZonePage;
import dev.fenceline.protocol.wire.ZoneRecords;
import dev.fenceline.protocol.wire.ZoneResource;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each group also runs without a cache, on a file that has no move, and is often rebuilt. */
class ZoneMoveTest {
  private static final String ZONE = "T01/z0";
  private static final String BERTH = ZONE + "/berth";
  private static final String ACCOUNT = ZONE + "/account";

  private TestCluster cluster = new TestCluster();
  private TestZoneMoves moves = new TestZoneMoves(cluster);

  @Test
  void reservesACompensationInTheTargetForADateFromClocksThatWereAhead() {
    long skewSeconds = 30 * 86_400;
    cluster.getGroup(0).executeBlock(List.of());
    cluster.getGroup(0).clockSkewMs = skewSeconds * 1000;
    DecisionKey.Builder decision = cluster.createDecision().toBuilder().setHome("T02/z0");
    decision.setDate(decision.getDate() + skewSeconds);
    moves
        .commitAttempt(moves.createAttempt(decision.build(), 0, postLine(ACCOUNT, 1)))
        .getOutcome();
    cluster.getGroup(0).clockSkewMs = 0;
    moves.moveZone(ZONE, 0, 1);

    Attempt.Builder compensation =
        cluster.createAttempt(decision.setIsCompensation(true).build(), List.of()).toBuilder();
    compensation
        .addCandidatesBuilder()
        .addParts(cluster.registerPart(1, PartCodec.encodePart(List.of(postLine(ACCOUNT, -1)))));

    assertThat(cluster.reserveAttempt(1, compensation.build()).listStatuses())
        .containsExactly(CandidateStatus.RESERVED);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void copiesZoneThatChangesDuringScan(long seed) {
    useSettings(Map.of(Setting.RESOURCE_FLUSH_INTERVAL_MS, 20L), seed);
    var random = new SplittableRandom(seed);
    List<String> resources =
        IntStream.range(0, 6).mapToObj(index -> BERTH + "-".repeat(index)).toList();
    String holder = "h".repeat(128);
    for (String resource : resources) {
      for (int batch = 0; batch < 3; batch++) {
        cluster.commitEffects(
            IntStream.range(batch * 200, batch * 200 + 200)
                .mapToObj(
                    index ->
                        new Effect.AcquireLease(resource, index * 10L, index * 10L + 5, holder))
                .toArray(Effect[]::new));
      }
    }
    moves.startMove(ZONE, 0, 1);
    int pageCount = 0;
    for (; !moves.copyPage(); pageCount++) {
      for (int count = 0; count < 5; count++) {
        String resource = resources.get(random.nextInt(resources.size()));
        long start = random.nextInt(400) * 10L;
        cluster.commitEffects(
            new Effect.ReleaseLease(resource, start, holder),
            acquireLease(resource, start + 1, start + 9));
        cluster.commitEffects(
            postLine(ACCOUNT + random.nextInt(20), 7),
            new Effect.BlockResource(resource, -start - 2, -start - 1));
      }
    }
    List<String> names = listResources(0);
    List<ResourceAnswer> expected = names.stream().map(cluster.getGroup(0)::readResource).toList();

    moves.finishMove();

    assertThat(pageCount).isGreaterThan(5);
    assertThat(listResources(1)).isEqualTo(names);
    assertThat(listResources(0)).isEmpty();
    assertThat(names.stream().map(cluster.getGroup(1)::readResource)).isEqualTo(expected);
  }

  @Test
  void copiesBlockedWindowsOnceForManyChangesAndSealsOnlyAfterThem() {
    List<String> names = IntStream.range(0, 150).mapToObj(index -> BERTH + index).toList();
    for (String name : names) {
      cluster.commitEffects(
          LongStream.range(1L << 40, (1L << 40) + Limits.MAX_BLOCKED_WINDOWS)
              .mapToObj(start -> new Effect.BlockResource(name, start, start + 1))
              .toArray(Effect[]::new));
    }
    moves.startMove(ZONE, 0, 1);
    moves.copyPages();
    long byteCount = runStep(moves.getSource(), moves.createStep().setInspect(true)).getByteCount();
    for (int index = 0; index < 10; index++) {
      cluster.commitEffects(names.stream().map(name -> postLine(name, 1)).toArray(Effect[]::new));
      cluster.commitEffects(acquireLease(names.get(index), index, index + 1));
    }
    List<ResourceAnswer> expected = names.stream().map(cluster.getGroup(0)::readResource).toList();

    assertThat(moves.copyPage()).isFalse();
    moves.getSource().acknowledgeBlocks(0);
    assertThat(moves.requestSeal().result().getZoneMove().hasSeal()).isFalse();
    moves.finishMove();

    assertThat(runStep(moves.getTarget(), moves.createStep().setInspect(true)).getByteCount())
        .isLessThan(byteCount * 21 / 10);
    assertThat(names.stream().map(cluster.getGroup(1)::readResource)).isEqualTo(expected);
  }

  @Test
  void copiesTheBlockedWindowsOf1024ChangingResourcesAtMostTwice() {
    assertThat(measureCopyGrowth(1024)).isLessThan(2.1);
  }

  @Test
  @ExpectedToFail(
      value = "A move marks 1,024 resources, and repeats the others' windows with each change",
      withExceptions = AssertionError.class)
  void copiesTheBlockedWindowsOf1536ChangingResourcesAtMostTwice() {
    assertThat(measureCopyGrowth(1536)).isLessThan(2.1);
  }

  /** Returns the bytes of a move with 5 changes of each resource, divided by those of its scan. */
  private double measureCopyGrowth(int resourceCount) {
    List<String> names =
        IntStream.range(0, resourceCount).mapToObj(index -> BERTH + index).toList();
    for (String name : names) {
      cluster.commitEffects(
          LongStream.range(1L << 40, (1L << 40) + 32)
              .mapToObj(start -> new Effect.BlockResource(name, start, start + 1))
              .toArray(Effect[]::new));
    }
    moves.startMove(ZONE, 0, 1);
    moves.copyPages();
    long byteCount = runStep(moves.getSource(), moves.createStep().setInspect(true)).getByteCount();
    for (int index = 0; index < 5 * resourceCount; index += 128) {
      int offset = index % resourceCount;
      cluster.commitEffects(
          names.subList(offset, offset + 128).stream()
              .map(name -> postLine(name, 1))
              .toArray(Effect[]::new));
    }
    moves.finishMove();
    return runStep(moves.getTarget(), moves.createStep().setInspect(true)).getByteCount()
        / (double) byteCount;
  }

  @Test
  void copiesResourceWhoseFirstCommitIsQueuedDuringScan() {
    DecisionKey remote = cluster.createDecision().toBuilder().setHome("T01/z2").build();
    Attempt reserved = cluster.createAttempt(remote, List.of(List.of(acquireLease(BERTH, 0, 10))));
    cluster.reserveAttempt(0, reserved);
    cluster.commitEffects(acquireLease(BERTH, 10, 20));
    moves.startMove(ZONE, 0, 1);

    assertThat(moves.trySeal().result().getZoneMove().getUnsettledCount()).isEqualTo(2);
    cluster.finalizeVerdict(0, cluster.resolveAttempt(Principal.ofCoordinator(0), reserved));
    moves.finishMove();

    assertThat(cluster.getGroup(1).readResource(BERTH).getLeasesList())
        .extracting(LeaseRecord::getStart)
        .containsExactly(10L);
  }

  @Test
  void repeatsOutcomeInTargetWithItsRecordingGroup() {
    Attempt attempt = cluster.createAttempt(acquireLease(BERTH, 0, 10));
    DecisionOutcome outcome = cluster.commitAttempt(attempt).getOutcome();
    DecisionKey aborted = cluster.createDecision();
    DecisionOutcome abort = cluster.abortDecision(aborted).getOutcome();
    moves.moveZone(ZONE, 0, 1);

    Reply retry =
        moves.commitAttempt(
            moves.createAttempt(attempt.getDecision(), 1, acquireLease(BERTH, 20, 30)));

    assertThat(retry.getOutcome()).isEqualTo(outcome);
    assertThat(retry.result().getVerdict().hasRecordingGroup()).isTrue();
    assertThat(retry.result().getVerdict().getRecordingGroup()).isZero();
    assertThat(
            moves.commitAttempt(moves.createAttempt(aborted, 1, postLine(ACCOUNT, 1))).getOutcome())
        .isEqualTo(abort);
    assertThat(cluster.commitAttempt(attempt).getOutcome()).isEqualTo(outcome);
  }

  @Test
  void keepsImportedOutcomeAfterLateVerdict() {
    Attempt attempt = cluster.createAttempt(postLine("T01/z1/account", 5));
    Reply verdict = cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt));
    moves.moveZone(ZONE, 0, 1);

    cluster.finalizeVerdict(1, verdict);

    assertThat(readOutcome(1, attempt.getDecision()).getOutcome().getOutcome())
        .isEqualTo(verdict.getOutcome());
    assertThat(readApplied(1, attempt.getDecision())).hasSize(1);
  }

  @Test
  void keepsPartOfFormerHomeAfterLateResolve() {
    Attempt late = cluster.createAttempt(postLine(ACCOUNT, 1));
    moves.moveZone(ZONE, 0, 1);
    Attempt winner =
        cluster
            .createAttempt(late.getDecision(), List.of(List.of(postLine("T02/z0/account", 5))))
            .toBuilder()
            .setHomeGroup(1)
            .build();
    Request commit =
        TestCluster.createCommit(winner, null, List.of(cluster.reserveAttempt(0, winner)));
    cluster.finalizeVerdict(
        0, cluster.getGroup(1).submitRequest(Principal.ofCoordinator(0), commit));

    assertThat(cluster.resolveAttempt(Principal.ofCoordinator(0), late).getReleaseReason())
        .isEqualTo(ReleaseReason.CANCELLED);

    assertThat(readApplied(0, late.getDecision())).hasSize(1);
  }

  @Test
  void refusesSealedZoneWithAnyCache() {
    cluster.commitEffects(acquireLease(BERTH, 0, 10));
    moves.startMove(ZONE, 0, 1);
    Reply seal = moves.trySeal();
    DecisionKey remote = cluster.createDecision().toBuilder().setHome("T01/z2").build();
    Query.Builder read =
        Query.newBuilder().setResource(ResourceQuery.newBuilder().setResource(BERTH));

    assertThat(moves.commitEffects(0, postLine("T02/z0/account", 1)).getReleaseReason())
        .isEqualTo(ReleaseReason.MOVED_ZONE);
    assertThat(
            cluster
                .reserveAttempt(
                    0, cluster.createAttempt(remote, List.of(List.of(acquireLease(BERTH, 20, 30)))))
                .getReleaseReason())
        .isEqualTo(ReleaseReason.MOVED_ZONE);
    assertThat(cluster.abortDecision(cluster.createDecision()).getErrorCode())
        .isEqualTo(ErrorCode.ZONE_MOVED);
    assertThat(readOutcome(0, cluster.createDecision()).getRefusal().getCode())
        .isEqualTo(ErrorCode.ZONE_MOVED);
    assertThat(cluster.getGroup(0).readAnswer(read).getRefusal().getZoneMoveId()).isEqualTo(1);
    assertThat(cluster.getGroup(1).readAnswer(read).getRefusal().getCode())
        .isEqualTo(ErrorCode.ZONE_MOVING);
    assertThat(moves.commitEffects(1, postLine(ACCOUNT, 1)).getReleaseReason())
        .isEqualTo(ReleaseReason.MOVING_ZONE);

    moves.activateTarget(seal);

    assertThat(moves.commitEffects(1, acquireLease(BERTH, 5, 15)).getOutcome().getKind())
        .isEqualTo(OutcomeKind.REJECTED);
  }

  @Test
  void commitsInTargetAfterEveryCommitOfSource() {
    cluster.getGroup(0).clockSkewMs = 500;
    long timestamp = cluster.commitEffects(postLine(ACCOUNT, 1)).getCommitTimestamp();
    moves.moveZone(ZONE, 0, 1);

    assertThat(moves.commitEffects(1, postLine(ACCOUNT, 1)).getOutcome().getCommitTimestamp())
        .isGreaterThan(timestamp);
  }

  @Test
  void releasesAttemptsOnlyUntilFreezeExpires() {
    moves.startMove(ZONE, 0, 1);
    ZoneMoveRequest.Builder freeze =
        moves.createStep().setFreeze(ZoneFreeze.newBuilder().setDurationMs(600));
    runStep(moves.getSource(), freeze);
    Attempt frozen = cluster.createAttempt(postLine(ACCOUNT, 1));

    assertThat(cluster.commitAttempt(frozen).getReleaseReason())
        .isEqualTo(ReleaseReason.MOVING_ZONE);
    cluster.timeMs += 600;

    assertThat(runStep(moves.getSource(), freeze).getPhase())
        .isEqualTo(ZoneMovePhase.ZONE_EXPORTING);
    assertThat(cluster.commitAttempt(frozen).getReleaseReason())
        .isEqualTo(ReleaseReason.MOVING_ZONE);
    assertThat(cluster.commitAttempt(cluster.createRetry(frozen)).getOutcome().getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
  }

  @Test
  void sealsOnlyWithEveryPageAndAcknowledgement() {
    moves.startMove(ZONE, 0, 1);
    moves.copyPages();
    cluster.commitEffects(postLine(ACCOUNT, 1));
    cluster.getGroup(0).acknowledgeBlocks(0);
    assertThat(moves.requestSeal().result().getZoneMove().hasSeal()).isFalse();

    cluster.commitEffects(postLine(ACCOUNT, 1));
    moves.copyPages();
    assertThat(moves.requestSeal().result().getZoneMove().hasSeal()).isFalse();

    cluster.getGroup(0).acknowledgeBlocks(0);
    assertThat(moves.requestSeal().result().getZoneMove().hasSeal()).isTrue();
  }

  @Test
  void refusesSealWhileBlocksAreHeldForRemovedShard() {
    cluster.commitEffects(postLine(ACCOUNT, 1));
    MemberChange.Builder removal =
        MemberChange.newBuilder()
            .setPrincipal(Principal.ofConsumer(0).encode())
            .setHoldsUndeliveredBlocks(true);
    moves.applyChange(MembershipChange.newBuilder().setMember(removal));
    moves.startMove(ZONE, 0, 1);

    assertThat(moves.trySeal().result().getZoneMove().hasSeal()).isFalse();
  }

  @Test
  void refusesSealWhileAttemptIsBound() {
    cluster
        .commitAttempt(
            cluster.createAttempt(postLine("T01/z1/account", 1)).toBuilder()
                .setIsParallel(true)
                .build())
        .getVote();
    moves.startMove(ZONE, 0, 1);

    ZoneMoveStatus status = moves.trySeal().result().getZoneMove();

    assertThat(status.hasSeal()).isFalse();
    assertThat(status.getUnsettledCount()).isOne();
  }

  @Test
  void refusesSealAfterCancellation() {
    moves.startMove(ZONE, 0, 1);
    moves.copyPages();
    cluster.getGroup(0).acknowledgeBlocks(0);
    runStep(moves.getSource(), moves.createStep().setCancel(true));

    Reply reply = moves.requestSeal();

    assertThat(reply.result().getZoneMove().getPhase()).isEqualTo(ZoneMovePhase.ZONE_CANCELLED);
    assertThat(moves.activateTarget(reply).getErrorCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(cluster.commitEffects(postLine(ACCOUNT, 1)).getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
  }

  @Test
  void replacesLeasesOfCancelledCopy() {
    cluster.commitEffects(acquireLease(BERTH, 0, 10));
    moves.startMove(ZONE, 0, 1);
    moves.copyPages();
    runStep(moves.getSource(), moves.createStep().setCancel(true));
    moves.endMove(null);
    cluster.commitEffects(releaseLease(BERTH, 0));

    moves.moveZone(ZONE, 0, 1);

    assertThat(cluster.getGroup(1).readResource(BERTH))
        .isEqualTo(ResourceAnswer.newBuilder().setVersion(2).build());
  }

  @Test
  void refusesStepsOfOtherSendersAndForeignRecords() {
    moves.startMove(ZONE, 0, 1);
    moves.copyPages();
    ZoneRecords records =
        ZoneRecords.newBuilder()
            .addResources(ZoneResource.newBuilder().setResource("T01/z1/account").setBalance(9))
            .build();
    ZoneMoveRequest.Builder step =
        moves
            .createStep()
            .setImportPage(ZonePage.newBuilder().setIndex(1).setRecords(records.toByteString()));

    assertThat(submitStep(moves.getTarget(), Principal.OPERATOR, step).getErrorCode())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(
            submitStep(
                    moves.getSource(),
                    Principal.ofCoordinator(0),
                    moves.createStep().setCancel(true))
                .getErrorCode())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(
            submitStep(moves.getSource(), Principal.OPERATOR, moves.createStep().setClear(true))
                .getErrorCode())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(moves.commitEffects(2, postLine("T01/z2/account", 1)).getErrorCode())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void continuesVersionsAcrossMoveAndReturn() {
    IntStream.range(0, 70).forEach(_ -> cluster.commitEffects(postLine(ACCOUNT, 1)));
    moves.moveZone(ZONE, 0, 1);
    IntStream.range(0, 5).forEach(_ -> moves.commitEffects(1, postLine(ACCOUNT, 1)).getOutcome());
    moves.moveZone(ZONE, 1, 0);
    IntStream.range(0, 70).forEach(_ -> cluster.commitEffects(postLine(ACCOUNT, 1)));
    TestGroup owner = cluster.getGroup(0);
    HistoryQuery.Builder former =
        HistoryQuery.newBuilder()
            .setResource(ACCOUNT)
            .setFromVersion(71)
            .setLimit(100)
            .setAllowsFormerOwner(true);

    assertThat(owner.readResource(ACCOUNT).getBalance()).isEqualTo(145);
    assertThat(owner.readHistory(ACCOUNT, 69, 100).getRecordsList())
        .extracting(HistoryRecord::getVersion)
        .containsExactly(69L, 70L);
    assertThat(owner.readHistory(ACCOUNT, 69, 100).getForeignVersion()).isEqualTo(75);
    assertThat(owner.readHistory(ACCOUNT, 73, 100))
        .isEqualTo(
            HistoryAnswer.newBuilder()
                .setHasMore(true)
                .setForeignVersion(75)
                .setLastMoveId(moves.getMove().id())
                .build());
    assertThat(owner.readHistory(ACCOUNT, 76, 100).getRecordsList())
        .extracting(HistoryRecord::getCommitTimestamp)
        .hasSize(70)
        .isSorted();
    assertThat(
            cluster
                .getGroup(1)
                .readAnswer(Query.newBuilder().setHistory(former))
                .getHistory()
                .getRecordsList())
        .extracting(HistoryRecord::getVersion)
        .containsExactly(71L, 72L, 73L, 74L, 75L);
  }

  @Test
  void movesAllZonesOfOneTerminal() {
    DecisionKey other = cluster.createDecision().toBuilder().setHome("T02/z0").build();
    Attempt attempt = cluster.createAttempt(postLine(ACCOUNT, 1), postLine("T02/z0/account", 2));
    cluster.commitAttempt(attempt);
    cluster.abortDecision(other);

    moves.moveZone("T01/*", 0, 1);

    assertThat(listResources(0)).containsExactly("T02/z0/account");
    assertThat(listResources(1)).containsExactly(ACCOUNT);
    assertThat(readOutcome(1, attempt.getDecision()).getOutcome().hasOutcome()).isTrue();
    assertThat(readOutcome(0, other).getOutcome().hasOutcome()).isTrue();
  }

  @Test
  void refusesPrunedDateInTarget() {
    useSettings(Map.of(Setting.RETENTION_SECONDS, 10L), 1);
    cluster.getGroup(1).reportsTime = false;
    cluster.getGroup(1).executeBlock(List.of());
    Attempt attempt = cluster.createAttempt(postLine(ACCOUNT, 1));
    cluster.commitAttempt(attempt);
    for (int second = 0; second < 30; second++) {
      cluster.timeMs += 1_000;
      cluster.getGroup(0).acknowledgeBlocks(0);
    }

    assertThat(moves.moveZone(ZONE, 0, 1).getPrunedBeforeDate())
        .isGreaterThan(attempt.getDecision().getDate());

    assertThat(
            moves
                .commitAttempt(moves.createAttempt(attempt.getDecision(), 1, postLine(ACCOUNT, 1)))
                .getErrorCode())
        .isEqualTo(ErrorCode.DATE_OUT_OF_RETENTION);
    DecisionKey ownZone = attempt.getDecision().toBuilder().setHome("T01/z1").build();
    assertThat(cluster.abortDecision(ownZone).getOutcome().getKind())
        .isEqualTo(OutcomeKind.ABORTED);
  }

  @Test
  void compensatesAcrossMove() {
    Attempt original = cluster.createAttempt(acquireLease(BERTH, 0, 10));
    long origin = cluster.commitAttempt(original).getOutcome().getCommitTimestamp();
    moves.moveZone(ZONE, 0, 1);
    Attempt.Builder reversal =
        moves
            .createAttempt(
                original.getDecision().toBuilder().setIsCompensation(true).build(),
                1,
                releaseLease(BERTH, 0))
            .toBuilder();
    reversal.getFencesBuilder(1).addLeaseOrigins(origin);

    assertThat(moves.commitAttempt(reversal.build()).getOutcome().getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
    assertThat(readApplied(0, original.getDecision())).hasSize(1);
  }

  @Test
  void servesEarlierSnapshotUntilPurge() throws RefusalException {
    cluster.commitEffects(acquireLease(BERTH, 0, 10));
    ScanQuery before = createScan(0, 0);
    moves.moveZone(ZONE, 0, 1);
    moves.commitEffects(1, releaseLease(BERTH, 0));

    assertThat(cluster.getGroup(0).readPage(before).getResources(0).getState().getLeasesCount())
        .isOne();
    assertThat(cluster.getGroup(0).readPage(createScan(0, 1)).getResourcesList()).isEmpty();
    assertThat(cluster.getGroup(0).readPage(createScan(0, -1)).getResourcesList()).isEmpty();
    assertThat(cluster.getGroup(1).readPage(createScan(1, 0)).getResourcesList()).isEmpty();
    assertThat(
            cluster.getGroup(1).readPage(createScan(1, 1)).getResources(0).getState().getVersion())
        .isEqualTo(2);
    assertThatThrownBy(() -> cluster.getGroup(0).readPage(createScan(0, 0)))
        .hasMessageContaining("has moved from group=0");

    assertThat(runStep(moves.getSource(), moves.createStep().setClear(true)).getIsCleared())
        .isTrue();

    assertThatThrownBy(() -> cluster.getGroup(0).readPage(before))
        .hasMessageContaining("open a new snapshot");
    assertThat(
            runStep(moves.getSource(), moves.createStep().setExportPageIndex(0)).hasExportedPage())
        .isFalse();
  }

  @Test
  void keepsReturnedZoneAtLatePurge() {
    cluster.commitEffects(acquireLease(BERTH, 0, 10));
    moves.moveZone(ZONE, 0, 1);
    ZoneMoveRequest.Builder purge = moves.createStep().setClear(true);
    moves.moveZone(ZONE, 1, 0);

    assertThat(runStep(cluster.getGroup(0), purge).getIsCleared()).isTrue();

    assertThat(cluster.getGroup(0).readResource(BERTH).getLeasesCount()).isOne();
  }

  private void useSettings(Map<Setting, Long> settings, long seed) {
    cluster = new TestCluster(settings, seed);
    moves = new TestZoneMoves(cluster);
  }

  private ScanQuery createScan(int group, int shardMapVersion) {
    Engine engine = cluster.getGroup(group).engine;
    return ScanQuery.newBuilder()
        .setSelection(ScanSelection.newBuilder().setPrefix("T01/"))
        .setTimestamp(engine.getSettlementProgress().getTimestamp())
        .setSequence(engine.getLastReceipt().getSequence())
        .setEpoch(engine.getLastReceipt().getEpoch())
        .setTo(100)
        .setResourceLimit(10)
        .setShardMapVersion(shardMapVersion)
        .build();
  }

  private List<String> listResources(int group) {
    Query.Builder query =
        Query.newBuilder().setResourceList(ResourceListQuery.getDefaultInstance());
    return cluster.getGroup(group).readAnswer(query).getResourceList().getResourcesList();
  }

  private Answer readOutcome(int group, DecisionKey decision) {
    return cluster.getGroup(group).readAnswer(Query.newBuilder().setOutcome(decision));
  }

  private List<Applied> readApplied(int group, DecisionKey decision) {
    return cluster
        .getGroup(group)
        .readAnswer(Query.newBuilder().setAppliedEffects(decision))
        .getAppliedEffects()
        .getAppliedList();
  }
}
