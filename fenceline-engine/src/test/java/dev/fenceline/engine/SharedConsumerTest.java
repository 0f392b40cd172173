package dev.fenceline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.CommandCursors;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.CommandReport;
import dev.fenceline.protocol.wire.CommandScope;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.FailoverAction;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.FailoverUpdate;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.OutageList;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import dev.fenceline.protocol.wire.ZoneSeal;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Who may run the commands of group 0, and who answers for them. Consumer 0 is its shard. */
final class SharedConsumerTest {
  private static final String CRANE = "T01/z0/crane";
  private static final String QUEUED_CRANE = "T01/z1/crane";
  private static final int SHARD = 0;

  /** The group lists no report, so the simulated service answers. */
  private static final CommandState LEDGER_STATE = CommandState.COMMAND_STATE_UNSPECIFIED;

  private TestCluster cluster;
  private TestZoneMoves operator;
  private int group;

  @BeforeEach
  void createCluster() {
    createCluster(ProtocolVersion.LATEST);
  }

  @Test
  void givesUnfilteredExecutorsOneStateWhateverTheirIndex() {
    addApplications(2, 3);
    FailoverState first = takeOver(2, createUnfiltered(2));
    commitCommand();
    FailoverState claimed = advance(2, createUnfiltered(2), /* finishes= */ false);

    FailoverState second = takeOver(3, createUnfiltered(3));

    assertThat(second.getSharedConsumer()).isEqualTo(2);
    assertThat(second.getEpoch()).isGreaterThan(first.getEpoch());
    assertThat(second.getInheritedCursor()).isEqualTo(claimed.getClaimedCursor());
  }

  @Test
  void mergesRowsWithoutRepeatingCommands() {
    createCluster(ProtocolVersion.V4);
    addApplications(2, 3);
    takeOver(2, createUndeclared(2));
    takeOver(3, createUndeclared(3));
    FailoverState last = takeOver(3, createUndeclared(3));
    DecisionKey skipped = commitCommand();
    advance(3, createUndeclared(3), /* finishes= */ true);
    commitCommand();
    long claimedCursor = advance(3, createUndeclared(3), /* finishes= */ false).getClaimedCursor();
    switchVersion();

    FailoverState merged = takeOver(2, createUnfiltered(2));

    assertThat(merged.getInheritedCursor()).isEqualTo(claimedCursor);
    assertThat(merged.getEpoch()).isGreaterThan(last.getEpoch());
    assertThat(readState(3, createUnfiltered(3))).isEqualTo(merged);
    assertThat(lookUp(skipped)).isEqualTo(CommandState.COMMAND_UNKNOWN);
    assertRefused(3, createUndeclared(3), ReasonCode.COMMAND_SCOPE_MISSING);
  }

  @Test
  void holdsAFilterBesideAnUnfilteredExecutorUntilThatHasOne() {
    addApplications(2, 3);
    takeOver(2, createUnfiltered(2));
    assertWaitsFor(2, 3, createFiltered(3));

    FailoverState narrowed = takeOver(2, createFiltered(2));

    FailoverState added = takeOver(3, createFiltered(3));
    assertThat(added.getSharedConsumer()).isEqualTo(3);
    assertThat(added.getEpoch()).isGreaterThan(narrowed.getEpoch());
  }

  @Test
  void holdsAnUnfilteredExecutorUntilTheFilteredOnesAreRevoked() {
    addApplications(2, 3);
    takeOver(2, createFiltered(2));
    DecisionKey claimed = commitCommand();
    claimCommand(2, createFiltered(2), claimed);

    assertWaitsFor(2, 3, createUnfiltered(3));
    revokeConsumer(2);

    assertThat(takeOver(3, createUnfiltered(3)).getScope()).isEqualTo(CommandScope.SCOPE_ALL);
    assertThat(claimCommand(3, createUnfiltered(3), claimed).getDeniedCursorsCount()).isOne();
  }

  @Test
  void deniesTheClaimOfAnEarlierStateWithTheSameIndex() {
    addApplications(2);
    takeOver(2, createFiltered(2));
    DecisionKey claimed = commitCommand();
    claimCommand(2, createFiltered(2), claimed);

    takeOver(2, createUnfiltered(2));
    takeOver(2, createFiltered(2));

    assertThat(claimCommand(2, createFiltered(2), claimed).getDeniedCursorsCount()).isOne();
  }

  @Test
  void skipsWhatASubscriberHasAcknowledgedWhenAnExecutorDropsItsFilter() {
    addApplications(2, 3);
    takeOver(2, createFiltered(2));
    DecisionKey acknowledged = commitCommand();
    long commandCursor = CommandCursors.createBlockEnd(getSequence());
    getGroup().acknowledgeBlocks(3);

    assertThat(takeOver(2, createUnfiltered(2)).getInheritedCursor()).isEqualTo(commandCursor);
    assertThat(lookUp(acknowledged)).isEqualTo(CommandState.COMMAND_UNKNOWN);
  }

  @Test
  void ignoresTheReplayOfAnEarlierScope() {
    addApplications(2);
    long revision = takeOver(2, createUnfiltered(2)).getRevision();
    FailoverState filtered = takeOver(2, createFiltered(2));

    assertThat(readState(2, createUnfiltered(2).toBuilder().setRevision(revision).build()))
        .isEqualTo(filtered);
  }

  @Test
  void startsAFilterAfterTheClaimsOfVersion4() {
    createCluster(ProtocolVersion.V4);
    addApplications(2, 3);
    takeOver(2, createUndeclared(2));
    commitCommand();
    long claimedCursor = advance(2, createUndeclared(2), /* finishes= */ false).getClaimedCursor();
    switchVersion();

    assertThat(takeOver(3, createFiltered(3)).getInheritedCursor()).isEqualTo(claimedCursor);
  }

  @Test
  void acceptsTheIndexOfARevokedConsumerButNoUnusedOne() {
    addApplications(2, 3);
    revokeConsumer(2);

    assertRefused(3, createFiltered(9), ReasonCode.SHARED_CONSUMER_UNKNOWN);
    assertThat(takeOver(3, createFiltered(2)).getEpoch()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void separatesShardsFromApplications(boolean isUpgraded) {
    createCluster(isUpgraded ? ProtocolVersion.V4 : ProtocolVersion.LATEST);
    addApplications(2);
    if (isUpgraded) {
      switchVersion();
    }
    FailoverUpdate outages =
        createUndeclared(CommandCursors.LEDGER_CONSUMER).toBuilder()
            .setOutages(OutageList.getDefaultInstance())
            .build();

    assertRefused(2, outages, ReasonCode.ACTION_FORBIDDEN);
    assertRefused(SHARD, createUnfiltered(2), ReasonCode.ACTION_FORBIDDEN);
    assertRefused(
        SHARD,
        outages.toBuilder().addReports(CommandReport.getDefaultInstance()).build(),
        ReasonCode.ACTION_FORBIDDEN);
    assertThat(submitUpdate(SHARD, outages).getFailover().getHasReplacedOutages()).isTrue();
  }

  @Test
  void staysPendingAfterEveryInstanceIsRevoked() {
    addApplications(2);
    takeOver(2, createUnfiltered(2));
    revokeConsumer(2);

    assertThat(lookUp(commitCommand())).isEqualTo(CommandState.COMMAND_PENDING);
  }

  @Test
  void leavesTheAnswerToTheLedgerOnlyOnceNoExecutorCanStartTheCommand() {
    DecisionKey beforeJoin = commitCommand();
    addApplications(2, 3);
    DecisionKey passed = commitCommand();
    getGroup().acknowledgeBlocks(2);
    assertThat(lookUp(beforeJoin)).isEqualTo(LEDGER_STATE);
    assertThat(lookUp(passed)).isEqualTo(CommandState.COMMAND_PENDING);

    getGroup().acknowledgeBlocks(3);
    assertThat(lookUp(passed)).isEqualTo(LEDGER_STATE);

    takeOver(2, createUnfiltered(2));
    assertThat(lookUp(passed)).isEqualTo(LEDGER_STATE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsTheCommandsThatASubscriberHasAcknowledged(boolean isRevoked) {
    addApplications(2, 3);
    DecisionKey acknowledged = commitCommand();
    long acknowledgedSequence = getSequence();
    getGroup().acknowledgeBlocks(2);
    DecisionKey later = commitCommand();
    if (isRevoked) {
      revokeConsumer(2);
    }

    FailoverState state = takeOver(3, createUnfiltered(3));

    assertThat(state.getInheritedCursor())
        .isEqualTo(CommandCursors.createBlockEnd(acknowledgedSequence));
    assertThat(lookUp(acknowledged)).isEqualTo(CommandState.COMMAND_UNKNOWN);
    assertThat(lookUp(later)).isEqualTo(CommandState.COMMAND_PENDING);
  }

  @Test
  @ExpectedToFail(
      value = "An acknowledgement does not say whether an executor has sent it",
      withExceptions = AssertionError.class)
  void skipsNothingForTheLateAcknowledgementOfAnInstanceThatHasLeftAndReturned() {
    addApplications(2, 3, 4);
    takeOver(2, createFiltered(2));
    readState(4, createFiltered(2));
    DecisionKey command = commitCommand();
    advance(2, createFiltered(2), /* finishes= */ true);
    revokeConsumer(4);
    addApplications(4);
    getGroup().acknowledgeBlocks(4);
    readState(4, createFiltered(2));

    takeOver(3, createFiltered(3));

    assertThat(lookUp(command)).isEqualTo(CommandState.COMMAND_PENDING);
  }

  @Test
  void skipsNothingForTheAcknowledgementOfAFilteredExecutor() {
    addApplications(2, 3);
    takeOver(2, createFiltered(2));
    DecisionKey command = commitCommand();
    long commandSequence = getSequence();
    advance(2, createFiltered(2), /* finishes= */ true);
    getGroup().acknowledgeBlocks(2);

    assertThat(takeOver(3, createFiltered(3)).getInheritedCursor())
        .isLessThan(CommandCursors.createCursor(commandSequence, 0));
    assertThat(lookUp(command)).isEqualTo(CommandState.COMMAND_PENDING);
    advance(3, createFiltered(3), /* finishes= */ true);
    assertThat(lookUp(command)).isEqualTo(CommandState.COMMAND_UNKNOWN);
  }

  @Test
  void keepsTheLedgersAnswerForACommandThatAFilterHasPassedUnderVersion4() {
    createCluster(ProtocolVersion.V4);
    addApplications(2);
    takeOver(2, createUndeclared(2));
    DecisionKey earlier = commitCommand();
    advance(2, createUndeclared(2), /* finishes= */ true);
    getGroup().acknowledgeBlocks(2);
    assertThat(lookUp(earlier)).isEqualTo(LEDGER_STATE);
    switchVersion();
    DecisionKey later = commitCommand();

    takeOver(2, createFiltered(2));
    advance(2, createFiltered(2), /* finishes= */ true);

    assertThat(lookUp(earlier)).isEqualTo(LEDGER_STATE);
    assertThat(lookUp(later)).isEqualTo(CommandState.COMMAND_UNKNOWN);
  }

  @Test
  void keepsACommandPendingThatWasQueuedBeyondTheRetention() {
    DecisionKey queued = queueCommandBeyondRetention(1, () -> takeOver(1, createUnfiltered(1)));
    var query = Query.newBuilder().setAppliedEffects(queued).setAppliedResource(QUEUED_CRANE);
    Answer answer = getGroup().readAnswer(query);
    assertThat(answer.getAppliedEffects().getCommandReportsList())
        .as("%s", answer)
        .extracting(CommandReport::getState)
        .containsExactly(CommandState.COMMAND_PENDING);
  }

  @Test
  void grantsOneClaimOfACommandThatWasQueuedBeyondTheRetention() {
    DecisionKey queued =
        queueCommandBeyondRetention(
            2,
            () -> {
              addApplications(2);
              takeOver(1, createFiltered(1));
              takeOver(2, createFiltered(2));
            });
    Query.Builder query =
        Query.newBuilder().setAppliedEffects(queued).setAppliedResource(QUEUED_CRANE);
    CommandReport command = getGroup().readAnswer(query).getAppliedEffects().getCommandReports(0);

    FailoverState first = claimCommand(1, createFiltered(1), command);
    FailoverState second = claimCommand(2, createFiltered(2), command);

    assertThat(first.getDeniedCursorsCount() + first.getReturnedCursorsCount()).isZero();
    assertThat(second.getReturnedCursorsCount()).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "A retention mark of version 4 does not record the commits that were queued",
      withExceptions = IllegalStateException.class)
  void grantsTheClaimOfACommandThatWasQueuedBeyondTheRetentionUnderVersion4() {
    DecisionKey queued =
        queueCommandBeyondRetention(ProtocolVersion.V4, 1, () -> takeOver(1, createUndeclared(1)));
    switchVersion();
    assertThat(takeOver(1, createUnfiltered(1)).getScope()).isEqualTo(CommandScope.SCOPE_ALL);
    Query.Builder query =
        Query.newBuilder().setAppliedEffects(queued).setAppliedResource(QUEUED_CRANE);
    CommandReport command = getGroup().readAnswer(query).getAppliedEffects().getCommandReports(0);

    // A failure of the setup is an AssertionError, which is not expected.
    if (claimCommand(1, createUnfiltered(1), command).getDeniedCursorsCount() > 0) {
      throw new IllegalStateException("the group has denied the only claim");
    }
  }

  @Test
  void keepsTheReportOfAQueuedCommandForAsLongAsItsBlock() {
    DecisionKey queued = queueCommandBeyondRetention(1, () -> takeOver(1, createUnfiltered(1)));
    long appliedSequence = getSequence();
    Query.Builder query =
        Query.newBuilder().setAppliedEffects(queued).setAppliedResource(QUEUED_CRANE);
    Supplier<CommandReport> readReport =
        () -> getGroup().readAnswer(query).getAppliedEffects().getCommandReports(0);
    CommandReport report =
        readReport.get().toBuilder().setState(CommandState.COMMAND_FAILED).build();
    readState(1, createUnfiltered(1).toBuilder().addReports(report).build());

    // Consumer 1 has not acknowledged the command's block.
    advanceTenMinutes(0);
    assertThat(getGroup().engine.getPrunedSequence()).isLessThan(appliedSequence);
    assertThat(readReport.get().getState()).isEqualTo(CommandState.COMMAND_FAILED);

    advanceTenMinutes(1);
    assertThat(readReport.get().getState()).isEqualTo(CommandState.COMMAND_EXPIRED);
  }

  private void advanceTenMinutes(int applicationCount) {
    for (int minute = 0; minute < 10; minute++) {
      cluster.timeMs += 60_000;
      getGroup().acknowledgeBlocks(SHARD);
      List.of(1, 2).stream().limit(applicationCount).forEach(getGroup()::acknowledgeBlocks);
    }
  }

  private DecisionKey queueCommandBeyondRetention(int applicationCount, Runnable startExecutors) {
    return queueCommandBeyondRetention(ProtocolVersion.LATEST, applicationCount, startExecutors);
  }

  private DecisionKey queueCommandBeyondRetention(
      ProtocolVersion version, int applicationCount, Runnable startExecutors) {
    cluster =
        new TestCluster(
            Map.of(Setting.RESOURCE_FLUSH_INTERVAL_MS, 0L, Setting.RETENTION_SECONDS, 60L),
            1,
            version);
    operator = new TestZoneMoves(cluster);
    group = 1;
    startExecutors.run();
    Attempt blocker = cluster.createAttempt(new Effect.ExternalCommand(QUEUED_CRANE, "wait"));
    var delayedVerdict = cluster.commitAttempt(blocker, cluster.reserveAttempt(1, blocker));
    // The lease keeps the decision known.
    long start = cluster.timeMs / 1000 + 86_400;
    Attempt queued =
        cluster.createAttempt(
            new Effect.AcquireLease(QUEUED_CRANE, start, start + 1, "ship"),
            new Effect.ExternalCommand(QUEUED_CRANE, "lift"));
    cluster.finalizeVerdict(1, cluster.commitAttempt(queued, cluster.reserveAttempt(1, queued)));
    advanceTenMinutes(applicationCount);
    assertThat(getGroup().engine.getPrunedSequence()).isPositive();
    cluster.finalizeVerdict(1, delayedVerdict);
    // The backlog is applied in a later block.
    getGroup().executeBlock(List.of());

    return queued.getDecision();
  }

  @Test
  void restartsAnAbandonedStateWhoseCursorIsPruned() {
    cluster =
        new TestCluster(
            Map.of(Setting.RESOURCE_FLUSH_INTERVAL_MS, 0L, Setting.RETENTION_SECONDS, 60L), 1);
    operator = new TestZoneMoves(cluster);
    addApplications(2, 3);
    takeOver(2, createUnfiltered(2));
    revokeConsumer(2);
    for (int minute = 0; minute < 10; minute++) {
      cluster.timeMs += 60_000;
      getGroup().acknowledgeBlocks(SHARD);
      getGroup().acknowledgeBlocks(3);
    }
    DecisionKey skipped = commitCommand();
    addApplications(4);
    getGroup().acknowledgeBlocks(4);

    FailoverState state = takeOver(3, createUnfiltered(3));

    assertThat(CommandCursors.getCoveredSequence(state.getFinishedCursor()))
        .isGreaterThan(getGroup().engine.getPrunedSequence());
    assertThat(getGroup().engine.getPrunedSequence()).isPositive();
    assertThat(lookUp(skipped)).isEqualTo(CommandState.COMMAND_UNKNOWN);
  }

  @Test
  void refusesSealForAbandonedRow() {
    addApplications(2);
    takeOver(2, createUnfiltered(2));
    commitCommand();
    revokeConsumer(2);
    operator.startMove("T01/z0", 0, 1);

    ZoneMoveStatus status = operator.trySeal().result().getZoneMove();

    assertThat(status.hasSeal()).isFalse();
    assertThat(status.getSlowestSharedConsumer()).isEqualTo(2);
    addApplications(3);
    takeOver(3, createUnfiltered(3));
    advance(3, createUnfiltered(3), /* finishes= */ true);
    assertThat(operator.trySeal().result().getZoneMove().hasSeal()).isTrue();
  }

  @Test
  void requiresConfirmationForEachRestore() {
    addApplications(2);
    takeOver(2, createUnfiltered(2));
    for (long restartEpoch : List.of(1_000L, 2_000L)) {
      recordRestore(restartEpoch, 0);
      reconcileCommands(restartEpoch - 1);
      DecisionKey retry = commitCommand();
      FailoverState held = readState(2, createUnfiltered(2));
      assertThat(takeOver(2, createUnfiltered(2))).isEqualTo(held);

      reconcileCommands(restartEpoch);

      FailoverState state = takeOver(2, createUnfiltered(2));
      assertThat(state.getEpoch()).isGreaterThan(held.getEpoch());
      assertThat(state.getMaxRestoredTimestamp())
          .isGreaterThanOrEqualTo(readReports(retry).getFirst().getCommitTimestamp());
    }
  }

  @Test
  void holdsNoExecutorForARestoreBeforeTheSwitchOrBeforeAnyApplication() {
    createCluster(ProtocolVersion.V4);
    recordRestore(1_000, 0);
    switchVersion();
    recordRestore(2_000, 0);
    addApplications(2);

    assertThat(takeOver(2, createUnfiltered(2)).getInstanceId()).isNotZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsTargetAfterRestoreOfSourceOnlyIfTheSealIsLost(boolean isSealLost) {
    ZoneSeal seal = operator.moveZone("T01/z0", 0, 1);
    group = 1;
    FailoverState active = takeOver(1, createUnfiltered(1));

    recordRestore(1_000, seal.getSequence() - (isSealLost ? 1 : 0));

    FailoverState held = advance(1, createUnfiltered(1), /* finishes= */ false);
    assertThat(held.getClaimedCursor() == active.getClaimedCursor()).isEqualTo(isSealLost);
    assertThat(held.getInstanceId()).isEqualTo(active.getInstanceId());
    reconcileCommands(1_000);
    FailoverState resumed = advance(1, createUnfiltered(1), /* finishes= */ false);
    assertThat(resumed.getClaimedCursor()).isGreaterThan(held.getClaimedCursor());
    assertThat(resumed.getMaxRestoredTimestamp() > 0).isEqualTo(isSealLost);
  }

  @ParameterizedTest
  @CsvSource({"V4, 2", "V4, 4", "V5, 2", "V5, 4"})
  void skipsWhatASubscriberHasAcknowledgedSinceTheLastInstanceLeft(
      ProtocolVersion version, int sharedConsumer) {
    createCluster(version);
    addApplications(2, 3);
    takeOver(2, version == ProtocolVersion.V4 ? createUndeclared(2) : createUnfiltered(2));
    revokeConsumer(2);
    DecisionKey acknowledged = commitCommand();
    long commandCursor = CommandCursors.createBlockEnd(getSequence());
    getGroup().acknowledgeBlocks(3);
    if (version == ProtocolVersion.V4) {
      switchVersion();
    }
    addApplications(4);

    assertThat(takeOver(4, createUnfiltered(sharedConsumer)).getInheritedCursor())
        .isGreaterThanOrEqualTo(commandCursor);
    assertThat(lookUp(acknowledged)).isEqualTo(CommandState.COMMAND_UNKNOWN);
  }

  @Test
  void skipsTheCommandsOfASubscriberThatWasRevokedBeforeTheSwitch() {
    createCluster(ProtocolVersion.V4);
    addApplications(2, 3);
    DecisionKey acknowledged = commitCommand();
    getGroup().acknowledgeBlocks(2);
    revokeConsumer(2);
    switchVersion();

    takeOver(3, createUnfiltered(3));

    assertThat(lookUp(acknowledged)).isEqualTo(CommandState.COMMAND_UNKNOWN);
  }

  @Test
  void keepsTheActiveInstanceAcrossTheSwitchBesideAnAbandonedStateAndASubscriber() {
    createCluster(ProtocolVersion.V4);
    addApplications(2, 3, 4);
    takeOver(2, createUndeclared(2));
    revokeConsumer(2);
    takeOver(3, createUndeclared(3));
    advance(3, createUndeclared(3), /* finishes= */ true);
    commitCommand();
    FailoverState active = advance(3, createUndeclared(3), /* finishes= */ false);
    getGroup().acknowledgeBlocks(4);
    switchVersion();

    FailoverState state = readState(3, createUnfiltered(3));

    assertThat(
            state.toBuilder()
                .clearScope()
                .clearClaimantId()
                .setRevision(active.getRevision())
                .build())
        .isEqualTo(active.toBuilder().setUnnamedCursor(active.getClaimedCursor()).build());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAPendingCommandAsUnknownAfterAChangeOfScope(boolean dropsFilter) {
    addApplications(2);
    if (dropsFilter) {
      addApplications(3);
    }
    FailoverUpdate earlier = dropsFilter ? createFiltered(2) : createUnfiltered(2);
    FailoverUpdate later = dropsFilter ? createUnfiltered(2) : createFiltered(2);
    takeOver(2, earlier);
    DecisionKey command = commitCommand();
    advance(2, earlier, /* finishes= */ dropsFilter);
    assertThat(lookUp(command)).isEqualTo(CommandState.COMMAND_PENDING);

    takeOver(2, later);
    advance(2, later, /* finishes= */ true);

    assertThat(lookUp(command)).isEqualTo(CommandState.COMMAND_UNKNOWN);
  }

  @Test
  void keepsACommandForAFormerStandbyThatReturnsWithItsOwnFilter() {
    addApplications(2, 3);
    takeOver(2, createUnfiltered(2));
    readState(3, createUnfiltered(2));
    assertWaitsFor(3, 2, createFiltered(2));

    DecisionKey command = commitCommand();
    long commandCursor = CommandCursors.createBlockEnd(getSequence());
    getGroup().acknowledgeBlocks(3);

    assertThat(takeOver(3, createFiltered(3)).getClaimedCursor()).isLessThan(commandCursor);
    advance(3, createFiltered(3), /* finishes= */ true);
    assertThat(lookUp(command)).isEqualTo(CommandState.COMMAND_PENDING);
    assertThat(takeOver(2, createFiltered(2)).getClaimedCursor()).isLessThan(commandCursor);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsNothingForASubscriberWhileAFilteredInstanceWaits(boolean hasFilter) {
    addApplications(2, 3, 4, 5);
    takeOver(2, createUnfiltered(2));
    assertWaitsFor(2, 3, createFiltered(3));
    commitCommand();
    long commandCursor = CommandCursors.createBlockEnd(getSequence());
    getGroup().acknowledgeBlocks(4);

    revokeConsumer(2);

    FailoverState state =
        hasFilter ? takeOver(3, createFiltered(3)) : takeOver(5, createUnfiltered(5));
    assertThat(state.getInstanceId()).isNotZero();
    assertThat(state.getInheritedCursor()).isLessThan(commandCursor);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsNothingForASubscriberAfterARestartWithOtherOptions(boolean hasFilter) {
    addApplications(2, 3, 4);
    takeOver(2, createFiltered(2));
    takeOver(3, createFiltered(3));
    FailoverUpdate other = hasFilter ? createFiltered(3) : createUnfiltered(2);
    readState(2, other.toBuilder().setRevision(readState(2, other).getRevision()).build());
    commitCommand();
    long commandCursor = CommandCursors.createBlockEnd(getSequence());
    getGroup().acknowledgeBlocks(4);

    assertThat(takeOver(2, createFiltered(2)).getInheritedCursor()).isLessThan(commandCursor);
  }

  @Test
  void leavesNoClaimedCommandToTheLedger() {
    addApplications(2);
    takeOver(2, createFiltered(2));
    DecisionKey claimed = commitCommand();
    claimCommand(2, createFiltered(2), claimed);

    takeOver(2, createFiltered(2));
    advance(2, createFiltered(2), /* finishes= */ true);

    assertThat(lookUp(claimed)).isEqualTo(CommandState.COMMAND_UNKNOWN);
  }

  @Test
  void keepsTheCommandsOfAClosedExecutorWhileAnotherFilterNarrowsBesideASubscriber() {
    addApplications(2, 3, 4);
    takeOver(2, createFiltered(2));
    takeOver(3, createFiltered(3));
    DecisionKey command = commitCommand();
    long commandCursor = CommandCursors.createBlockEnd(getSequence());
    takeOver(2, createFiltered(2));
    advance(2, createFiltered(2), /* finishes= */ true);
    getGroup().acknowledgeBlocks(4);

    assertThat(lookUp(command)).isEqualTo(CommandState.COMMAND_PENDING);
    assertThat(takeOver(3, createFiltered(3)).getInheritedCursor()).isLessThan(commandCursor);
  }

  @Test
  @ExpectedToFail(
      value = "The cluster file does not say which applications may run commands",
      withExceptions = AssertionError.class)
  void letsNoSubscriberTakeOver() {
    addApplications(2, 3);
    takeOver(2, createUnfiltered(2));
    getGroup().acknowledgeBlocks(3);

    assertThat(takeOver(3, createUnfiltered(2)).getActiveConsumer()).isEqualTo(2);
  }

  @Test
  void startsANewFilteredExecutorAtTheBacklogOfAnother() {
    addApplications(2);
    takeOver(2, createFiltered(2));
    commitCommand();
    long commandCursor = CommandCursors.createBlockEnd(getSequence());
    addApplications(3);

    assertThat(takeOver(3, createFiltered(3)).getInheritedCursor()).isLessThan(commandCursor);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsABacklogFromBeforeANewConsumerPendingWhileTheFilterNarrows(boolean hadFilter) {
    addApplications(2);
    takeOver(2, hadFilter ? createFiltered(2) : createUnfiltered(2));
    DecisionKey command = commitCommand();
    long commandCursor = CommandCursors.createBlockEnd(getSequence());
    addApplications(3);

    takeOver(2, createFiltered(2));
    advance(2, createFiltered(2), /* finishes= */ true);

    assertThat(lookUp(command)).isEqualTo(CommandState.COMMAND_PENDING);
    assertThat(takeOver(3, createFiltered(3)).getInheritedCursor()).isLessThan(commandCursor);
  }

  @Nested
  final class BusyExecutor {
    /** The active instance advances between each two polls of consumer 2. */
    @BeforeEach
    void restartTwoStandbysWithFilters() {
      addApplications(2, 3, 4);
      takeOver(4, createUnfiltered(4));
      readState(2, createUnfiltered(4));
      readState(3, createUnfiltered(4));
      long revision = readState(2, createFiltered(2)).getRevision();
      advance(4, createUnfiltered(4), /* finishes= */ true);
      readState(2, createFiltered(2).toBuilder().setRevision(revision).build());
    }

    @Test
    void namesOnlyAConsumerThatHasNotFollowed() {
      assertThat(submitUpdate(3, createFiltered(3)).getFailover().getConflictingConsumer())
          .isEqualTo(4);
    }
  }

  @Test
  void keepsAnUnselectedCommandPendingForAnUnfilteredExecutorThatWaits() {
    addApplications(2, 3);
    takeOver(2, createFiltered(2));
    assertWaitsFor(2, 3, createUnfiltered(3));

    DecisionKey command = commitCommand();
    advance(2, createFiltered(2), /* finishes= */ true);

    assertThat(lookUp(command)).isEqualTo(CommandState.COMMAND_PENDING);
  }

  @Test
  void admitsASecondUnfilteredInstanceBeforeTheTakeover() {
    addApplications(2, 3, 4);
    takeOver(2, createFiltered(2));
    revokeConsumer(2);
    readState(3, createUnfiltered(3));

    assertThat(readState(4, createUnfiltered(3)).getScope()).isEqualTo(CommandScope.SCOPE_ALL);
  }

  @Nested
  final class StoppedInstance {
    private DecisionKey command;
    private long commandCursor;

    @BeforeEach
    void commitBesideAFilteredExecutor() {
      addApplications(2, 3);
      takeOver(2, createFiltered(2));
      command = commitCommand();
      commandCursor = CommandCursors.createBlockEnd(getSequence());
    }

    @Test
    @ExpectedToFail(
        value = "A subscriber that runs commands acknowledges like one that only reads",
        withExceptions = AssertionError.class)
    void skipsWhatASubscriberHasRunWhileTheInstanceWasAMember() {
      getGroup().acknowledgeBlocks(3);

      assertThat(takeOver(2, createFiltered(2)).getInheritedCursor()).isEqualTo(commandCursor);
    }

    @Test
    void leavesNoCommandThatANarrowedFilterHasPassedToTheLedger() {
      readState(3, createFiltered(2));
      advance(2, createFiltered(2), /* finishes= */ true);

      assertThat(lookUp(command)).isEqualTo(CommandState.COMMAND_UNKNOWN);
    }

    @Test
    @ExpectedToFail(
        value = "The group cannot see that a filter has become narrower",
        withExceptions = AssertionError.class)
    void keepsACommandForAStandbyThatLeavesAFilteredExecutor() {
      readState(3, createFiltered(2));
      advance(2, createFiltered(2), /* finishes= */ true);

      assertThat(takeOver(3, createFiltered(3)).getInheritedCursor()).isLessThan(commandCursor);
    }
  }

  private void createCluster(ProtocolVersion version) {
    cluster = new TestCluster(Map.of(), 1, version);
    operator = new TestZoneMoves(cluster);
    cluster.groups.forEach(each -> each.executeBlock(List.of()));
  }

  private TestGroup getGroup() {
    return cluster.getGroup(group);
  }

  private long getSequence() {
    return getGroup().engine.getLastReceipt().getSequence();
  }

  private void switchVersion() {
    operator.applyChange(MembershipChanges.createVersionChange(ProtocolVersion.V5));
  }

  private void addApplications(int... consumers) {
    for (int consumer : consumers) {
      MembershipChange.Builder change = createRevocation(consumer);
      change.getMemberBuilder().getEntryBuilder().addGroups(group);
      operator.applyChange(change);
    }
  }

  private void revokeConsumer(int consumer) {
    operator.applyChange(createRevocation(consumer));
  }

  private static MembershipChange.Builder createRevocation(int consumer) {
    MembershipChange.Builder change = MembershipChange.newBuilder();
    change.getMemberBuilder().setPrincipal(Principal.ofConsumer(consumer).encode());
    return change;
  }

  private void recordRestore(long restartEpoch, long keptSequence) {
    MembershipChange.Builder change = MembershipChange.newBuilder();
    change
        .getRecoveryBuilder()
        .addRestoresBuilder()
        .setRestartEpoch(restartEpoch)
        .setKeptSequence(keptSequence);
    operator.applyChange(change);
  }

  private void reconcileCommands(long restartEpoch) {
    MembershipChange.Builder change = MembershipChange.newBuilder();
    change.getCommandReconciliationBuilder().setRestartEpoch(restartEpoch);
    operator.applyChange(change);
  }

  private DecisionKey commitCommand() {
    DecisionKey decision = cluster.createDecision();
    cluster.commitAttempt(
        cluster.createAttempt(
            decision, List.of(List.of(new Effect.ExternalCommand(CRANE, "lift")))));
    return decision;
  }

  private List<CommandReport> readReports(DecisionKey decision) {
    return getGroup()
        .readAnswer(Query.newBuilder().setAppliedEffects(decision).setAppliedResource(CRANE))
        .getAppliedEffects()
        .getCommandReportsList();
  }

  private CommandState lookUp(DecisionKey decision) {
    return readReports(decision).stream()
        .map(CommandReport::getState)
        .findFirst()
        .orElse(LEDGER_STATE);
  }

  private static FailoverUpdate createUndeclared(int sharedConsumer) {
    return FailoverUpdate.newBuilder().setSharedConsumer(sharedConsumer).setInstanceId(7).build();
  }

  private static FailoverUpdate createUnfiltered(int sharedConsumer) {
    return createUndeclared(sharedConsumer).toBuilder().setScope(CommandScope.SCOPE_ALL).build();
  }

  private static FailoverUpdate createFiltered(int sharedConsumer) {
    return createUndeclared(sharedConsumer).toBuilder()
        .setScope(CommandScope.SCOPE_FILTERED)
        .build();
  }

  /** The first read only gets the revision with which the second can change the scope. */
  private FailoverState takeOver(int sender, FailoverUpdate read) {
    applyAction(sender, read, read.toBuilder());
    return applyAction(sender, read, read.toBuilder().setAction(FailoverAction.FAILOVER_TAKE_OVER));
  }

  /** Claims every committed command. */
  private FailoverState advance(int sender, FailoverUpdate read, boolean finishes) {
    long cursor = CommandCursors.createBlockEnd(getSequence());
    return applyAction(
        sender,
        read,
        read.toBuilder()
            .setAction(FailoverAction.FAILOVER_ADVANCE)
            .setClaimedCursor(cursor)
            .setFinishedCursor(finishes ? cursor : 0));
  }

  private FailoverState claimCommand(int sender, FailoverUpdate read, DecisionKey decision) {
    return claimCommand(sender, read, readReports(decision).getFirst());
  }

  private FailoverState claimCommand(int sender, FailoverUpdate read, CommandReport command) {
    long cursor = CommandCursors.createBlockEnd(getSequence());
    FailoverUpdate.Builder update =
        read.toBuilder().setAction(FailoverAction.FAILOVER_ADVANCE).setClaimedCursor(cursor);
    update
        .addClaimsBuilder()
        .setCursor(cursor)
        .setCommand(command.toBuilder().setState(CommandState.COMMAND_UNKNOWN));
    return applyAction(sender, read, update);
  }

  private void assertWaitsFor(int expectedConsumer, int sender, FailoverUpdate read) {
    FailoverState state = readState(sender, read);
    assertThat(takeOver(sender, read)).isEqualTo(state);
    assertThat(submitUpdate(sender, read).getFailover().getConflictingConsumer())
        .isEqualTo(expectedConsumer);
  }

  private FailoverState applyAction(
      int sender, FailoverUpdate read, FailoverUpdate.Builder update) {
    return readState(sender, update.setRevision(readState(sender, read).getRevision()).build());
  }

  private FailoverState readState(int sender, FailoverUpdate update) {
    Result result = submitUpdate(sender, update);
    assertThat(result.hasFailover()).as("%s", result).isTrue();
    return result.getFailover().getState();
  }

  private void assertRefused(int sender, FailoverUpdate update, ReasonCode expectedReason) {
    assertThat(Reason.fromRefusal(submitUpdate(sender, update).getRefused().getRefusal()).getCode())
        .isEqualTo(expectedReason);
  }

  private Result submitUpdate(int sender, FailoverUpdate update) {
    Request request = Request.newBuilder().setFailover(update).build();
    return getGroup()
        .executeBlock(List.of(operator.createBatch(group, Principal.ofConsumer(sender), request)))
        .getFirst()
        .result();
  }
}
