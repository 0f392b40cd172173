package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.postLine;
import static dev.fenceline.engine.query.Barrier.NO_BLOCKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.query.Barrier;
import dev.fenceline.engine.query.LaunchBarrier;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ResourceQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BarrierTest {
  private static final String ACCOUNT = "T01/z1/account";
  private static final Principal COORDINATOR = Principal.ofCoordinator(0);

  private record Waiter(Barrier barrier, long blocker) {}

  private final TestCluster cluster = new TestCluster();
  private final TestGroup participant = cluster.getGroup(1);

  @Test
  void wakesALaunchOnceIfReservationsSettleInOrder() {
    Attempt older = reserveResources(List.of(ACCOUNT));
    Attempt newer = reserveResources(List.of(ACCOUNT));
    Barrier barrier = participant.createLaunchBarrier(postLine(ACCOUNT, 1));
    long blocker = barrier.findBlocker();
    cluster.cancelAttempt(older);
    assertThat(participant.engine.takeReleasedBlockers()).isEmpty();
    cluster.cancelAttempt(newer);
    assertThat(participant.engine.takeReleasedBlockers()).containsExactly(blocker);
    assertThat(barrier.findBlocker()).isEqualTo(NO_BLOCKER);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 100})
  void waitsForAnOlderReservationThatSettlesLast(int resourceCount) {
    List<String> names =
        IntStream.range(0, resourceCount).mapToObj(index -> ACCOUNT + index).toList();
    Attempt older = reserveResources(List.of(names.getLast()));
    Attempt newer = reserveResources(names);
    Barrier barrier = participant.createLaunchBarrier(createLines(names));
    cluster.cancelAttempt(newer);
    assertThat(barrier.findBlocker()).isNotEqualTo(NO_BLOCKER);
    cluster.cancelAttempt(older);
    assertThat(barrier.findBlocker()).isEqualTo(NO_BLOCKER);
  }

  @Test
  void waitsOnlyForItsOwnResourceAmongHashCollisions() {
    Attempt awaited = reserveResources(List.of(ACCOUNT));
    reserveResources(listCollidingNames(1));
    LaunchBarrier barrier = participant.createLaunchBarrier(postLine(ACCOUNT, 1));
    assertThat(barrier.findBlockedLaunches(false)).isEqualTo(1);
    assertThat(barrier.findBlockedLaunches(true)).isEqualTo(1);
    long blocker = barrier.findBlocker();
    cluster.cancelAttempt(awaited);
    assertThat(participant.engine.takeReleasedBlockers()).containsExactly(blocker);
    assertThat(barrier.findBlocker()).isEqualTo(NO_BLOCKER);
  }

  @Test
  void loadsNoResourceForALaunchThatWaits() {
    reserveResources(List.of(ACCOUNT));
    long cacheByteCount = participant.engine.getCacheByteCount();
    Barrier barrier =
        participant.createLaunchBarrier(createLines(List.of("T01/z1/uncached", ACCOUNT)));
    assertThat(barrier.findBlocker()).isNotEqualTo(NO_BLOCKER);
    assertThat(participant.engine.getCacheByteCount()).isEqualTo(cacheByteCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsOnlyTheLaunchesOnReservedResources(boolean isExact) {
    Attempt first = reserveResources(List.of(ACCOUNT + 1));
    reserveResources(List.of(ACCOUNT + 31));
    LaunchBarrier barrier =
        participant.engine.createLaunchBarrier(
            IntStream.range(0, LaunchBarrier.MAX_LAUNCH_COUNT)
                .mapToObj(index -> TestGroup.encodeLaunch(postLine(ACCOUNT + index % 32, 1)))
                .toList());
    reserveResources(List.of(ACCOUNT + 2));
    assertThat(barrier.findBlockedLaunches(isExact)).isEqualTo(0x8000_0002_8000_0002L);
    cluster.cancelAttempt(first);
    assertThat(barrier.findBlockedLaunches(isExact)).isEqualTo(0x8000_0000_8000_0000L);
  }

  @Test
  void findsAReservationAtTheEndOfALongBucket() {
    reserveResources(List.of(ACCOUNT));
    Attempt colliding = reserveResources(listCollidingNames(10));
    Barrier barrier = participant.createLaunchBarrier(postLine(ACCOUNT, 1));
    cluster.cancelAttempt(colliding);
    assertThat(barrier.findBlocker()).isNotEqualTo(NO_BLOCKER);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void clearsNoBarrierWithoutReleasingItsBlocker(long seed) throws RefusalException {
    RandomWorkload workload = new RandomWorkload(seed);
    TestGroup group = workload.cluster.getGroup(1);
    List<Waiter> waiters = List.of();
    int wakeCount = 0;
    for (int step = 0; step < 400; step++) {
      workload.runStep();
      List<Long> released = Arrays.stream(group.engine.takeReleasedBlockers()).boxed().toList();
      List<Barrier> runnable = createBarriers(workload, group);
      List<Waiter> remaining = new ArrayList<>();
      for (Waiter waiter : waiters) {
        if (released.contains(waiter.blocker)) {
          runnable.add(waiter.barrier);
          wakeCount++;
        } else {
          assertThat(waiter.barrier.findBlocker()).isNotEqualTo(NO_BLOCKER);
          remaining.add(waiter);
        }
      }
      for (Barrier barrier : runnable) {
        remaining.add(new Waiter(barrier, barrier.findBlocker()));
      }
      waiters = remaining.stream().filter(waiter -> waiter.blocker != NO_BLOCKER).toList();
    }
    assertThat(wakeCount).isPositive();
  }

  private static List<Barrier> createBarriers(RandomWorkload workload, TestGroup group)
      throws RefusalException {
    List<Barrier> barriers = new ArrayList<>();
    for (String name : RandomWorkload.RESOURCES) {
      if (workload.cluster.config.getGroup(name) == 1) {
        Query query =
            Query.newBuilder().setResource(ResourceQuery.newBuilder().setResource(name)).build();
        barriers.add(group.engine.createBarrier(COORDINATOR, query));
        barriers.add(group.createLaunchBarrier(postLine(name, 1)));
      }
    }
    return barriers;
  }

  private Attempt reserveResources(List<String> names) {
    Attempt attempt = cluster.createAttempt(createLines(names));
    cluster.reserveAttempt(1, attempt);
    return attempt;
  }

  private static Effect[] createLines(List<String> names) {
    return names.stream().map(name -> postLine(name, 1)).toArray(Effect[]::new);
  }

  private static List<String> listCollidingNames(int count) {
    char hash = computeHash(ACCOUNT);
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> ACCOUNT + index)
        .filter(name -> computeHash(name) == hash)
        .limit(count)
        .toList();
  }

  private static char computeHash(String name) {
    return TestGroup.encodeLaunch(postLine(name, 1)).getResourceHash(0, 0);
  }
}
