package dev.fenceline.testkit.simulation;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import dev.fenceline.testkit.byzantine.FaultyCoordinator;
import dev.fenceline.testkit.simulation.world.NetworkProfile;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The fixed properties of one simulated cluster. Zone {@code T01/z-G} is in group G.
 *
 * @param faultyCoordinator the behaviors of the last coordinator; empty if it is honest
 * @param maxSyncNanos the upper bound of a log sync's usual duration
 */
public record ClusterPlan(
    int groupCount,
    int coordinatorCount,
    Map<Setting, Long> settings,
    NetworkProfile network,
    long maxSyncNanos,
    Map<Principal, FaultyBehavior> liars,
    Set<FaultyCoordinator.Behavior> faultyCoordinator,
    ProtocolVersion initialVersion) {
  public static final String TERMINAL = "T01";

  /** Creates the plan of a cluster that starts with the latest protocol version. */
  public ClusterPlan(
      int groupCount,
      int coordinatorCount,
      Map<Setting, Long> settings,
      NetworkProfile network,
      long maxSyncNanos,
      Map<Principal, FaultyBehavior> liars,
      Set<FaultyCoordinator.Behavior> faultyCoordinator) {
    this(
        groupCount,
        coordinatorCount,
        settings,
        network,
        maxSyncNanos,
        liars,
        faultyCoordinator,
        ProtocolVersion.LATEST);
  }

  /** Returns a plan with default settings and no liars. */
  public static ClusterPlan createDefault(int groupCount) {
    return new ClusterPlan(
        groupCount, 3, Map.of(), NetworkProfile.DEFAULT, 500_000, Map.of(), Set.of());
  }

  public ClusterPlan withSetting(Setting setting, long value) {
    Map<Setting, Long> changed = new TreeMap<>(settings);
    changed.put(setting, value);
    return new ClusterPlan(
        groupCount,
        coordinatorCount,
        changed,
        network,
        maxSyncNanos,
        liars,
        faultyCoordinator,
        initialVersion);
  }

  public ClusterPlan withLiar(Principal replica, FaultyBehavior behavior) {
    Map<Principal, FaultyBehavior> changed = new LinkedHashMap<>(liars);
    changed.put(replica, behavior);
    return new ClusterPlan(
        groupCount,
        coordinatorCount,
        settings,
        network,
        maxSyncNanos,
        changed,
        faultyCoordinator,
        initialVersion);
  }

  public ClusterPlan withInitialVersion(ProtocolVersion version) {
    return new ClusterPlan(
        groupCount,
        coordinatorCount,
        settings,
        network,
        maxSyncNanos,
        liars,
        faultyCoordinator,
        version);
  }

  public static String getZone(int group) {
    return TERMINAL + "/z-" + group;
  }

  boolean hasShortRetention() {
    return settings.containsKey(Setting.RETENTION_SECONDS);
  }

  public boolean isFaultyCoordinator(int index) {
    return !faultyCoordinator.isEmpty() && index == coordinatorCount - 1;
  }

  ClusterConfig createConfig(int consumerCount) {
    List<Integer> groups = IntStream.range(0, groupCount).boxed().toList();
    Map<Principal, ClusterConfig.Member> members = new LinkedHashMap<>();
    Map<String, Integer> zones = new HashMap<>();
    for (int group : groups) {
      zones.put("z-" + group, group);
      for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
        addMember(members, Principal.ofReplica(group, index), Set.of(), List.of());
      }
    }
    for (int index = 0; index < coordinatorCount; index++) {
      addMember(members, Principal.ofCoordinator(index), Set.of(TERMINAL), List.of());
    }
    for (int index = 0; index < consumerCount; index++) {
      addMember(members, Principal.ofConsumer(index), Set.of(), groups);
    }
    if (consumerCount > 1) {
      // The others are executors, which would skip the commands that an application has passed.
      members.computeIfPresent(
          Principal.ofConsumer(0), (_, shard) -> shard.withAddress("simulated", 1, 0));
    }
    addMember(members, Principal.OPERATOR, Set.of(), List.of());
    settings.forEach(Setting::checkValue);
    return new ClusterConfig(
        ByteString.copyFromUtf8("simulated-system"),
        "",
        groupCount,
        members,
        Map.of(TERMINAL, new ClusterConfig.Terminal(groups, zones)),
        settings,
        MembershipLog.createEmpty(initialVersion));
  }

  /** Simulated signatures use no keys, so a member's name stands for its key. */
  static void addMember(
      Map<Principal, ClusterConfig.Member> members,
      Principal principal,
      Set<String> terminals,
      List<Integer> groups) {
    members.put(
        principal,
        new ClusterConfig.Member(
            ByteString.copyFromUtf8(principal.toString()), "simulated", 0, 0, terminals, groups));
  }
}
