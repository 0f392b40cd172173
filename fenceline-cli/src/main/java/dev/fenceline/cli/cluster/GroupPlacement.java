package dev.fenceline.cli.cluster;

import com.google.protobuf.ByteString;
import dev.fenceline.ledger.GroupAssignments;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterConfig.Member;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.GroupAdditions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects the hosts and ports of an added group. */
public final class GroupPlacement {
  private static final int PORTS_PER_MEMBER = 2;

  private final ClusterConfig config;
  private final int basePort;
  private final Map<Principal, Member> members = new LinkedHashMap<>();

  private GroupPlacement(ClusterConfig config, int basePort) {
    this.config = config;
    this.basePort = basePort;
  }

  /**
   * Returns the next group's replicas, and a ledger shard and a standby if any group has such,
   * without keys.
   *
   * @param hostFile null for loopback
   * @param basePort the lowest port on each host, or 0 for the cluster's lowest
   */
  public static Map<Principal, Member> placeMembers(
      ClusterConfig config, @Nullable Path hostFile, int basePort) throws IOException {
    var placement = new GroupPlacement(config, basePort);
    int group = config.groupCount();
    List<String> replicaHosts =
        Collections.nCopies(Quorums.GROUP_SIZE, ClusterLayout.LOOPBACK_HOST);
    String shardHost = ClusterLayout.LOOPBACK_HOST;
    String standbyHost = ClusterLayout.LOOPBACK_HOST;
    Map<String, String> sites = Map.of();
    if (hostFile != null) {
      HostList hosts = placement.addRecordedSites(HostList.readFile(hostFile));
      sites = hosts.sites();
      Map<Principal, String> placed =
          new ReplicaPlacement(placement.sortByLoad(hosts.replicaHosts()), hosts::getSite)
              .placeReplicas(1, Map.of());
      replicaHosts =
          IntStream.range(0, Quorums.GROUP_SIZE)
              .mapToObj(index -> Objects.requireNonNull(placed.get(Principal.ofReplica(0, index))))
              .toList();
      shardHost =
          placement
              .sortByLoad(
                  hosts.ledgerHosts().isEmpty() ? replicaHosts.reversed() : hosts.ledgerHosts())
              .getFirst();
      List<String> standbyHosts =
          hosts.ledgerHosts().size() > 1 ? hosts.ledgerHosts() : replicaHosts;
      standbyHost = hosts.selectStandbyHost(shardHost, placement.sortByLoad(standbyHosts));
    }
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      placement.addMember(Principal.ofReplica(group, index), replicaHosts.get(index), List.of());
    }
    if (!config.listLedgerShards().isEmpty()) {
      Principal shard = Principal.ofConsumer(GroupAdditions.selectConsumerIndex(config));
      placement.addMember(shard, shardHost, List.of(group));
      if (IntStream.range(0, group)
          .anyMatch(other -> GroupAssignments.listShards(config, other).size() > 1)) {
        placement.addMember(Principal.ofConsumer(shard.index() + 1), standbyHost, List.of(group));
      }
    }
    for (var member : placement.members.entrySet()) {
      member.setValue(
          member.getValue().withSite(placement.findSite(member.getValue().host(), sites)));
    }
    return placement.members;
  }

  private List<String> sortByLoad(List<String> hosts) {
    Map<String, Long> counts =
        hosts.stream()
            .distinct()
            .collect(Collectors.toMap(host -> host, host -> streamMembers(host).count()));
    return hosts.stream()
        .sorted(Comparator.comparingLong(host -> counts.getOrDefault(host, 0L)))
        .toList();
  }

  private void addMember(Principal principal, String host, List<Integer> groups) {
    Set<Integer> assignedPorts =
        streamMembers(host)
            .flatMap(member -> Stream.of(member.port(), member.metricsPort()))
            .collect(Collectors.toSet());
    int[] ports =
        IntStream.rangeClosed(basePort == 0 ? findLowestPort() : basePort, FreePorts.MAX_PORT)
            .filter(port -> !assignedPorts.contains(port))
            .filter(port -> !host.equals(ClusterLayout.LOOPBACK_HOST) || FreePorts.isFree(port))
            .limit(PORTS_PER_MEMBER)
            .toArray();
    if (ports.length < PORTS_PER_MEMBER) {
      throw new ConfigException("host " + host + " has too few ports; pass a lower --base-port");
    }
    // The cluster file's checks compare hosts by their spelling.
    String spelling = streamMembers(host).map(Member::host).findFirst().orElse(host);
    members.put(
        principal, new Member(ByteString.EMPTY, spelling, ports[0], ports[1], Set.of(), groups));
  }

  private HostList addRecordedSites(HostList hosts) {
    Map<String, String> sites = new HashMap<>();
    Stream.concat(hosts.replicaHosts().stream(), hosts.ledgerHosts().stream())
        .forEach(host -> sites.put(host, findSite(host, hosts.sites())));
    return new HostList(hosts.replicaHosts(), hosts.coordinatorHosts(), hosts.ledgerHosts(), sites);
  }

  /** A host keeps the site of its other members unless the host list names one. */
  private String findSite(String host, Map<String, String> listedSites) {
    return Stream.concat(
            listedSites.entrySet().stream()
                .filter(listed -> HostNames.isSameHost(listed.getKey(), host))
                .map(Map.Entry::getValue),
            streamMembers(host).map(Member::site))
        .findFirst()
        .orElse(Sites.UNKNOWN);
  }

  private int findLowestPort() {
    return config.members().values().stream()
        .mapToInt(Member::port)
        .filter(port -> port != 0)
        .min()
        .orElseThrow();
  }

  private Stream<Member> streamMembers(String host) {
    return Stream.concat(config.members().values().stream(), members.values().stream())
        .filter(member -> HostNames.isSameHost(member.host(), host));
  }
}
