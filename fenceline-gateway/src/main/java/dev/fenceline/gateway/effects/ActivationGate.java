package dev.fenceline.gateway.effects;

import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.ZoneMoveEvent;
import dev.fenceline.client.stream.MovedZoneStreams;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Holds one watch's blocks of a move's target until it has the source's versions of the zone. */
final class ActivationGate {
  /** Their positions have a later epoch than any seal, but lost commits may still follow. */
  private final Set<Integer> suspendedGroups;

  /** By group, the move at whose activation it is held. */
  private final Map<Integer, Integer> heldMoveIds = new HashMap<>();

  ActivationGate(Set<Integer> suspendedGroups) {
    this.suspendedGroups = new HashSet<>(suspendedGroups);
  }

  /** Returns the groups whose last block is part of a restore. */
  Set<Integer> getSuspendedGroups() {
    return suspendedGroups;
  }

  /** Returns whether the watch may send the next block of {@code group}, and if so records it. */
  boolean admitBlock(
      int group,
      List<ZoneMoveEvent> events,
      boolean isSuspended,
      Supplier<List<Position>> positions) {
    for (ZoneMoveEvent event : events) {
      if (MovedZoneStreams.isBeforeSeal(List.of(event), positions.get()) || awaitsRestore(event)) {
        heldMoveIds.put(group, event.moveId());
        return false;
      }
    }
    heldMoveIds.remove(group);
    if (isSuspended) {
      suspendedGroups.add(group);
    } else {
      suspendedGroups.remove(group);
    }
    return true;
  }

  /** A restore repeats the move back too, whose activation waits for this target in turn. */
  private boolean awaitsRestore(ZoneMoveEvent event) {
    return event.seal().stream()
        .map(Position::getGroup)
        .anyMatch(
            source ->
                suspendedGroups.contains(source)
                    && heldMoveIds.getOrDefault(source, 0) <= event.moveId());
  }
}
