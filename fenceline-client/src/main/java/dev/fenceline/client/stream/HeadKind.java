package dev.fenceline.client.stream;

/** Selects what the result of a head query follows. */
public enum HeadKind {
  /** The blocks that apply every commit that was certified before the query. */
  APPLIED,
  /** Every block that was certified before the query. */
  CERTIFIED,
  /**
   * Like {@link #CERTIFIED}, also in a restored group that awaits the operator. The position has
   * its proof, whose receipt declares the restores.
   */
  CERTIFIED_OR_SUSPENDED
}
