package dev.fenceline.protocol.config;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.wire.ZoneSeal;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The immutable content of a cluster file.
 *
 * @param clusterId 16 random bytes that every signature covers
 * @param certificateAuthority the PEM certificate that issued every member's TLS certificate
 * @param log the changes that have led to {@code members} and {@code terminals}
 */
public record ClusterConfig(
    ByteString clusterId,
    String certificateAuthority,
    int groupCount,
    Map<Principal, Member> members,
    Map<String, Terminal> terminals,
    Map<Setting, Long> settings,
    MembershipLog log) {

  /** Creates the configuration of a new cluster, which has no changes. */
  public ClusterConfig(
      ByteString clusterId,
      String certificateAuthority,
      int groupCount,
      Map<Principal, Member> members,
      Map<String, Terminal> terminals,
      Map<Setting, Long> settings) {
    this(
        clusterId,
        certificateAuthority,
        groupCount,
        members,
        terminals,
        settings,
        MembershipLog.createEmpty(ProtocolVersion.LATEST));
  }

  /**
   * One principal's public data.
   *
   * @param publicKey the raw 32-byte Ed25519 key
   * @param port the protocol port of a replica or consumer, the gateway port of a coordinator, or 0
   * @param metricsPort the HTTP port for metrics and health checks, otherwise 0
   * @param grantedTerminals the terminals on which a coordinator may act
   * @param consumedGroups the groups that a consumer streams, and whose pruning waits for it
   * @param retiredPublicKeys the operator's earlier keys, which verify only accepted restores
   * @param site the set of hosts that can fail together with {@code host}, or empty if unknown
   */
  public record Member(
      ByteString publicKey,
      String host,
      int port,
      int metricsPort,
      Set<String> grantedTerminals,
      List<Integer> consumedGroups,
      List<ByteString> retiredPublicKeys,
      String site) {
    public Member(
        ByteString publicKey,
        String host,
        int port,
        int metricsPort,
        Set<String> grantedTerminals,
        List<Integer> consumedGroups) {
      this(publicKey, host, port, metricsPort, grantedTerminals, consumedGroups, List.of(), "");
    }

    public Member withPublicKey(ByteString newKey) {
      return new Member(
          newKey,
          host,
          port,
          metricsPort,
          grantedTerminals,
          consumedGroups,
          retiredPublicKeys,
          site);
    }

    public Member withAddress(String newHost, int newPort, int newMetricsPort) {
      return new Member(
          publicKey,
          newHost,
          newPort,
          newMetricsPort,
          grantedTerminals,
          consumedGroups,
          retiredPublicKeys,
          site);
    }

    public Member withSite(String newSite) {
      return new Member(
          publicKey,
          host,
          port,
          metricsPort,
          grantedTerminals,
          consumedGroups,
          retiredPublicKeys,
          newSite);
    }

    public Member withAccess(Set<String> terminals, List<Integer> groups) {
      return new Member(
          publicKey, host, port, metricsPort, terminals, groups, retiredPublicKeys, site);
    }
  }

  /** The groups that hold a terminal's zones, and the zones that are assigned explicitly. */
  public record Terminal(List<Integer> groups, Map<String, Integer> zoneOverrides) {}

  public long getSetting(Setting setting) {
    Long value = settings.get(setting);
    return value == null ? setting.getDefaultValue() : value;
  }

  /** Throws {@link IllegalArgumentException} if {@code principal} is not a member. */
  public Member getMember(Principal principal) {
    Member member = members.get(principal);
    if (member == null) {
      throw new IllegalArgumentException(principal + " is not in the cluster file");
    }
    return member;
  }

  /** Returns the number of replicas that have the host of {@code principal}. */
  public long countHostReplicas(Principal principal) {
    String host = getMember(principal).host();
    return getPrincipals(Principal.Role.REPLICA).stream()
        .filter(replica -> getMember(replica).host().equals(host))
        .count();
  }

  /** Returns a copy in which {@code principals} are on {@code host}, with their ports unchanged. */
  public ClusterConfig moveMembers(List<Principal> principals, String host) {
    Map<Principal, Member> movedMembers = new LinkedHashMap<>(members);
    for (Principal principal : principals) {
      Member member = getMember(principal);
      movedMembers.put(principal, member.withAddress(host, member.port(), member.metricsPort()));
    }
    return withMembers(movedMembers);
  }

  public ClusterConfig withMembers(Map<Principal, Member> newMembers) {
    return new ClusterConfig(
        clusterId, certificateAuthority, groupCount, newMembers, terminals, settings, log);
  }

  ClusterConfig withSettings(Map<Setting, Long> newSettings) {
    return new ClusterConfig(
        clusterId, certificateAuthority, groupCount, members, terminals, newSettings, log);
  }

  /** Returns this configuration for a cluster that was created with {@code version}. */
  public ClusterConfig withInitialProtocolVersion(ProtocolVersion version) {
    return new ClusterConfig(
        clusterId,
        certificateAuthority,
        groupCount,
        members,
        terminals,
        settings,
        MembershipLog.createEmpty(version).appendChanges(log.listChangesAfter(0)));
  }

  /** Returns the version of what a process with this configuration may send, accept and store. */
  public ProtocolVersion getProtocolVersion() {
    return log.getProtocolVersion();
  }

  public int getGeneration() {
    return log.getGeneration();
  }

  /** Returns the number of groups that {@code cluster init} created. */
  public int getOriginalGroupCount() {
    return groupCount - log.getAddedGroupCount();
  }

  /** Returns the number of groups that can hold zones: all, or all but an unfinished addition. */
  public int getActiveGroupCount() {
    return getOriginalGroupCount() + log.getActivatedGroupCount();
  }

  /**
   * Returns the modulus by which a commit timestamp is congruent to the group that issues it.
   * Doubling only narrows a group's residue class, so the groups need not switch simultaneously.
   */
  public int getTimestampModulus() {
    int modulus = getOriginalGroupCount();
    while (modulus < groupCount) {
      modulus *= 2;
    }
    return modulus;
  }

  /** Returns the current key of {@code principal}, or no bytes if it is not a member. */
  public ByteString getPublicKey(Principal principal) {
    Member member = members.get(principal);
    return member == null ? ByteString.EMPTY : member.publicKey();
  }

  /** Returns the key with which {@code replica} signs in {@code epoch}, or no bytes. */
  public ByteString getReplicaKey(Principal replica, long epoch) {
    for (KeyReplacement replacement : log.listReplacementsAfter(replica.group(), epoch)) {
      if (replacement.replica().equals(replica)) {
        return replacement.retiredKey();
      }
    }
    return getPublicKey(replica);
  }

  /** Returns the members with {@code role}, ordered by group and index. */
  public List<Principal> getPrincipals(Principal.Role role) {
    return members.keySet().stream()
        .filter(principal -> principal.role() == role)
        .sorted(Comparator.comparingInt(Principal::encode))
        .toList();
  }

  /** Returns whether {@code principal} is a coordinator that may act on {@code terminal}. */
  public boolean isGranted(Principal principal, String terminal) {
    Member member = members.get(principal);
    return member != null
        && principal.role() == Principal.Role.COORDINATOR
        && member.grantedTerminals().contains(terminal);
  }

  /** Returns whether {@code principal} is a coordinator with every terminal that uses a group. */
  public boolean isGrantedGroup(Principal principal, int group) {
    return principal.role() == Principal.Role.COORDINATOR
        && streamTerminals(group).allMatch(terminal -> isGranted(principal, terminal));
  }

  /** Returns the consumers that have a port. The others are applications, which do not listen. */
  public List<Principal> listLedgerShards() {
    return getPrincipals(Principal.Role.CONSUMER).stream()
        .filter(consumer -> getMember(consumer).port() != 0)
        .toList();
  }

  public ShardMap getShardMap() {
    return new ShardMap(terminals, log.listZoneMoves());
  }

  /** See {@link ShardMap#getGroup}. */
  public int getGroup(String zoneOrResource) {
    return getShardMap().getGroup(zoneOrResource);
  }

  /**
   * Lists the groups that can have held a name at a commit timestamp: one, or the source and then
   * the target of an open move. A seal's timestamp separates the commits of the two.
   */
  public List<Integer> listOwnersAt(String zoneOrResource, long commitTimestamp) {
    ShardMap shardMap = getShardMap();
    for (ZoneMove move : shardMap.listMoves(zoneOrResource)) {
      ZoneSeal seal = log.findZoneSeal(move.id());
      if (move.state() == ZoneMove.State.OPEN) {
        return List.of(move.source(), move.target());
      } else if (seal != null && commitTimestamp <= seal.getTimestamp()) {
        return List.of(move.source());
      }
    }
    return List.of(shardMap.getGroup(zoneOrResource));
  }

  /** Returns whether {@code principal} is granted at least one terminal of {@code group}. */
  public boolean hasGrantInGroup(Principal principal, int group) {
    return streamTerminals(group).anyMatch(terminal -> isGranted(principal, terminal));
  }

  /** Returns the other groups that share a terminal with {@code group}. */
  public BitSet findNeighborGroups(int group) {
    BitSet neighbors = new BitSet();
    streamTerminals(group)
        .forEach(terminal -> getShardMap().listUsedGroups(terminal).forEach(neighbors::set));
    neighbors.clear(group);
    return neighbors;
  }

  /** Returns whether {@code group} has had a zone, or has been the target of a move. */
  public boolean isGroupUsed(int group) {
    return streamTerminals(group).findAny().isPresent();
  }

  private Stream<String> streamTerminals(int group) {
    ShardMap shardMap = getShardMap();
    return terminals.keySet().stream().filter(terminal -> shardMap.usesGroup(terminal, group));
  }
}
