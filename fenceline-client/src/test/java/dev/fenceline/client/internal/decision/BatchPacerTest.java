package dev.fenceline.client.internal.decision;

import static dev.fenceline.client.internal.decision.ClientContext.toNanos;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BatchPacerTest {
  private final BatchPacer pacer = new BatchPacer(0);

  private void recordTraffic(long requestIntervalMs, long latencyMs) {
    for (int count = 1; count <= 300; count++) {
      pacer.recordRequest(toNanos(count * requestIntervalMs));
      pacer.recordLatency(toNanos(latencyMs));
    }
  }

  @ParameterizedTest
  @CsvSource({"5, 12, 12", "20, 12, 3", "1, 80, 16"})
  void computesTheGapFromTheLatencyAndTheRate(
      long requestIntervalMs, long latencyMs, long expectedGapMs) {
    recordTraffic(requestIntervalMs, latencyMs);
    assertThat(pacer.computeGapNanos()).isCloseTo(toNanos(expectedGapMs), within(1000L));
  }

  @Test
  void limitsTheEffectOfOneStall() {
    recordTraffic(5, 12);
    pacer.recordLatency(toNanos(5000));
    assertThat(pacer.getLatencyNanos()).isLessThan(toNanos(15));
  }
}
