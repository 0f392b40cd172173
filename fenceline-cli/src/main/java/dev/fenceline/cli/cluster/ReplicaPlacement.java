package dev.fenceline.cli.cluster;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Assigns replicas to hosts. A group's leaders follow each other in index order and need the most
 * CPU time, so the lower a replica's index, the later its host gets another replica.
 */
final class ReplicaPlacement {
  private static final Comparator<Host> BY_LOAD =
      Comparator.<Host>comparingInt(host -> host.replicas.size())
          .thenComparingLong(Host::getLeaderWeight);

  private static final class Host {
    final String name;
    final List<Principal> replicas = new ArrayList<>();
    final BitSet groups = new BitSet();
    private long leaderWeight;

    Host(String name) {
      this.name = name;
    }

    long getLeaderWeight() {
      return leaderWeight;
    }

    void addReplica(Principal replica) {
      replicas.add(replica);
      groups.set(replica.group());
      leaderWeight += computeWeight(replica);
    }

    void removeReplica(Principal replica) {
      replicas.remove(replica);
      groups.clear(replica.group());
      leaderWeight -= computeWeight(replica);
    }

    private static long computeWeight(Principal replica) {
      return 1L << (Quorums.GROUP_SIZE - replica.index());
    }
  }

  private ReplicaPlacement() {}

  /** Returns each replica's host. There must be a host for each member of a group. */
  static Map<Principal, String> placeReplicas(List<String> hostNames, int groupCount) {
    List<Host> hosts = hostNames.stream().map(Host::new).toList();
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      for (int group = 0; group < groupCount; group++) {
        Principal replica = Principal.ofReplica(group, index);
        hosts.stream()
            .filter(host -> !host.groups.get(replica.group()))
            .min(BY_LOAD)
            .orElseThrow()
            .addReplica(replica);
      }
    }
    balanceCounts(hosts);
    Map<Principal, String> placement = new HashMap<>();
    hosts.forEach(host -> host.replicas.forEach(replica -> placement.put(replica, host.name)));
    return placement;
  }

  /** With few hosts, the least loaded one is often excluded because it already has the group. */
  private static void balanceCounts(List<Host> hosts) {
    while (true) {
      Host source = Collections.max(hosts, BY_LOAD);
      Host target = Collections.min(hosts, BY_LOAD);
      if (source.replicas.size() - target.replicas.size() <= 1) {
        return;
      }
      Principal moved =
          source.replicas.stream()
              .filter(replica -> !target.groups.get(replica.group()))
              .max(Comparator.comparingInt(Principal::index))
              .orElseThrow();
      source.removeReplica(moved);
      target.addReplica(moved);
    }
  }
}
