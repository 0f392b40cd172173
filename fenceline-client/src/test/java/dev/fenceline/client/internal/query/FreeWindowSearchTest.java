package dev.fenceline.client.internal.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.FreeWindowPage;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The resource has the lease {@code [10 * n, 10 * n + 4)} for each non-negative n. */
final class FreeWindowSearchTest {
  private int readCount;

  @ParameterizedTest
  @ValueSource(ints = {1, 999, 1000, 2500, 10_000})
  void returnsEachGapOnceAcrossPages(int limit) {
    List<TimeWindow> gaps = new ArrayList<>();
    for (long start = 0; start < 25_000; ) {
      FreeWindowPage page = searchPage(new TimeWindow(start, 25_000), 6, limit);
      assertThat(page.windows()).hasSizeLessThanOrEqualTo(limit);
      gaps.addAll(page.windows());
      start = page.nextStart().orElse(25_000);
    }

    assertThat(gaps)
        .isEqualTo(
            LongStream.range(0, 2500)
                .mapToObj(n -> new TimeWindow(10 * n + 4, 10 * n + 10))
                .toList());
  }

  @Test
  void stopsScanningWhenNoGapIsLongEnough() {
    FreeWindowPage page = searchPage(new TimeWindow(0, 30_000_000), 7, 10);

    assertThat(page.windows()).isEmpty();
    assertThat(page.nextStart()).hasValue(999_994);
    assertThat(readCount).isEqualTo(100);
  }

  private FreeWindowPage searchPage(TimeWindow window, long minimumSeconds, int limit) {
    return new FreeWindowSearch(
            rest -> CompletableFuture.completedFuture(readLeases(rest)),
            () -> true,
            minimumSeconds,
            limit)
        .searchWindow(window)
        .join();
  }

  private ResourceState readLeases(TimeWindow window) {
    readCount++;
    long firstIndex = (window.start() + 6) / 10;
    long endIndex = (window.end() + 9) / 10;
    List<ResourceState.Lease> leases =
        LongStream.range(firstIndex, endIndex)
            .limit(Limits.MAX_PAGE_SIZE)
            .mapToObj(n -> new ResourceState.Lease(10 * n, 10 * n + 4, "holder"))
            .toList();
    return new ResourceState(
        "T01/g0/berth",
        1,
        0,
        leases,
        firstIndex + leases.size() < endIndex,
        List.of(),
        Optional.empty());
  }
}
