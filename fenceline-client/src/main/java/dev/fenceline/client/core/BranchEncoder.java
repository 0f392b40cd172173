package dev.fenceline.client.core;

import dev.fenceline.client.Branch;
import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.DecisionKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Routes names to groups, checks grants and encodes branches, on the caller's thread. */
final class BranchEncoder {
  private static final int MAX_CACHED_ZONES = 1 << 16;

  private record Route(String resource, int group) {}

  /** A direct-mapped cache. Its entries are immutable, so threads share it without a lock. */
  private final @Nullable Route[] recentRoutes = new Route[1 << 14];

  private final ClusterConfig config;
  private final Principal principal;

  /** Holds only zones for which the principal has a grant. */
  private final Map<String, Integer> groupsByZone = new ConcurrentHashMap<>();

  BranchEncoder(ClusterConfig config, Principal principal) {
    this.config = config;
    this.principal = principal;
  }

  /** Validates the key of a decision that the principal acts on, and returns its home group. */
  int routeDecision(DecisionKey decision) {
    ParsedAttempt.checkDecision(config, decision);
    return routeZone(decision.getHome());
  }

  /** Returns the group of a zone or resource that the principal reads. */
  int routeRead(String zoneOrResource) {
    int group = config.getGroup(zoneOrResource);
    if (principal.role() == Principal.Role.COORDINATOR) {
      checkGrant(zoneOrResource);
    }
    return group;
  }

  EncodedBranch encodeBranch(DecisionKey decision, int homeGroup, Branch branch) {
    List<Effect> effects = List.copyOf(branch.effects());
    int[] groups = routeEffects(effects);
    List<EncodedBranch.Part> parts = new ArrayList<>(3);
    byte[] partIndexes = new byte[groups.length];
    List<Effect> partEffects = new ArrayList<>(groups.length);
    int groupCount = 1;
    for (int group = findNextGroup(groups, -1); group >= 0; group = findNextGroup(groups, group)) {
      partEffects.clear();
      for (int index = 0; index < groups.length; index++) {
        if (groups[index] == group) {
          partIndexes[index] = (byte) parts.size();
          partEffects.add(effects.get(index));
        }
      }
      parts.add(new EncodedBranch.Part(group, PartCodec.encodePart(partEffects)));
      groupCount += group == homeGroup ? 0 : 1;
    }
    if (groupCount > Limits.MAX_GROUPS_PER_ATTEMPT) {
      throw new IllegalArgumentException(
          "the branch and its home span %d groups; the limit is %d"
              .formatted(groupCount, Limits.MAX_GROUPS_PER_ATTEMPT));
    }
    return new EncodedBranch(decision, parts, partIndexes);
  }

  private int[] routeEffects(List<Effect> effects) {
    int[] groups = new int[effects.size()];
    for (int index = 0; index < groups.length; index++) {
      String resource = effects.get(index).resource();
      int slot = resource.hashCode() & (recentRoutes.length - 1);
      Route route = recentRoutes[slot];
      if (route == null || !route.resource().equals(resource)) {
        route = new Route(resource, routeZone(resource.substring(0, resource.lastIndexOf('/'))));
        recentRoutes[slot] = route;
      }
      groups[index] = route.group();
    }
    return groups;
  }

  /** Returns the lowest element of {@code groups} above {@code previous}, or -1. */
  private static int findNextGroup(int[] groups, int previous) {
    int next = -1;
    for (int group : groups) {
      if (group > previous && (next < 0 || group < next)) {
        next = group;
      }
    }
    return next;
  }

  private int routeZone(String zone) {
    Integer group = groupsByZone.get(zone);
    if (group == null) {
      group = config.getGroup(zone);
      checkGrant(zone);
      if (groupsByZone.size() >= MAX_CACHED_ZONES) {
        groupsByZone.clear();
      }
      groupsByZone.put(zone, group);
    }
    return group;
  }

  private void checkGrant(String zoneOrResource) {
    String terminal = Names.getTerminal(zoneOrResource);
    if (!config.isGranted(principal, terminal)) {
      throw new FencelineException(
          FencelineException.Code.PERMISSION_DENIED,
          "the cluster file does not grant terminal " + Names.quote(terminal) + " to " + principal);
    }
  }
}
