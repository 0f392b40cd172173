package dev.fenceline.client.delivery;

import java.util.Optional;

/**
 * A step of a zone move that concerns the group's readers. A step can be reported repeatedly.
 *
 * @param seal for {@code ACTIVATED}, the source's position after its last effect in the zone
 */
public record ZoneMoveEvent(int moveId, Kind kind, Optional<Position> seal) {
  /** The state of the zone in the block's group. */
  public enum Kind {
    /** The zone's commits are paused until every consumer has acknowledged: do so at once. */
    FROZEN,
    /** The group now serves the zone. */
    ACTIVATED
  }
}
