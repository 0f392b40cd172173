package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.config.Setting;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica names only a true cause of a stall. */
final class StallCauseTests {
  private final TestGroup group = TestGroup.createWarm(Map.of());

  @ParameterizedTest
  @CsvSource({"3, 0, links", "10, 0, links", "0, 3, clock", "0, -3, clock", "3, 30, clock"})
  void distinguishesSlowLinksFromASkewedClock(
      long delaySeconds, long offsetSeconds, String expectedCause) {
    for (long[] delayNanos : group.linkDelayNanos) {
      delayNanos[4] = delaySeconds * SECOND;
    }
    group.getReplica(4).wallClockOffsetMillis = 1_000 * offsetSeconds;
    group.runFor(30 * SECOND);

    assertThat(group.getReplica(4).node.getStallCause()).contains("its " + expectedCause);
  }

  @ParameterizedTest
  @ValueSource(longs = {24_000, 25_000, 60_000})
  void reportsNoStallWithALongLeaderTimeout(long timeoutMs) {
    TestGroup slowGroup = TestGroup.createWarm(Map.of(Setting.LEADER_TIMEOUT_MS, timeoutMs));
    slowGroup.runFor(60 * SECOND);

    assertThat(slowGroup.getReplica(4).node.getStallCause()).isEmpty();
  }
}
