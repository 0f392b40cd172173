package dev.fenceline.client.internal.query;

import dev.fenceline.client.FencelineException;
import dev.fenceline.client.ResourceSelection;
import dev.fenceline.client.internal.decision.BranchEncoder;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.wire.ScanSelection;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The part of a selection that one {@link ScanQuery} can name. */
record ScanSegment(int group, ScanSelection selection) {
  /** Returns the segments of {@code selection}, which are the same in every client of a member. */
  static List<ScanSegment> splitSelection(
      ResourceSelection selection,
      ClusterConfig config,
      ShardMap shardMap,
      Principal reader,
      BranchEncoder encoder) {
    return selection instanceof ResourceSelection.Resources named
        ? splitResources(named.resources(), shardMap, encoder)
        : splitPrefix(
            ((ResourceSelection.Prefix) selection).prefix(), config, shardMap, reader, encoder);
  }

  /** Returns whether a new terminal or grant can add segments to {@code selection}. */
  static boolean dependsOnMembership(ResourceSelection selection) {
    return selection instanceof ResourceSelection.Prefix prefix && !prefix.prefix().contains("/");
  }

  private static List<ScanSegment> splitResources(
      List<String> resources, ShardMap shardMap, BranchEncoder encoder) {
    Map<Integer, Set<byte[]>> namesByGroup = new TreeMap<>();
    for (String resource : resources) {
      namesByGroup
          .computeIfAbsent(
              encoder.routeRead(resource, shardMap), group -> new TreeSet<>(Names.SCAN_ORDER))
          .add(resource.getBytes(StandardCharsets.UTF_8));
    }
    List<ScanSegment> segments = new ArrayList<>();
    namesByGroup.forEach(
        (group, names) -> {
          for (Iterator<byte[]> rest = names.iterator(); rest.hasNext(); ) {
            ScanSelection.Builder selection = ScanSelection.newBuilder();
            while (rest.hasNext() && selection.getResourcesCount() < Limits.MAX_SCAN_RESOURCES) {
              selection.addResources(new String(rest.next(), StandardCharsets.UTF_8));
            }
            segments.add(new ScanSegment(group, selection.build()));
          }
        });
    return segments;
  }

  private static List<ScanSegment> splitPrefix(
      String prefix,
      ClusterConfig config,
      ShardMap shardMap,
      Principal reader,
      BranchEncoder encoder) {
    if (prefix.contains("/")) {
      int zoneGroup = encoder.routeRead(prefix, shardMap);
      return prefix.indexOf('/') == prefix.lastIndexOf('/')
          ? splitTerminal(prefix, shardMap)
          : List.of(createSegment(zoneGroup, prefix));
    }
    List<String> terminals =
        config.terminals().keySet().stream().filter(name -> name.startsWith(prefix)).toList();
    if (terminals.isEmpty()) {
      throw new IllegalArgumentException("no terminal starts with prefix " + Names.quote(prefix));
    }
    List<ScanSegment> segments = new ArrayList<>();
    for (String terminal : new TreeSet<>(terminals)) {
      if (reader.role() != Principal.Role.COORDINATOR || config.isGranted(reader, terminal)) {
        segments.addAll(splitTerminal(terminal + "/", shardMap));
      }
    }
    if (segments.isEmpty()) {
      throw new FencelineException(
          FencelineException.Code.PERMISSION_DENIED,
          reader + " has no grant for a terminal with prefix " + Names.quote(prefix));
    }
    return segments;
  }

  private static List<ScanSegment> splitTerminal(String prefix, ShardMap shardMap) {
    return shardMap.listGroups(Names.getTerminal(prefix)).stream()
        .map(group -> createSegment(group, prefix))
        .toList();
  }

  private static ScanSegment createSegment(int group, String prefix) {
    return new ScanSegment(group, ScanSelection.newBuilder().setPrefix(prefix).build());
  }
}
