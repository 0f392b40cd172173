package dev.fenceline.client.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.ZoneMoveEvent;
import dev.fenceline.protocol.wire.Receipt;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MovedZoneStreamsTest {
  @Test
  void waitsUntilARestoredSourceHasRepeatedItsLostCommits() {
    var activation =
        List.of(
            new ZoneMoveEvent(
                1, ZoneMoveEvent.Kind.ACTIVATED, Optional.of(new Position(0, 90, 1, ""))));
    List<Position> restored = List.of(new Position(0, 41, 1_000, ""));
    Set<Integer> suspendedGroups = new HashSet<>();

    MovedZoneStreams.recordSuspension(suspendedGroups, 0, createBlock(true));
    assertThat(MovedZoneStreams.isBeforeSeal(activation, restored, suspendedGroups)).isTrue();
    MovedZoneStreams.recordSuspension(suspendedGroups, 0, createBlock(false));
    assertThat(MovedZoneStreams.isBeforeSeal(activation, restored, suspendedGroups)).isFalse();
  }

  private static VerifiedBlock createBlock(boolean isSuspended) {
    Receipt receipt = Receipt.newBuilder().setIsSuspended(isSuspended).build();
    return new VerifiedBlock(new StreamBlock(receipt, receipt.toByteString(), List.of()), 0, null);
  }
}
