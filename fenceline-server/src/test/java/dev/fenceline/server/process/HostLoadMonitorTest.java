package dev.fenceline.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.protocol.wire.HostLoad;
import dev.fenceline.server.process.HostLoadMonitor.Counters;
import org.junit.jupiter.api.Test;

final class HostLoadMonitorTest {
  private static final Counters START = Counters.parseLine("cpu  10 10 10 10 10 10 10 10 0 0");

  @Test
  void computesStolenTimeAsAShareOfBusyTime() {
    HostLoad load =
        Counters.parseLine("cpu  410 10 160 200 20 10 60 210 7 0").computeLoadSince(START);
    assertThat(load.getBusyPercent()).isEqualTo(80);
    assertThat(load.getStealPercent()).isEqualTo(25);
  }

  @Test
  void reportsAnUnknownLoadIfNoTimeHasPassed() {
    assertThat(START.computeLoadSince(START)).isEqualTo(HostLoad.getDefaultInstance());
  }

  @Test
  void rejectsALineWithoutStolenTime() {
    assertThatThrownBy(() -> Counters.parseLine("cpu 1 2 3 4"))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
