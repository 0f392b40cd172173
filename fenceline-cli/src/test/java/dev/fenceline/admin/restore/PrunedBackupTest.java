package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.fenceline.client.stream.StateCopier;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.HistoryAnswer;
import dev.fenceline.protocol.wire.HistoryRecord;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ZoneMoveStart;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Restarts group 0 empty, and accepts that with a backup that has pruned its first blocks and whose
 * checkpoint an earlier restore has dropped. The shard's record is lost.
 */
class PrunedBackupTest extends MovedZoneTestBase {
  private static final Set<String> WAIVER_IDS =
      Set.of("0:external-service", "0:group-1", "0:group-2");
  private static final String BERTH = "T01/z0/berth";

  /** A lease from this time on retains its commit beyond its block. */
  private final long start = cluster.timeMs / 1000 + 100 * EngineCluster.RETENTION_SECONDS;

  PrunedBackupTest() {
    super(ProtocolVersion.LATEST);
  }

  @Test
  void keepsTheStateAtTheEarlierRestorePoint() throws IOException {
    commitEffects(Planner.createLine(0), new Effect.BlockResource(BERTH, 10, 20));
    Planner.Run pruned = commitEffects(Planner.createLine(0), Planner.createLease(0, start));
    commitEffects(Planner.createLease(0, start + 2));
    cluster.pruneBlocks();
    Planner.Run kept = commitEffects(Planner.createLine(0), Planner.createLease(0, start + 4));
    List<Object> expected = readState(pruned, kept);
    int keptSequence = getSequence(0);
    Planner.Run dropped =
        commitEffects(
            Planner.createLine(0),
            new Effect.ReleaseLease(BERTH, start, "vessel"),
            new Effect.ReleaseLease(BERTH, start + 4, "vessel"),
            new Effect.UnblockResource(BERTH, 10, 20),
            new Effect.BlockResource(BERTH, 30, 40),
            Planner.createLease(0, start + 6));

    dropCheckpoint(keptSequence);
    restartEmpty(WAIVER_IDS, saveHistory(pruned, kept));

    assertThat(readState(pruned, kept)).isEqualTo(expected);
    assertThat(readBalance(0)).isEqualTo(3);
    assertThat(readOutcome(dropped)).isEqualTo(DecisionOutcome.getDefaultInstance());
    Answer outcome =
        cluster.groups.get(0).readAnswer(Query.newBuilder().setOutcome(pruned.getDecision()));
    assertThat(outcome.getOutcome().getRetentionDate()).isBetween(start - 60, start + 60);
    HistoryAnswer history = readHistory();
    assertThat(history.getPrunedVersion()).isEqualTo(3);
    assertThat(history.getRecordsList()).extracting(HistoryRecord::getVersion).containsExactly(4L);
  }

  @Test
  void reportsTheImportedVersionsAsPrunedAfterZoneMoves() throws IOException {
    commitEffects(Planner.createLease(0, start));
    cluster.pruneBlocks();
    dropCheckpoint(getSequence(0));
    restartEmpty(WAIVER_IDS, List.of());
    cluster.isLedgerRemoved = false;
    HistoryAnswer expected = HistoryAnswer.newBuilder().setPrunedVersion(1).build();

    moveZone(0, 1);
    assertThat(readHistory()).isEqualTo(expected);

    moveZone(1, 0);
    assertThat(readHistory()).isEqualTo(expected);
  }

  @Test
  void reportsTheVersionsOfAPurgedZoneAsPruned() throws IOException {
    replaceShardWithApplication();
    commitEffects(Planner.createLease(0, start));
    purgeCopy(moveZone(0, 1));
    cluster.pruneBlocks();
    HistoryAnswer expected = HistoryAnswer.newBuilder().setPrunedVersion(1).build();
    assertThat(readHistory()).isEqualTo(expected);
    dropCheckpoint(getSequence(0));

    restartEmpty(WAIVER_IDS, List.of());

    assertThat(readHistory()).isEqualTo(expected);
  }

  @Test
  void repairsNoCommitThatTheBackupHasPruned() throws IOException {
    Planner.Run pruned = commitEffects(Planner.createLine(0));
    cluster.pruneBlocks();
    dropCheckpoint(getSequence(0));

    assertThat(Restores.mayHaveImportedState(cluster.getLog().listRestores(0))).isFalse();

    assertThat(restartEmpty(WAIVER_IDS, saveHistory(pruned)).missingNames()).isEmpty();

    assertThat(Restores.mayHaveImportedState(cluster.getLog().listRestores(0))).isTrue();
    assertThat(readBalance(0)).isOne();
  }

  @Test
  void undoesAQueuedCommit() throws IOException {
    commitEffects(Planner.createLine(0), Planner.createLease(0, start));
    cluster.pruneBlocks();
    List<Object> expected = readState();
    int keptSequence = getSequence(0);
    Planner.Run reserved =
        planner.startDecision(
            1, true, List.of(List.of(Planner.createLine(1), Planner.createLease(0, start + 10))));
    planner.deliverMessages(message -> message.group() == 0);
    cluster.timeMs += 2_000;
    Planner.Run queued =
        commitEffects(Planner.createLine(0), new Effect.ReleaseLease(BERTH, start, "vessel"));
    assertThat(readResource(0, BERTH).getResource().getVersion()).isOne();

    dropCheckpoint(keptSequence);
    restartEmpty(WAIVER_IDS, List.of());

    assertThat(readState()).isEqualTo(expected);
    assertThat(List.of(readOutcome(reserved), readOutcome(queued)))
        .noneMatch(outcome -> outcome.getKind() == OutcomeKind.COMMITTED);
  }

  @Test
  void continuesAnInterruptedImportOfSeveralPages() throws IOException {
    for (int index = 0; index < 20; index++) {
      long first = start + 200L * index;
      commitEffects(
          LongStream.range(0, 100)
              .mapToObj(
                  offset ->
                      new Effect.AcquireLease(
                          BERTH, first + 2 * offset, first + 2 * offset + 1, "v".repeat(100)))
              .toArray(Effect[]::new));
    }
    cluster.pruneBlocks();
    List<Object> expected = readState(planner.runs.toArray(Planner.Run[]::new));
    dropCheckpoint(getSequence(0));
    restoreGroup(0, 0);
    cluster.isStepLost = (_, step) -> step.getReinstateState().getIndex() == 2;
    assertThatIOException()
        .isThrownBy(() -> acceptOrThrow(WAIVER_IDS))
        .withMessageContaining("timeout");
    cluster.isStepLost = (_, _) -> false;

    acceptOrThrow(WAIVER_IDS);

    assertThat(readState(planner.runs.toArray(Planner.Run[]::new))).isEqualTo(expected);
  }

  @Test
  void repeatsTheStateFromTheRecordAtALaterRestore() throws IOException {
    Planner.Run pruned = commitEffects(Planner.createLine(0), Planner.createLease(0, start));
    cluster.pruneBlocks();
    List<Object> expected = readState(pruned);
    dropCheckpoint(getSequence(0));
    restartEmpty(WAIVER_IDS, List.of());
    cluster.isLedgerRemoved = false;
    cluster.recordBlocks(0);
    cluster.backups.clear();

    restartEmpty(Set.of("0:group-1", "0:group-2"), List.of());

    assertThat(readState(pruned)).isEqualTo(expected);
  }

  @Test
  void servesAZoneThatHadMovedIn() throws IOException {
    replaceShardWithApplication();
    Planner.Run moved =
        requireCommit(planner.commitEffects(1, false, Planner.createLease(1, start)));
    cluster.recordBlocks(1);
    mover.finishMove(
        mover.startMove(
            ZoneMoveStart.newBuilder().setSelector("T01/z1").setSource(1).setTarget(0).build()));
    cluster.pruneBlocks();
    Answer expected = readResource(0, "T01/z1/berth");
    dropCheckpoint(getSequence(0));

    restartEmpty(WAIVER_IDS, List.of());

    assertThat(readResource(0, "T01/z1/berth").getResource())
        .isEqualTo(expected.getResource())
        .returns(1L, ResourceAnswer::getVersion);
    assertThat(cluster.groups.get(0).readOutcome(moved.getDecision()).getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
  }

  /** The record starts after the earlier restore point, and has the commit before the move. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsARecordedCommitInAZoneThatTheBackupHasOverwritten(boolean returnsZone)
      throws IOException {
    commitEffects(Planner.createLine(0), Planner.createLease(0, start));
    cluster.pruneBlocks();
    int keptSequence = getSequence(0);
    commitEffects(
        new Effect.PostLedgerLine(ZONE + "/account", 10, 11, ""),
        new Effect.ReleaseLease(BERTH, start, "vessel"));
    ZoneMove move = moveZone(0, 1);
    if (returnsZone) {
      moveZone(1, 0);
    } else {
      purgeCopy(move);
    }
    cluster.backups.add(cluster.storeCheckpoint(0).getBackup());
    cluster.recordBlocks(0);
    restoreGroup(0, keptSequence);
    acceptOrThrow(WAIVER_IDS);
    cluster.recordBlocks(0);
    cluster.firstRetainedSequence = keptSequence + 1L;

    restartEmpty(WAIVER_IDS, List.of());

    assertThat(readResource(returnsZone ? 0 : 1, ZONE + "/account").getResource().getBalance())
        .isEqualTo(11);
  }

  @Test
  @ExpectedToFail(
      value = "No result shows which effects of the state are from dropped blocks",
      withExceptions = AssertionError.class)
  void keepsTheStateOfABackupThatHasPrunedDroppedBlocks() throws IOException {
    commitEffects(Planner.createLine(0));
    int keptSequence = getSequence(0);
    commitEffects(Planner.createLine(0));
    cluster.pruneBlocks();
    dropCheckpoint(keptSequence);
    restoreGroup(0, 0);

    acceptOrThrow(Set.of("0:external-service", "0:group-1", "0:group-2", "0:backup"));

    assertThat(readBalance(0)).isOne();
  }

  private Planner.Run commitEffects(Effect... effects) {
    return requireCommit(planner.commitEffects(0, false, effects));
  }

  /** Takes the backup, and accepts a restore from {@code keptSequence}. */
  private void dropCheckpoint(int keptSequence) throws IOException {
    cluster.backups.add(cluster.storeCheckpoint(0).getBackup());
    cluster.isLedgerRemoved = true;
    restoreGroup(0, keptSequence);
    acceptOrThrow(WAIVER_IDS);
  }

  private EngineCluster.Acceptance restartEmpty(Set<String> waiverIds, List<String> files)
      throws IOException {
    restoreGroup(0, 0);
    EngineCluster.Acceptance acceptance = cluster.acceptRestores(directory, files, waiverIds);
    assertThat(acceptance.hasResumed()).as(acceptance.summary()).isTrue();
    return acceptance;
  }

  /** Returns the resources, and what a retry and a compensation read of each of {@code runs}. */
  private List<Object> readState(Planner.Run... runs) {
    EngineGroup group = cluster.groups.get(0);
    List<Object> state = new ArrayList<>(List.of(readBalance(0)));
    for (long from = 0; from < Long.MAX_VALUE; ) {
      ResourceAnswer page =
          group.readAnswer(StateCopier.createPageQuery(BERTH, from)).getResource();
      state.add(page);
      from = page.getHasMoreLeases() ? page.getLeasesList().getLast().getEnd() : Long.MAX_VALUE;
    }
    for (Planner.Run run : runs) {
      state.add(readOutcome(run));
      Answer part = group.readAnswer(Query.newBuilder().setAppliedEffects(run.getDecision()));
      state.add(part.getAppliedEffects().getApplied(0).toBuilder().clearOrigins().build());
    }
    return state;
  }

  private HistoryAnswer readHistory() {
    Query.Builder query = Query.newBuilder();
    query
        .getHistoryBuilder()
        .setResource(BERTH)
        .setFromVersion(1)
        .setLimit(10)
        .setAllowsFormerOwner(true);
    return cluster.groups.get(0).readAnswer(query).getHistory();
  }
}
