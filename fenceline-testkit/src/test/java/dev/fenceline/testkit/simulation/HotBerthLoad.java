package dev.fenceline.testkit.simulation;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.testkit.simulation.world.NetworkProfile;
import dev.fenceline.testkit.workload.PortMix;
import dev.fenceline.testkit.workload.ProfileOptions;
import dev.fenceline.testkit.workload.RateSchedule;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The hot-berth profile on terminals of 4 groups and one coordinator each. Group 0 has the berth,
 * so it shares decisions with every group, but a terminal with only 3.
 */
final class HotBerthLoad {
  static final int GROUPS_PER_TERMINAL = 4;
  private static final int ZONES_PER_TERMINAL = 8;

  final SimulatedCluster cluster;

  private final ProfileLoad load;

  HotBerthLoad(int terminalCount, long seed) {
    var network = new NetworkProfile(700_000, 200_000, 1, 30_000_000_000L, 1 << 16);
    var plan =
        new ClusterPlan(
            terminalCount * GROUPS_PER_TERMINAL,
            terminalCount,
            Map.of(),
            network,
            700_000,
            Map.of(),
            Set.of());
    cluster = new SimulatedCluster(plan, divideTerminals(plan.createConfig(1)), seed, null);
    load = new ProfileLoad(cluster);
    cluster.runFor(Duration.ofSeconds(1));
  }

  /** Returns the number of decisions that were refused, or have no certificate. */
  int getFailureCount() {
    return load.refusedCount + load.failedCount;
  }

  /** Schedules {@code hotBranchRate} bids a second. */
  void scheduleDecisions(int hotBranchRate, int seconds) {
    var profile =
        new ProfileOptions(
            0,
            seconds,
            1,
            RateSchedule.STEADY,
            new ProfileOptions.MillisRange(100, 500),
            Map.of(ProfileOptions.Component.HOT_BERTH, (double) hotBranchRate),
            ProfileOptions.HotBerthRole.MIXED,
            0,
            0,
            PortMix.DEFAULTS);
    load.scheduleDecisions(profile, "hot");
  }

  private static ClusterConfig divideTerminals(ClusterConfig config) {
    Map<String, ClusterConfig.Terminal> terminals = new TreeMap<>();
    for (int first = 0; first < config.groupCount(); first += GROUPS_PER_TERMINAL) {
      Map<String, Integer> zones = new HashMap<>();
      for (int zone = 0; zone < ZONES_PER_TERMINAL; zone++) {
        zones.put("quay-" + (zone + 1), first + zone % GROUPS_PER_TERMINAL);
      }
      List<Integer> groups = IntStream.range(first, first + GROUPS_PER_TERMINAL).boxed().toList();
      terminals.put(
          "T%02d".formatted(terminals.size() + 1), new ClusterConfig.Terminal(groups, zones));
    }
    Map<Principal, ClusterConfig.Member> members = new LinkedHashMap<>(config.members());
    for (Principal coordinator : config.getPrincipals(Principal.Role.COORDINATOR)) {
      ClusterPlan.addMember(members, coordinator, terminals.keySet(), List.of());
    }
    return new ClusterConfig(
        config.clusterId(),
        "",
        config.groupCount(),
        members,
        terminals,
        config.settings(),
        config.log());
  }
}
