package dev.fenceline.client.internal.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.internal.call.Ticker;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.doubles.ManualScheduler;
import dev.fenceline.protocol.Quorums;
import org.junit.jupiter.api.Test;

final class GroupViewTest {
  private final GroupView view = new GroupView(new Ticker(new ManualScheduler()));

  @Test
  void letsRelayedReportsLowerTheClockOnlyOnceAfterAReset() {
    reportRelayedClock(50_000);
    assertThat(reportRelayedClock(10_000)).isEqualTo(50_000 - Timing.MAX_CLOCK_DRIFT_MS);
    view.resetClock();
    assertThat(reportRelayedClock(10_000)).isEqualTo(10_000);
    assertThat(reportRelayedClock(0)).isEqualTo(10_000 - Timing.MAX_CLOCK_DRIFT_MS);
  }

  private long reportRelayedClock(long clockMs) {
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      view.recordClock(index, clockMs, /* isRelayed= */ true);
    }
    view.updateClock(0b11111);
    return view.getGroupClockMs();
  }
}
