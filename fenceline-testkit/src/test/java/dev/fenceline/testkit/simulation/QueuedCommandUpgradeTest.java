package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class QueuedCommandUpgradeTest {
  /**
   * A command is queued for 2 s under protocol version 4. The active executor is then down from
   * before the switch to version 5 until after the retention of 4 s.
   */
  @Test
  @ExpectedToFail(
      value = "A retention mark of version 4 does not record the commits that were queued",
      withExceptions = IllegalStateException.class)
  void startsAQueuedCommandAfterAnExecutorOutageAcrossTheSwitch() {
    var violation = Simulation.runSeed(41_043_726, null).violation();

    if (violation != null) {
      // Any other violation is an AssertionError, which is not expected.
      assertThat(violation.toString())
          .contains("COMMAND_FAILOVER", "name=decision-34", "has not started");
      throw new IllegalStateException(violation.toString());
    }
  }
}
