package dev.fenceline.protocol.config;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig.Member;
import dev.fenceline.protocol.config.ClusterConfig.Terminal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The members and terminals of a new cluster, before it has keys.
 *
 * @param members every member, each with an empty public key
 */
public record ClusterLayout(
    int groupCount, Map<Principal, Member> members, Map<String, Terminal> terminals) {
  public static final String LOOPBACK_HOST = "127.0.0.1";
  private static final int MAX_APPLICATION_CONSUMERS = 16;

  /**
   * The size of a new cluster.
   *
   * @param hasWholeTerminals whether each terminal is in a single group
   */
  public record Size(
      int groupCount,
      int terminalCount,
      int coordinatorCount,
      int consumerCount,
      boolean hasWholeTerminals) {
    public Size {
      checkRange("groups", groupCount, 1, ClusterFileReader.MAX_INDEX + 1);
      checkRange("terminals", terminalCount, 1, 9_999);
      checkRange("coordinators", coordinatorCount, 1, ClusterFileReader.MAX_INDEX + 1);
      checkRange("consumers", consumerCount, 0, groupCount);
      if (hasWholeTerminals && groupCount > terminalCount) {
        throw new IllegalArgumentException(
            "groups="
                + groupCount
                + " exceeds terminals="
                + terminalCount
                + ", so a group would have no terminal");
      }
    }

    public Size(int groupCount, int terminalCount, int coordinatorCount, int consumerCount) {
      this(groupCount, terminalCount, coordinatorCount, consumerCount, false);
    }

    /** Returns the number of ports that the cluster needs on a single host. */
    public int getLocalPortCount() {
      return 2 * (groupCount * Quorums.GROUP_SIZE + consumerCount) + 1;
    }
  }

  /** Puts every member on loopback. */
  public static ClusterLayout createLocal(
      int groupCount, int terminalCount, int coordinatorCount, int consumerCount, int basePort) {
    return create(
        new Size(groupCount, terminalCount, coordinatorCount, consumerCount),
        basePort,
        principal -> LOOPBACK_HOST);
  }

  /**
   * Numbers each host's ports from {@code basePort}, grants every terminal to every coordinator,
   * and gives the first coordinator of each host a gateway port.
   */
  public static ClusterLayout create(Size size, int basePort, Function<Principal, String> getHost) {
    checkRange("base port", basePort, 1, ClusterFileReader.MAX_PORT);
    Map<String, Terminal> terminals = assignTerminals(size);
    Map<Principal, Member> members = new LinkedHashMap<>();
    var ports = new PortAllocator(basePort);
    for (int group = 0; group < size.groupCount(); group++) {
      for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
        Principal replica = Principal.ofReplica(group, index);
        members.put(replica, createServer(getHost.apply(replica), ports, List.of()));
      }
    }
    for (int index = 0; index < size.consumerCount(); index++) {
      Principal consumer = Principal.ofConsumer(index);
      members.put(
          consumer,
          createServer(
              getHost.apply(consumer),
              ports,
              getShare(index, size.consumerCount(), size.groupCount())));
    }
    Set<String> gatewayHosts = new HashSet<>();
    for (int index = 0; index < size.coordinatorCount(); index++) {
      Principal coordinator = Principal.ofCoordinator(index);
      String host = getHost.apply(coordinator);
      int gatewayPort = gatewayHosts.add(host) ? ports.allocatePort(host) : 0;
      members.put(
          coordinator,
          new Member(ByteString.EMPTY, host, gatewayPort, 0, terminals.keySet(), List.of()));
    }
    members.put(Principal.OPERATOR, new Member(ByteString.EMPTY, "", 0, 0, Set.of(), List.of()));
    return new ClusterLayout(size.groupCount(), members, terminals);
  }

  /** Returns a layout in which {@code coordinator} may act only on {@code grantedTerminals}. */
  public ClusterLayout withGrants(Principal coordinator, List<String> grantedTerminals) {
    Member member = members.get(coordinator);
    if (member == null) {
      throw new IllegalArgumentException(coordinator + " is not in the cluster");
    }
    for (String terminal : grantedTerminals) {
      if (!terminals.containsKey(terminal)) {
        throw new IllegalArgumentException("unknown terminal " + Names.quote(terminal));
      }
    }
    Map<Principal, Member> newMembers = new LinkedHashMap<>(members);
    newMembers.put(
        coordinator,
        new Member(
            member.publicKey(),
            member.host(),
            member.port(),
            0,
            new LinkedHashSet<>(grantedTerminals),
            List.of()));
    return new ClusterLayout(groupCount, newMembers, terminals);
  }

  /** Returns a layout in which each member has the site of its host. */
  public ClusterLayout withSites(Function<String, String> getSite) {
    Map<Principal, Member> newMembers = new LinkedHashMap<>(members);
    newMembers.replaceAll((principal, member) -> member.withSite(getSite.apply(member.host())));
    return new ClusterLayout(groupCount, newMembers, terminals);
  }

  /** Adds consumers of every group that have no port, round-robin on the coordinators' hosts. */
  public ClusterLayout withApplicationConsumers(int firstIndex, int count) {
    checkRange("application consumers", count, 0, MAX_APPLICATION_CONSUMERS);
    List<String> hosts =
        members.entrySet().stream()
            .filter(entry -> entry.getKey().role() == Principal.Role.COORDINATOR)
            .sorted(Comparator.comparingInt(entry -> entry.getKey().index()))
            .map(entry -> entry.getValue().host())
            .distinct()
            .toList();
    Map<Principal, Member> newMembers = new LinkedHashMap<>(members);
    for (int index = firstIndex; index < firstIndex + count; index++) {
      String host = hosts.get((index - firstIndex) % hosts.size());
      newMembers.put(
          Principal.ofConsumer(index),
          new Member(ByteString.EMPTY, host, 0, 0, Set.of(), getShare(0, 1, groupCount)));
    }
    return new ClusterLayout(groupCount, newMembers, terminals);
  }

  /**
   * Adds a standby for each ledger shard, numbered after the other consumers.
   *
   * @param getHost returns the standby's host for a shard
   */
  public ClusterLayout withLedgerStandbys(int basePort, Function<Principal, String> getHost) {
    var ports = new PortAllocator(basePort);
    members.values().forEach(ports::reservePorts);
    List<Principal> consumers =
        members.keySet().stream()
            .filter(member -> member.role() == Principal.Role.CONSUMER)
            .toList();
    Map<Principal, Member> newMembers = new LinkedHashMap<>(members);
    int index = consumers.size();
    for (Principal consumer : consumers) {
      Member shard = Objects.requireNonNull(members.get(consumer));
      if (shard.port() != 0) {
        newMembers.put(
            Principal.ofConsumer(index++),
            createServer(getHost.apply(consumer), ports, shard.consumedGroups()));
      }
    }
    return new ClusterLayout(groupCount, newMembers, terminals);
  }

  /**
   * Gives terminals single groups, disjoint ranges of groups, or pairs if there are too few for
   * ranges.
   */
  public static Map<String, Terminal> assignTerminals(Size size) {
    int groupCount = size.groupCount();
    int terminalCount = size.terminalCount();
    Map<String, Terminal> terminals = new LinkedHashMap<>();
    for (int index = 0; index < terminalCount; index++) {
      int firstGroup =
          groupCount <= terminalCount ? index % groupCount : index * groupCount / terminalCount;
      List<Integer> groups =
          size.hasWholeTerminals()
              ? List.of(index * groupCount / terminalCount)
              : groupCount >= 2 * terminalCount
                  ? getShare(index, terminalCount, groupCount)
                  : IntStream.of(firstGroup, (firstGroup + 1) % groupCount)
                      .distinct()
                      .boxed()
                      .toList();
      terminals.put(String.format(Locale.ROOT, "T%02d", index + 1), new Terminal(groups, Map.of()));
    }
    return terminals;
  }

  /** Shares differ by at most one group, and the first is among the larger ones. */
  private static List<Integer> getShare(int index, int shareCount, int groupCount) {
    int roundedUp = index * groupCount + shareCount - 1;
    return IntStream.range(roundedUp / shareCount, (roundedUp + groupCount) / shareCount)
        .boxed()
        .toList();
  }

  private static Member createServer(
      String host, PortAllocator ports, List<Integer> consumedGroups) {
    return new Member(
        ByteString.EMPTY,
        host,
        ports.allocatePort(host),
        ports.allocatePort(host),
        Set.of(),
        consumedGroups);
  }

  private static void checkRange(String name, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          name + "=" + value + " is outside the range " + minimum + " to " + maximum);
    }
  }

  private static final class PortAllocator {
    private final int basePort;
    private final Map<String, Integer> portCounts = new HashMap<>();

    PortAllocator(int basePort) {
      this.basePort = basePort;
    }

    void reservePorts(Member member) {
      int lastPort = Math.max(member.port(), member.metricsPort());
      portCounts.merge(member.host(), Math.max(0, lastPort - basePort + 1), Math::max);
    }

    int allocatePort(String host) {
      int port = basePort + portCounts.merge(host, 1, Integer::sum) - 1;
      if (port > ClusterFileReader.MAX_PORT) {
        throw new IllegalArgumentException(
            "base port=" + basePort + " leaves too few ports for the members on " + host);
      }
      return port;
    }
  }
}
