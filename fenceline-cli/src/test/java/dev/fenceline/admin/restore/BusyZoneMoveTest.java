package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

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

/** A move of a zone in which each small commit adds many pages, by repeating blocked windows. */
class BusyZoneMoveTest extends RecoveryTestBase {
  private static final int RESOURCE_COUNT = 64;

  private final EngineZoneMoveAccess access = new EngineZoneMoveAccess(cluster);
  private final ZoneMover mover = access.createMover();
  private ZoneMove move;
  private int requestedPageCount;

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
    // One commit of 64 ledger lines and one second for each requested page.
    access.isStepLost =
        step -> {
          if (step.hasExportPageIndex()) {
            assertThat(++requestedPageCount).as("the requested pages").isLessThan(200);
            cluster.timeMs += 1_000;
            planner.commitEffects(
                0,
                false,
                IntStream.range(0, RESOURCE_COUNT)
                    .mapToObj(index -> new Effect.PostLedgerLine("T01/z0/gate-" + index, 1, 0, ""))
                    .toArray(Effect[]::new));
          }
          return false;
        };
  }

  @Test
  void failsAfterTheTimeoutAndFinishesWithoutTheLoad() throws IOException {
    assertThatIOException()
        .isThrownBy(() -> mover.finishMove(move))
        .withMessageContaining("T01/z0 changes faster than it is copied");

    access.isStepLost = _ -> false;
    assertThat(mover.finishMove(move).move().state()).isEqualTo(ZoneMove.State.COMPLETED);
  }

  @Test
  @ExpectedToFail(
      value = "Each commit's pages repeat the blocked windows of its resources",
      withExceptions = IOException.class)
  void movesAZoneWithBlockedWindowsUnderLoad() throws IOException {
    assertThat(mover.finishMove(move).move().state()).isEqualTo(ZoneMove.State.COMPLETED);
  }
}
