package dev.fenceline.ledger;

import static dev.fenceline.protocol.wire.CommandState.COMMAND_EXECUTED;
import static dev.fenceline.protocol.wire.CommandState.COMMAND_PENDING;
import static dev.fenceline.protocol.wire.CommandState.COMMAND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.ledger.CommandPacker;
import dev.fenceline.client.stream.StateCopier;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.client.stream.VerifiedBlock;
import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.ledger.storage.Journal;
import dev.fenceline.ledger.storage.SnapshotFile;
import dev.fenceline.protocol.CommandCursors;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.CommandQuery;
import dev.fenceline.protocol.wire.CommandRefusal;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.LedgerAssignment;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.LedgerRecordQuery;
import dev.fenceline.protocol.wire.LedgerRecovery;
import dev.fenceline.protocol.wire.Outage;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RestoredReservations;
import dev.fenceline.protocol.wire.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Command N has the commit timestamp N. The restore keeps command 1 and imports command 2, a
 * reservation in the backup becomes command 3 after the group has resumed, and command 4 is new.
 */
final class RestoredCommandsTest {
  private static final String CRANE = "T01/quay/crane";
  private static final DecisionKey DECISION =
      DecisionKey.newBuilder().setHome("T01/quay").setName("lift").build();
  private static final DecisionKey OTHER_DECISION = DECISION.toBuilder().setName("open").build();
  private static final DecisionKey RELEASED_DECISION =
      DECISION.toBuilder().setName("retry").build();
  private static final long RESTART_EPOCH = 1_000;
  private static final List<DeliveredBlock> BLOCKS =
      List.of(
          createBlock(Receipt.newBuilder().setSequence(1), createCommand(1)),
          createBlock(createRestoredReceipt(2).setIsSuspended(true), createCommand(2)),
          createBlock(createRestoredReceipt(3), createResumption(3)),
          createBlock(createRestoredReceipt(4), createCommand(3)),
          createBlock(createRestoredReceipt(5), createCommand(4)));

  /** Command 3 commits above the resume timestamp. */
  private static final List<DeliveredBlock> UNBOUNDED_BLOCKS =
      List.of(
          BLOCKS.get(0),
          BLOCKS.get(1),
          createBlock(createRestoredReceipt(3), createResumption(2)),
          createBlock(createRestoredReceipt(4).setUnboundedCommitTimestamp(3), createCommand(3)),
          BLOCKS.get(4));

  /**
   * The same under rules version 4, whose resumption names the reservations. Command 4 is the retry
   * of a released one.
   */
  private static final List<DeliveredBlock> DECLARED_BLOCKS =
      List.of(
          BLOCKS.get(0),
          BLOCKS.get(1),
          createBlock(
              createRestoredReceipt(3),
              createResumption(2),
              declareReservations(DECISION, RELEASED_DECISION)),
          createBlock(
              createRestoredReceipt(4).setUnboundedCommitTimestamp(3),
              createCommand(3),
              declareApplied(DECISION)),
          createBlock(createRestoredReceipt(5), createCommand(4, RELEASED_DECISION)));

  private Path directory;
  private GroupLedger ledger;

  @BeforeEach
  void openLedger(@TempDir Path root) throws IOException {
    directory = root.resolve("group-0");
    Journal.format(directory);
    ledger = createLedger();
  }

  @AfterEach
  void closeLedger() throws IOException {
    ledger.close();
  }

  /** Another shard has refused command 2, after an outage change that this one has missed too. */
  @Test
  void skipsAnUnseenCommandAndAdoptsTheRestoredOutagesOfSeveralShards() throws IOException {
    Result.Builder outages = Result.newBuilder();
    outages
        .getRestoreBuilder()
        .getRestoredOutagesBuilder()
        .setSharedConsumer(CommandCursors.LEDGER_CONSUMER)
        .setRestartEpoch(RESTART_EPOCH)
        .getOutagesBuilder()
        .setSequence(2)
        .setIsShared(true)
        .addOutages(Outage.newBuilder().setResource(CRANE).setIsDown(true));
    Result.Builder reinstated = createCommand(2).toBuilder();
    reinstated.getAppliedBuilder().addOriginsBuilder().setSequence(2);
    ledger.onPositionVerified(0);

    applyBlocks(
        List.of(
            BLOCKS.get(0),
            createBlock(
                createRestoredReceipt(2).setIsSuspended(true),
                outages.build(),
                reinstated.build())));
    applyBlocks(
        List.of(
            BLOCKS.get(2),
            createBlock(createRestoredReceipt(4), createCommand(3, OTHER_DECISION))));

    assertThat(readStates()).startsWith(COMMAND_EXECUTED, COMMAND_UNKNOWN);
    assertThat(readState(CRANE, OTHER_DECISION, 3)).isEqualTo(CommandState.COMMAND_REFUSED);
    assertThat(ledger.getDurableState().getStatus().getUnseenCommands(0).getCommandCount()).isOne();
  }

  @Test
  void runsEveryCommandIfTheShardWasVerifiedBeforeTheRestore() throws IOException {
    ledger.onPositionVerified(0);
    applyBlocks(BLOCKS);
    assertThat(readStates()).containsOnly(COMMAND_EXECUTED);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, RESTART_EPOCH})
  void endsAnInterruptedSkipWithTheLastCommandOfTheLostHistory(long verifiedEpoch)
      throws IOException {
    addRecovery(100, 0, true);
    ledger.onPositionVerified(verifiedEpoch);
    applyBlocks(BLOCKS.subList(0, 3));
    confirmOutages(BLOCKS.subList(3, 5));
    assertThat(readStates())
        .containsExactly(COMMAND_UNKNOWN, COMMAND_UNKNOWN, COMMAND_UNKNOWN, COMMAND_EXECUTED);
    assertThat(ledger.getDurableState().getRecoveries().getReplayEnd(0).getSequence()).isZero();
  }

  @Test
  void skipsImportsBeyondTheSequenceOfARecoveryDuringTheSuspension() throws IOException {
    addRecovery(1, RESTART_EPOCH, true);
    ledger.onPositionVerified(RESTART_EPOCH);
    for (DeliveredBlock block : BLOCKS) {
      applyBlocks(List.of(block));
    }
    assertThat(readStates())
        .containsExactly(COMMAND_UNKNOWN, COMMAND_UNKNOWN, COMMAND_UNKNOWN, COMMAND_EXECUTED);
  }

  /** The suspended group of the first restore had more blocks than the second one has. */
  @Test
  void runsANewCommandAfterASkipDuringARestoreThatASecondOneReplaces() throws IOException {
    addRecovery(100, RESTART_EPOCH - 1, true);
    ledger.onPositionVerified(RESTART_EPOCH);
    applyBlocks(BLOCKS.subList(0, 3));
    confirmOutages(BLOCKS.subList(3, 5));
    assertThat(readStates())
        .containsExactly(COMMAND_UNKNOWN, COMMAND_UNKNOWN, COMMAND_UNKNOWN, COMMAND_EXECUTED);
  }

  /** The original history has 1 block during the recovery, and the suspended group has 2. */
  @Test
  void runsANewCommandOfTheOriginalHistoryAfterASkipDuringASuspension() throws IOException {
    addRecovery(2, RESTART_EPOCH, true);
    ledger.recordRestore(RESTART_EPOCH);
    assertThatThrownBy(() -> ledger.onPositionVerified(0))
        .hasMessageStartingWith("COMMANDS_UNCERTAIN");

    addRecovery(1, 0, true);
    ledger.removeAbandonedRestore();
    ledger.onPositionVerified(0);
    applyBlocks(
        List.of(
            BLOCKS.getFirst(), createBlock(Receipt.newBuilder().setSequence(2), createCommand(2))));
    assertThat(readStates()).startsWith(COMMAND_UNKNOWN, COMMAND_EXECUTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void executesNoCommandFromACopyThatPrecedesAnOutageAndARestore(boolean isAcceptedUnderVersion3)
      throws IOException {
    Path emptyCopy = directory.resolveSibling("copy");
    Journal.format(emptyCopy);
    ledger.setOutage(Outage.newBuilder().setResource(CRANE).setIsDown(true).build());
    ledger.close();
    directory = emptyCopy;
    ledger = createLedger();
    ledger.onPositionVerified(RESTART_EPOCH);

    applyBlocks(
        List.of(
            createBlock(
                createRestoredReceipt(1),
                createResumption(3),
                isAcceptedUnderVersion3 ? Result.getDefaultInstance() : declareReservations())));
    List<DeliveredBlock> blocks = List.of(createBlock(createRestoredReceipt(2), createCommand(4)));

    assertThatThrownBy(() -> applyBlocks(blocks)).hasMessageStartingWith("COMMANDS_UNCERTAIN");
    assertThat(readStates().getLast()).isNotEqualTo(COMMAND_EXECUTED);

    addRecovery(1, RESTART_EPOCH, true);
    ledger.setOutage(Outage.newBuilder().setResource(CRANE).setIsDown(true).build());
    applyBlocks(blocks);
    assertThat(readStates().getLast()).isEqualTo(CommandState.COMMAND_REFUSED);
  }

  /** The journal is current, but equals the old copy of the previous test. */
  @Test
  @ExpectedToFail(
      value = "The restore has discarded the acknowledgements that expose an old copy",
      withExceptions = AssertionError.class)
  void executesANewCommandAfterAMissedRestore() throws IOException {
    ledger.onPositionVerified(RESTART_EPOCH);
    applyBlocks(
        List.of(createBlock(createRestoredReceipt(1), createResumption(3), declareReservations())));

    Throwable failure =
        catchThrowable(
            () -> applyBlocks(List.of(createBlock(createRestoredReceipt(2), createCommand(4)))));

    if (failure != null && !failure.getMessage().startsWith("COMMANDS_UNCERTAIN")) {
      throw new IllegalStateException(failure);
    }
    assertThat(failure).isNull();
  }

  @Test
  void needsAConfirmationOfTheOutagesAfterASkipThatPrecedesTheRestore() throws IOException {
    addRecovery(100, 0, true);
    ledger.onPositionVerified(RESTART_EPOCH);
    applyBlocks(DECLARED_BLOCKS.subList(0, 1));
    assertThatThrownBy(() -> applyBlocks(DECLARED_BLOCKS.subList(1, 5)))
        .hasMessageStartingWith("COMMANDS_UNCERTAIN");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void needsAChoiceForEachCommandThatMayHaveRun(int appliedCount) throws IOException {
    for (DeliveredBlock block : BLOCKS.subList(0, appliedCount)) {
      // The shard of the last case has followed an import, and then misses a second restore.
      applyBlocks(List.of(block));
    }
    long restartEpoch = appliedCount < 2 ? RESTART_EPOCH : RESTART_EPOCH + 1;
    ledger.onPositionVerified(restartEpoch);
    List<DeliveredBlock> remaining = BLOCKS.subList(appliedCount, BLOCKS.size());
    assertThatThrownBy(() -> applyBlocks(remaining)).hasMessageStartingWith("COMMANDS_UNCERTAIN");
    assertThat(readStates().subList(appliedCount, 4)).containsOnly(COMMAND_UNKNOWN);

    addRecovery(1, restartEpoch, false);
    applyBlocks(remaining);
    assertThat(readStates()).containsOnly(COMMAND_EXECUTED);
  }

  @Test
  void mayReplayEachAcknowledgementThroughTheLastBlockOfARecovery() throws IOException {
    addRecovery(2, RESTART_EPOCH, false);
    for (DeliveredBlock block : BLOCKS.subList(0, 3)) {
      applyBlocks(List.of(block));
      assertThat(ledger.getDurableState().getRecoveries().mayReplay(block.getSequence()))
          .isEqualTo(block.getSequence() <= 2);
    }
  }

  @Test
  void keepsTheSkippedCommandsOfReplacedBlocksInTheRecord() throws IOException {
    addRecovery(2, 0, true);
    applyBlocks(
        List.of(
            BLOCKS.getFirst(), createBlock(Receipt.newBuilder().setSequence(2), createCommand(2))));
    var reinstated = new VerifiedBlock(((VerifiedBlock) BLOCKS.get(1)).block(), 1, null);
    applyBlocks(List.of(reinstated, BLOCKS.get(2)));
    assertThat(
            ledger
                .createRecordView(0)
                .readPage(LedgerRecordQuery.getDefaultInstance())
                .getEntriesList())
        .map(CommandPacker::unpackEntry)
        .flatMap(LedgerEntry::getSkippedCommandsList)
        .map(CommandRefusal::getCommitTimestamp)
        .containsExactly(2L);
  }

  @Test
  void boundsTheSkippedCommandsOfAReplacedBlockByItsSize() throws IOException {
    List<Effect> commands = Collections.nCopies(256, new Effect.ExternalCommand(CRANE, "lift"));
    Result.Builder result = createCommand(2).toBuilder();
    result
        .getAppliedBuilder()
        .setPart(ByteString.copyFrom(PartCodec.encodePart(commands)))
        .addAllVersions(Collections.nCopies(commands.size() - 1, 2L));
    DeliveredBlock lost = createBlock(Receipt.newBuilder().setSequence(2), result.build());
    addRecovery(2, 0, true);
    applyBlocks(List.of(BLOCKS.getFirst()));
    applyBlocks(List.of(lost));
    applyBlocks(List.of(new VerifiedBlock(((VerifiedBlock) BLOCKS.get(1)).block(), 1, null)));

    assertThat(
            ledger
                .createRecordView(0)
                .readPage(LedgerRecordQuery.getDefaultInstance())
                .getEntriesList())
        .filteredOn(
            entry -> CommandPacker.unpackEntry(entry).getSkippedCommandsCount() == commands.size())
        .map(LedgerEntry::getSerializedSize)
        .singleElement()
        .matches(byteCount -> byteCount < lost.encodeBlock().length);
  }

  /** The skip ends at block 2, before the last command that may have run. */
  @ParameterizedTest
  @ValueSource(longs = {0, RESTART_EPOCH})
  void keepsTheSkipOfARestoreAfterARecoveryThatExecutesCommands(long skipEpoch) throws IOException {
    addRecovery(2, skipEpoch, true);
    ledger.onPositionVerified(RESTART_EPOCH);
    applyBlocks(BLOCKS.subList(0, 2));
    addRecovery(5, RESTART_EPOCH, false);
    applyBlocks(BLOCKS.subList(2, 5));
    assertThat(readStates())
        .containsExactly(COMMAND_UNKNOWN, COMMAND_UNKNOWN, COMMAND_UNKNOWN, COMMAND_EXECUTED);
  }

  @Test
  void keepsTheSkipOfARestoreThatASecondRestoreInterrupts() throws IOException {
    addRecovery(1, RESTART_EPOCH, true);
    ledger.onPositionVerified(RESTART_EPOCH);
    applyBlocks(BLOCKS.subList(0, 1));
    addRecovery(2, RESTART_EPOCH + 1, false);
    ledger.onPositionVerified(RESTART_EPOCH + 1);
    applyBlocks(BLOCKS.subList(1, 2));
    assertThat(readStates().get(1)).isEqualTo(COMMAND_UNKNOWN);
  }

  @Test
  void skipsAReservationOfTheBackupThatAppliesAfterACopyOfTheState() throws IOException {
    startFromCopy(3);

    applyBlocks(BLOCKS.subList(3, 5));
    assertThat(ledger.getDurableState().getStatus().getRecoveries(0).getSkippedCommandCount())
        .isOne();
    assertThat(readStates())
        .containsExactly(COMMAND_UNKNOWN, COMMAND_UNKNOWN, COMMAND_UNKNOWN, COMMAND_EXECUTED);
  }

  @Test
  void runsANewCommandThatIsInFlightDuringACopyOfTheState() throws IOException {
    startFromCopy(4);

    applyBlocks(BLOCKS.subList(3, 5));
    assertThat(ledger.getDurableState().getStatus().getRecoveries(0).getSkippedCommandCount())
        .isOne();
  }

  @Test
  void reportsACommandByItsBlockAfterACopyOfTheState() throws IOException {
    startFromCopy(4);
    CommandQuery.Builder query =
        CommandQuery.newBuilder().setResource(CRANE).setDecision(DECISION).setCommitTimestamp(4);
    assertThat(readState(query.setSequence(3))).isEqualTo(COMMAND_UNKNOWN);
    assertThat(readState(query.setSequence(5))).isEqualTo(COMMAND_PENDING);

    applyBlocks(BLOCKS.subList(3, 5));
    assertThat(readState(query)).isEqualTo(COMMAND_EXECUTED);
    assertThat(readState(query.setCommitTimestamp(3).setSequence(4))).isEqualTo(COMMAND_UNKNOWN);
  }

  @Test
  void reportsAReservationThatACopyOfTheStateNamesAsUnknown() throws IOException {
    startFromCopy(
        3, Optional.of(declareReservations(OTHER_DECISION).getRestore().getRestoredReservations()));
    assertThat(readState(CRANE, OTHER_DECISION, 10)).isEqualTo(COMMAND_UNKNOWN);
    assertThat(readState(CRANE, DECISION, 10)).isEqualTo(COMMAND_PENDING);
  }

  /** The reservation stays unsettled until the group has been restored again. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void skipsAReservationOfAnEarlierRestoreAfterASecondOneThatExecutesCommands(boolean isBounded)
      throws IOException {
    List<DeliveredBlock> blocks = isBounded ? BLOCKS : UNBOUNDED_BLOCKS;
    addRecovery(1, RESTART_EPOCH, true);
    ledger.onPositionVerified(RESTART_EPOCH);
    applyBlocks(blocks.subList(0, 3));
    addRecovery(3, RESTART_EPOCH + 1, false);
    ledger.onPositionVerified(RESTART_EPOCH + 1);
    assertThat(readStates().get(2)).isEqualTo(isBounded ? COMMAND_UNKNOWN : COMMAND_PENDING);
    applyBlocks(blocks.subList(3, 5));
    assertThat(readStates())
        .containsExactly(COMMAND_UNKNOWN, COMMAND_UNKNOWN, COMMAND_UNKNOWN, COMMAND_EXECUTED);
  }

  @Test
  void skipsAReservationThatCommitsAboveTheResumeTimestamp() throws IOException {
    addRecovery(1, RESTART_EPOCH, true);
    ledger.onPositionVerified(RESTART_EPOCH);
    applyBlocks(UNBOUNDED_BLOCKS);
    assertThat(readStates())
        .containsExactly(COMMAND_UNKNOWN, COMMAND_UNKNOWN, COMMAND_UNKNOWN, COMMAND_EXECUTED);
  }

  @Test
  void reportsAnUnsettledReservationAboveTheResumeTimestampAsUnknown() throws IOException {
    addRecovery(1, RESTART_EPOCH, true);
    ledger.onPositionVerified(RESTART_EPOCH);
    applyBlocks(DECLARED_BLOCKS.subList(0, 3));
    assertThat(readStates().get(2)).isEqualTo(COMMAND_UNKNOWN);
    assertThat(readState(CRANE, OTHER_DECISION, 3)).isEqualTo(COMMAND_PENDING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsADeclaredReservationOnlyAtItsDeclaredTimestamp(boolean isRestoredAgain)
      throws IOException {
    addRecovery(1, RESTART_EPOCH, true);
    ledger.onPositionVerified(RESTART_EPOCH);
    applyBlocks(DECLARED_BLOCKS.subList(0, 3));
    if (isRestoredAgain) {
      addRecovery(3, RESTART_EPOCH + 1, false);
      ledger.onPositionVerified(RESTART_EPOCH + 1);
    }
    assertThat(readStates().get(2)).isEqualTo(COMMAND_UNKNOWN);
    applyBlocks(DECLARED_BLOCKS.subList(3, 5));
    assertThat(readStates().subList(0, 3)).containsOnly(COMMAND_UNKNOWN);
    assertThat(readState(CRANE, RELEASED_DECISION, 4)).isEqualTo(COMMAND_EXECUTED);
  }

  @Test
  void learnsTheReservationsOfARestoreUnderVersion3AtTheUpgrade() throws IOException {
    ledger.onPositionVerified(RESTART_EPOCH);
    applyBlocks(
        List.of(
            createBlock(createRestoredReceipt(1), createResumption(3)),
            createBlock(createRestoredReceipt(2), declareReservations(OTHER_DECISION))));
    addRecovery(2, RESTART_EPOCH, true);
    applyBlocks(List.of(createBlock(createRestoredReceipt(3), createCommand(4))));
    assertThat(readStates().getLast()).isEqualTo(COMMAND_EXECUTED);
    assertThat(readState(CRANE, OTHER_DECISION, 10)).isEqualTo(COMMAND_UNKNOWN);
  }

  @Test
  void takesEveryDecisionForAReservationIfTheListHasOverflowed() throws IOException {
    addRecovery(1, RESTART_EPOCH, true);
    ledger.onPositionVerified(RESTART_EPOCH);
    applyBlocks(BLOCKS.subList(0, 2));
    applyBlocks(
        List.of(createBlock(createRestoredReceipt(3), createResumption(2), declareOverflow())));
    assertThat(readStates()).containsOnly(COMMAND_UNKNOWN);
    applyBlocks(DECLARED_BLOCKS.subList(3, 5));
    assertThat(readStates().get(2)).isEqualTo(COMMAND_UNKNOWN);
    assertThat(readState(CRANE, RELEASED_DECISION, 4)).isEqualTo(COMMAND_EXECUTED);
  }

  @Test
  @ExpectedToFail(
      value = "Without the list, any undelivered command may be that of a reservation",
      withExceptions = IllegalStateException.class)
  void reportsANewCommandAsPendingIfTheListHasOverflowed() throws IOException {
    addRecovery(1, RESTART_EPOCH, true);
    ledger.onPositionVerified(RESTART_EPOCH);
    applyBlocks(BLOCKS.subList(0, 2));
    applyBlocks(
        List.of(createBlock(createRestoredReceipt(3), createResumption(2), declareOverflow())));

    CommandState state = readState(CRANE, OTHER_DECISION, 4);

    if (state == COMMAND_UNKNOWN) {
      throw new IllegalStateException("the undelivered command is UNKNOWN");
    }
    assertThat(state).isEqualTo(CommandState.COMMAND_PENDING);
  }

  @Test
  void runsANewCommandAboveARaisedBound() throws IOException {
    assertThat(applyNewCommandAfterARaisedBound(11, declareReservations(OTHER_DECISION)))
        .isEqualTo(COMMAND_EXECUTED);
  }

  @Test
  void runsANewCommandBelowARaisedBound() throws IOException {
    assertThat(applyNewCommandAfterARaisedBound(9, declareReservations(OTHER_DECISION)))
        .isEqualTo(COMMAND_EXECUTED);
  }

  @Test
  void runsANewCommandBelowARaisedBoundIfTheListHasOverflowed() throws IOException {
    assertThat(applyNewCommandAfterARaisedBound(9, declareOverflow())).isEqualTo(COMMAND_EXECUTED);
  }

  /** The group resumes at timestamp 2, and a reservation of another resource commits at 10. */
  private CommandState applyNewCommandAfterARaisedBound(long commitTimestamp, Result declaration)
      throws IOException {
    Result.Builder reserved = createCommand(1).toBuilder();
    byte[] part =
        PartCodec.encodePart(List.of(new Effect.ExternalCommand("T01/quay/gate", "open")));
    reserved
        .getAppliedBuilder()
        .setDecision(OTHER_DECISION)
        .setCommitTimestamp(10)
        .setPart(ByteString.copyFrom(part));
    Result.Builder command = createCommand(3).toBuilder();
    command.getAppliedBuilder().setCommitTimestamp(commitTimestamp);
    addRecovery(1, RESTART_EPOCH, true);
    ledger.onPositionVerified(RESTART_EPOCH);
    applyBlocks(BLOCKS.subList(0, 2));
    applyBlocks(
        List.of(
            createBlock(createRestoredReceipt(3), createResumption(2), declaration),
            createBlock(
                createRestoredReceipt(4).setUnboundedCommitTimestamp(10),
                reserved.build(),
                declareApplied(OTHER_DECISION)),
            createBlock(createRestoredReceipt(5), command.build())));
    assertThat(readState("T01/quay/gate", OTHER_DECISION, 10)).isEqualTo(COMMAND_UNKNOWN);
    return readState(CRANE, DECISION, commitTimestamp);
  }

  private CommandState readState(String resource, DecisionKey decision, long commitTimestamp)
      throws IOException {
    return readState(
        CommandQuery.newBuilder()
            .setResource(resource)
            .setDecision(decision)
            .setCommitTimestamp(commitTimestamp));
  }

  private CommandState readState(CommandQuery.Builder query) throws IOException {
    return ledger.getDurableState().answerQuery(query.build()).getState();
  }

  @Test
  void needsAChoiceForAReservationThatCommitsAboveTheResumeTimestamp() throws IOException {
    applyBlocks(UNBOUNDED_BLOCKS.subList(0, 1));
    ledger.onPositionVerified(RESTART_EPOCH);
    applyBlocks(
        List.of(
            createBlock(createRestoredReceipt(2).setIsSuspended(true), Result.getDefaultInstance()),
            UNBOUNDED_BLOCKS.get(2)));
    assertThatThrownBy(() -> applyBlocks(UNBOUNDED_BLOCKS.subList(3, 5)))
        .hasMessageStartingWith("COMMANDS_UNCERTAIN");
  }

  /** No block has a resume timestamp, and the home's clock was ahead of the restart epoch. */
  @Test
  void skipsACommandAboveTheTimeOfARestoreUnderEarlierRules() throws IOException {
    addRecovery(1, RESTART_EPOCH, true);
    ledger.onPositionVerified(RESTART_EPOCH);
    applyBlocks(BLOCKS.subList(0, 2));
    applyBlocks(
        List.of(createBlock(createRestoredReceipt(3), createCommand(RESTART_EPOCH * 1000 + 1))));
    assertThat(ledger.getDurableState().getStatus().getRecoveries(0).getSkippedCommandCount())
        .isEqualTo(3);
  }

  /** The group resumes in block 3, and its first block under rules version 3 is block 4. */
  @Test
  void endsTheSkipOfARestoreUnderEarlierRulesAtTheBoundOfTheUpgrade() throws IOException {
    addRecovery(1, RESTART_EPOCH, true);
    ledger.onPositionVerified(RESTART_EPOCH);
    applyBlocks(BLOCKS.subList(0, 2));
    applyBlocks(List.of(createBlock(createRestoredReceipt(3), Result.getDefaultInstance())));
    applyBlocks(UNBOUNDED_BLOCKS.subList(3, 5));
    assertThat(readStates())
        .containsExactly(COMMAND_UNKNOWN, COMMAND_UNKNOWN, COMMAND_UNKNOWN, COMMAND_EXECUTED);
  }

  /** Starts from a copy that precedes commands 3 and 4. */
  private void startFromCopy(long maxCommitTimestamp) throws IOException {
    startFromCopy(maxCommitTimestamp, Optional.empty());
  }

  private void startFromCopy(long maxCommitTimestamp, Optional<RestoredReservations> reservations)
      throws IOException {
    ledger.close();
    directory = directory.resolveSibling("copy");
    var state = new GroupState();
    state.finishCopy(
        new StateCopier.Copy(
            BLOCKS.get(2).getPosition(), maxCommitTimestamp, RESTART_EPOCH, 3, 0, reservations),
        LedgerAssignment.getDefaultInstance(),
        LedgerRecovery.getDefaultInstance());
    Journal.formatAfter(directory, state);
    new SnapshotFile(directory).writeState(state, List.of());
    ledger = createLedger();
    ledger.onPositionVerified(RESTART_EPOCH);
  }

  private GroupLedger createLedger() throws IOException {
    return new GroupLedger(
        directory, 0, new GroupLedger.Options(Duration.ofDays(1)), Runnable::run);
  }

  private void addRecovery(long sequence, long epoch, boolean skipsCommands) throws IOException {
    ledger.addRecovery(
        LedgerRecovery.newBuilder()
            .setThroughSequence(sequence)
            .setEndEpoch(epoch + 1)
            .setSkipsCommands(skipsCommands)
            .build());
  }

  /** Asserts that the shard stops at {@code blocks}, and applies them after a recovery. */
  private void confirmOutages(List<DeliveredBlock> blocks) throws IOException {
    assertThatThrownBy(() -> applyBlocks(blocks)).hasMessageStartingWith("COMMANDS_UNCERTAIN");
    addRecovery(blocks.getFirst().getSequence() - 1, RESTART_EPOCH, false);
    applyBlocks(blocks);
  }

  /** Restarts afterwards, so that each state comes from a replay of the journal. */
  private void applyBlocks(List<DeliveredBlock> blocks) throws IOException {
    ledger.applyDelivery(new Delivery(blocks, blocks.getLast().getPosition()));
    ledger.close();
    ledger = createLedger();
  }

  private List<CommandState> readStates() throws IOException {
    List<CommandState> states = new ArrayList<>();
    for (long number = 1; number <= 4; number++) {
      states.add(readState(CRANE, DECISION, number));
    }
    return states;
  }

  private static Receipt.Builder createRestoredReceipt(long sequence) {
    Receipt.Builder receipt = Receipt.newBuilder().setSequence(sequence).setEpoch(RESTART_EPOCH);
    receipt.addRestoresBuilder().setRestartEpoch(RESTART_EPOCH).setKeptSequence(1);
    return receipt;
  }

  private static Result createResumption(long timestamp) {
    Result.Builder result = Result.newBuilder();
    result.getRestoreBuilder().setResumeTimestamp(timestamp);
    return result.build();
  }

  private static Result declareReservations(DecisionKey... decisions) {
    Result.Builder result = Result.newBuilder();
    result
        .getRestoreBuilder()
        .getRestoredReservationsBuilder()
        .addAllDecisionFingerprints(
            Stream.of(decisions).map(Restores::computeFingerprint).toList());
    return result.build();
  }

  private static Result declareOverflow() {
    Result.Builder result = Result.newBuilder();
    result.getRestoreBuilder().getRestoredReservationsBuilder().setIsOverflowed(true);
    return result.build();
  }

  private static Result declareApplied(DecisionKey decision) {
    Result.Builder result = Result.newBuilder();
    result.getRestoreBuilder().addAppliedReservations(Restores.computeFingerprint(decision));
    return result.build();
  }

  private static Result createCommand(long number) {
    return createCommand(number, DECISION);
  }

  private static Result createCommand(long number, DecisionKey decision) {
    Result.Builder result = Result.newBuilder();
    byte[] part = PartCodec.encodePart(List.of(new Effect.ExternalCommand(CRANE, "lift")));
    result
        .getAppliedBuilder()
        .setDecision(decision)
        .setBranchId(ByteString.copyFrom(new byte[32]))
        .setCommitTimestamp(number)
        .setPart(ByteString.copyFrom(part))
        .addVersions(number);
    return result.build();
  }

  private static DeliveredBlock createBlock(Receipt.Builder receipt, Result... results) {
    return new VerifiedBlock(
        new StreamBlock(
            receipt.build(),
            receipt.build().toByteString(),
            Stream.of(results).map(Result::toByteString).toList()),
        0,
        null);
  }
}
