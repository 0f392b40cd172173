package dev.fenceline.cli.cluster;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;

/** The sites that a new cluster's leaders should be in, and those that it cannot lose. */
final class Sites {
  /** The site of a host whose line names none. */
  static final String UNKNOWN = "";

  /** A group keeps its quorum without this many members. */
  static final int MAX_MEMBER_COUNT = Quorums.MAX_FAULTY;

  private Sites() {}

  /**
   * Maps each group to the site of most of its terminals' coordinators. Those of a terminal are the
   * ones whose {@code grants} name it. If there are none, coordinators take the terminals in order,
   * in equal ranges.
   */
  static Map<Integer, String> selectLeaderSites(
      ClusterLayout.Size size,
      Map<Integer, List<String>> grants,
      IntFunction<String> getCoordinatorSite) {
    Map<Integer, List<String>> candidates = new HashMap<>();
    int terminalIndex = 0;
    for (var terminal : ClusterLayout.assignTerminals(size).entrySet()) {
      List<Integer> coordinators =
          grants.entrySet().stream()
              .filter(grant -> grant.getValue().contains(terminal.getKey()))
              .map(Map.Entry::getKey)
              .toList();
      if (coordinators.isEmpty()) {
        coordinators = List.of(terminalIndex * size.coordinatorCount() / size.terminalCount());
      }
      for (int group : terminal.getValue().groups()) {
        coordinators.stream()
            .map(getCoordinatorSite::apply)
            .forEach(candidates.computeIfAbsent(group, _ -> new ArrayList<>())::add);
      }
      terminalIndex++;
    }
    Map<Integer, String> leaderSites = new HashMap<>();
    candidates.forEach(
        (group, sites) ->
            leaderSites.put(
                group,
                Collections.max(
                    sites, Comparator.comparingInt(site -> Collections.frequency(sites, site)))));
    return leaderSites;
  }

  /** Says whether every group of {@code layout} keeps its quorum when any one site fails. */
  static String describeTolerance(ClusterLayout layout, HostList hosts) {
    Set<String> requiredSites = new TreeSet<>();
    for (int group = 0; group < layout.groupCount(); group++) {
      Map<String, Integer> memberCounts = new HashMap<>();
      for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
        var member =
            Objects.requireNonNull(layout.members().get(Principal.ofReplica(group, index)));
        String site = hosts.getSite(member.host());
        if (memberCounts.merge(site, 1, Integer::sum) > MAX_MEMBER_COUNT) {
          requiredSites.add(site);
        }
      }
    }
    if (requiredSites.isEmpty()) {
      return "No site has more than 2 members of a group, so every group tolerates the loss of one site.";
    }
    if (requiredSites.contains(UNKNOWN)) {
      return "The host list names no sites. If its hosts are in several, add site=NAME to each line, or the loss of one can stop groups.";
    }
    return "WARNING: this cluster does not tolerate the loss of site "
        + String.join(" or ", requiredSites)
        + ". That needs at most 2 of each group's 7 members in a site, and so 4 or more sites.";
  }
}
