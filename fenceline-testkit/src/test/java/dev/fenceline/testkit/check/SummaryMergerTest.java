package dev.fenceline.testkit.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Merges the summaries of 20 million decisions, where two shards share each group at random. */
class SummaryMergerTest {
  private static final int SHARD_COUNT = 40;
  private static final int GROUPS_PER_SHARD = 5;
  private static final int GROUP_COUNT = SHARD_COUNT * GROUPS_PER_SHARD;
  private static final int OUTCOMES_PER_GROUP = 100_000;

  @TempDir Path root;

  @Test
  void findsOneUnrequestedCommitAmongTwentyMillion() throws IOException {
    List<List<CheckSummary.Group>> views = new ArrayList<>();
    IntStream.range(0, SHARD_COUNT).forEach(_ -> views.add(new ArrayList<>()));
    SplittableRandom random = new SplittableRandom(1);
    for (int group = 0; group < GROUP_COUNT; group++) {
      BitSet ownerCalls = BitSet.valueOf(random.longs(OUTCOMES_PER_GROUP / Long.SIZE).toArray());
      BitSet neighborCalls = invertBits(ownerCalls);
      if (group == 123) {
        ownerCalls.clear(77_777);
        neighborCalls.clear(77_777);
      }
      int owner = group / GROUPS_PER_SHARD;
      views.get(owner).add(createView(group, ownerCalls));
      views.get((owner + 1) % SHARD_COUNT).add(createView(group, neighborCalls));
    }
    List<CheckSummary> summaries = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      Path file = root.resolve("summary-" + shard + ".gz");
      CheckReport.Content content = new CheckReport().getContent();
      new CheckSummary(
              CheckSummary.FORMAT_VERSION,
              "id",
              shard,
              SHARD_COUNT,
              true,
              new CheckSummary.Run(List.of("run1"), 0, 1),
              content,
              views.get(shard))
          .writeFile(file);
      assertThat(Files.size(file)).isLessThan(300_000);
      summaries.add(CheckSummary.readFile(file));
    }

    Map<Promise, List<String>> violations = SummaryMerger.mergeSummaries(summaries).getViolations();

    assertThat(violations).containsOnlyKeys(Promise.P3);
    assertThat(violations.get(Promise.P3))
        .singleElement()
        .asString()
        .startsWith("outcome 77777 of group=123 ");
  }

  private static CheckSummary.Group createView(int group, BitSet requested) {
    var outcomes =
        new CheckSummary.Outcomes(
            CheckSummary.encodeBits(invertBits(requested)),
            CheckSummary.encodeBits(requested),
            CheckSummary.encodeBits(invertBits(new BitSet())),
            Map.of());
    var parts = new PartSet.Digest(OUTCOMES_PER_GROUP, 1);
    return new CheckSummary.Group(
        group,
        1,
        50_000,
        group,
        0,
        outcomes,
        Map.of((group + 1) % GROUP_COUNT, parts),
        Map.of(Math.floorMod(group - 1, GROUP_COUNT), parts));
  }

  private static BitSet invertBits(BitSet bits) {
    BitSet inverse = (BitSet) bits.clone();
    inverse.flip(0, OUTCOMES_PER_GROUP);
    return inverse;
  }
}
