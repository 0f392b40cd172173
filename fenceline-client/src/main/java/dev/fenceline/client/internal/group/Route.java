package dev.fenceline.client.internal.group;

/**
 * How a request reaches a group. Each starts on its cheapest route, and ends on {@link #DIRECT}.
 */
public enum Route {
  /** Only to the leader. */
  LEADER,
  /** To the replicas through the leader. */
  RELAY,
  /** To each of the 7 replicas on its own connection. */
  DIRECT
}
