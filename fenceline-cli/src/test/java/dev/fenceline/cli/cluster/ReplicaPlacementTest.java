package dev.fenceline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaPlacementTest {
  @Test
  void givesTheFirstTwoLeadersAHostEach() {
    Collection<List<Principal>> hosts = placeReplicas(930, 200);
    assertThat(hosts).hasSize(930);
    assertThat(hosts.stream().filter(replicas -> replicas.size() > 1))
        .hasSize(470)
        .allMatch(replicas -> replicas.stream().allMatch(replica -> replica.index() >= 2))
        .allMatch(replicas -> replicas.stream().anyMatch(replica -> replica.index() >= 4));
  }

  @Test
  void separatesMembersAndBalancesCountsAtEverySize() {
    for (int hostCount = 7; hostCount <= 30; hostCount++) {
      for (int groupCount = 5; groupCount <= 30; groupCount++) {
        Collection<List<Principal>> hosts = placeReplicas(hostCount, groupCount);
        int minimumCount = groupCount * 7 / hostCount;
        int maximumLeaderCount = Math.ceilDiv(groupCount, hostCount);
        assertThat(hosts).hasSize(hostCount);
        assertThat(hosts.stream().mapToInt(List::size).sum()).isEqualTo(groupCount * 7);
        for (List<Principal> replicas : hosts) {
          assertThat(replicas).hasSizeBetween(minimumCount, minimumCount + 1);
          assertThat(replicas.stream().map(Principal::group)).doesNotHaveDuplicates();
          assertThat(replicas.stream().filter(replica -> replica.index() == 0))
              .hasSizeLessThanOrEqualTo(maximumLeaderCount);
        }
      }
    }
  }

  private static Collection<List<Principal>> placeReplicas(int hostCount, int groupCount) {
    List<String> names = IntStream.range(0, hostCount).mapToObj(index -> "host" + index).toList();
    Map<Principal, String> placement = ReplicaPlacement.placeReplicas(names, groupCount);
    return placement.keySet().stream().collect(Collectors.groupingBy(placement::get)).values();
  }
}
