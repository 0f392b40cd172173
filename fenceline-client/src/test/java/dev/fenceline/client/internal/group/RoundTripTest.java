package dev.fenceline.client.internal.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.wire.OrderTimes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RoundTripTest {
  @ParameterizedTest
  @CsvSource({"4, 6000", "10, 0", "11, 10000", "-1, 10000"})
  void subtractsOnlyLeaderTimesThatFitInTheRoundTrip(int commitPhaseUs, long expectedNetworkNanos) {
    var trip =
        new RoundTrip(0, 10_000, OrderTimes.newBuilder().setCommitPhaseUs(commitPhaseUs).build());
    assertThat(trip.getNetworkNanos()).isEqualTo(expectedNetworkNanos);
  }
}
