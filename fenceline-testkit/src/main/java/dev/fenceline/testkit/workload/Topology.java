package dev.fenceline.testkit.workload;

import dev.fenceline.protocol.config.ClusterConfig;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Divides the terminals among coordinators. Coordinator c of C has the interval [c, c + 1) * T / C
 * of the T terminals, so every terminal gets the same load and adjacent coordinators may share one.
 */
final class Topology {
  private final List<String> terminals;
  private final Zone[][] zones;

  Topology(ClusterConfig config) {
    terminals =
        config.terminals().keySet().stream()
            .sorted(
                Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
            .toList();
    zones = new Zone[terminals.size()][Zone.COUNT_PER_TERMINAL];
    for (int terminal = 0; terminal < zones.length; terminal++) {
      for (int zone = 0; zone < Zone.COUNT_PER_TERMINAL; zone++) {
        zones[terminal][zone] = new Zone(terminals.get(terminal), terminal, zone);
      }
    }
  }

  int getTerminalCount() {
    return zones.length;
  }

  String getTerminalName(int terminal) {
    return terminals.get(terminal);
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
