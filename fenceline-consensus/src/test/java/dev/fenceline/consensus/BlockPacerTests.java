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
    pacer.recordBlock(++sequence, false, nowNanos);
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
    assertThat(sequence - firstSequence).isBetween(1200L, 1260L);
  }
}
