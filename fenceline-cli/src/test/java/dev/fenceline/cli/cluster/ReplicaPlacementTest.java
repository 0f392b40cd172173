package dev.fenceline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterLayout;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"4,true", "4,false", "5,false", "8,true"})
  void givesEachFirstLeaderAHostInItsSite(int siteCount, boolean areSitesAlternating) {
    List<String> names =
        IntStream.range(0, 940)
            .mapToObj(
                index ->
                    (areSitesAlternating ? index % siteCount : index * siteCount / 940)
                        + "-"
                        + index)
            .toList();
    Map<Integer, String> leaderSites = new HashMap<>();
    IntStream.range(0, 200).forEach(group -> leaderSites.put(group, "" + group / 5 % siteCount));
    Map<Principal, String> placement =
        new ReplicaPlacement(names, ReplicaPlacementTest::getSite).placeReplicas(200, leaderSites);

    assertThat(countMostMembersInASite(placement)).isEqualTo(2);
    Map<String, List<Principal>> hosts =
        placement.keySet().stream().collect(Collectors.groupingBy(placement::get));
    assertThat(hosts.values()).hasSize(940).allMatch(replicas -> replicas.size() <= 2);
    leaderSites.forEach(
        (group, site) -> {
          Principal leader = Principal.ofReplica(group, 0);
          assertThat(getSite(placement.get(leader))).isEqualTo(site);
          assertThat(hosts.get(placement.get(leader))).containsExactly(leader);
        });
  }

  @Test
  void usesTheLowestPossibleSiteLimitForUnevenSites() {
    var random = new Random(1);
    for (int trial = 0; trial < 300; trial++) {
      List<String> names = new ArrayList<>();
      int[] hostCounts = random.ints(random.nextInt(3, 7), 1, 12).toArray();
      for (int site = 0; site < hostCounts.length; site++) {
        for (int index = 0; index < hostCounts[site]; index++) {
          names.add(site + "-" + index);
        }
      }
      if (names.size() >= 7) {
        int groupCount = random.nextInt(1, 30);
        Map<Principal, String> placement =
            new ReplicaPlacement(names, ReplicaPlacementTest::getSite)
                .placeReplicas(groupCount, Map.of(0, "0"));
        assertThat(
                placement.entrySet().stream()
                    .map(entry -> entry.getKey().group() + " " + entry.getValue()))
            .hasSize(groupCount * 7)
            .doesNotHaveDuplicates();
        long lowerLimit = countMostMembersInASite(placement) - 1;
        if (lowerLimit >= 2) {
          assertThat(IntStream.of(hostCounts).mapToLong(count -> Math.min(count, lowerLimit)).sum())
              .isLessThan(7);
        }
      }
    }
  }

  @Test
  void selectsTheSiteOfTheCoordinatorsThatAreGrantedAGroupsTerminal() {
    Map<Integer, List<String>> grants =
        Map.of(0, List.of("T02"), 1, List.of("T01", "T02"), 2, List.of("T02"));
    assertThat(
            Sites.selectLeaderSites(
                new ClusterLayout.Size(4, 2, 3, 1), grants, List.of("east", "west", "east")::get))
        .isEqualTo(Map.of(0, "west", 1, "west", 2, "east", 3, "east"));
  }

  @Test
  void assumesThatCoordinatorsWithoutGrantsTakeTheTerminalsInOrder() {
    assertThat(
            Sites.selectLeaderSites(
                new ClusterLayout.Size(4, 2, 2, 1), Map.of(), List.of("east", "west")::get))
        .isEqualTo(Map.of(0, "east", 1, "east", 2, "west", 3, "west"));
  }

  private static String getSite(String host) {
    return host.substring(0, host.indexOf('-'));
  }

  private static long countMostMembersInASite(Map<Principal, String> placement) {
    return Collections.max(
        placement.entrySet().stream()
            .collect(
                Collectors.groupingBy(
                    entry -> entry.getKey().group() + " " + getSite(entry.getValue()),
                    Collectors.counting()))
            .values());
  }

  private static Collection<List<Principal>> placeReplicas(int hostCount, int groupCount) {
    List<String> names = IntStream.range(0, hostCount).mapToObj(index -> "host" + index).toList();
    Map<Principal, String> placement =
        new ReplicaPlacement(names, _ -> Sites.UNKNOWN).placeReplicas(groupCount, Map.of());
    return placement.keySet().stream().collect(Collectors.groupingBy(placement::get)).values();
  }
}
