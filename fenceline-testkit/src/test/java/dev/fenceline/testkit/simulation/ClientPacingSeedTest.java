package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ClientPacingSeedTest {
  /** With {@code max_block_interval_us=0}, a busy client receives an interval multiple of 2. */
  @Test
  void flushesWithoutSpinningIfTheBlockIntervalIsZero() {
    assertThat(Simulation.runSeed(41_046_569, null).violation()).isNull();
  }

  /** A client refuses a call with {@code RESOURCE_EXHAUSTED} after its group has lost power. */
  @Test
  void continuesARestoreWorkloadAfterAShedCall() {
    Simulation.Report report = Simulation.runSeed(41_023_104, null);
    assertThat(report.violation()).isNull();
    assertThat(report.counts().keySet()).anyMatch(name -> name.endsWith("shed_calls"));
  }
}
