package dev.fenceline.gateway.effects;

import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.SnapshotCursor;
import dev.fenceline.client.delivery.ZoneMoveEvent;
import dev.fenceline.client.stream.MovedZoneStreams;
import dev.fenceline.gateway.http.Problem;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.MembershipChange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects the groups of one watch, and follows changes of the configuration. */
final class WatchedGroups implements GroupSelection {
  /** The request is invalid, unless the gateway has missed the terminal's addition. */
  static final class UnknownTerminalException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    UnknownTerminalException(String message) {
      super(message);
    }
  }

  private final Supplier<ClusterConfig> currentConfig;
  private final Principal coordinator;
  private final String prefix;
  private final IntFunction<CompletableFuture<Void>> learnChanges;
  private ClusterConfig config;

  /** The positions at which the watch has started each group, if it follows a snapshot. */
  private @Nullable SnapshotCursor snapshot;

  /** {@code learnChanges} completes once the gateway has the changes that a group has applied. */
  WatchedGroups(
      Supplier<ClusterConfig> currentConfig,
      Principal coordinator,
      String prefix,
      IntFunction<CompletableFuture<Void>> learnChanges) {
    this.learnChanges = learnChanges;
    this.currentConfig = currentConfig;
    this.coordinator = coordinator;
    this.prefix = prefix;
    config = currentConfig.get();
  }

  /**
   * Selects the groups of the prefix that {@code prefixParser} returns. The gateway may have missed
   * a terminal or a grant, so it learns a group's changes before it refuses either.
   */
  static CompletableFuture<WatchedGroups> selectGroups(
      Supplier<ClusterConfig> currentConfig,
      Principal coordinator,
      Function<ClusterConfig, String> prefixParser,
      IntFunction<CompletableFuture<Void>> learnChanges) {
    Supplier<WatchedGroups> selector =
        () -> {
          var groups =
              new WatchedGroups(
                  currentConfig,
                  coordinator,
                  prefixParser.apply(currentConfig.get()),
                  learnChanges);
          groups.listOriginalGroups();
          return groups;
        };
    try {
      return CompletableFuture.completedFuture(selector.get());
    } catch (UnknownTerminalException | Problem refusal) {
      ClusterConfig known = currentConfig.get();
      int grantedGroup =
          IntStream.range(0, known.groupCount())
              .filter(group -> known.hasGrantInGroup(coordinator, group))
              .findFirst()
              .orElseThrow(() -> refusal);
      return learnChanges.apply(grantedGroup).thenApply(_ -> selector.get());
    }
  }

  String getPrefix() {
    return prefix;
  }

  /**
   * Like {@link #parseCursor}. Where an outdated configuration would reject a valid cursor, drop
   * one of its groups, or miss a head, it first runs {@code learnChanges} in a selected group.
   * Every group has applied a move's start before its target has an effect.
   */
  CompletableFuture<Cursor> resolveCursor(String text) {
    List<Integer> groups = listGroups();
    if (!text.equals("now") && !Cursor.mayFollowChange(text, groups)) {
      try {
        return CompletableFuture.completedFuture(parseCursor(text));
      } catch (MovedZoneStreams.UncoveredPrefixException | Problem _) {
        // A missed change may have emptied the groups that the cursor lacks, or granted a group.
      }
    }
    return learnChanges
        .apply(groups.getFirst())
        .thenApply(
            _ -> {
              config = currentConfig.get();
              return parseCursor(text);
            });
  }

  Cursor parseCursor(String text) {
    Cursor cursor = Cursor.parseCursor(text, listGroups(), collectLaterStarts(), this::isNeeded);
    if (cursor.snapshot() != null) {
      SnapshotCursor extended =
          MovedZoneStreams.addTargets(
              config,
              new SnapshotCursor(cursor.snapshot().timestamp(), cursor.positions()),
              prefix);
      MovedZoneStreams.checkCoverage(config, coordinator, extended, prefix);
      snapshot = extended;
      cursor =
          new Cursor(
              extended.positions().stream().map(Position::getGroup).toList(),
              extended.positions(),
              extended);
    }
    cursor.groups().forEach(this::checkGrant);
    return cursor;
  }

  /**
   * Returns whether the watch follows a group that a snapshot's cursor names, but the selection
   * lacks. The snapshot may be of a terminal or grant that this gateway has yet to learn.
   */
  private boolean isNeeded(int group) {
    if (prefix.contains("/")) {
      return false;
    }
    if (group >= config.groupCount() || !config.isGrantedGroup(coordinator, group)) {
      throw Problem.fromCode(
          "UNAVAILABLE",
          "the cursor names group=%d, for which %s has no grant in membership generation=%d. Retry if this gateway lacks a later change, or else name a terminal"
              .formatted(group, coordinator, config.getGeneration()));
    }
    return true;
  }

  /**
   * A head past a zone's activation needs one past its seal, since only the activating block waits
   * for the source. So this reads an open move's source after its target, and starts again if a
   * move has begun meanwhile.
   */
  @Override
  public CompletableFuture<List<Position>> readHeads(
      IntFunction<CompletableFuture<Position>> readHead) {
    List<Integer> groups = listGroups();
    groups.forEach(this::checkGrant);
    List<ZoneMove> moves = listMoves(config);
    ZoneMove open =
        moves.stream().filter(move -> move.state() == ZoneMove.State.OPEN).findAny().orElse(null);
    Map<Integer, CompletableFuture<Position>> heads = new TreeMap<>();
    if (open != null && groups.contains(open.source())) {
      CompletableFuture<Position> targetHead = readHead.apply(open.target());
      heads.put(open.target(), targetHead);
      heads.put(open.source(), targetHead.thenCompose(_ -> readHead.apply(open.source())));
    }
    groups.forEach(group -> heads.computeIfAbsent(group, readHead::apply));
    return CompletableFuture.allOf(heads.values().toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> learnChanges.apply(groups.getFirst()))
        .thenCompose(
            _ -> {
              ClusterConfig latest = currentConfig.get();
              if (listMoves(latest).size() == moves.size()) {
                return CompletableFuture.completedFuture(
                    heads.values().stream().map(CompletableFuture::join).toList());
              }
              config = latest;
              return readHeads(readHead);
            });
  }

  @Override
  public boolean isBeforeSeal(List<ZoneMoveEvent> events, List<Position> positions) {
    events.forEach(this::checkActivation);
    return MovedZoneStreams.isBeforeSeal(events, positions, config.getGeneration());
  }

  @Override
  public List<Position> pollNewGroups() {
    ClusterConfig latest = currentConfig.get();
    if (latest.getGeneration() == config.getGeneration()) {
      return List.of();
    }
    SnapshotCursor earlier = snapshot;
    if (earlier != null) {
      config = latest;
      SnapshotCursor extended = MovedZoneStreams.addTargets(config, earlier, prefix);
      MovedZoneStreams.checkCoverage(config, coordinator, extended, prefix);
      snapshot = extended;
      List<Position> targets =
          extended.positions().stream()
              .filter(position -> !earlier.positions().contains(position))
              .toList();
      targets.forEach(position -> checkGrant(position.getGroup()));
      return targets;
    }
    List<Integer> earlierGroups = listGroups();
    config = latest;
    Map<Integer, Position> starts = collectLaterStarts();
    List<Integer> newGroups =
        listGroups().stream().filter(group -> !earlierGroups.contains(group)).toList();
    if (!starts.keySet().containsAll(newGroups)) {
      throw new IllegalArgumentException(
          "prefix %s now also selects the groups %s, which the cursor lacks; open a new stream"
              .formatted(Names.quote(prefix), newGroups));
    }
    newGroups.forEach(this::checkGrant);
    return newGroups.stream().map(starts::get).toList();
  }

  /** Returns, for each group that the selection has gained, a position from before that. */
  private Map<Integer, Position> collectLaterStarts() {
    Map<Integer, Position> starts = new HashMap<>();
    for (ZoneMove move : listMoves(config)) {
      starts.putIfAbsent(move.target(), MovedZoneStreams.getTargetStart(config, move));
    }
    for (int group : listOriginalGroups()) {
      Position moveStart = starts.remove(group);
      if (group >= config.getOriginalGroupCount()) {
        Position grantStart = findGrantStart(group);
        starts.put(
            group, moveStart != null && grantStart.isAfter(moveStart) ? moveStart : grantStart);
      }
    }
    return starts;
  }

  /**
   * Returns the position in the first change that has granted a selected terminal in an added
   * group.
   */
  private Position findGrantStart(int group) {
    ShardMap original = config.getShardMap().truncateTo(0);
    return config.log().listChangesAfter(0).stream()
        .map(MembershipLog::parseChange)
        .filter(
            change ->
                listGrantedTerminals(change).stream()
                    .anyMatch(
                        name -> isSelected(name) && original.listGroups(name).contains(group)))
        .limit(1)
        .flatMap(change -> change.getGrantPositionsList().stream())
        .map(Position::parseText)
        .filter(position -> position.getGroup() == group)
        .findFirst()
        .orElse(Position.createStart(group));
  }

  private List<String> listGrantedTerminals(MembershipChange change) {
    if (change.hasMember() && change.getMember().getPrincipal() == coordinator.encode()) {
      return change.getMember().getEntry().getTerminalsList();
    }
    return change.getTerminal().getCoordinatorsList().contains(coordinator.index())
        ? List.of(change.getTerminal().getName())
        : List.of();
  }

  private boolean isSelected(String terminal) {
    return terminal.startsWith(prefix) || prefix.startsWith(terminal + "/");
  }

  private List<ZoneMove> listMoves(ClusterConfig known) {
    return MovedZoneStreams.listMoves(known.getShardMap(), prefix).stream()
        .filter(move -> known.isGranted(coordinator, move.getTerminal()))
        .toList();
  }

  /** A former owner stays in the list, because its blocks have the zone's earlier effects. */
  private List<Integer> listGroups() {
    return Stream.concat(
            listOriginalGroups().stream(), listMoves(config).stream().map(ZoneMove::target))
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * Ends the stream at the activation of a selected zone whose seal a restore has lost. The source
   * repeats its lost commits in later blocks, so no position orders them before the target's.
   */
  void checkActivation(ZoneMoveEvent event) {
    Position seal = event.seal().orElse(null);
    if (seal != null
        && listMoves(config).stream().anyMatch(move -> move.id() == event.moveId())
        && currentConfig.get().log().listRestores(seal.getGroup()).stream()
            .anyMatch(restore -> Restores.isLost(restore, seal.getEpoch(), seal.getSequence()))) {
      throw Problem.fromCode(
          "SNAPSHOT_EXPIRED",
          "group=%d was restored from before the zone move with id=%d, so the stream cannot order that zone's effects; open a new snapshot, and stream from its cursor"
              .formatted(seal.getGroup(), event.moveId()));
    }
  }

  private void checkGrant(int group) {
    if (!config.isGrantedGroup(coordinator, group)) {
      throw Problem.fromCode(
          "PERMISSION_DENIED",
          "%s lacks a grant for a terminal that shares group=%d with %s"
              .formatted(coordinator, group, Names.quote(prefix)));
    }
  }

  /** Returns the first groups of the names with {@code prefix} in the granted terminals. */
  private List<Integer> listOriginalGroups() {
    ShardMap original = config.getShardMap().truncateTo(0);
    List<String> terminals = config.terminals().keySet().stream().filter(this::isSelected).toList();
    if (terminals.isEmpty()) {
      throw new UnknownTerminalException("no terminal matches prefix " + Names.quote(prefix));
    }
    Set<Integer> groups = new TreeSet<>();
    terminals.stream()
        .filter(name -> config.isGranted(coordinator, name))
        .forEach(name -> groups.addAll(original.listGroups(name)));
    if (groups.isEmpty()) {
      throw Problem.fromCode(
          "PERMISSION_DENIED",
          coordinator + " has no grant for a terminal with prefix " + Names.quote(prefix));
    }
    boolean hasWholeZone = prefix.indexOf('/') != prefix.lastIndexOf('/');
    return hasWholeZone ? List.of(original.getGroup(prefix)) : List.copyOf(groups);
  }
}
