package dev.fenceline.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import org.junit.jupiter.api.Test;

final class FlushScheduleTest {
  private static final long INTERVAL_NANOS = 12_000_000;
  private static final Principal FIRST = Principal.ofCoordinator(0);
  private static final Principal SECOND = Principal.ofCoordinator(1);

  private final FlushSchedule schedule = new FlushSchedule(INTERVAL_NANOS);

  /** Records a block with a flush of the first sender, and one of the second after the offset. */
  private void recordRound(int round, long offsetNanos) {
    schedule.recordFlush(FIRST, INTERVAL_NANOS, round * INTERVAL_NANOS);
    schedule.recordFlush(SECOND, INTERVAL_NANOS, round * INTERVAL_NANOS + offsetNanos);
    schedule.recordBlock(round * INTERVAL_NANOS + offsetNanos);
  }

  @Test
  void startsABlockWithEachFlushAndHoldsOtherRequestsUntilItIsOverdue() {
    long delayNanos = INTERVAL_NANOS * 5 / 4;
    for (long nowNanos = 0; nowNanos < 100 * delayNanos; nowNanos += delayNanos) {
      schedule.recordFlush(FIRST, delayNanos, nowNanos);
      assertThat(schedule.getWaitNanos(nowNanos)).isZero();
      schedule.recordBlock(nowNanos);
      assertThat(schedule.getWaitNanos(nowNanos)).isEqualTo(delayNanos + INTERVAL_NANOS / 2);
    }
  }

  @Test
  void boundsTheWaitForAnAnnouncedFlush() {
    schedule.recordFlush(FIRST, 1000 * INTERVAL_NANOS, 0);
    schedule.recordBlock(0);
    assertThat(schedule.getWaitNanos(0)).isEqualTo(2 * INTERVAL_NANOS);
    schedule.recordBlock(3 * INTERVAL_NANOS);
    assertThat(schedule.getWaitNanos(3 * INTERVAL_NANOS)).isZero();
  }

  @Test
  void startsOneBlockForTheFlushesOfTwoSenders() {
    long offsetNanos = INTERVAL_NANOS / 4;
    recordRound(0, offsetNanos);
    recordRound(1, offsetNanos);

    schedule.recordFlush(FIRST, INTERVAL_NANOS, 2 * INTERVAL_NANOS);
    assertThat(schedule.getWaitNanos(2 * INTERVAL_NANOS))
        .isEqualTo(offsetNanos + INTERVAL_NANOS / 6);

    schedule.recordFlush(SECOND, INTERVAL_NANOS, 2 * INTERVAL_NANOS + offsetNanos);
    assertThat(schedule.getWaitNanos(2 * INTERVAL_NANOS + offsetNanos)).isZero();
  }

  @Test
  void holdsNoFlushForASenderThatIsOutOfPhase() {
    recordRound(0, INTERVAL_NANOS / 2);
    recordRound(1, INTERVAL_NANOS / 2);
    schedule.recordFlush(FIRST, INTERVAL_NANOS, 2 * INTERVAL_NANOS);
    assertThat(schedule.getWaitNanos(2 * INTERVAL_NANOS)).isZero();
  }

  @Test
  void holdsNoFlushForAnOccasionalSender() {
    recordRound(0, 0);
    schedule.recordFlush(FIRST, INTERVAL_NANOS, INTERVAL_NANOS);
    assertThat(schedule.getWaitNanos(INTERVAL_NANOS)).isZero();
  }
}
