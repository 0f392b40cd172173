package dev.fenceline.testkit.workload;

import dev.fenceline.protocol.config.ClusterConfig;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Divides the terminals among coordinators. Coordinator c of C has the interval [c, c + 1) * T / C
 * of the T terminals, so adjacent coordinators may share one.
 */
final class Topology {
  private final List<String> terminals;
  private final Zone[][] zones;
  private final double[] loadWeights;

  Topology(ClusterConfig config, PortMix mix) {
    terminals =
        config.terminals().keySet().stream()
            .sorted(
                Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
            .toList();
    int zoneCount = terminals.size() * Zone.COUNT_PER_TERMINAL;
    var distributions =
        Zone.Distributions.createForResources(
            mix.resourceCount() == null
                ? Zone.DEFAULT_RESOURCE_COUNT
                : mix.resourceCount() / zoneCount);
    double[] weights =
        IntStream.rangeClosed(1, terminals.size())
            .mapToDouble(rank -> StrictMath.pow(rank, -mix.terminalSkew()))
            .toArray();
    double meanWeight = Arrays.stream(weights).average().orElseThrow();
    loadWeights = Arrays.stream(weights).map(weight -> weight / meanWeight).toArray();
    zones = new Zone[terminals.size()][Zone.COUNT_PER_TERMINAL];
    for (int terminal = 0; terminal < zones.length; terminal++) {
      for (int zone = 0; zone < Zone.COUNT_PER_TERMINAL; zone++) {
        zones[terminal][zone] =
            new Zone(config, terminals.get(terminal), terminal, zone, distributions);
      }
    }
  }

  int getTerminalCount() {
    return zones.length;
  }

  String getTerminalName(int terminal) {
    return terminals.get(terminal);
  }

  /** Returns the load of {@code terminal}, relative to the mean over all terminals. */
  double getLoadWeight(int terminal) {
    return loadWeights[terminal];
  }

  Zone getZone(int terminal, int zone) {
    return zones[terminal][zone % Zone.COUNT_PER_TERMINAL];
  }

  Zone sampleHomeZone(int coordinator, int coordinatorCount, SplittableRandom random) {
    int terminal = (coordinator * zones.length + random.nextInt(zones.length)) / coordinatorCount;
    return zones[terminal][random.nextInt(Zone.COUNT_PER_TERMINAL)];
  }

  /** Returns the share of a terminal's decisions that {@code coordinator} makes. */
  double getShare(int coordinator, int coordinatorCount, int terminal) {
    int start = Math.max(coordinator * zones.length, terminal * coordinatorCount);
    int end = Math.min((coordinator + 1) * zones.length, (terminal + 1) * coordinatorCount);
    return (double) Math.max(0, end - start) / coordinatorCount;
  }

  /** Returns the one zone of another terminal that the decisions of {@code terminal} use. */
  Zone getTransferZone(int terminal) {
    return zones[(terminal + 1) % zones.length][Zone.COUNT_PER_TERMINAL - 1];
  }
}
