package dev.fenceline.engine.resource;

import dev.fenceline.protocol.config.ZoneMove;
import org.jspecify.annotations.Nullable;

/**
 * The group's relation to a zone.
 *
 * @param move the move that gives the role; for an owner, the one that has brought the zone
 * @param prunedBeforeDate the zone's outcomes with a lower retention date were never copied
 */
public record ZonePlacement(
    int version, Role role, @Nullable ZoneMove move, long prunedBeforeDate) {
  public enum Role {
    OWNER,
    /** It is the owner, and the source of the open move. */
    SOURCE,
    /** It is the target of a move that it has yet to activate. */
    TARGET,
    FORMER_OWNER,
    NONE
  }
}
