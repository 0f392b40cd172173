package dev.fenceline.client.internal.decision;

import dev.fenceline.client.Branch;
import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.AmbiguousNames;
import dev.fenceline.protocol.InputRules;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartWriter;
import dev.fenceline.protocol.wire.DecisionKey;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Routes names to groups, checks grants and encodes branches, on the caller's thread. */
public final class BranchEncoder {

  private static final class ZoneRoute {
    final byte[] zone;
    final int group;
    final ShardMap shardMap;

    ZoneRoute(byte[] zone, int group, ShardMap shardMap) {
      this.shardMap = shardMap;
      this.zone = zone;
      this.group = group;
    }
  }

  private static final ThreadLocal<PartSplitter> SPLITTER =
      ThreadLocal.withInitial(PartSplitter::new);

  /**
   * A direct-mapped cache of the zones with a grant. Its entries are immutable, so threads share it
   * without a lock.
   */
  private final @Nullable ZoneRoute[] recentZones = new ZoneRoute[1 << 12];

  private final Membership membership;
  private final Supplier<ShardMap> currentMap;
  private final Principal principal;

  /** {@code currentMap} returns another instance after each change of the configuration. */
  public BranchEncoder(Membership membership, Supplier<ShardMap> currentMap, Principal principal) {
    this.membership = membership;
    this.currentMap = currentMap;
    this.principal = principal;
  }

  /** Validates the key of a decision that the principal acts on, and returns its home group. */
  public int routeDecision(DecisionKey decision) {
    return routeDecision(decision, currentMap.get());
  }

  int routeDecision(DecisionKey decision, ShardMap shardMap) {
    checkDecision(decision);
    byte[] home = decision.getHome().getBytes(StandardCharsets.UTF_8);
    return routeZone(shardMap, home, home.length);
  }

  public void checkDecision(DecisionKey decision) {
    checkTerminalSpelling(decision.getHome());
    InputRules.throwIfPresent(InputRules.describeTime("date", decision.getDate()));
    ParsedAttempt.checkDecision(membership.getConfig(), decision);
  }

  /** Returns the group of a zone or resource that the principal reads. */
  public int routeRead(String zoneOrResource) {
    return routeRead(zoneOrResource, currentMap.get());
  }

  public int routeRead(String zoneOrResource, ShardMap shardMap) {
    checkTerminalSpelling(zoneOrResource);
    int group = shardMap.getGroup(zoneOrResource);
    if (principal.role() == Principal.Role.COORDINATOR) {
      checkGrant(zoneOrResource);
    }
    return group;
  }

  public int getGroupCount() {
    return membership.getConfig().groupCount();
  }

  /**
   * A branch that exceeds a limit only since a zone move may have committed before it. It is
   * encoded under an earlier map, so that its commit reads the outcome before it fails.
   */
  EncodedBranch encodeForCommit(DecisionKey decision, int homeGroup, Branch branch) {
    try {
      return encodeBranch(decision, homeGroup, branch);
    } catch (IllegalArgumentException failure) {
      ShardMap current = currentMap.get();
      for (int version = current.getVersion() - 1; version >= 0; version--) {
        ShardMap earlier = current.truncateTo(version);
        try {
          return encodeBranch(decision, earlier.getGroup(decision.getHome()), branch, earlier);
        } catch (IllegalArgumentException invalid) {
          // The branch cannot have committed under that version.
        }
      }
      throw failure;
    }
  }

  EncodedBranch encodeBranch(DecisionKey decision, int homeGroup, Branch branch) {
    return encodeBranch(decision, homeGroup, branch, currentMap.get());
  }

  private EncodedBranch encodeBranch(
      DecisionKey decision, int homeGroup, Branch branch, ShardMap shardMap) {
    // A compensation repeats stored names and times.
    boolean isNewInput = !decision.getIsCompensation();
    if (isNewInput) {
      InputRules.throwIfPresent(InputRules.describeDecision(decision));
    }
    PartSplitter splitter = SPLITTER.get();
    splitter.clear();
    byte[] partIndexes = new byte[branch.effects().size()];
    int effectIndex = 0;
    boolean hasAmbiguousCondition = false;
    boolean isUpgradePending = !membership.getConfig().getProtocolVersion().hasReplanningEffects();
    for (Effect effect : branch.effects()) {
      String feature = isUpgradePending ? InputRules.findVersion4Feature(effect) : null;
      if (feature != null) {
        throw FencelineException.createUpgradePending(feature, ProtocolVersion.V4);
      }
      if (isNewInput) {
        InputRules.checkEffect(effect, branch.effects());
        hasAmbiguousCondition |=
            InputRules.isAmbiguousRelease(effect) || InputRules.isAmbiguousExpectation(effect);
      }
      byte[] resource = effect.resource().getBytes(StandardCharsets.UTF_8);
      int zoneLength = PartWriter.findZoneLength(resource);
      int writerIndex =
          splitter.appendEffect(
              routeZone(shardMap, resource, zoneLength), effect, resource, zoneLength);
      if (writerIndex < 0) {
        throw createSpanException(homeGroup, branch);
      }
      partIndexes[effectIndex++] = (byte) writerIndex;
    }
    var encoded =
        new EncodedBranch(
            decision, splitter.createParts(partIndexes), partIndexes, shardMap.getVersion());
    encoded.hasAmbiguousCondition = hasAmbiguousCondition;
    encoded.checkSpan(homeGroup);
    return encoded;
  }

  private IllegalArgumentException createSpanException(int homeGroup, Branch branch) {
    BitSet groups = new BitSet();
    groups.set(homeGroup);
    branch.effects().forEach(effect -> groups.set(currentMap.get().getGroup(effect.resource())));
    return EncodedBranch.createSpanException(groups.cardinality());
  }

  /** Returns the group of the zone in the first {@code length} elements of {@code name}. */
  @SuppressWarnings("ReferenceEquality")
  private int routeZone(ShardMap shardMap, byte[] name, int length) {
    int hash = 0;
    for (int index = 0; index < length; index++) {
      hash = hash * 31 + name[index];
    }
    int slot = hash & (recentZones.length - 1);
    ZoneRoute route = recentZones[slot];
    if (route == null
        || route.shardMap != shardMap
        || !Arrays.equals(route.zone, 0, route.zone.length, name, 0, length)) {
      String zone = new String(name, 0, length, StandardCharsets.UTF_8);
      route = new ZoneRoute(Arrays.copyOf(name, length), shardMap.getGroup(zone), shardMap);
      checkGrant(zone);
      recentZones[slot] = route;
    }
    return route.group;
  }

  /** No stored terminal is ambiguous, and "unknown terminal" would not show the cause. */
  private static void checkTerminalSpelling(String zoneOrResource) {
    InputRules.throwIfPresent(
        AmbiguousNames.describeName("terminal", Names.getTerminal(zoneOrResource)));
  }

  private void checkGrant(String zoneOrResource) {
    String terminal = Names.getTerminal(zoneOrResource);
    if (!membership.getConfig().isGranted(principal, terminal)) {
      throw new FencelineException(
          FencelineException.Code.PERMISSION_DENIED,
          "the cluster file does not grant terminal " + Names.quote(terminal) + " to " + principal);
    }
  }
}
