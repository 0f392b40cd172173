package dev.fenceline.testkit.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Chooses the zones of each branch of the port mix. The first zone is the decision's home. */
final class SpanSampler {
  private static final double MULTI_ZONE_SHARE = 0.5;

  private final Topology topology;
  private final PortMix.@Nullable Span span;
  private final SplittableRandom random;
  private final double multiTerminalShare;

  SpanSampler(Topology topology, PortMix.@Nullable Span span, SplittableRandom random) {
    this.topology = topology;
    this.span = span;
    this.random = random;
    multiTerminalShare =
        topology.getTerminalCount() == 1
            ? 0
            : (span == null ? PortMix.Span.DEFAULTS : span).multiTerminalShare();
  }

  /** Returns whether every branch of the next decision uses several terminals. */
  boolean sampleMultiTerminal() {
    return multiTerminalShare > 0 && random.nextDouble() < multiTerminalShare;
  }

  List<Zone> sampleZones(Zone home, boolean isMultiTerminal) {
    return span == null
        ? sampleByZone(home, isMultiTerminal)
        : sampleByGroup(span, home, isMultiTerminal);
  }

  private List<Zone> sampleByZone(Zone home, boolean isMultiTerminal) {
    if (isMultiTerminal) {
      return List.of(home, topology.getTransferZone(home.terminalIndex));
    }
    if (random.nextDouble() >= MULTI_ZONE_SHARE) {
      return List.of(home);
    }
    int otherCount = Zone.COUNT_PER_TERMINAL - 1;
    int secondOffset = random.nextInt(otherCount);
    Zone second = topology.getZone(home.terminalIndex, home.index + 1 + secondOffset);
    if (random.nextBoolean()) {
      return List.of(home, second);
    }
    int thirdOffset = (secondOffset + random.nextInt(1, otherCount)) % otherCount;
    return List.of(
        home, second, topology.getZone(home.terminalIndex, home.index + 1 + thirdOffset));
  }

  /** Takes groups from the home's terminal, and from the following ones if it has too few. */
  private List<Zone> sampleByGroup(PortMix.Span span, Zone home, boolean isMultiTerminal) {
    if (!isMultiTerminal && random.nextDouble(multiTerminalShare, 1) >= span.multiGroupShare()) {
      return List.of(home);
    }
    List<Zone> zones = new ArrayList<>(List.of(home));
    for (int offset = 1; isMultiTerminal && offset < span.terminalCount(); offset++) {
      zones.add(sampleZone(home.terminalIndex + offset, zones));
    }
    int groupCount = random.nextInt(span.minGroupCount(), span.maxGroupCount() + 1);
    for (int offset = 0; zones.size() < groupCount && offset < topology.getTerminalCount(); ) {
      Zone zone = sampleZone(home.terminalIndex + offset, zones);
      if (containsGroup(zones, zone.group)) {
        offset++;
      } else {
        zones.add(zone);
      }
    }
    return zones;
  }

  /** Returns a zone of {@code terminal}: if it has one, in a group that {@code zones} lacks. */
  private Zone sampleZone(int terminal, List<Zone> zones) {
    int terminalIndex = terminal % topology.getTerminalCount();
    Zone zone = topology.getZone(terminalIndex, random.nextInt(Zone.COUNT_PER_TERMINAL));
    for (int count = 1;
        count < Zone.COUNT_PER_TERMINAL && containsGroup(zones, zone.group);
        count++) {
      zone = topology.getZone(terminalIndex, zone.index + 1);
    }
    return zone;
  }

  private static boolean containsGroup(List<Zone> zones, int group) {
    for (Zone zone : zones) {
      if (zone.group == group) {
        return true;
      }
    }
    return false;
  }
}
