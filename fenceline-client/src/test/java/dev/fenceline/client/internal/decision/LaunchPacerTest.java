package dev.fenceline.client.internal.decision;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class LaunchPacerTest {
  private final LaunchPacer pacer = new LaunchPacer();
  private long nowNanos = -3_000_000_000L;

  @Test
  void pacesAtTheAcknowledgedRateAfterARefusalAndThenRecovers() {
    assertThat(countAdmittedInOneSecond()).isEqualTo(20_000);
    for (int index = 0; index < 3000; index++) {
      nowNanos += 1_000_000;
      pacer.recordAcknowledgement(nowNanos);
    }
    pacer.recordRefusal(nowNanos);
    assertThat(countAdmittedInOneSecond()).isBetween(940, 1000);
    assertThat(countAdmittedInOneSecond()).isBetween(1050, 1250);
    nowNanos += 3_000_000_000L;
    assertThat(countAdmittedInOneSecond()).isEqualTo(20_000);
    assertThat(pacer.isPacing()).isFalse();
  }

  @Test
  void keepsProbingWhenNothingIsAcknowledged() {
    pacer.recordRefusal(nowNanos);
    assertThat(countAdmittedInOneSecond()).isBetween(50, 70);
  }

  private int countAdmittedInOneSecond() {
    int admittedCount = 0;
    for (int index = 0; index < 20_000; index++) {
      nowNanos += 50_000;
      admittedCount += pacer.tryAdmit(nowNanos) ? 1 : 0;
    }
    return admittedCount;
  }
}
