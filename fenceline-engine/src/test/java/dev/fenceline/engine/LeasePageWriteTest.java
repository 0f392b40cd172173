package dev.fenceline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a booking in a gap of a large calendar writes. The first rules keep their larger writes. */
class LeasePageWriteTest {
  private static final String BERTH = "T01/z0/berth";

  private final TestCluster cluster =
      new TestCluster(
          Map.of(
              Setting.CHECKPOINT_INTERVAL_MS, 1_000L, Setting.RESOURCE_FLUSH_INTERVAL_MS, 10_000L),
          1);
  private final TestGroup group = cluster.getGroup(0);

  @ParameterizedTest
  @CsvSource({"V1, 5", "V2, 17"})
  void splitsPagesOfLongHoldersSooner(RulesVersion rules, int expectedPageCount) {
    group.rules = rules;

    commitLongHolders();

    assertThat(countStoredPages()).isEqualTo(expectedPageCount);
  }

  /** The group's second replica restarts between the flushes, and must store the same pages. */
  @Test
  void keepsTheUnflushedPagesOfTheFirstRulesAcrossAnUpgrade() {
    group.rules = RulesVersion.V1;
    group.executeBlock(List.of());
    commitLongHolders();

    group.rules = RulesVersion.V2;
    for (int count = 0; count < 60; count++) {
      cluster.timeMs += 400;
      group.executeBlock(List.of());
    }

    assertThat(countStoredPages()).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"V1, 1, 0", "V2, 2, 0", "V2, 1, 8192"})
  void flushesEarlyOnlyIfPagesChangeOnce(
      RulesVersion rules, int leasesPerPage, int expectedPageCount) {
    group.rules = rules;
    group.executeBlock(List.of());
    Request[] commits =
        IntStream.range(0, 8192 * leasesPerPage)
            .mapToObj(
                index -> TestCluster.acquireLease(BERTH + index / leasesPerPage, index, index + 1))
            .gather(Gatherers.windowFixed(Limits.MAX_EFFECTS_PER_BRANCH))
            .map(effects -> cluster.createAttempt(effects.toArray(Effect[]::new)))
            .map(attempt -> TestCluster.createCommit(attempt, null, List.of()))
            .toArray(Request[]::new);
    cluster.timeMs += 1_000;

    group.executeBlock(List.of(group.createBatch(Principal.ofCoordinator(0), commits)));

    assertThat(group.appliedResults).hasSize(commits.length);
    assertThat(countStoredPages()).isEqualTo(expectedPageCount);
  }

  private void commitLongHolders() {
    cluster.commitEffects(
        IntStream.range(0, 256)
            .mapToObj(start -> new Effect.AcquireLease(BERTH, start, start + 1, "h".repeat(128)))
            .toArray(Effect[]::new));
  }

  private int countStoredPages() {
    List<byte[]> keys = new ArrayList<>();
    group.store.scan(
        KeySpace.LEASE_PAGE.createKey(0),
        KeySpace.LEASE_PAGE.createKey(Long.MAX_VALUE),
        (key, _) -> keys.add(key));
    return keys.size();
  }
}
