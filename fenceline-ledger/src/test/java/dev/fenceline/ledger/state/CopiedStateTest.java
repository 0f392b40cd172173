package dev.fenceline.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.fenceline.client.ResourceState;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shard's state as the store of a copy. */
class CopiedStateTest {

  private static final String BERTH = "T01/z0/berth";

  @TempDir Path directory;

  @Test
  void countsBlockedWindowsAgainstTheHeap() {
    var resources = new ResourceMap(100, directory);
    try (var state = new GroupState(resources)) {
      for (int index = 0; index < 100; index++) {
        for (int start = 0; start < Limits.MAX_BLOCKED_WINDOWS; start++) {
          state.openResource(BERTH + index).setBlocked(new TimeWindow(start, start + 1), true);
        }
      }

      assertThat(resources.getHeapCount()).isBetween(10, 12);
      assertThat(readResource(state, BERTH + 0).getBlockedWindowsCount())
          .isEqualTo(Limits.MAX_BLOCKED_WINDOWS);
    }
  }

  @Test
  void replaysEarlierLeasesThatOverlapACopiedOne() {
    try (var state = new GroupState(new ResourceMap(1, directory))) {
      var copied = new ResourceState.Lease(0, 20, "later");
      state.openResource(BERTH).putLease(copied);
      state.openResource(BERTH).putLease(new ResourceState.Lease(20, 30, "unchanged"));
      state.openResource(BERTH + 1).removeLease(0);

      state.openResource(BERTH).removeLease(25);
      state.openResource(BERTH).putLease(new ResourceState.Lease(5, 10, "earlier"));
      state.openResource(BERTH).removeLease(5);
      state.openResource(BERTH).putLease(copied);

      assertThat(readResource(state, BERTH).getLeasesList())
          .extracting(LeaseRecord::getStart, LeaseRecord::getHolder)
          .containsExactly(tuple(0L, "later"), tuple(20L, "unchanged"));
    }
  }

  private static ResourceAnswer readResource(GroupState state, String name) {
    return state.answerQuery(
        ResourceQuery.newBuilder().setResource(name).setTo(1_000).setLeaseLimit(10).build());
  }
}
