package dev.fenceline.admin.zone;

import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.StatusRequest;
import dev.fenceline.protocol.wire.ZoneMoveStart;
import dev.fenceline.protocol.wire.ZoneMoveStartOrBuilder;
import dev.fenceline.server.storage.backup.BackupManifest;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Refuses a move that could not finish, or after which a consumer would miss effects. */
public final class ZoneMovePreflight {
  /** The target stores the zone's rows, its stream and its log; the source only the pages. */
  private static final int TARGET_SPACE_MULTIPLE = 4;

  private static final int SOURCE_SPACE_MULTIPLE = 3;

  private ZoneMovePreflight() {}

  /**
   * Returns the start of the move, or nothing if {@code target} already holds all that it selects.
   *
   * @param source required only if {@code selector} has zones in several other groups
   */
  public static Optional<ZoneMoveStart.Builder> createStart(
      ClusterConfig config, String selector, @Nullable Integer source, int target) {
    if (!config.getProtocolVersion().isAtLeast(ProtocolVersion.V4)) {
      throw new ConfigException(ProtocolVersion.V4.describeRequirement("a zone move"));
    }
    Names.checkZone(selector);
    if (selector.contains("*") && !selector.endsWith("/*")) {
      throw new IllegalArgumentException(
          "ZONE=%s; expected one zone's name, or %s/* for all zones, since no other pattern is supported"
              .formatted(Names.quote(selector), Names.getTerminal(selector)));
    }
    if (target < 0 || target >= config.getActiveGroupCount() || config.log().isExcluded(target)) {
      throw new IllegalArgumentException(
          "--to=%d; expected a group from 0 to %d that is not excluded"
              .formatted(target, config.getActiveGroupCount() - 1));
    }
    ShardMap shardMap = config.getShardMap();
    List<Integer> holders =
        selector.endsWith("/*")
            ? shardMap.listGroups(Names.getTerminal(selector))
            : List.of(shardMap.getGroup(selector));
    List<Integer> sources =
        holders.stream()
            .filter(group -> group != target && (source == null || group.equals(source)))
            .toList();
    if (sources.isEmpty() && holders.contains(target)) {
      return Optional.empty();
    }
    if (sources.size() != 1) {
      throw new IllegalArgumentException(
          "%s is in groups=%s; name one of them with --from".formatted(selector, holders));
    }
    return Optional.of(
        ZoneMoveStart.newBuilder()
            .setSelector(selector)
            .setSource(sources.getFirst())
            .setTarget(target));
  }

  /** Throws unless whatever consumes the source's stream also consumes the target's. */
  public static void checkConsumers(ClusterConfig config, ZoneMoveStartOrBuilder start) {
    String obstacle = findMissingConsumer(config, start.getSource(), start.getTarget());
    if (obstacle != null) {
      throw new ConfigException(obstacle);
    }
  }

  /** Describes a consumer that the source has and the target lacks. */
  static @Nullable String findMissingConsumer(ClusterConfig config, int source, int target) {
    Predicate<Integer> hasShard =
        group ->
            config.listLedgerShards().stream()
                .anyMatch(shard -> config.getMember(shard).consumedGroups().contains(group));
    if (hasShard.test(source) && !hasShard.test(target)) {
      return "group=%d has no ledger shard, so the zone's commands would not run; give it one first"
          .formatted(target);
    }
    for (Principal consumer : config.getPrincipals(Principal.Role.CONSUMER)) {
      ClusterConfig.Member member = config.getMember(consumer);
      if (member.port() == 0
          && member.consumedGroups().contains(source)
          && !member.consumedGroups().contains(target)) {
        return "%s consumes group=%d but not group=%d, so it would miss the zone's effects; add that group with `fenceline member edit %1$s`"
            .formatted(consumer, source, target);
      }
    }
    return null;
  }

  /**
   * Throws if a coordinator that may stream the zone, or the target, could not stream the target.
   */
  public static void checkStreamGrants(ClusterConfig config, ZoneMoveStartOrBuilder start) {
    String terminal = Names.getTerminal(start.getSelector());
    List<String> terminals =
        config.terminals().keySet().stream()
            .filter(
                name ->
                    name.equals(terminal)
                        || config.getShardMap().usesGroup(name, start.getTarget()))
            .sorted()
            .toList();
    for (Principal coordinator : config.getPrincipals(Principal.Role.COORDINATOR)) {
      List<String> missing =
          terminals.stream().filter(name -> !config.isGranted(coordinator, name)).toList();
      if (!missing.isEmpty()
          && Stream.of(start.getSource(), start.getTarget())
              .anyMatch(
                  group ->
                      config.hasGrantInGroup(coordinator, group)
                          && config.isGrantedGroup(coordinator, group))) {
        throw new ConfigException(
            "%s could not stream group=%d after the move. Grant it the terminals %s with `fenceline member edit %1$s`, or add --end-streams"
                .formatted(coordinator, start.getTarget(), missing));
      }
    }
  }

  /** Returns the request whose answers {@link #checkGroups} takes. */
  public static StatusRequest createStatusRequest(ZoneMoveStartOrBuilder start) {
    return StatusRequest.newBuilder().setMeasuredSelector(start.getSelector()).build();
  }

  /**
   * Throws unless every group has a quorum, and both groups have the space. Returns the zone's
   * approximate size on disk.
   *
   * @param statuses by group and replica index
   */
  public static long checkGroups(
      ZoneMoveStartOrBuilder start, Map<Integer, Map<Integer, ReplicaStatus>> statuses) {
    statuses.forEach(
        (group, replicas) -> {
          long activeCount =
              replicas.values().stream()
                  .filter(
                      status ->
                          status.getState() == ReplicaState.ACTIVE && !status.hasPendingRestore())
                  .count();
          if (activeCount < Quorums.QUORUM) {
            throw new ConfigException(
                "group=%d has %d active replicas without a pending restore; a move needs %d in every group"
                    .formatted(group, activeCount, Quorums.QUORUM));
          }
        });
    if (Objects.requireNonNull(statuses.get(start.getSource())).values().stream()
            .filter(ReplicaStatus::hasHeldSequence)
            .count()
        >= Quorums.WEAK_QUORUM) {
      throw new ConfigException(
          "group=%d holds blocks for a removed ledger shard, whose commands must run first; give it a shard"
              .formatted(start.getSource()));
    }
    // Two liars can neither raise nor lower the third-highest value beyond the honest ones.
    long zoneBytes =
        Objects.requireNonNull(statuses.get(start.getSource())).values().stream()
            .map(
                status ->
                    Math.clamp(
                        status.getMeasuredBytes(), 0, Long.MAX_VALUE / TARGET_SPACE_MULTIPLE))
            .sorted(Comparator.reverseOrder())
            .toList()
            .get(Quorums.MAX_FAULTY);
    checkSpace(start.getSource(), statuses, SOURCE_SPACE_MULTIPLE * zoneBytes);
    checkSpace(start.getTarget(), statuses, TARGET_SPACE_MULTIPLE * zoneBytes);
    return zoneBytes;
  }

  /** Throws unless one of {@code backups} would restore the zone of the completed {@code move}. */
  static void checkBackups(
      ClusterConfig config, ZoneMove move, long activationSequence, List<BackupManifest> backups) {
    List<Restore> restores = config.log().listRestores(move.target());
    for (BackupManifest backup : backups) {
      // A restore may drop a backup's last block, which has no commit proof.
      if (backup.group() == move.target()
          && backup.certifiedSequence() > activationSequence
          && restores.stream()
              .noneMatch(
                  restore ->
                      Restores.isLost(
                          restore, backup.certifiedEpoch(), backup.certifiedSequence()))) {
        return;
      }
    }
    throw new ConfigException(
        "group=%d keeps its copy from move %d, which a restore of group=%d could need. Add --backup with a backup of group=%3$d that ends after sequence=%d, in its current history"
            .formatted(move.source(), move.id(), move.target(), activationSequence));
  }

  private static void checkSpace(
      int group, Map<Integer, Map<Integer, ReplicaStatus>> statuses, long byteCount) {
    long count =
        Objects.requireNonNull(statuses.get(group)).values().stream()
            .filter(
                status -> !status.getIsDiskNearlyFull() && status.getSpareDiskBytes() >= byteCount)
            .count();
    if (count < Quorums.QUORUM) {
      throw new ConfigException(
          "only %d replicas of group=%d have %d bytes above min_free_disk_bytes for the copy; expected %d"
              .formatted(count, group, byteCount, Quorums.QUORUM));
    }
  }
}
