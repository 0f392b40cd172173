package dev.fenceline.protocol.config;

import dev.fenceline.protocol.InvalidInputException;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.config.ClusterConfig.Terminal;
import dev.fenceline.protocol.wire.ReasonCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maps zones to groups. A zone starts in its original group, which its terminal's entry determines,
 * and follows each completed move whose selector and source match.
 *
 * <p>A name is a zone ({@code terminal/zone}) or a resource ({@code terminal/zone/name}). Methods
 * throw {@link IllegalArgumentException} if its terminal is unknown or its zone is missing.
 *
 * @param moves in ascending id; only the last one can be open
 */
public record ShardMap(Map<String, Terminal> terminals, List<ZoneMove> moves) {
  /** Returns the number of completed moves. Two maps with the same version route alike. */
  public int getVersion() {
    int version = 0;
    for (int index = 0; index < moves.size(); index++) {
      version += isCompleted(moves.get(index)) ? 1 : 0;
    }
    return version;
  }

  /** Returns the map after its first {@code version} completed moves. */
  public ShardMap truncateTo(int version) {
    return new ShardMap(
        terminals, moves.stream().filter(ShardMap::isCompleted).limit(version).toList());
  }

  /** Returns the map in which the move {@code id} is completed, if it was open. */
  public ShardMap withCompletedMove(int id) {
    ZoneMove open = findOpenMove();
    if (open == null || open.id() != id) {
      return this;
    }
    List<ZoneMove> newMoves = new ArrayList<>(moves);
    newMoves.set(moves.size() - 1, open.withState(ZoneMove.State.COMPLETED));
    return new ShardMap(terminals, List.copyOf(newMoves));
  }

  /** Lists the map at each version, and then as the open move would leave it. */
  public List<ShardMap> listVersions() {
    ZoneMove open = findOpenMove();
    ShardMap last = open == null ? this : withCompletedMove(open.id());
    return IntStream.rangeClosed(0, last.getVersion()).mapToObj(last::truncateTo).toList();
  }

  /**
   * Lists each map under which a branch can have committed, oldest first. A target serves its zone
   * before the move ends, and a restore can then cancel that move.
   */
  public List<ShardMap> listRoutings() {
    List<ShardMap> routings = new ArrayList<>(List.of(truncateTo(0)));
    List<ZoneMove> completed = new ArrayList<>();
    for (ZoneMove move : moves) {
      completed.add(move.withState(ZoneMove.State.COMPLETED));
      routings.add(new ShardMap(terminals, List.copyOf(completed)));
      if (!isCompleted(move)) {
        completed.remove(completed.size() - 1);
      }
    }
    return List.copyOf(routings);
  }

  public @Nullable ZoneMove findOpenMove() {
    return !moves.isEmpty() && moves.get(moves.size() - 1).state() == ZoneMove.State.OPEN
        ? moves.get(moves.size() - 1)
        : null;
  }

  /** Returns the group that holds {@code name}. */
  public int getGroup(String name) {
    int group = getOriginalGroup(name);
    for (int index = 0; index < moves.size(); index++) {
      ZoneMove move = moves.get(index);
      if (move.source() == group && isCompleted(move) && move.matchesName(name)) {
        group = move.target();
      }
    }
    return group;
  }

  /** Without an override, zones that differ only in a trailing number go to consecutive groups. */
  public int getOriginalGroup(String name) {
    String terminalName = Names.getTerminal(name);
    Terminal terminal = getTerminal(terminalName);
    int zoneEnd = name.indexOf('/', terminalName.length() + 1);
    String zone = name.substring(terminalName.length() + 1, zoneEnd < 0 ? name.length() : zoneEnd);
    Integer override = terminal.zoneOverrides().get(zone);
    if (override != null) {
      return override;
    }
    int numberStart = zone.length();
    while (numberStart > 0
        && zone.length() - numberStart < 9
        && zone.charAt(numberStart - 1) >= '0'
        && zone.charAt(numberStart - 1) <= '9') {
      numberStart--;
    }
    long number =
        numberStart == zone.length() ? 0 : Long.parseLong(zone, numberStart, zone.length(), 10);
    long prefixHash = zone.substring(0, numberStart).hashCode();
    return terminal.groups().get(Math.floorMod(prefixHash + number, terminal.groups().size()));
  }

  /** Lists the moves, in any state, that started while their source held {@code name}. */
  public List<ZoneMove> listMoves(String name) {
    int group = getOriginalGroup(name);
    List<ZoneMove> matching = new ArrayList<>();
    for (ZoneMove move : moves) {
      if (move.source() == group && move.matchesName(name)) {
        matching.add(move);
        group = isCompleted(move) ? move.target() : group;
      }
    }
    return matching;
  }

  /** Returns whether {@code move} transfers {@code name}. */
  public boolean isMovedBy(String name, ZoneMove move) {
    return move.matchesName(name)
        && listMoves(name).stream().anyMatch(other -> other.id() == move.id());
  }

  /** Lists the groups that have held {@code name}, oldest first. A group can occur repeatedly. */
  public List<Integer> listOwners(String name) {
    return Stream.concat(
            Stream.of(getOriginalGroup(name)),
            listMoves(name).stream().filter(ShardMap::isCompleted).map(ZoneMove::target))
        .toList();
  }

  /** Returns whether {@code group} is the original group of {@code home}, or a move's target. */
  public boolean mayCertify(String home, int group) {
    return getOriginalGroup(home) == group
        || listMoves(home).stream().anyMatch(move -> move.target() == group);
  }

  /** Lists, in ascending order, the groups that can hold a zone of {@code terminal}. */
  public List<Integer> listGroups(String terminal) {
    Set<Integer> groups = collectOriginalGroups(getTerminal(terminal));
    for (ZoneMove move : moves) {
      if (isCompleted(move) && move.getTerminal().equals(terminal)) {
        if (move.selectsAllZones()) {
          groups.remove(move.source());
        }
        groups.add(move.target());
      }
    }
    return List.copyOf(groups);
  }

  /**
   * Lists, in ascending order, the groups whose blocks can have data of {@code terminal}: its
   * original groups, and the target of each of its moves.
   */
  public List<Integer> listUsedGroups(String terminal) {
    Set<Integer> groups = collectOriginalGroups(getTerminal(terminal));
    moves.stream()
        .filter(move -> move.getTerminal().equals(terminal))
        .forEach(move -> groups.add(move.target()));
    return List.copyOf(groups);
  }

  /** Returns whether {@link #listUsedGroups} has {@code group}. */
  public boolean usesGroup(String terminal, int group) {
    Terminal entry = getTerminal(terminal);
    return entry.groups().contains(group)
        || entry.zoneOverrides().containsValue(group)
        || moves.stream()
            .anyMatch(move -> move.target() == group && move.getTerminal().equals(terminal));
  }

  private Terminal getTerminal(String name) {
    Terminal terminal = terminals.get(name);
    if (terminal == null) {
      throw new InvalidInputException(ReasonCode.UNKNOWN_TERMINAL, name);
    }
    return terminal;
  }

  private static Set<Integer> collectOriginalGroups(Terminal terminal) {
    Set<Integer> groups = new TreeSet<>(terminal.groups());
    groups.addAll(terminal.zoneOverrides().values());
    return groups;
  }

  private static boolean isCompleted(ZoneMove move) {
    return move.state() == ZoneMove.State.COMPLETED;
  }
}
