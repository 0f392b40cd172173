package dev.fenceline.protocol.config;

import dev.fenceline.protocol.Names;

/**
 * A transfer of zones from one group to another.
 *
 * @param id the generation of the change that started it
 * @param selector a zone, or {@code TERMINAL/*} for all of that terminal's zones in {@code source}
 */
public record ZoneMove(int id, String selector, int source, int target, State state) {
  /** A move is {@code OPEN} until it has one of the other states, which are final. */
  public enum State {
    OPEN,
    COMPLETED,
    CANCELLED
  }

  public ZoneMove withState(State newState) {
    return new ZoneMove(id, selector, source, target, newState);
  }

  public String getTerminal() {
    return Names.getTerminal(selector);
  }

  public boolean selectsAllZones() {
    return selector.endsWith("/*");
  }

  /** Returns the start of the name of every resource that the selector matches. */
  public String getResourcePrefix() {
    return selectsAllZones() ? getTerminal() + "/" : selector + "/";
  }

  /** Returns whether the selector matches the name, in whichever group that zone is. */
  public boolean matchesName(String zoneOrResource) {
    return matchesName(selector, zoneOrResource);
  }

  public static boolean matchesName(String selector, String zoneOrResource) {
    if (selector.endsWith("/*")) {
      return zoneOrResource.regionMatches(0, selector, 0, selector.length() - 1);
    }
    return zoneOrResource.startsWith(selector)
        && (zoneOrResource.length() == selector.length()
            || zoneOrResource.charAt(selector.length()) == '/');
  }

  public boolean overlapsSelector(String other) {
    return matchesName(other) || matchesName(other, selector);
  }

  /** Returns whether {@code later} has taken all of this move's zones from the target again. */
  public boolean isSupersededBy(ZoneMove later) {
    return later.id > id
        && later.state == State.COMPLETED
        && later.source == target
        && later.matchesName(selector);
  }
}
