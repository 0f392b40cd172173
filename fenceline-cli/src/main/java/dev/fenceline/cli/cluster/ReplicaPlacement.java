package dev.fenceline.cli.cluster;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Assigns replicas to hosts, with as few members of a group in one site as its quorum needs. A
 * group prefers leaders with a low index, and a leader needs the most CPU time. So the lower a
 * replica's index, the later its host gets another replica.
 */
final class ReplicaPlacement {
  private static final Comparator<Host> BY_COUNT =
      Comparator.comparingInt(host -> host.replicas.size());

  private record SiteGroup(String site, int group) {}

  private final List<Host> hosts;
  private final Map<SiteGroup, Integer> memberCounts = new HashMap<>();

  /** The most members that a group may have in one site. */
  private final int memberLimit;

  private final class Host {
    final String name;
    final String site;
    final List<Principal> replicas = new ArrayList<>();
    private final BitSet groups = new BitSet();
    private long leaderWeight;

    Host(String name, String site) {
      this.name = name;
      this.site = site;
    }

    long getLeaderWeight() {
      return leaderWeight;
    }

    /** {@code isInSite} says that {@code replica} already counts for this host's site. */
    boolean canAdd(Principal replica, boolean isInSite) {
      return !groups.get(replica.group())
          && (isInSite
              || memberCounts.getOrDefault(new SiteGroup(site, replica.group()), 0) < memberLimit);
    }

    void addReplica(Principal replica) {
      replicas.add(replica);
      updateTotals(replica, 1);
    }

    void removeReplica(Principal replica) {
      replicas.remove(replica);
      updateTotals(replica, -1);
    }

    private void updateTotals(Principal replica, int change) {
      groups.set(replica.group(), change > 0);
      memberCounts.merge(new SiteGroup(site, replica.group()), change, Integer::sum);
      leaderWeight += (long) change << (Quorums.GROUP_SIZE - replica.index());
    }
  }

  /** There must be a host for each member of a group. */
  ReplicaPlacement(List<String> hostNames, Function<String, String> getSite) {
    hosts = hostNames.stream().map(name -> new Host(name, getSite.apply(name))).toList();
    memberLimit =
        computeMemberLimit(
            hostNames.stream()
                .collect(Collectors.groupingBy(getSite, Collectors.counting()))
                .values());
  }

  /**
   * Returns each replica's host. Among the hosts with the fewest replicas, a group's first leader
   * prefers one in its entry of {@code leaderSites}.
   */
  Map<Principal, String> placeReplicas(int groupCount, Map<Integer, String> leaderSites) {
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      for (int group = 0; group < groupCount; group++) {
        Principal replica = Principal.ofReplica(group, index);
        String preferredSite = index == 0 ? leaderSites.get(group) : null;
        hosts.stream()
            .filter(host -> host.canAdd(replica, false))
            .min(
                BY_COUNT
                    .thenComparing(host -> !host.site.equals(preferredSite))
                    .thenComparingLong(Host::getLeaderWeight))
            .orElseThrow()
            .addReplica(replica);
      }
    }
    while (moveReplica()) {
      // Each move lowers the sum of the squared counts, so this ends.
    }
    Map<Principal, String> placement = new HashMap<>();
    hosts.forEach(host -> host.replicas.forEach(replica -> placement.put(replica, host.name)));
    return placement;
  }

  /** With too few sites to tolerate the loss of one, the members are still spread evenly. */
  private static int computeMemberLimit(Collection<Long> hostCounts) {
    int limit = Sites.MAX_MEMBER_COUNT;
    while (limit < Quorums.GROUP_SIZE && countSlots(hostCounts, limit) < Quorums.GROUP_SIZE) {
      limit++;
    }
    return limit;
  }

  private static long countSlots(Collection<Long> hostCounts, int memberLimit) {
    return hostCounts.stream().mapToLong(count -> Math.min(count, memberLimit)).sum();
  }

  /**
   * Moves one replica to a host with at least 2 fewer, if there is such a move. The least loaded
   * host was often excluded above, because it or its site already had the group.
   */
  private boolean moveReplica() {
    List<Host> sorted =
        hosts.stream().sorted(BY_COUNT.thenComparingLong(Host::getLeaderWeight)).toList();
    for (Host source : sorted.reversed()) {
      for (Host target : sorted) {
        if (source.replicas.size() - target.replicas.size() <= 1) {
          break;
        }
        Optional<Principal> moved =
            source.replicas.stream()
                .filter(replica -> target.canAdd(replica, source.site.equals(target.site)))
                .max(Comparator.comparingInt(Principal::index));
        if (moved.isPresent()) {
          source.removeReplica(moved.get());
          target.addReplica(moved.get());
          return true;
        }
      }
    }
    return false;
  }
}
