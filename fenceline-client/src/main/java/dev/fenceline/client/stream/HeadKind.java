package dev.fenceline.client.stream;

/** Selects what the result of a head query follows. */
public enum HeadKind {
  /** Every block that was certified before the query. */
  CERTIFIED,
  /** The same, also in a restored group that awaits the operator. */
  CERTIFIED_OR_SUSPENDED
}
