package dev.fenceline.client.internal.decision;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogTest {
  private final Backlog backlog = new Backlog();
  private long nowNanos;

  @Test
  void absorbsAFailoverWithoutALimit() {
    assertThat(runTicks(1, 0, 1000, 1000, false)).isEqualTo(Backlog.UNLIMITED);
  }

  @Test
  void keepsAShortWindowWhileTheGroupIsSlowAndDemandExceedsIt() {
    assertThat(runTicks(1, 0, 2000, 100, false)).isZero();
    // 20 answers a tick are 250 in the window's time.
    assertThat(runTicks(500, 20, 200, 250, true)).isBetween(50, 70);
    assertThat(runTicks(1, 20, 400, 250, true)).isZero();
  }

  @Test
  void endsTheLimitOnceTheGroupIsFastEvenIfCallsComeInBursts() {
    assertThat(runTicks(1, 0, 100, 2000, false)).isZero();
    assertThat(runTicks(101, 1, 10, 20, true)).isEqualTo(Backlog.UNLIMITED);
  }

  private int runTicks(
      int tickCount, int answerCount, int requestCount, long ageMillis, boolean wasExhausted) {
    int allowance = 0;
    for (int tick = 0; tick < tickCount; tick++) {
      nowNanos += ClientContext.TICK_NANOS;
      backlog.recordAnswers(answerCount);
      backlog.addRequests(requestCount, ClientContext.toNanos(ageMillis));
      allowance = backlog.computeAllowance(nowNanos, wasExhausted);
    }
    return allowance;
  }
}
