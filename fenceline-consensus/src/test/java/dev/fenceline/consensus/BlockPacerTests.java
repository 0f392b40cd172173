package dev.fenceline.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class BlockPacerTests {
  private static final long INTERVAL_NANOS = 16_000_000;

  private final BlockPacer pacer = new BlockPacer(150, INTERVAL_NANOS, 0);
  private long nowNanos;
  private long sequence;

  @BeforeEach
  void reachMaximumInterval() {
    for (int count = 0; count < 100; count++) {
      proposeBlock(false);
      pacer.recordCommitted(sequence, nowNanos + INTERVAL_NANOS);
    }
    assertThat(pacer.getDelayNanos(nowNanos, false)).isEqualTo(INTERVAL_NANOS);
  }

  private void proposeBlock(boolean isUrgent) {
    pacer.recordConcurrentRequest();
    nowNanos += pacer.getDelayNanos(nowNanos, isUrgent);
    pacer.recordBlock(++sequence, false, 0, nowNanos);
  }

  @Test
  void grantsAnUrgentBlockAtOnceWithoutDelayingTheNext() {
    assertThat(pacer.getDelayNanos(nowNanos, true)).isZero();
    proposeBlock(true);
    assertThat(pacer.getDelayNanos(nowNanos, false)).isEqualTo(INTERVAL_NANOS);
  }

  @Test
  void limitsTheBlockRateIfEveryRequestIsUrgent() {
    long endNanos = nowNanos + 1000 * INTERVAL_NANOS;
    long firstSequence = sequence;
    while (nowNanos < endNanos) {
      proposeBlock(true);
    }
    assertThat(sequence - firstSequence).isBetween(3000L, 3005L);
  }

  @Test
  void startsABlockWithEachFlushAndHoldsOtherRequestsUntilItIsOverdue() {
    long flushDelayNanos = INTERVAL_NANOS * 5 / 4;
    for (int count = 0; count < 100; count++) {
      nowNanos += flushDelayNanos;
      assertThat(pacer.getDelayNanos(nowNanos, true)).isZero();
      pacer.recordConcurrentRequest();
      pacer.recordBlock(++sequence, false, flushDelayNanos, nowNanos);
      assertThat(pacer.getDelayNanos(nowNanos, false)).isEqualTo(flushDelayNanos * 3 / 2);
    }
  }

  @Test
  void grantsNoExtraBlocksWhileCommitsAreSlow() {
    for (int count = 0; count < 200; count++) {
      proposeBlock(true);
      pacer.recordCommitted(sequence, nowNanos + 2 * INTERVAL_NANOS);
    }
    assertThat(pacer.getDelayNanos(nowNanos, true)).isGreaterThan(2 * INTERVAL_NANOS - 1000);
  }

  @Test
  void boundsTheWaitForAnAnnouncedFlush() {
    pacer.recordBlock(++sequence, false, 1000 * INTERVAL_NANOS, nowNanos);
    assertThat(pacer.getDelayNanos(nowNanos, false)).isEqualTo(2 * INTERVAL_NANOS);
  }

  @Test
  void extendsTheIntervalToTheTimeOfSlowCommits() {
    long commitNanos = INTERVAL_NANOS * 3 / 2;
    for (int count = 0; count < 200; count++) {
      proposeBlock(false);
      pacer.recordCommitted(sequence, nowNanos + commitNanos);
    }
    assertThat(pacer.getIntervalNanos()).isBetween(commitNanos - 1000, commitNanos);
  }
}
