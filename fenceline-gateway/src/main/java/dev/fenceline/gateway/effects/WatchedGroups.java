package dev.fenceline.gateway.effects;

import dev.fenceline.client.delivery.Position;
import dev.fenceline.gateway.http.Problem;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Selects the groups of one watch, and follows changes of the configuration. */
final class WatchedGroups {
  private final Supplier<ClusterConfig> currentConfig;
  private final Principal coordinator;
  private final String prefix;
  private ClusterConfig config;

  WatchedGroups(Supplier<ClusterConfig> currentConfig, Principal coordinator, String prefix) {
    this.currentConfig = currentConfig;
    this.coordinator = coordinator;
    this.prefix = prefix;
    config = currentConfig.get();
  }

  Cursor parseCursor(String text) {
    Cursor cursor =
        Cursor.parseCursor(text, listGroups(), config.getOriginalGroupCount(), this::isNeeded);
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

  /** Returns the start of each added group that the selection has gained since the last call. */
  List<Position> pollNewGroups() {
    ClusterConfig latest = currentConfig.get();
    if (latest.getGeneration() == config.getGeneration()) {
      return List.of();
    }
    List<Integer> earlierGroups = listGroups();
    config = latest;
    List<Integer> newGroups =
        listGroups().stream().filter(group -> !earlierGroups.contains(group)).toList();
    if (newGroups.stream().anyMatch(group -> group < config.getOriginalGroupCount())) {
      throw new IllegalArgumentException(
          "prefix %s now also selects the groups %s, which the cursor lacks; open a new stream"
              .formatted(Names.quote(prefix), newGroups));
    }
    newGroups.forEach(this::checkGrant);
    return newGroups.stream().map(Position::createStart).toList();
  }

  private void checkGrant(int group) {
    if (!config.isGrantedGroup(coordinator, group)) {
      throw Problem.fromCode(
          "PERMISSION_DENIED",
          "%s lacks a grant for a terminal that shares group=%d with %s"
              .formatted(coordinator, group, Names.quote(prefix)));
    }
  }

  /** Returns the groups that can hold a name with {@code prefix} in a granted terminal. */
  private List<Integer> listGroups() {
    List<String> terminals =
        config.terminals().keySet().stream()
            .filter(name -> name.startsWith(prefix) || prefix.startsWith(name + "/"))
            .toList();
    if (terminals.isEmpty()) {
      throw new IllegalArgumentException("no terminal matches prefix " + Names.quote(prefix));
    }
    Set<Integer> groups = new TreeSet<>();
    terminals.stream()
        .filter(name -> config.isGranted(coordinator, name))
        .forEach(name -> groups.addAll(config.getShardMap().listGroups(name)));
    if (groups.isEmpty()) {
      throw Problem.fromCode(
          "PERMISSION_DENIED",
          coordinator + " has no grant for a terminal with prefix " + Names.quote(prefix));
    }
    boolean hasWholeZone = prefix.indexOf('/') != prefix.lastIndexOf('/');
    return hasWholeZone ? List.of(config.getGroup(prefix)) : List.copyOf(groups);
  }
}
