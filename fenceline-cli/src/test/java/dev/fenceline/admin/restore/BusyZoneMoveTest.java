package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchIOException;

import dev.fenceline.admin.zone.ZoneMover;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.ZoneMoveStart;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A move of a zone whose resources have many blocked windows, and change during each step. */
class BusyZoneMoveTest extends RecoveryTestBase {
  private static final int RESOURCE_COUNT = 64;

  private final EngineZoneMoveAccess access = new EngineZoneMoveAccess(cluster);
  private final ZoneMover mover = access.createMover();
  private ZoneMove move;
  private int requestedPageCount;
  private long freezeEndMs;
  private long frozenPageMs = 100;
  private int leaseCommitsPerPage;

  @BeforeEach
  void startMoveUnderLoad() throws IOException {
    List.of(0, 1, 2).forEach(cluster::appendBlock);
    for (int index = 0; index < RESOURCE_COUNT; index++) {
      String resource = "T01/z0/gate-" + index;
      planner.commitEffects(
          0,
          false,
          LongStream.range(0, Limits.MAX_BLOCKED_WINDOWS)
              .map(day -> 1_900_000_000 + day * 86_400)
              .mapToObj(start -> new Effect.BlockResource(resource, start, start + 3_600))
              .toArray(Effect[]::new));
    }
    move =
        mover.startMove(
            ZoneMoveStart.newBuilder().setSelector("T01/z0").setSource(0).setTarget(1).build());
    // One commit of 64 ledger lines and one second for each requested page. In a freeze, which
    // lasts one second and refuses the commits, a page takes frozenPageMs.
    access.isStepLost =
        step -> {
          if (step.hasFreeze()) {
            freezeEndMs = cluster.timeMs + step.getFreeze().getDurationMs();
          }
          if (step.hasExportPageIndex()) {
            assertThat(++requestedPageCount).as("the requested pages").isLessThan(200);
            cluster.timeMs += cluster.timeMs < freezeEndMs ? frozenPageMs : 1_000;
            planner.commitEffects(
                0,
                false,
                IntStream.range(0, RESOURCE_COUNT)
                    .mapToObj(index -> new Effect.PostLedgerLine("T01/z0/gate-" + index, 1, 0, ""))
                    .toArray(Effect[]::new));
            IntStream.range(0, leaseCommitsPerPage).forEach(this::commitLeases);
          }
          return false;
        };
  }

  @Test
  void failsAfterTheTimeoutAndFinishesWithoutTheLoad() throws IOException {
    leaseCommitsPerPage = 4;
    assertThatIOException()
        .isThrownBy(() -> mover.finishMove(move))
        .withMessageContaining("T01/z0 changes faster than it is copied");

    access.isStepLost = _ -> false;
    assertThat(mover.finishMove(move).move().state()).isEqualTo(ZoneMove.State.COMPLETED);
  }

  @Test
  void movesAZoneWithBlockedWindowsUnderLoad() throws IOException {
    assertThat(mover.finishMove(move).move().state()).isEqualTo(ZoneMove.State.COMPLETED);
  }

  @Test
  @ExpectedToFail(
      value = "The freeze expires before its last page is copied",
      withExceptions = IOException.class)
  void movesAZoneUnderLoadWhosePagesTakeAsLongAsAFreeze() throws IOException {
    frozenPageMs = 1_000;
    try {
      assertThat(mover.finishMove(move).move().state()).isEqualTo(ZoneMove.State.COMPLETED);
    } catch (IOException exception) {
      assertThat(exception).hasMessageContaining("still serves T01/z0");
      throw exception;
    }
  }

  @Test
  @ExpectedToFail(
      value = "Neither group records how far the names have been copied",
      withExceptions = AssertionError.class)
  void continuesTheCopyOfALongHistoryAfterAnInterruption() throws IOException {
    commitLongHistory();
    access.isStepLost = step -> step.getRecordCommits().getIsLast();
    if (catchIOException(() -> mover.finishMove(move)) == null) {
      throw new IllegalStateException("the move was not interrupted");
    }
    access.isStepLost = _ -> false;
    access.rounds.clear();

    mover.finishMove(move);

    assertThat(
            access.rounds.stream()
                .flatMap(List::stream)
                .mapToInt(step -> step.getRecordCommits().getCommitsCount())
                .sum())
        .isLessThan(2_500);
  }

  @Test
  void sendsTheNamesOfALongHistoryInFewRoundTrips() throws IOException {
    access.isStepLost = _ -> false;
    commitLongHistory();

    mover.finishMove(move);

    assertThat(access.rounds)
        .filteredOn(steps -> steps.getFirst().hasRecordCommits())
        .hasSize(3)
        .flatExtracting(steps -> steps)
        .flatExtracting(step -> step.getRecordCommits().getCommitsList())
        .hasSize(RESOURCE_COUNT + 2_500);
  }

  private void commitLongHistory() {
    for (int index = 0; index < 2_500; index++) {
      planner.commitEffects(0, false, new Effect.PostLedgerLine("T01/z0/fees", 1, 0, ""));
    }
  }

  /** Adds half a page. */
  private void commitLeases(int gate) {
    planner.commitEffects(
        0,
        false,
        LongStream.range(requestedPageCount * 200L, (requestedPageCount + 1) * 200L)
            .mapToObj(
                start ->
                    new Effect.AcquireLease(
                        "T01/z0/gate-" + gate, start, start + 1, "h".repeat(128)))
            .toArray(Effect[]::new));
  }
}
