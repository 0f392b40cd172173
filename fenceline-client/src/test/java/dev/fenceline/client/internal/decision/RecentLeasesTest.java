package dev.fenceline.client.internal.decision;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RecentLeasesTest {
  private static final String BERTH = "T01/quay-1/berth-1";
  private static final long RETENTION_NANOS = 1000;

  private final RecentLeases leases = new RecentLeases(RETENTION_NANOS);

  private static byte[] createLease(String resource, long start, long end) {
    return PartCodec.encodePart(List.of(new Effect.AcquireLease(resource, start, end, "holder")));
  }

  @Test
  void findsOnlyOverlapsOnTheSameResourceSinceTheHint() {
    for (int index = 0; index < 10; index++) {
      leases.recordCommit(createLease(BERTH, 100L * index, 100L * index + 10), index);
    }
    assertThat(leases.hasOverlap(createLease(BERTH, 309, 320), 3)).isTrue();
    assertThat(leases.hasOverlap(createLease(BERTH, 309, 320), 4)).isFalse();
    assertThat(leases.hasOverlap(createLease(BERTH, 310, 400), 0)).isFalse();
    assertThat(leases.hasOverlap(createLease("T01/quay-1/berth-2", 309, 320), 0)).isFalse();
  }

  @Test
  void removesAReleasedLease() {
    leases.recordCommit(createLease(BERTH, 0, 10), 1);
    leases.recordCommit(createLease(BERTH, 20, 30), 2);
    leases.recordCommit(
        PartCodec.encodePart(List.of(new Effect.ReleaseLease(BERTH, 0, "holder"))), 3);
    assertThat(leases.hasOverlap(createLease(BERTH, 0, 10), 0)).isFalse();
    assertThat(leases.hasOverlap(createLease(BERTH, 20, 30), 0)).isTrue();
  }

  @Test
  void prunesLeasesThatAreOlderThanAnyHint() {
    leases.recordCommit(createLease(BERTH, 0, 10), 1);
    leases.recordCommit(createLease(BERTH, 20, 30), 400);
    for (int count = 0; count < RecentLeases.BUCKET_COUNT; count++) {
      leases.recordCommit(createLease(BERTH, 40, 50), RETENTION_NANOS + 100);
    }
    assertThat(leases.hasOverlap(createLease(BERTH, 0, 10), 0)).isFalse();
    assertThat(leases.hasOverlap(createLease(BERTH, 20, 30), 0)).isTrue();
  }
}
