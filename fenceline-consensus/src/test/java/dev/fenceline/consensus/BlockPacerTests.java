package dev.fenceline.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class BlockPacerTests {
  private static final long INTERVAL_NANOS = 16_000_000;

  private long roundTripNanos;
  private int multiple = 1;
  private final BlockPacer pacer =
      new BlockPacer(INTERVAL_NANOS, () -> multiple, () -> roundTripNanos, 0);
  private long nowNanos;
  private long sequence;

  @BeforeEach
  void startPacing() {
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
    assertThat(sequence - firstSequence).isBetween(3000L, 3005L);
  }

  @Test
  void limitsUrgentBlocksMoreTightlyOnAContendedHost() {
    multiple = 3;
    long endNanos = nowNanos + 700 * INTERVAL_NANOS;
    long firstSequence = sequence;
    while (nowNanos < endNanos) {
      proposeBlock(true);
    }
    assertThat(pacer.getIntervalNanos()).isEqualTo(3 * INTERVAL_NANOS);
    assertThat(sequence - firstSequence).isBetween(300L, 305L);
  }

  @Test
  void keepsTheIntervalWhenCommitsBecomeFaster() {
    for (int count = 0; count < 200; count++) {
      proposeBlock(false);
      pacer.recordCommitted(sequence, nowNanos + INTERVAL_NANOS / 100);
    }
    assertThat(pacer.getIntervalNanos()).isEqualTo(INTERVAL_NANOS);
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
  void pipelinesBlocksAtTheSameIntervalBetweenDistantSites() {
    roundTripNanos = 5 * INTERVAL_NANOS / 2;
    for (int count = 0; count < 200; count++) {
      proposeBlock(false);
      pacer.recordCommitted(sequence, nowNanos + 2 * roundTripNanos + INTERVAL_NANOS / 2);
    }
    assertThat(pacer.getIntervalNanos()).isEqualTo(INTERVAL_NANOS);
    assertThat(pacer.getPipelineDepth()).isEqualTo(3);
  }

  @Test
  void extendsTheIntervalWhileProcessingIsSlow() {
    long commitNanos = INTERVAL_NANOS * 7 / 4;
    for (int count = 0; count < 200; count++) {
      proposeBlock(false);
      pacer.recordCommitted(sequence, nowNanos + commitNanos);
    }
    assertThat(pacer.getIntervalNanos())
        .isBetween(INTERVAL_NANOS * 3 / 2 - 1000, INTERVAL_NANOS * 3 / 2);
  }
}
