package dev.fenceline.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.runtime.CpuTimes;
import org.junit.jupiter.api.Test;

final class KernelCountersTest {
  @Test
  void countsDiskWaitsAsIdleAndGuestTimeOnce() {
    assertThat(KernelCounters.parseCpuTimes("900 70 5\n", "cpu  1 2 4 8 16 32 64 128 256 512"))
        .isEqualTo(new CpuTimes(70, 8 + 16, 1 + 2 + 4 + 32 + 64 + 128, 128));
  }

  @Test
  void readsTheCountersOfThisHost() {
    assertThat(KernelCounters.readCpuTimes()).isNotNull().matches(times -> times.busyTicks() > 0);
  }
}
