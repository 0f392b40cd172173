package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.HistoryPage;
import dev.fenceline.client.PageRequest;
import dev.fenceline.client.ResourceSelection;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.SnapshotPage;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** Reads whose size or duration grows with the state. */
final class LargeStateScenarioTest {
  private static final String BERTH = Scenario.getBerth(0);

  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(1));
  private final SimulatedCluster cluster = scenario.cluster;
  private final FencelineClient reader = cluster.getCoordinator(1).getClient();

  @Test
  void endsAPageAtItsBlockedWindows() {
    int windowCount = Limits.MAX_BLOCKED_WINDOWS;
    commitEffects(
        Limits.MAX_SCAN_RESOURCES / 2 + 1,
        index -> new Effect.BlockResource(BERTH + index / windowCount, 2L * index, 2L * index + 1));

    SnapshotPage<ResourceState> page = readFirstPage();

    assertThat(page.items().size()).isEqualTo(Limits.MAX_SCAN_RESOURCES);
    assertThat(page.nextPageToken()).isPresent();
  }

  /** One resource has 160 versions, and 40,960 adjacent leases with long holders. */
  @Nested
  final class LongCalendar {
    private static final int VERSION_COUNT = 160;
    private static final String HOLDER = "\u0142" + "h".repeat(Limits.MAX_NAME_BYTES - 2);

    @BeforeEach
    void commitLeases() {
      commitEffects(
          VERSION_COUNT, index -> new Effect.AcquireLease(BERTH, index, index + 1L, HOLDER));
    }

    /** A gateway admits 32 pages, and assumes 10 MiB for each. */
    @Test
    void endsAPageWithinTenMebibytes() {
      long bytesPerLease = 2L * HOLDER.length() + 64;

      assertThat(readFirstPage().items().getFirst().leases().size() * bytesPerLease)
          .isLessThan(10 << 20);
    }

    @Test
    void endsASearchAtTheTimeoutOfItsCall() {
      var search =
          restartReader().findFreeWindows(BERTH, new TimeWindow(0, 50_000), Duration.ofSeconds(1));

      assertThat(runSlowly(search)).isLessThan(Duration.ofSeconds(13));
      assertThat(search.exceptionNow()).hasMessageContaining("timed out after 10000 ms");
    }

    @Test
    void endsASlowPageOfFreeWindowsBeforeItsTimeout() {
      var search =
          restartReader()
              .findFreeWindows(BERTH, new TimeWindow(0, 50_000), Duration.ofSeconds(1), 1);

      assertThat(runSlowly(search)).isLessThan(Duration.ofSeconds(10));
      assertThat(search.join().nextStart().orElseThrow()).isPositive();
    }

    @Test
    void endsASlowPageOfASnapshotBeforeItsTimeout() {
      var page =
          scenario
              .awaitResult(restartReader().openReadSnapshot(ResourceSelection.ofPrefix(BERTH)))
              .listResources();

      assertThat(runSlowly(page)).isLessThan(Duration.ofSeconds(10));
      assertThat(page.join().nextPageToken()).isPresent();
    }

    /** Returns a connected client with the default timeout, which the simulator shortens. */
    private FencelineClient restartReader() {
      cluster
          .getCoordinator(1)
          .changeOptions(options -> options.withTimeout(Duration.ofSeconds(10)));
      scenario.awaitResult(cluster.getCoordinator(1).readResource(BERTH + "-unused"));
      return cluster.getCoordinator(1).getClient();
    }

    /** Returns the duration of {@code call}. No single step reaches the timeout of 10 s. */
    private Duration runSlowly(CompletableFuture<?> call) {
      SimulatedProcess process = cluster.getCoordinator(1).getProcess();
      long startNanos = cluster.getQueue().getNowNanos();
      while (!call.isDone()) {
        process.pause();
        cluster.runFor(Duration.ofSeconds(2));
        process.resume();
        cluster.runFor(Duration.ofMillis(1));
      }
      return Duration.ofNanos(cluster.getQueue().getNowNanos() - startNanos);
    }

    @Test
    void startsNoReadOfASearchAfterItIsCancelled() {
      List<Scenario.HeldFrame> reads = new ArrayList<>();
      scenario.holdFrames(reads, (_, _, frame) -> frame.hasRead());
      var search =
          reader.findFreeWindows(BERTH, new TimeWindow(0, 50_000), Duration.ofSeconds(1), 1);
      cluster.runUntil(Scenario.TIMEOUT, "a read is sent", () -> !reads.isEmpty());

      search.cancel(false);
      reads.clear();
      cluster.runFor(Duration.ofSeconds(5));

      assertThat(reads).isEmpty();
    }
  }

  /** One account has 250 versions, each in its own block. */
  @Nested
  final class LongHistory {
    @BeforeEach
    void commitLines() {
      for (int index = 0; index < 250; index++) {
        scenario.awaitCommit(
            scenario.startCommit(
                0, "line-" + index, Branch.of(new Effect.PostLedgerLine(BERTH, 1, 0, ""))));
      }
    }

    /** Simulated work takes no time, so only a budget can defer or refuse one of these reads. */
    @Test
    void defersAReadersHistoryPagesBeyond25000Blocks() {
      List<CompletableFuture<HistoryPage>> pages =
          Stream.generate(() -> reader.readHistory(BERTH, 1, Limits.MAX_PAGE_SIZE))
              .limit(100)
              .toList();

      cluster.runFor(Duration.ofMillis(100));

      assertThat(
              pages.stream()
                  .filter(page -> page.isDone() && !page.isCompletedExceptionally())
                  .count())
          .isLessThan(100);
    }
  }

  /** Commits full branches of the effects with consecutive indexes. */
  private void commitEffects(int commitCount, IntFunction<Effect> createEffect) {
    int size = Limits.MAX_EFFECTS_PER_BRANCH;
    for (int index = 0; index < commitCount; index++) {
      var branch =
          new Branch(
              IntStream.range(index * size, (index + 1) * size).mapToObj(createEffect).toList());
      scenario.awaitCommit(scenario.startCommit(0, "effects-" + index, branch));
    }
  }

  private SnapshotPage<ResourceState> readFirstPage() {
    return scenario.awaitResult(
        reader
            .openReadSnapshot(ResourceSelection.ofPrefix("T01/"))
            .thenCompose(snapshot -> snapshot.listResources(TimeWindow.ALL, PageRequest.FIRST)));
  }
}
